#pragma once

#include <deque>
#include <map>

#include "control/jobs/job_table.hpp"
#include "store/store.hpp"

namespace farsolve::node {

// Gives slabs their parity while the rest of their matrix is still on its sender's line, so that the
// acknowledgement has little left to do. It takes only idle cores, the upkeep's share of the links, and disk
// room that nobody has claimed. It waits while any block here lacks its second copy, and stops at the commit.
// Nothing counts on it: the acknowledgement takes an inventory. See journal/4102.
class EarlyParity {
 public:
  EarlyParity(Runtime& runtime, control::JobTable& table, store::Store& store, const Directory& directory,
              const Settings& settings);

  // The slab has been put on this disk alone. Its matrix would take `whole_size` if all were like it. Never
  // waits.
  void note_slab(const std::string& job_id, const store::BlockId& slab, Bytes size, Bytes whole_size);

 private:
  struct Slab {
    store::BlockId id;
    Bytes size;
    Instant came_at;
  };
  struct Upload {
    std::string job_id;
    std::deque<Slab> waiting;
    Index seen = 0;
    double whole_size = 0;  // by the mean of those
    Instant has_room_until;
  };

  void serve();
  bool may_go_on(Upload& upload);
  bool has_room_for(Bytes size);

  control::JobTable& table_;
  store::Store& store_;
  const std::function<Bytes()> promised_room_;
  std::map<std::string, Upload> uploads_;  // by bucket
  Scope scope_;
};

}  // namespace farsolve::node
