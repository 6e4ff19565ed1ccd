#include "job/coordinator/record/job_journal.hpp"

#include "core/runtime/log.hpp"
#include "job/protocol/guests.hpp"
#include "scheduler/outcome.hpp"

namespace farsolve::job {

using scheduler::is_running;

JobJournal::JobJournal(const Services& services, pb::Job job) : services_(services), job_(std::move(job)) {
  if (job_.attempts().empty() || !is_running(attempt())) return;
  entries_ = services.jobs.read_log(job_.id(), epoch()).value();
  // A record that was restored from the store has no log.
  if (entries_.empty()) job_.mutable_attempts()->RemoveLast();
}

std::vector<std::string> JobJournal::running_jobs() const {
  if (is_guest(epoch())) return {};
  // A hint that shows this epoch shows all the earlier ones.
  auto queue = services_.jobs.queue(control::Freshness::recalled, {job_.id()});
  const auto shows_this_epoch = [this](const control::QueuePlace& place) {
    return place.outline.epoch() == epoch();
  };
  for (const auto freshness : {control::Freshness::hint, control::Freshness::confirmed}) {
    if (!queue || std::ranges::none_of(queue.value(), shows_this_epoch))
      queue = services_.jobs.queue(freshness, {job_.id()});
  }
  std::vector<std::string> ids;
  for (const control::QueuePlace& place : queue.value()) {
    if (place.running) ids.push_back(place.id);
  }
  return ids;
}

void JobJournal::start_attempt(const pb::Attempt& attempt, Index steps,
                               const google::protobuf::Message& first_entry, const std::string& activity) {
  *job_.add_attempts() = attempt;
  pb::Progress& progress = *job_.mutable_progress();
  progress.Clear();
  progress.set_phase("loading");
  progress.set_activity(activity);
  progress.set_steps(steps);
  entries_.clear();
  written_ = written_ && (attempt.method() == pb::DENSE || attempt.reused_factors()) ? std::optional<Index>(0)
                                                                                     : std::nullopt;
  append(first_entry, 0).value();
}

void JobJournal::void_attempt() {
  if (!has_attempt()) return;
  job_.mutable_attempts()->RemoveLast();
  job_.clear_progress();
  entries_.clear();
  save();
}

void JobJournal::begin_activity(const std::string& activity) {
  job_.mutable_progress()->set_activity(activity);
  JobLog{job_.id(), epoch()}.info("Now {}", activity);
}

void JobJournal::write_what_was_kept_back() {
  for (; written_ && *written_ < entries(); ++*written_)
    write(*written_, entries_[*written_], checkpoint_steps_.at(*written_)).value();
  written_.reset();
}

// A commit that failed or was cut short may have been written, so the stored checkpoint can be ahead of ours.
void JobJournal::save() {
  if (is_guest(epoch())) return;
  if (!control::has_ended(job_.state())) write_what_was_kept_back();
  const auto change = [this](pb::Job& stored) {
    const bool is_behind = written_ && *written_ < entries();
    const Status copied = copy_into(
        stored, is_behind ? checkpoint_steps_.at(entries() - 1) : stored.progress().checkpoint_step());
    // A load case that has shared another's passes has no log, so its attempt is saved only with its end.
    if (copied && job_.state() == pb::RUNNING && !has_attempt() && !job_.attempts().empty() &&
        is_running(attempt()))
      stored.mutable_attempts()->RemoveLast();
    return copied;
  };
  services_.jobs.update_in_epoch(job_.id(), epoch(), control::if_same_input(job_, change)).value();
}

Status JobJournal::append(const google::protobuf::Message& entry, Index checkpoint_step) {
  const std::string bytes = entry.SerializeAsString();
  if (written_) {
    checkpoint_steps_[entries()] = checkpoint_step;
  } else if (const Status written = write(entries(), bytes, checkpoint_step); !written) {
    return written;
  }
  entries_.push_back(bytes);
  return {};
}

Status JobJournal::write(Index sequence, const std::string& entry, Index checkpoint_step) {
  if (is_guest(epoch())) return {};
  const auto change = [&](pb::Job& stored) { return copy_into(stored, checkpoint_step); };
  const auto written =
      services_.jobs.write_log(job_.id(), epoch(), sequence, entry, control::if_same_input(job_, change));
  return written ? Status() : written.error();
}

Status JobJournal::copy_into(pb::Job& stored, Index checkpoint_step) const {
  // Voters that have gone back within the epoch have no log of this attempt, or that of an earlier one.
  if (written_.value_or(entries()) > 0 && stored.attempts_size() < job_.attempts_size())
    return error(Code::fenced, "The voters have lost the latest attempt of job {}.", job_.id());
  stored.set_state(job_.state());
  stored.set_reason(job_.reason());
  if (job_.state() == pb::QUEUED) stored.clear_coordinator();
  if (job_.has_reserved_for()) stored.set_reserved_for(job_.reserved_for());
  stored.set_crowded_out(job_.crowded_out());
  *stored.mutable_allocation() = job_.allocation();
  *stored.mutable_progress() = job_.progress();
  stored.mutable_progress()->set_checkpoint_step(checkpoint_step);
  *stored.mutable_attempts() = job_.attempts();
  *stored.mutable_recoveries() = job_.recoveries();
  const double acknowledged_at_s =
      stored.timing().acknowledged_at_s();  // may be later than the epoch's start
  *stored.mutable_timing() = job_.timing();
  stored.mutable_timing()->set_acknowledged_at_s(acknowledged_at_s);
  *stored.mutable_traffic() = job_.traffic();
  if (job_.has_accuracy()) *stored.mutable_accuracy() = job_.accuracy();
  if (job_.has_result()) *stored.mutable_result() = job_.result();
  stored.set_result_sha256(job_.result_sha256());
  if (job_.has_entries()) *stored.mutable_entries() = job_.entries();
  return {};
}

}  // namespace farsolve::job
