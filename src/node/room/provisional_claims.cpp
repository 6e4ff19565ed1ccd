#include "node/room/provisional_claims.hpp"

#include <algorithm>
#include <ranges>

#include "control/jobs/giving_way.hpp"
#include "control/jobs/provisional.hpp"
#include "core/probe.hpp"
#include "core/runtime/log.hpp"

namespace farsolve::node {
namespace {

using control::can_give_way;

bool stands_aside(const pb::Job& job) {
  return job.has_provisional() && job.claim().state() == pb::Claim::LAPSED;
}

}  // namespace

pb::Job ProvisionalClaims::obtain_parity(const pb::Job& job) {
  const bool has_all = job.claim().parity_granted() &&
                       !store::lacks_room_to_run(listed_claim(job), directory_.workers(), finder_.settings());
  if (has_all || job.claim().matrix_size() == 0) return job;
  const Semaphore::Permit so_that_each_grant_sees_the_last = granting_.acquire();
  const bool fits = may_store_parity(job);
  const bool comes_back = control::has_given_up_room(job);
  const std::string wait = comes_back
                               ? stands_aside(job) ? kDoesNotFit : control::kGaveUpRoom
                               : fmt::format("Its parity waits for other jobs to end: {}.", kShortOfSpace);
  const auto note = [&](pb::Job& latest) -> Status {
    if (!latest.has_provisional() || control::has_ended(latest.state())) return {};
    if (control::has_given_up_room(latest) != comes_back) return {};
    if (fits && comes_back) grant(*latest.mutable_claim());
    if (fits) latest.mutable_claim()->set_parity_granted(true), latest.mutable_claim()->set_run_granted(true);
    if (control::waits_for_parity(latest)) latest.set_reason(fits ? control::kStoringParity : wait);
    return {};
  };
  if (fits) return table_.update(job.id(), note).value();
  if (control::waits_for_parity(job) && job.reason() != wait) table_.update(job.id(), note).value();
  probe("node.parity_waits_for_disk");
  throw Failure({Code::no_space, wait});
}

// No upload was granted unless any one job's parity still fitted. So when the jobs that have theirs have
// ended and given way, the next goes ahead whatever the disks say. If they have shrunk, see make_way().
// But snapshots that find no room are only left out, so a long job waits as long as anybody can make room.
bool ProvisionalClaims::may_store_parity(const pb::Job& job) {
  store::Ledger ledger = finder_.ledger_for(job.id());
  store::Line& line = ledger.line;
  line.pass_those_that_wait();
  if (stands_aside(job)) {
    if (finder_.could_fit_alone(job, ledger)) rejoin_line(job);
    return false;
  }
  // No claim counts the copies that such a job has to store again, so they come back last, and one by one.
  const auto goes_first = [](const pb::Claim& other) {
    return other.parity_deferred() && other.matrix_size() > 0 && holds_room(other);
  };
  if (control::has_given_up_room(job) && std::ranges::any_of(line.committed, goes_first)) return false;
  const bool alone = line.granted.empty() && line.committed.size() == 1;
  const bool has_room = finder_.find_in_reserve(job, ledger).ok() && !awaits_eviction(job, ledger);
  const bool fits = has_room || alone;
  if (!fits) finder_.lapse_idle(line);
  if (!has_room && !finder_.could_fit_alone(job, ledger)) return stand_aside_in_time(job), false;
  unfit_since_.erase(job.id());
  // A pin has room for its parity from its commit on, and may be this very job.
  const auto is_ahead = [&](const pb::Claim& other) {
    return ledger.holds_room_for_parity(other) && !ledger.waits_to_run(other);
  };
  const bool some_ahead = std::ranges::any_of(line.committed, is_ahead) ||
                          std::ranges::any_of(line.granted, is_ahead, &OpenClaim::claim);
  if (fits || some_ahead) return none_ahead_since_.reset(), fits;
  // The clock runs on, for the job that this one waits for.
  const pb::Claim own = listed_claim(job);
  if (ledger.lacks_room_to_run(own) && (!ledger.is_stuck(own) || job_to_give_way(true))) return false;
  none_ahead_since_ = none_ahead_since_.value_or(now());
  if (now() - *none_ahead_since_ < kTimeToEvict) return false;
  none_ahead_since_.reset();
  return true;
}

bool ProvisionalClaims::awaits_eviction(const pb::Job& job, const store::Ledger& ledger) {
  if (finder_.is_met(ledger.shortage_for_parity(job.claim(), store_.room({}))))
    return one_short_since_.reset(), false;
  one_short_since_ = one_short_since_.value_or(now());
  return now() - *one_short_since_ < kTimeToEvict;
}

pb::Job ProvisionalClaims::obtain_copies(const pb::Job& job) {
  if (!control::has_given_up_room(job)) return job;
  const Semaphore::Permit so_that_each_has_its_time = granting_.acquire();
  const Error wait{Code::no_space, control::kGaveUpRoom};
  if (room_moved_at_ && now() - *room_moved_at_ < kTimeToEvict) throw Failure(wait);
  const store::Ledger ledger = finder_.ledger_for(job.id());
  if (!finder_.is_met(ledger.shortage_for_copies(job.claim(), store_.room({job.matrix().bucket()}))))
    throw Failure(wait);
  room_moved_at_ = now();
  const auto let_in = [](pb::Job& latest) -> Status {
    if (control::has_given_up_room(latest)) grant(*latest.mutable_claim()), control::request_parts(latest);
    return {};
  };
  return table_.update(job.id(), let_in).value();
}

bool ProvisionalClaims::disks_are_full(const pb::Job& job) {
  const store::Ledger ledger = finder_.ledger_for(job.id());
  return ledger.line.has_stalled_upload() || ledger.is_stuck(listed_claim(job)) ||
         ledger.is_full(job.claim(), store_.room({}));
}

// Uploads give way before committed jobs do.
void ProvisionalClaims::make_way(const pb::Job& job, Instant short_since) {
  if (stands_aside(job)) return;
  store_.make_room(
      store_.bytes_per_worker((store::stored_size(job.claim()) + store::shared_size(job.claim())).bytes));
  const Semaphore::Permit so_that_no_grant_comes_between = granting_.acquire();
  if (now() - std::max(short_since, room_moved_at_.value_or(short_since)) < kTimeToEvict) return;
  room_moved_at_ = now();
  control::release_shared_matrices(table_, job.matrix().bucket());
  const store::Line line = finder_.ledger_for(job.id()).line;
  for (const OpenClaim& upload : line.granted | std::views::reverse) {
    if (upload.claim.matrix_size() > 0) return claims_.take_back(upload);
  }
  const auto last = job_to_give_way(std::ranges::all_of(line.committed, &pb::Claim::parity_deferred));
  if (!last && can_give_way(job) && !control::has_ended(job.state())) claims_.give_up_if_unfit(job);
  if (!last) return;
  const auto give_way = [](pb::Job& latest) -> Status {
    if (can_give_way(latest)) control::give_up_room(latest);
    return {};
  };
  if (!control::has_given_up_room(table_.update(last->id(), give_way).value())) return;
  probe("node.provisional_job_gave_way");
  JobLog{last->id()}.warn("{}", control::kGaveUpRoom);
}

// The one that is furthest from its acknowledgement. Unless an acknowledged job needs the room, the
// first keeps its own, so one always gets on.
std::optional<pb::Job> ProvisionalClaims::job_to_give_way(bool spare_first) {
  std::vector<pb::Job> jobs;
  const std::vector<std::string> ids = table_.provisional().value();
  for (const std::string& id : ids) {
    const pb::Job job = table_.peek(id).value();
    if (holds_room(job.claim()) && !control::is_abandoned(job, finder_.settings())) jobs.push_back(job);
  }
  std::ranges::sort(jobs, {}, [](const pb::Job& job) {
    const bool ended = control::has_ended(job.state());
    return std::tuple(ended || !job.claim().parity_granted(), !ended, job.provisional().committed_at_s());
  });
  for (const pb::Job& job : jobs | std::views::drop(spare_first ? 1 : 0) | std::views::reverse) {
    if (can_give_way(job)) return job;
  }
  return std::nullopt;
}

// While nobody else wants its room, it keeps its copies for when the workers are back.
void ProvisionalClaims::stand_aside_in_time(const pb::Job& job) {
  std::erase_if(unfit_since_, [](const auto& entry) { return now() - entry.second > kShortageRemembered; });
  const Instant since = unfit_since_.try_emplace(job.id(), now()).first->second;
  if (now() - since < kTimeToEvict || !finder_.others_want_room()) return;
  unfit_since_.erase(job.id());
  claims_.give_up(job);
}

void ProvisionalClaims::rejoin_line(const pb::Job& job) {
  std::ignore = table_.update(job.id(), [](pb::Job& latest) -> Status {
    if (stands_aside(latest) && !control::has_ended(latest.state())) control::give_up_room(latest);
    return {};
  });
}

}  // namespace farsolve::node
