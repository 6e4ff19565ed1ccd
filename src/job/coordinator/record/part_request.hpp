#pragma once

#include "job/coordinator/record/job_journal.hpp"
#include "job/group/worker_group.hpp"

namespace farsolve::job {

inline constexpr Seconds kBetweenLooksForParts{0.2};
// Without a sign of a part. Then the job is paused, and holds up no other.
inline constexpr Seconds kPatienceWithSenders{15};
inline constexpr const char* kWaitingForParts = "Waiting for parts of A that were lost to be sent again.";

// A running job's request that its senders send some parts again. Calls throw Failure.
class PartRequest {
 public:
  // All must outlive it.
  PartRequest(const Services& services, const pb::Job& job, const WorkerGroup& worker_group)
      : services_(services), job_(job), worker_group_(worker_group) {}

  // To be repeated while they are missing. It does nothing while the request stands, and names them all.
  void ask_for(const std::set<Index>& parts);
  void withdraw();
  // Whether no part has been on its way for kPatienceWithSenders. `heard_at` is the latest sign of one that
  // the caller has. If that is too old, the workers are asked for a later one: a part may take longer on its
  // line.
  bool have_senders_stopped(Instant& heard_at) const;
  // Pauses the job, and returns it as it is stored.
  pb::Job give_up(const std::set<Index>& parts);

 private:
  void update(const std::function<void(pb::Job&)>& edit);

  const Services& services_;
  const pb::Job& job_;
  const WorkerGroup& worker_group_;
  std::set<Index> asked_for_;
  pb::Job stored_;  // as last written
};

}  // namespace farsolve::job
