#include "control/jobs/giving_way.hpp"

#include "control/jobs/provisional.hpp"
#include "core/probe.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve::control {
namespace {

constexpr Seconds kTimeForCaches{20};

void take_back_uploads(JobTable& table) {
  const auto take_back = [](pb::Job& job) -> Status {
    if (job.state() != pb::UPLOADING || !holds_room(job.claim())) return {};
    job.mutable_claim()->set_state(pb::Claim::WAITING);
    job.set_reason("the workers' disks are short of space, and an acknowledged job needs it first");
    return {};
  };
  const DiskDemand demand = table.disk_demand().value();
  for (const Upload& upload : demand.uploads) {
    if (!holds_room(upload.claim)) continue;
    probe("control.upload_gave_way");
    std::ignore = table.update(upload.id, take_back);
  }
}

void take_back_latest_provisional(JobTable& table) {
  std::optional<pb::Job> last;
  const std::vector<std::string> ids = table.provisional().value();
  for (const std::string& id : ids) {
    const pb::Job job = table.peek(id).value();
    if (!can_give_way(job) || has_ended(job.state())) continue;
    if (!last || job.provisional().committed_at_s() > last->provisional().committed_at_s()) last = job;
  }
  const auto give_way = [](pb::Job& job) -> Status {
    if (can_give_way(job)) give_up_room(job);
    return {};
  };
  if (last) table.update(last->id(), give_way).value();
}

}  // namespace

bool can_give_way(const pb::Job& job) {
  return awaits_acknowledgement(job) && job.state() != pb::RUNNING && job.rereadable() &&
         holds_room(job.claim()) && job.claim().matrix_size() > 0;
}

void release_shared_matrices(JobTable& table, const std::string& but_bucket) {
  const auto holds_another = [&](const pb::Claim& claim) {
    return claim.state() == pb::Claim::WAITING && !has_given_way(claim) && !claim.shared_bucket().empty() &&
           claim.shared_bucket() != but_bucket;
  };
  const auto release = [&](pb::Job& job) -> Status {
    if (job.state() == pb::UPLOADING && holds_another(job.claim()))
      job.mutable_claim()->set_stalled_at_s(this_runtime().cluster_time_s());
    return {};
  };
  const DiskDemand demand = table.disk_demand().value();
  for (const Upload& upload : demand.uploads) {
    if (holds_another(upload.claim)) std::ignore = table.update(upload.id, release);
  }
}

void RoomShortage::note(JobTable& table, const std::string& job_id) {
  since_ = since_.value_or(now());
  if (now() - *since_ < kTimeForCaches) return;
  since_ = now();
  std::ignore = capture([&] {
    const pb::Job job = table.peek(job_id).value();
    release_shared_matrices(table, job.matrix().bucket());
    if (!is_acknowledged(job)) return;
    take_back_uploads(table);
    take_back_latest_provisional(table);
  });
}

}  // namespace farsolve::control
