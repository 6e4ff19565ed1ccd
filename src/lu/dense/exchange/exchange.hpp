#pragma once

#include <deque>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "core/buffer.hpp"
#include "lu/dense/exchange/routes.hpp"

namespace farsolve::lu {

struct Delivery {
  WorkerId to;
  PieceId id;
  Buffer bytes;
};

// What a worker has to send.
struct Outbox {
  std::map<WorkerId, std::vector<PieceId>> wants;
  std::vector<Delivery> deliveries;
};

// Pieces are pulled: a worker says what it wants well ahead, and gets it as soon as it exists. So
// a receiver's memory is bounded by what it asks for, a lost message is simply asked for again, and a
// replay needs no protocol of its own.
class Exchange {
 public:
  Exchange(const Routes& routes, Bytes cache_limit) : routes_(routes), cache_limit_(cache_limit) {}

  void set_cache_limit(Bytes limit) { cache_limit_ = limit; }

  // `held` is the piece, if the caller has it.
  void want(const PieceId& id, WorkerId by, const Buffer* held = nullptr);
  void want_from(WorkerId source, const PieceId& id);
  void cancel(const PieceId& id) { requests_.erase(id); }
  void supply(const PieceId& id, const Buffer& bytes);
  bool wanted(const PieceId& id) const { return requests_.contains(id); }

  // Repeats the unanswered wants, to one worker or to all.
  void ask_again(std::optional<WorkerId> source);
  void forget_tournaments_before(Index step);

  // A piece that this worker must make, or one that it wanted and now has.
  struct Event {
    PieceId id;
    std::optional<Buffer> bytes;
    WorkerId by = 0;  // who asked first for a piece to be made
  };
  Event next_event();
  bool has_events() const { return !events_.empty(); }
  Outbox take_outbox() { return std::exchange(outbox_, {}); }

 private:
  struct Request {
    WorkerId source;
    std::vector<WorkerId> wanters;
  };

  void deliver(const PieceId& id, const Buffer& bytes, WorkerId to);
  void remember(const PieceId& id, const Buffer& bytes);

  const Routes& routes_;
  std::map<PieceId, Request> requests_;
  std::deque<Event> events_;
  Outbox outbox_;

  std::map<PieceId, Buffer> recent_;  // for workers that ask a little later than the rest
  std::deque<PieceId> evictable_;
  Bytes evictable_bytes_ = 0;
  Bytes cache_limit_;
  Index oldest_tournament_ = 0;
};

}  // namespace farsolve::lu
