#include "control/jobs/provisional.hpp"

#include "control/jobs/job_table.hpp"
#include "core/api/accuracy.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve::control {

bool defers_parity(const pb::Job& job, const Settings& settings) {
  if (job.state() != pb::UPLOADING) return job.has_provisional();
  return job.rereadable() && job.n() >= settings.defer_parity_from_n;
}

bool is_acknowledged(const pb::Job& job) { return !job.input_digest().empty() && !job.has_provisional(); }

bool awaits_acknowledgement(const pb::Job& job) {
  return job.has_provisional() && job.state() != pb::CANCELLED;
}

bool is_done(const pb::Job& job) { return has_ended(job.state()) && is_acknowledged(job); }

pb::JobState state_to_record(const pb::Job& job) {
  return job.state() == pb::RUNNING ? pb::QUEUED : job.state();
}

bool needs_record(const pb::Job& job) {
  const pb::JobState state = state_to_record(job);
  if (job.acknowledgement_unrecorded()) return true;
  return job.recorded_state() != state && !(state == pb::QUEUED && job.has_provisional());
}

bool is_on_record(const pb::Job& job) {
  return job.recorded_state() == job.state() && !job.acknowledgement_unrecorded();
}

bool is_abandoned(const pb::Job& job, const Settings& settings) {
  const double latest_s = std::max(job.timing().ended_at_s(), job.parts_requested_at_s());
  return has_ended(job.state()) && this_runtime().confirmed_time_s() - latest_s > settings.upload_expiry_s;
}

double upload_ended_at_s(const pb::Timing& timing) {
  const auto [first, second] = std::minmax({timing.acknowledged_at_s(), timing.started_at_s()});
  return first > 0 ? first : second;
}

void put_parity_first(pb::Job& job) {
  pause(job, pb::Pause::PARITY_FIRST, kStoringParity);
  job.mutable_timing()->clear_started_at_s();
}

bool waits_for_parity(const pb::Job& job) {
  return is_paused(job) && job.pause().cause() == pb::Pause::PARITY_FIRST;
}

void give_up_room(pb::Job& job) {
  if (!has_ended(job.state())) put_parity_first(job), job.set_reason(kGaveUpRoom);
  stop_taking_parts(job);
  job.mutable_claim()->set_state(pb::Claim::WAITING);
  job.mutable_claim()->clear_parity_granted();
  job.mutable_claim()->clear_run_granted();
}

bool has_given_up_room(const pb::Job& job) { return awaits_acknowledgement(job) && !holds_room(job.claim()); }

void request_parts(pb::Job& job, const std::vector<Index>& wanted) {
  constexpr std::size_t kMostListed = 4096;  // every sender keeps reading the job
  if (job.state() != pb::UPLOADING) job.set_takes_parts_again(true);
  job.set_parts_requested_at_s(this_runtime().cluster_time_s());
  job.clear_wanted_parts();
  if (wanted.size() <= kMostListed) job.mutable_wanted_parts()->Assign(wanted.begin(), wanted.end());
}

void stop_taking_parts(pb::Job& job) {
  job.clear_takes_parts_again();
  job.clear_wanted_parts();
}

void acknowledge(pb::Job& job, pb::Durability checked) {
  require(checked >= durability_to_be_saved(job), "a job is acknowledged only once it is saved");
  job.set_acknowledgement_unrecorded(has_ended(job.state()));
  job.clear_provisional();
  stop_taking_parts(job);
  job.mutable_timing()->set_acknowledged_at_s(this_runtime().cluster_time_s());
  if (waits_for_parity(job) || (is_paused(job) && job.pause().cause() == pb::Pause::MISSING_INPUT))
    resume(job);
}

void unbind(pb::Job& job) {
  pb::Job upload;
  upload.set_id(job.id());
  upload.set_user(job.user());
  upload.set_label(job.label());
  upload.set_group(job.group());
  upload.set_subject(job.subject());
  *upload.mutable_shared_with() = job.shared_with();
  upload.set_reason("its input was lost before the acknowledgement, and was not sent again; submit it anew");
  upload.set_n(job.n());
  upload.set_rhs_count(job.rhs_count());
  upload.set_has_scales(job.has_scales());
  upload.set_dtype(job.dtype());
  upload.mutable_matrix()->set_dtype(job.matrix().dtype());
  upload.mutable_matrix()->set_rounding(rounding_of(job.matrix()));
  upload.set_rereadable(job.rereadable());
  upload.set_sent_in_pieces(job.sent_in_pieces());
  upload.set_latest_upload(job.latest_upload());
  *upload.mutable_uploads() = job.uploads();
  // The slabs that are left in its bucket mean nothing in any other cut.
  if (job.matrix().has_coding() && job.matrix_of().empty() && !job.uploads().empty()) {
    pb::Coding& cut = *upload.mutable_uploads(0)->mutable_coding() = job.matrix().coding();
    cut.clear_sum(), cut.clear_stored_bytes(), cut.clear_sent_bytes();
    *upload.mutable_uploads(0)->mutable_team() = job.affinity().team();
  }
  upload.set_parts_requested_at_s(job.parts_requested_at_s());
  upload.set_epoch(job.epoch());
  *upload.mutable_claim() = job.claim();
  upload.mutable_claim()->set_state(pb::Claim::LAPSED);
  upload.mutable_claim()->clear_parity_granted();
  upload.mutable_claim()->clear_run_granted();
  upload.mutable_claim()->clear_patch_size();
  upload.mutable_timing()->set_created_at_s(this_runtime().cluster_time_s());
  job = upload;
}

}  // namespace farsolve::control
