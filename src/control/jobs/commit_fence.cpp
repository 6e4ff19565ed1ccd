#include "control/jobs/commit_fence.hpp"

#include "control/etcd/keys.hpp"
#include "control/jobs/provisional.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve::control {

void fence_commits(KeyValue& etcd, JobTable& table) {
  constexpr Index kJobsAtOnce = 8;
  const Outcome seen = etcd.commit({.reads = {{kUploads.all()}, {kProvisional.all()}}}).value();
  std::vector<std::string> ids;
  for (const Entry& entry : seen.reads[0]) ids.push_back(kUploads.name(entry));
  for (const Entry& entry : seen.reads[1]) ids.push_back(kProvisional.name(entry));
  const auto count_a_grant = [](pb::Job& job) -> Status {
    if (job.state() == pb::UPLOADING || awaits_acknowledgement(job))
      job.mutable_claim()->set_grants(job.claim().grants() + 1);
    return {};
  };
  for_each_index(std::ssize(ids), kJobsAtOnce, [&](Index i) {
    const auto fenced = table.update(ids[i], count_a_grant);
    if (!fenced && fenced.error().code != Code::not_found) fenced.value();
  }).value();
}

}  // namespace farsolve::control
