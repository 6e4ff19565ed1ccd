#pragma once

#include <map>
#include <optional>
#include <string>

#include "core/directory.hpp"
#include "core/runtime/rpc.hpp"
#include "farsolve/solve.pb.h"
#include "farsolve/utilisation.pb.h"

namespace farsolve::job {

// How busy and how fast each worker has been of late, for people to see. It reads the poll replies that a
// coordinator gets anyway, and no decision rests on it. One in every worker.
class UtilisationMeter {
 public:
  explicit UtilisationMeter(Rpc& rpc);

  // Never waits. `attempt` tells apart the jobs that share a worker, and the precisions of one job.
  void on_poll_reply(std::uint64_t attempt, Epoch epoch, Index worker_group_size, const Member& worker,
                     const pb::solving::PollReply& poll_reply);
  // Of the workers that have had a job of this coordinator in the last seconds.
  pb::Utilisations utilisations();

  // The same, from the coordinator. Waits in a fiber.
  static Result<pb::Utilisations> ask(Rpc& rpc, const Address& coordinator);

 private:
  // One worker in one attempt.
  struct Trace {
    Epoch epoch = 0;
    Instant heard_at;
    double total_flops = 0, total_s = 0;  // in that epoch
    // Sums that fade.
    double flops = 0, computing_s = 0, available_s = 0;
    Seconds pause{};
    Instant paused_at;
  };
  struct Attempt {
    Instant heard_at;
    Instant deaf_until;  // the end of a silence of all workers, which was the coordinator's own pause
    std::map<std::string, Trace> traces;
  };

  static std::optional<double> usual_rate(const Attempt& attempt);
  void forget_the_silent();

  std::map<std::uint64_t, Attempt> attempts_;
  Rpc::Registration service_;
};

}  // namespace farsolve::job
