// The job table's epochs: beginning one, and the writes that it fences.
#include <algorithm>

#include "control/etcd/keys.hpp"
#include "control/etcd/pages.hpp"
#include "control/etcd/value_checksum.hpp"
#include "control/jobs/fair_queue.hpp"
#include "control/jobs/job_table.hpp"
#include "core/probe.hpp"
#include "core/runtime/fiber.hpp"
#include "farsolve/control.pb.h"

namespace farsolve::control {
namespace {

constexpr Index kLogEntriesPerPage = 32;

void fence(const std::optional<pb::Job>& job, const std::string& id, Epoch epoch) {
  if (job && job->state() == pb::RUNNING && job->epoch() == epoch) return;
  probe("control.fenced");
  throw Failure(error(Code::fenced, "Job {} is no longer running in epoch {}.", id, epoch));
}

void apply_in_epoch(Draft& draft, const std::string& id, Epoch epoch, const JobTable::Change& change) {
  fence(draft.job, id, epoch);
  const pb::Job before = *draft.job;
  if (change) change(*draft.job).value();
  note_progress(before, *draft.job);
  if (draft.job->epoch() != epoch)
    throw Failure(error(Code::invalid, "Only a new epoch changes a job's epoch."));
}

void take_allocation(pb::Job& job, const Allocation& allocation) {
  job.set_first_epoch(job.epoch());
  job.mutable_allocation()->Assign(allocation.workers.begin(), allocation.workers.end());
  job.set_row_groups(allocation.row_groups);
  job.set_flops_per_element(allocation.flops_per_element);
  allocation.method ? job.set_reserved_for(*allocation.method) : job.clear_reserved_for();
  *job.mutable_low_rank_allocation() = allocation.low_rank;
  job.set_expected_dense_s(allocation.dense_time.count());
  // The ladder's dense rungs follow from their first.
  if (std::ranges::count(job.attempts(), pb::DENSE, &pb::Attempt::method) == 0)
    job.set_panel_width(allocation.panel_width);
}

// These three edit a draft whose guards are the coordinator's key and the epoch's.
void check_role(const Draft& draft, const std::string& worker) {
  if (draft.guards[0].value != worker)
    throw Failure(error(Code::fenced, "{} is no longer the coordinator.", worker));
}

void raise_epoch(Draft& draft, const Allocation& allocation) {
  pb::Job& job = *draft.job;
  if ((job.state() != pb::QUEUED && job.state() != pb::RUNNING) || is_paused(job))
    throw Failure(error(Code::fenced, "Job {} is neither queued nor running.", job.id()));
  if (waits_for_allocation(job) && allocation.method != job.reserved_for())
    throw Failure(error(Code::fenced, "Job {} has gone back into the queue.", job.id()));
  job.set_epoch(std::max(epoch_in(draft.guards[1]), job.epoch()) + 1);
  draft.also.puts.push_back({kEpochKey, std::to_string(job.epoch())});
}

void set_running(KeyValue& etcd, Draft& draft, const std::string& coordinator, const Allocation& allocation) {
  pb::Job& job = *draft.job;
  if (job.state() == pb::QUEUED) {
    draft.also.erasures = outdated(etcd.recall({{kEnded.all()}}).value().reads[0]);
    take_allocation(job, allocation);
  }
  job.set_state(pb::RUNNING);
  job.set_coordinator(coordinator);
}

}  // namespace

pb::Incarnation JobTable::incarnation_of(const std::string& worker) {
  if (!incarnation_) incarnation_.emplace().set_number(this_runtime().random());
  incarnation_->set_worker(worker);
  incarnation_->set_took_job_at_s(this_runtime().cluster_time_s());
  incarnation_->set_started_at_s(incarnation_->took_job_at_s() - Seconds(now() - process_start_).count());
  return *incarnation_;
}

Result<pb::Job> JobTable::begin_epoch(const std::string& id, const std::string& coordinator,
                                      const Allocation& allocation) {
  const auto edit = [=, this, incarnation = incarnation_of(coordinator)](Draft& draft) {
    pb::Job& job = existing(draft, id);
    const bool is_delegate =
        job.state() == pb::RUNNING && job.run_by_delegate() && job.coordinator() == coordinator;
    if (!is_delegate) check_role(draft, coordinator);
    raise_epoch(draft, allocation);
    hand_to(job, incarnation);
    if (is_paused(job)) return;
    set_running(etcd_, draft, coordinator, allocation);
    job.set_run_by_delegate(draft.guards[0].value != coordinator);
  };
  const auto begun = new_epochs_.rewrite({id, edit});
  if (!begun || !is_paused(begun.value())) return begun;
  probe("control.job_set_aside");
  return Error{Code::fenced, begun->reason()};
}

Result<pb::Job> JobTable::appoint(const std::string& id, const std::string& role_holder,
                                  const std::string& delegate, const Allocation& allocation) {
  const auto edit = [=, this](Draft& draft) {
    const pb::Job& job = existing(draft, id);
    // The holder of the role may be unable to run a job that comes back to it, or too much burdened by it.
    const bool may_move = job.matrix().has_computed() || job.reserved_for() == pb::LOW_RANK;
    if (job.state() != pb::QUEUED && !(job.state() == pb::RUNNING && may_move))
      throw Failure(error(Code::fenced, "Job {} is not queued.", id));
    check_role(draft, role_holder);
    raise_epoch(draft, allocation);
    if (job.state() == pb::QUEUED) hand_to_delegate(*draft.job, delegate);
    set_running(etcd_, draft, delegate, allocation);
    draft.job->set_run_by_delegate(true);
  };
  return new_epochs_.rewrite({id, edit});
}

Status JobTable::report_survival(const std::string& id, const std::string& worker) {
  const auto job = rewrite_job(etcd_, id, {}, [&](Draft& draft) {
    if (!has_ended(existing(draft, id).state())) note_survival(*draft.job, incarnation_of(worker));
  });
  return job || job.error().code == Code::not_found ? Status() : job.error();
}

Result<pb::Job> JobTable::update_in_epoch(const std::string& id, Epoch epoch, const Change& change) {
  return rewrite_job(etcd_, id, {}, [&](Draft& draft) { apply_in_epoch(draft, id, epoch, change); });
}

Result<pb::Job> JobTable::write_log(const std::string& id, Epoch epoch, Index sequence,
                                    const std::string& entry, const Change& change) {
  require(sequence >= 0, "a log starts at entry 0");
  std::vector<std::string> last_entry;
  if (sequence > 0) last_entry.push_back(log_key(id, sequence - 1));
  return rewrite_job(etcd_, id, last_entry, [&](Draft& draft) {
    apply_in_epoch(draft, id, epoch, change);
    if (sequence > 0 && draft.guards[0].modified == 0)
      throw Failure(error(Code::fenced, "The voters have lost the end of the log of job {}.", id));
    draft.also.puts = {{log_key(id, sequence), with_checksum(entry)}};
    draft.also.erasures = {{log_key(id, sequence + 1), KeyRange::under(log_prefix(id)).end}};
  });
}

Result<std::vector<std::string>> JobTable::read_log(const std::string& id, Epoch epoch) {
  return capture([&] {
    std::vector<std::string> log;
    for (const Entry& entry : read_in_pages(etcd_, KeyRange::under(log_prefix(id)), kLogEntriesPerPage))
      log.emplace_back(without_checksum(entry));
    // An epoch never comes back: if it holds now, no other has written between the pages.
    update_in_epoch(id, epoch, {}).value();
    return log;
  });
}

}  // namespace farsolve::control
