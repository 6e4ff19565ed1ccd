#pragma once

#include <condition_variable>
#include <list>
#include <memory>
#include <mutex>
#include <optional>

#include "client/http/json.hpp"
#include "core/units.hpp"

namespace farsolve::client {

// Chooses the worker that is to keep each part: the one that the cluster has dealt it to, unless the link to
// that site is slow. The solve is quickest with the rows spread evenly, but an upload that waits for a link
// loses more than that gains (journal/1241). So a slow link carries what it can, and the rest stays near.
// One that carries very little gets nothing: the solve would wait longer for those rows than they have saved.
//
// Nothing is measured beforehand. Each site has a window of parts in flight, which grows while they are
// stored about as soon as later parts are. A part whose site has a full window waits, until that site
// has shown itself to be slow. From then on it goes to another that has room. Any number of threads may use
// it.
class HomeChooser {
 public:
  // `plan` is the reply to the opening of an upload of `parts` parts.
  HomeChooser(const Json& plan, Index parts, Bytes part_size);

  Index usual_home(Index part) const { return homes_[part % std::ssize(homes_)]; }

  struct Ticket {
    Index home;  // among the plan's endpoints
    Index number;
  };
  // Nothing if the part has to wait.
  std::optional<Ticket> try_take(Index part, Instant now);
  Ticket take(Index part);
  // For a part that belongs with an earlier one, which went to `home`. It never waits. Such parts travel
  // together and are late together, so only one of them counts against the site.
  Ticket follow(Index home, Instant now = std::chrono::steady_clock::now());
  // For every ticket, once its request has ended.
  void give_back(const Ticket& ticket, bool stored, Instant now = std::chrono::steady_clock::now());

 private:
  struct Flight {
    Index number, home;
    Instant since;
    bool follows;
    Seconds late_after = Seconds::max();  // known once a later part has overtaken it
    bool late = false;
  };
  struct Site {
    bool is_full() const { return std::ssize(flights) >= window; }
    bool is_being_rated(Instant now) const;

    std::vector<Index> homes;  // its share of the plan's
    double most_share = 0;     // of the parts, for its disks' sake
    Index window = 0;
    Index taken = 0, diverted_here = 0;
    Index dealt = 0, stored = 0;  // once the parts that had waited for it have gone elsewhere
    std::list<Flight> flights;
    std::optional<Seconds> usual;  // for a part to be stored
    Seconds quickest = Seconds::max();
    double late_share = 0;              // of late
    std::optional<Instant> slow_since;  // for good: if that is wrong, its window grows, and is never full
  };

  std::optional<Ticket> choose(Index part, Instant now);
  Ticket issue(Index home, Instant now, bool follows);
  bool is_too_slow(const Site& site) const;
  void find_late_parts(Instant now);
  void note_overtaking(Index number, Seconds late_after);

  std::vector<Index> homes_, site_of_;
  std::vector<Site> sites_;
  bool may_divert_ = false;
  Index taken_ = 0;
  std::mutex mutex_;
  std::condition_variable given_back_;
};

}  // namespace farsolve::client
