#pragma once

#include <optional>
#include <string>
#include <vector>

#include "control/etcd/key_value.hpp"
#include "core/directory.hpp"
#include "core/runtime/runtime.hpp"

namespace farsolve::control {

// Keeps the runtime's cluster time within seconds of the coordinator's, so that a job's times can be
// subtracted whoever wrote them. A successor carries on with the time that it followed. Clocks that agree
// to begin with are left alone. It runs on steadily when a machine's clock jumps, unless most of them do.
class ClusterClock {
 public:
  explicit ClusterClock(Runtime& runtime) : runtime_(runtime), lead_s_(lead_s()) {}

  // Makes up for any jump of this machine's clock since the last call.
  void keep_steady();
  // Whether the correction makes up for one.
  bool has_jumped() const { return has_jumped_; }
  // For the coordinator, given all heartbeats: goes by this machine's clock again if most workers' agree with
  // it.
  void consult(const std::vector<Entry>& beats, const std::vector<Member>& workers);

  // The value of this worker's next heartbeat.
  std::string stamp();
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

  // Of the machine's clock over the steady one.
  double lead_s() const {
    return runtime_.unix_time_s() - Seconds(runtime_.now().time_since_epoch()).count();
  }
  void trust_machine();

  Runtime& runtime_;
  double lead_s_;
  bool has_jumped_ = false;
  std::optional<Look> last_look_;
  bool in_doubt_ = false;
};

}  // namespace farsolve::control
