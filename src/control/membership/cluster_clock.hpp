#pragma once

#include <optional>
#include <string>
#include <vector>

#include "control/etcd/key_value.hpp"
#include "core/directory.hpp"
#include "core/runtime/rpc.hpp"
#include "core/runtime/runtime.hpp"

namespace farsolve::control {

// Keeps the runtime's cluster time, so that a job's times can be subtracted whoever wrote them.
//
// A time is *confirmed* if half of all workers' clocks are not behind it, and half are not ahead. So no
// minority of clocks can confirm a wrong one. The coordinator finds such a time, and the others follow only
// that. It then runs on steadily, whatever a machine's clock does. Until a process has it, nothing expires
// there, and it goes by most of the live workers' clocks.
class ClusterClock {
 public:
  ClusterClock(Runtime& runtime, Rpc& rpc);

  // Makes up for any jump of this machine's clock since the last call.
  void keep_steady();
  // Whether the time is confirmed, and this machine's clock shows it.
  bool is_settled() const;
  // Whether this process and the coordinator have only guesses, which are far apart.
  bool is_disputed() const { return is_disputed_ && !is_confirmed_; }
  // For the coordinator, or in a dispute: asks the live workers for their clocks. Waits in a fiber.
  void consult(const std::vector<Member>& workers, bool is_coordinator);

  // The value of this worker's next heartbeat.
  std::string stamp();
  // Given the last heartbeat of this worker's previous process, if any.
  void inherit(const Entry& own_beat);
  // The coordinator's heartbeat, as read by a transaction that began at `asked_at`. A hint may be stale.
  void follow(const Entry& coordinators_beat, Instant asked_at, bool hint);
  // Hints disagree with this clock, or its correction is new: the next look should be a heartbeat.
  bool in_doubt() const;

 private:
  struct Look {
    std::string key;
    Revision modified;
    Instant asked_at;
    bool hint;
  };

  // Of a clock that shows `time_s` over the steady one.
  double lead_of(double time_s) const { return time_s - Seconds(runtime_.now().time_since_epoch()).count(); }
  void set_time(double time_s);
  void guess_after(const Entry& beat);
  void guess_by(const std::vector<double>& sorted_leads_s);
  void adopt(double time_s);
  void confirm();

  Runtime& runtime_;
  Rpc& rpc_;
  double lead_s_;           // of this machine's clock
  double inherited_s_ = 0;  // the previous process's correction
  double stamped_correction_s_ = 0;
  bool is_confirmed_ = false, has_guessed_by_others_ = false, is_disputed_ = false;
  double last_confirmed_s_ = 0;  // by any process, as far as this one knows
  std::optional<Look> last_look_;
  bool in_doubt_ = false;
  Rpc::Registration service_;
};

}  // namespace farsolve::control
