#pragma once

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "core/runtime/due.hpp"
#include "net/pacing/window.hpp"

// TCP bounds what each connection has in flight, but never below a few packets. Hundreds of connections
// together fill a link's queue for seconds, and the voters' messages wait in that queue too. So all bulk
// connections from a process to a site take turns at one Window.
namespace farsolve::net::pacing {

class Flow;

// The way from this process to one site. Its flows may belong to different threads.
//
// Bytes are granted only while fewer than the window are in flight, or to probe a link that is silent. A peer
// that is paused or dead holds up only its own flow. The flows of one job take turns, and the jobs go by
// their DueShares.
class Link {
 public:
  // Its window is kept small while `is_held_back`, which any flow's thread may ask.
  explicit Link(Window::Manner manner = Window::Manner::shares, std::function<bool()> is_held_back = {})
      : is_held_back_(std::move(is_held_back)), window_(manner) {}

  bool is_fast();

 private:
  friend class Flow;

  void poll(Instant now);
  Bytes window() const {
    return is_held_back_ && is_held_back_() ? window_.size_held_back() : window_.size();
  }
  bool has_room(Instant now) const;
  // Returns the flow that it has moved to the head of the line, if any.
  Flow* choose_first();

  const std::function<bool()> is_held_back_;
  std::mutex mutex_;
  Window window_;
  Index flows_ = 0;
  std::list<Flow*> line_;  // those that wait, none of them stalled. Only the first polls
  DueShares shares_{kMostBytesPassed};
  std::list<Flow*> sending_;  // those with grants that are not acknowledged
  Bytes in_flight_ = 0;       // the sum of those grants, but for the overtaken ones
  Instant polled_at_;
  Instant moved_at_;         // the latest grant or acknowledgement
  Instant acknowledged_to_;  // when the newest of the acknowledged grants was made
  Seconds round_trip_{};     // the least that this one took
};

// One connection's use of a Link.
class Flow {
 public:
  struct Connection {
    Seconds round_trip;  // the least that it has seen
    // These two are called from any flow's thread, and must not call a flow.
    std::function<Bytes()> unacknowledged;
    std::function<void()> wake;  // it should ask again now
    // How much of a grant's time was the link's, if it can tell. A grant takes longer than its packets where
    // TCP starts slowly or repairs a loss, and a smaller window would not help that.
    std::function<Seconds(Seconds taken)> time_on_link = std::identity();
  };
  struct Turn {
    Bytes granted = 0;
    Seconds ask_again_after{};  // if nothing is, and unless it is woken before
  };

  Flow(std::shared_ptr<Link> link, Connection connection);
  Flow(const Flow&) = delete;
  ~Flow();

  // Write all that is granted, and then call wrote().
  Turn ask(Bytes wanted, Instant now, Due due = kNotDue);
  void wrote();
  // See Window::note_sent().
  void note_sent(Bytes sent, Bytes again);
  // For one that has nothing more to send. Returns whether some of its bytes are still in flight.
  bool follow_up(Instant now);
  // For one that has asked in vain, and will not ask again soon.
  void give_way();
  // When it was granted the oldest bytes that are not acknowledged, or Instant::max().
  Instant unanswered_since() const;

 private:
  friend class Link;

  struct Grant {
    Bytes end;      // in the connection's stream
    Bytes counted;  // its size, or 0 once it is overtaken
    Instant at;
    Bytes in_flight;  // on the whole link, with this
  };

  void poll(Instant now);
  void write_off_before(Instant moment);
  bool is_stalled() const { return !grants_.empty() && grants_.front().counted == 0; }
  void join_line(Due due);
  void leave_line();

  const std::shared_ptr<Link> link_;
  const Connection connection_;
  std::deque<Grant> grants_;
  Bytes granted_ = 0, written_ = 0;
  std::optional<std::list<Flow*>::iterator> place_;  // in the line
  Due due_ = kNotDue;                                // while it is there
};

// A process's links, by site. Any number of threads may use it.
class Links {
 public:
  explicit Links(Window::Manner manner = Window::Manner::shares) : manner_(manner) {}

  std::shared_ptr<Link> to(const std::string& site);

 private:
  const Window::Manner manner_;
  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<Link>> links_;
};

}  // namespace farsolve::net::pacing
