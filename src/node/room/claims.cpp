#include "node/room/claims.hpp"

#include <cmath>

#include "control/jobs/giving_way.hpp"
#include "control/jobs/provisional.hpp"
#include "core/api/parts.hpp"
#include "core/probe.hpp"

namespace farsolve::node {
namespace {

constexpr Bytes kRoomForParts = 32 * kMaxPartBytes;

std::string stall_reason() {
  return fmt::format("{}; the upload goes on when jobs end or are deleted", kShortOfSpace);
}

bool hundreds_would_fit(const pb::Job& job, const store::Ledger& ledger) {
  constexpr Index kMany = 256;
  pb::Claim many = listed_claim(job);
  many.set_matrix_size(kMany * many.matrix_size());
  many.set_rhs_size(kMany * many.rhs_size());
  return ledger.is_ample(many);
}

}  // namespace

Seconds touch_interval(const Settings& settings) {
  return std::min(lapse_after(settings), Seconds(settings.upload_expiry_s)) / 4;
}

Seconds touch_leeway(const Settings& settings) { return 1.5 * touch_interval(settings); }

void grant(pb::Claim& claim) {
  claim.set_state(pb::Claim::GRANTED);
  claim.set_grants(claim.grants() + 1);
  claim.clear_outgrown_at_s();
  claim.clear_leaves_cache();
}

pb::Job Claims::obtain(const pb::Job& job) {
  holds_.renew(job);
  if (job.state() != pb::UPLOADING || holds_room(job.claim())) return job;
  store::Ledger ledger = finder_.ledger_for(job.id());
  const store::Line whole_line = ledger.line;
  if (!job.matrix_of().empty()) {
    // A load case keeps a cached matrix from being evicted, so it must not wait behind those who need that.
    std::erase_if(ledger.line.waiting_ahead,
                  [](const OpenClaim& upload) { return upload.claim.matrix_size() > 0; });
    ledger.line.stalled_ahead = false;
  }
  if (const Status room = finder_.find(job, listed_claim(job), ledger); !room) {
    probe("node.upload_waits_its_turn");
    finder_.lapse_idle(whole_line);
    if (!job.matrix_of().empty()) end_stalemate(job, whole_line);
    if (job.reason() != room.error().message)
      finder_.move(job.id(), job.claim().state(), pb::Claim::WAITING, room.error().message);
    throw Failure(room.error());
  }
  const auto let_in = [&](pb::Job& latest) -> Status {
    if (latest.state() != pb::UPLOADING || holds_room(latest.claim())) return {};
    grant(*latest.mutable_claim());
    latest.clear_reason();
    return {};
  };
  const pb::Job granted = table_.update(job.id(), let_in).value();
  if (hundreds_would_fit(job, ledger)) return granted;
  // One that was not counted may have been let in meanwhile. Each looks again after its own grant, so of two
  // such the later sees the earlier.
  const Status still_fits = capture([&] {
    store::Ledger after = finder_.ledger_for(job.id());
    const auto was_granted = [&](const OpenClaim& upload) {
      return std::ranges::count(whole_line.granted, upload.id, &OpenClaim::id) > 0;
    };
    if (std::ranges::all_of(after.line.granted, was_granted)) return;
    after.line.pass_those_that_wait();
    finder_.find(granted, listed_claim(granted), after).value();
  });
  if (still_fits) return granted;
  probe("node.grant_withdrawn");
  finder_.move(job.id(), pb::Claim::GRANTED, pb::Claim::WAITING, still_fits.error().message);
  throw Failure(still_fits.error());
}

// If nobody has held room for a while, a load case can only be waiting for the matrices that other waiters
// keep.
void Claims::end_stalemate(const pb::Job& job, const store::Line& line) {
  const bool none_holds_room = line.granted.empty() && std::ranges::none_of(line.committed, holds_room);
  if (has_lasted(job.id(), none_holds_room && !has_given_way(job.claim())))
    control::release_shared_matrices(table_, job.matrix().bucket());
}

bool Claims::has_lasted(const std::string& id, bool is_stalemate) {
  std::erase_if(stalemates_, [](const auto& entry) { return now() - entry.second > kShortageRemembered; });
  if (!is_stalemate) return stalemates_.erase(id), false;
  return now() - stalemates_.try_emplace(id, now()).first->second > 3 * kTimeToEvict;
}

void Claims::grant_if_slight(pb::Job& job) {
  if (job.claim().matrix_size() + job.claim().rhs_size() > 2 * kMaxPartBytes) return;
  const store::Ledger ledger = finder_.ledger_for(job.id(), control::Freshness::recalled);
  if (ledger.line.waiting_ahead.empty() && hundreds_would_fit(job, ledger)) grant(*job.mutable_claim());
}

void Claims::check_growth(const pb::Job& job, const pb::Claim& wanted) {
  const pb::Claim held = listed_claim(job);
  const bool takes_parity = store::lacks_room_for_parity(held, finder_.settings()) &&
                            (!wanted.parity_deferred() || wanted.parity_granted());
  const auto leaves_its_room = [&](const std::string& bucket) {
    return std::ranges::count(wanted.buckets(), bucket) == 0;
  };
  const bool grows = takes_parity || std::ranges::any_of(held.buckets(), leaves_its_room) ||
                     wanted.rhs_size() > held.rhs_size() || wanted.patch_size() > held.patch_size() ||
                     wanted.shared_bucket() != held.shared_bucket();
  // With a larger matrix it goes back into the line.
  if (!(grows || wanted.pins()) || !holds_room(held) || wanted.matrix_size() > held.matrix_size()) return;
  store::Ledger ledger = finder_.ledger_for(job.id());
  ledger.line.pass_those_that_wait();
  ledger.line.keeps_reserve = !takes_parity;
  pb::Claim unpinned = wanted;
  unpinned.clear_pins();
  if (!grows && ledger.needed(wanted) == ledger.needed(unpinned)) return;
  const Status room = finder_.find(job, wanted, ledger);
  if (!room) finder_.lapse_idle(ledger.line);
  // If all the jobs wait for room to run, they wait for this upload.
  std::vector<pb::Claim> jobs = ledger.line.committed;
  std::erase_if(jobs, std::not_fn(holds_room));
  const auto waits = [&](const pb::Claim& claim) { return ledger.waits_to_run(claim); };
  if (has_lasted(job.id(), !room && !jobs.empty() && std::ranges::all_of(jobs, waits)))
    take_back({.id = job.id(), .claim = job.claim()});
  room.value();
}

void Claims::check_room_to_run(const pb::Job& job) {
  const store::Ledger ledger = finder_.ledger_for(job.id());
  if (ledger.lacks_room_to_run(listed_claim(job))) finder_.find_in_reserve(job, ledger).value();
}

Error Claims::stall(const pb::Job& job) {
  probe("node.upload_waits_for_disk");
  store_.make_room(kRoomForParts);
  if (job.claim().state() == pb::Claim::GRANTED)
    finder_.move(job.id(), pb::Claim::GRANTED, pb::Claim::STALLED, stall_reason());
  const store::Line line = finder_.ledger_for(job.id()).line;
  finder_.lapse_idle(line);
  // If no job is going to end, only the later uploads have anything to give.
  if (line.committed.empty()) take_back_after(job.id());
  if (job.state() == pb::UPLOADING) review_stalled(job);
  return {Code::no_space, stall_reason()};
}

void Claims::resume(const pb::Job& job) {
  if (job.claim().state() == pb::Claim::STALLED)
    finder_.move(job.id(), pb::Claim::STALLED, pb::Claim::GRANTED, "");
}

void Claims::take_back(const OpenClaim& upload) {
  probe("node.claim_taken_back");
  finder_.move(upload.id, upload.claim.state(), pb::Claim::WAITING, stall_reason());
}

void Claims::take_back_after(const std::string& id) {
  const control::DiskDemand demand = table_.disk_demand().value();
  for (bool later = false; const OpenClaim& upload : demand.uploads) {
    if (later && holds_room(upload.claim) && upload.claim.matrix_size() > 0) take_back(upload);
    later = later || upload.id == id;
  }
}

// Once caches have had their time to go. That asks every worker, so one of its senders does it for all.
void Claims::review_stalled(const pb::Job& job) {
  const auto age = [](const pb::Job& of) {
    return Seconds(std::abs(this_runtime().cluster_time_s() - of.claim().stalled_at_s()));
  };
  if (age(job) < kTimeToEvict) return;
  const Shield so_that_a_turn_is_used;
  bool is_due = false;
  const auto take_turn = [&](pb::Job& latest) -> Status {
    is_due = false;
    if (latest.state() != pb::UPLOADING || !holds_room(latest.claim()) || age(latest) < kTimeToEvict)
      return {};
    is_due = age(latest) < kShortageRemembered;
    latest.mutable_claim()->set_stalled_at_s(this_runtime().cluster_time_s());
    return {};
  };
  const auto latest = table_.update(job.id(), take_turn);
  if (latest && is_due) give_up_if_unfit(latest.value());
}

void Claims::give_up_if_unfit(const pb::Job& job) {
  if (finder_.others_want_room() && !finder_.could_fit_alone(job, finder_.ledger_for(job.id()))) give_up(job);
}

// Others pass a waiting upload that cannot fit. A provisional job has to leave the line for that.
void Claims::give_up(const pb::Job& job) {
  const auto change = [&](pb::Job& latest) -> Status {
    if (latest.claim().grants() != job.claim().grants() || control::has_ended(latest.state())) return {};
    if (latest.state() == pb::UPLOADING && holds_room(latest.claim())) {
      latest.mutable_claim()->set_state(pb::Claim::WAITING);
      latest.set_reason(stall_reason());
    } else if (control::can_give_way(latest) || control::has_given_up_room(latest)) {
      control::give_up_room(latest);
      latest.mutable_claim()->set_state(pb::Claim::LAPSED);
      latest.set_reason(kDoesNotFit);
    } else {
      return {};
    }
    latest.mutable_claim()->set_stalled_at_s(this_runtime().cluster_time_s());
    return {};
  };
  probe("node.unfit_job_gave_way");
  std::ignore = table_.update(job.id(), change);
}

}  // namespace farsolve::node
