#pragma once

#include <optional>
#include <string>

#include "control/etcd/key_value.hpp"
#include "core/runtime/runtime.hpp"

namespace farsolve::control {

// Keeps the runtime's cluster time within seconds of the coordinator's, so that a job's times can be
// subtracted whoever wrote them. A successor carries on with the time that it followed. Clocks that agree
// to begin with are left alone.
class ClusterClock {
 public:
  explicit ClusterClock(Runtime& runtime) : runtime_(runtime) {}

  // The value of this worker's next heartbeat.
  std::string stamp() const;
  // Takes over the correction in the last heartbeat of this worker's previous process.
  void inherit(const Entry& own_beat);
  // The coordinator's heartbeat, as read by a transaction that began at `asked_at`. A hint may be stale.
  void follow(const Entry& coordinators_beat, Instant asked_at, bool hint);
  // Hints disagree with this clock, or its correction is new: the next look should be a heartbeat.
  bool in_doubt() const { return in_doubt_; }

 private:
  struct Look {
    std::string key;
    Revision modified;
    Instant asked_at;
    bool hint;
  };

  Runtime& runtime_;
  std::optional<Look> last_look_;
  bool in_doubt_ = false;
};

}  // namespace farsolve::control
