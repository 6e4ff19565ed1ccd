#include "node/backup/coming_back.hpp"

#include "control/jobs/awaiting_owner.hpp"
#include "control/jobs/pins.hpp"
#include "control/jobs/provisional.hpp"
#include "control/jobs/readers.hpp"
#include "node/jobs/merge.hpp"

namespace farsolve::node {
namespace {

// That is no change by its owner, so a later backup's renewal still counts as later.
void give_back_time_left(pb::Job& job, double saved_at_s) {
  const pb::Pin before = job.pin();
  control::make_up_for_outage_so_far(job, saved_at_s);
  if (job.has_pin())
    control::set_times(*job.mutable_pin(), before.changed_at_s(), control::asked_at_s(before));
}

// A pin that still ran holds nothing, until a backup with the matrix brings it. That may be an earlier one,
// so a renewal is noted. One that was over says when, so that no earlier backup brings it.
void do_without_matrix(pb::Job& job, double saved_at_s) {
  const pb::Pin pin = pin_of(job);
  const bool is_renewed = job.pin().changed_at_s() > 0 && pin.until_s() > saved_at_s;
  give_back_time_left(job, saved_at_s);
  const pb::Pin renewal = is_renewed ? job.pin() : pin.without_matrix();
  job.clear_pin();
  job.mutable_options()->set_keep_s(0);
  if (renewal.until_s() > 0) *job.mutable_pin()->mutable_without_matrix() = renewal;
  if (is_given_up(pin) || (pin.until_s() > 0 && pin.until_s() <= saved_at_s))
    job.mutable_pin()->set_changed_at_s(std::max(pin.until_s(), pin.changed_at_s()));
}

// The backup may be of this very cluster, so only a pin that is news to `own` gets back its time.
bool is_news(const pb::Job& saved, const pb::Job& own) {
  const pb::Pin theirs = pin_of(saved), ours = pin_of(own);
  if (theirs.changed_at_s() > ours.changed_at_s() || control::asked_at_s(theirs) > control::asked_at_s(ours))
    return true;
  // Otherwise its owner has shortened it since.
  const bool never_had_it = theirs.changed_at_s() == ours.changed_at_s() ||
                            own.options().keep_s() < saved.options().keep_s() ||
                            (ours.until_s() == 0 && !is_given_up(ours));
  return never_had_it && theirs.until_s() > ours.until_s();
}

bool note_renewal(pb::Job& own, const pb::Pin& renewal) {
  const pb::Pin& noted = own.pin().without_matrix();
  if (renewal.changed_at_s() <= std::max(noted.changed_at_s(), control::asked_at_s(own.pin()))) return false;
  const double until_s = std::max(noted.until_s(), renewal.until_s());
  *own.mutable_pin() = pin_of(own);
  *own.mutable_pin()->mutable_without_matrix() = renewal;
  own.mutable_pin()->mutable_without_matrix()->set_until_s(until_s);
  return true;
}

}  // namespace

pb::Job as_it_comes_back(const pb::SavedJob& saved) {
  pb::Job job = saved.job();
  control::remove_all_readers(job);
  job.clear_recorded_state();
  for (pb::Attempt& attempt : *job.mutable_attempts()) attempt.clear_saved_factors();
  if (!control::has_ended(job.state())) {
    job.clear_affinity(), job.clear_allocation(), job.clear_low_rank_allocation(), job.clear_reserved_for();
    job.mutable_matrix()->clear_kept_at_site();
    control::await_owner(job);
  } else if (saved.with_matrix() || control::awaits_acknowledgement(job)) {
    // The matrix is checked before it counts: by the restore, or when its owner sends it again.
    give_back_time_left(job, saved.saved_at_s());
    if (job.has_pin()) job.mutable_pin()->clear_unchecked();
  } else if (job.state() != pb::DELETED) {
    do_without_matrix(job, saved.saved_at_s());
  }
  return job;
}

pb::Job in_place_of(const pb::Job& own, pb::Job incoming, bool with_matrix) {
  incoming.set_epoch(std::max(incoming.epoch(), own.epoch()));
  if (incoming.state() == pb::DELETED) return incoming;
  // Its readers and its matrix stay as the cluster has them.
  incoming.set_subject(own.subject());
  *incoming.mutable_shared_with() = own.shared_with();
  if (!with_matrix) *incoming.mutable_options() = own.options();
  if (own.has_pin()) {
    const pb::Pin theirs = pin_of(incoming);
    *incoming.mutable_pin() = own.pin();
    if (with_matrix) merge_pin(incoming, theirs);
  }
  return incoming;
}

bool merge_saved_pin(pb::Job& own, const pb::SavedJob& saved) {
  const pb::Job& job = saved.job();
  if (!control::is_done(job) || !control::is_done(own) || !is_same_job(own, job) ||
      own.state() == pb::DELETED)
    return false;
  const pb::Pin theirs = pin_of(job), ours = pin_of(own);
  // A backup of an earlier release takes a pin for over that an outage has stopped, so that ends none.
  if (!saved.with_matrix() && theirs.until_s() <= saved.saved_at_s())
    return (is_given_up(theirs) || ours.until_s() == 0) && merge_pin(own, pin_of(as_it_comes_back(saved)));
  const bool has_matrix = ours.until_s() > control::time_for_expiry_s() && !ours.unchecked();
  if (!saved.with_matrix() && !has_matrix)
    return note_renewal(own, as_it_comes_back(saved).pin().without_matrix());
  if (!is_news(job, own)) return false;
  pb::Job as_of_now = job;
  give_back_time_left(as_of_now, saved.saved_at_s());
  if (!merge_pin(own, pin_of(as_of_now))) return false;
  own.mutable_pin()->clear_unchecked();
  return true;
}

}  // namespace farsolve::node
