#include "node/room/idle_load_cases.hpp"

#include "core/probe.hpp"

namespace farsolve::node {
namespace {

constexpr Seconds kBetweenRenewals{4}, kBetweenLooks{5}, kLongestIdleness{20};

// A patch has rows of its own to lose.
bool is_open_load_case(const pb::Job& job) {
  return job.state() == pb::UPLOADING && !job.matrix_of().empty() && !job.has_patch() &&
         holds_room(job.claim());
}

Status release(pb::Job& job) {
  if (!is_open_load_case(job)) return {};
  probe("node.idle_load_case_released");
  job.mutable_claim()->set_state(pb::Claim::LAPSED);
  job.mutable_claim()->set_leaves_cache(true);
  return {};
}

}  // namespace

void LoadCaseHolds::renew(const pb::Job& job) {
  const Seconds age(this_runtime().cluster_time_s() - job.timing().created_at_s());
  if (!is_open_load_case(job) || std::chrono::abs(age) < kBetweenRenewals) return;
  std::erase_if(renewed_at_, [](const auto& entry) { return now() - entry.second >= kBetweenRenewals; });
  if (renewed_at_.emplace(job.id(), now()).second) std::ignore = table_.touch(job.id());
}

void LoadCaseHolds::keep_renewing(const pb::Job& job, Scope& scope) {
  if (!is_open_load_case(job)) return;
  scope.spawn([this, job] {
    for (;;) sleep_for(kBetweenRenewals), renew(job);
  });
}

// Ages are counted on this worker's own clock.
void release_idle_load_cases(control::JobTable& table, const Directory& directory,
                             const std::function<bool()>& is_on_duty) {
  for (std::map<control::Revision, Instant> first_seen;; sleep_for(kBetweenLooks)) {
    auto earlier = std::exchange(first_seen, {});
    if (!is_on_duty() || !directory.may_write(Feature::idle_load_cases)) continue;
    const auto uploads = table.uploads(control::Freshness::hint);
    for (const OpenClaim& upload : uploads ? uploads.value() : std::vector<OpenClaim>()) {
      const pb::Claim& claim = upload.claim;
      if (claim.shared_bucket().empty() || claim.patch_size() > 0 || !holds_room(claim)) continue;
      const Instant since = first_seen[upload.touched] =
          earlier.try_emplace(upload.touched, now()).first->second;
      if (now() - since < kLongestIdleness) continue;
      std::ignore = table.update(upload.id, release);
      first_seen.erase(upload.touched);
    }
  }
}

}  // namespace farsolve::node
