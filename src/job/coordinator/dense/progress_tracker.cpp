#include "job/coordinator/dense/progress_tracker.hpp"

#include <algorithm>
#include <cmath>
#include <set>

#include "core/runtime/log.hpp"
#include "job/coordinator/record/growth_curve.hpp"
#include "job/coordinator/record/utilisation_meter.hpp"
#include "scheduler/cost_model.hpp"

namespace farsolve::job {
namespace {

constexpr Index kStepsToJudgeRate = 3;
// Of the budget for lost work, what is planned for. The rest covers the lag of polls and snapshots.
constexpr double kPlannedLoss = 0.85;
// A replay lasts as long as the chain of steps of its oldest tile, however little arithmetic that has. Once
// one has taken this part of the budget, every tile is saved, so that further faults cannot hold the job up
// for good.
constexpr double kLongRecovery = 0.5;

// What a step is taken to cost however little arithmetic it has.
Seconds step_time(Index workers, bool across_sites) {
  constexpr Seconds kAcrossSites{0.09}, kAlone{0.002}, kPerMerge{0.004};
  return across_sites ? kAcrossSites : kAlone + kPerMerge * std::log2(workers);
}

// That is what a power cut needs. Smaller disks would fill with early snapshots, and have no room for the
// later ones that a smaller fault needs.
bool can_keep_every_tile_saved(const Services& services, const pb::Job& job) {
  const Bytes tiles = job.n() * job.n() * scalar_bytes(*job.attempts().rbegin());
  const Bytes matrix =
      job.matrix().has_computed() ? 0 : job.n() * job.n() * entry_bytes(job.matrix().dtype());
  const std::vector<Member> workers = services.directory.workers();
  Bytes disk = 0;
  for (const Member& worker : workers) disk += worker.disk_total;
  return disk >=
         std::ssize(workers) * services.store.bytes_per_worker_with_all_live(matrix + tiles + tiles / 2);
}

}  // namespace

ProgressTracker::ProgressTracker(const Services& services, JobJournal& job_journal, const DenseLog& committed,
                                 WorkerGroup& worker_group, const Plan& plan, Recoveries& recoveries)
    : services_(services),
      job_journal_(job_journal),
      committed_(committed),
      worker_group_(worker_group),
      log_(plan.log),
      recoveries_(recoveries),
      traffic_before_(job_journal.job().traffic()),
      steps_before_(log_.steps()),
      flops_before_(steps_before_ > 0 ? job_journal.job().progress().flops() : 0),
      shares_of_limit_(worker_group.size()),
      poll_replies_(worker_group.size()) {
  const lu::Layout& layout = committed.layout();
  for (Index number = 0; number < layout.tiles(); ++number) {
    total_flops_ += layout.flops(layout.tile(number));
    shares_of_limit_[plan.placement.holders[number]] += layout.flops(layout.tile(number));
  }
  const bool has_room = can_keep_every_tile_saved(services, job_journal.job());
  const double of_worst_loss = 1.0 / double(worker_group.worst_loss());
  for (double& share : shares_of_limit_) share = has_room ? share / total_flops_ : of_worst_loss;
  const std::set<WorkerId> holders(plan.placement.holders.begin(), plan.placement.holders.end());
  holders_ = std::ssize(holders);
  for (const WorkerId holder : holders)
    across_sites_ |= worker_group.members()[holder].site != worker_group.members()[*holders.begin()].site;
}

wire::Poll ProgressTracker::next_poll(WorkerId worker) const {
  wire::Poll poll;
  poll.set_epoch(job_journal_.epoch());
  poll.set_seen_finished(poll_replies_[worker].finished());
  poll.set_known_steps(log_.steps());
  poll.set_checkpoint_step(committed_.checkpoint().steps());
  poll.set_unsaved_flops_limit(unsaved_flops_limit() * shares_of_limit_[worker]);
  poll.set_save_every_tile(recoveries_.held_up_for().count() >
                           kLongRecovery * services_.settings.max_lost_work_s);
  poll.set_is_local(worker == worker_group_.peers().self());
  return poll;
}

// Of all the workers that a fault takes. It also costs the time to notice it, and the coordinator's unsaved
// refinement.
double ProgressTracker::unsaved_flops_limit() const {
  const Settings& settings = services_.settings;
  const pb::Progress& progress = job_journal_.job().progress();
  const double other_s =
      settings.failure_timeout_s + progress.unsaved_refinement_s() + progress.unsaved_replies_s();
  const double seconds = std::max(settings.max_lost_work_s - other_s, settings.max_lost_work_s / 4);
  const double flops = kPlannedLoss * seconds * progress.flops_per_s();
  // A step that has begun is not stopped.
  const lu::Layout& layout = committed_.layout();
  const double left = double(std::max<Index>(0, layout.n() - log_.steps() * layout.panel_width()));
  return std::max(flops / 2, flops - 2 * left * left * double(layout.panel_width()));
}

void ProgressTracker::on_poll_reply(WorkerId worker, const wire::PollReply& poll_reply) {
  extend(log_, poll_reply.later(), committed_.layout());
  growth_.include(decode(poll_reply.growth()));
  note_growth(*job_journal_.attempt().mutable_growth_curve(), log_.steps(), committed_.layout().steps(),
              growth_);
  services_.utilisations.on_poll_reply(job_journal_.attempt().factors(), job_journal_.epoch(),
                                       worker_group_.size(), worker_group_.members()[worker], poll_reply);
  poll_replies_[worker] = poll_reply;
  changed_.notify();
}

void ProgressTracker::start_factoring(bool from_the_start) {
  const pb::Progress& progress = job_journal_.job().progress();
  measuring_ = from_the_start || job_journal_.job().recoveries().empty() || progress.flops_per_s() == 0;
  if (from_the_start) rate_origin_ = {measured_at_ = now(), 0};
}

// The healthy rate is the best average so far. If stalls and waits for snapshots lowered it, that would lower
// the limit on unsaved arithmetic, and so cause more waits, until every step was saved. But a job that waits
// for round trips does less in each step than in the one before, and that is no stall.
void ProgressTracker::measure_rate(double flops) {
  const Seconds outage = outage_in(now() - std::exchange(measured_at_, now()), services_.settings);
  if (!measuring_) return;
  if (rate_origin_) rate_origin_->first += outage;
  if (!rate_origin_ && std::ranges::all_of(poll_replies_, &wire::PollReply::has_growth))
    rate_origin_ = {now(), flops};
  if (!rate_origin_ || now() <= rate_origin_->first) return;
  if (log_.steps() < steps_before_ + kStepsToJudgeRate && !finished()) return;
  pb::Progress& progress = *job_journal_.job().mutable_progress();
  const double done = flops - rate_origin_->second;
  const Seconds elapsed = now() - rate_origin_->first;
  const Seconds synchronizations = step_time(holders_, across_sites_) * (log_.steps() - steps_before_);
  const double best = std::max(progress.flops_per_s(), done / elapsed.count());
  // An epoch that took over a job has seen too little of it to lower its rate.
  progress.set_flops_per_s(
      steps_before_ > 0 ? best : std::min(best, done / std::min(elapsed, synchronizations).count()));
}

bool ProgressTracker::finished() const {
  return std::ranges::all_of(poll_replies_, &wire::PollReply::finished);
}

void ProgressTracker::record_recovery(const Fault& fault, const std::vector<wire::TileState>& restarted) {
  const lu::Layout& layout = committed_.layout();
  pb::Job& job = job_journal_.job();
  const Index old_step = std::max(job.progress().step(), log_.steps());
  pb::Recovery& recovery = recoveries_.add(job, fault, old_step, log_.steps());
  double redone = 0, restored = 0;
  for (const wire::TileState& tile : restarted) {
    const lu::TileId id = layout.tile(tile.number());
    redone += layout.flops(id, old_step) - layout.flops(id, tile.step());
    restored += layout.flops(id, tile.step());
    recovery.set_restored_tiles(recovery.restored_tiles() + (history_of(tile) > 0));
  }
  // The panels run ahead of the other tiles, and what was never done is not lost.
  if (flops_before_ > 0) redone = std::min(redone, std::max(0.0, flops_before_ - restored));
  const double rate = job.progress().flops_per_s();
  recovery.set_replayed_tiles(std::ssize(restarted));
  recovery.set_lost_work_s(recovery.lost_work_s() + (rate > 0 ? redone / rate : 0));
  JobLog{job.id(), job_journal_.epoch()}.info(
      "Resuming from step {} after a fault ({}): {} tiles are replayed, and {:.1f} s of work is lost",
      log_.steps(), fault.cause, restarted.size(), recovery.lost_work_s());
}

void ProgressTracker::update_record() {
  pb::Job& job = job_journal_.job();
  double flops = 0;
  Bytes wan_bytes = worker_group_.peers().wan_bytes();
  for (const wire::PollReply& poll_reply : poll_replies_) {
    flops += poll_reply.flops();
    wan_bytes += poll_reply.wan_bytes();
  }
  job.mutable_traffic()->set_solve_wan_bytes(traffic_before_.solve_wan_bytes() + wan_bytes);
  if (across_sites_)
    job.mutable_traffic()->set_wan_rounds(traffic_before_.wan_rounds() + log_.steps() - steps_before_);

  pb::Progress& progress = *job.mutable_progress();
  measure_rate(flops);
  progress.set_step(log_.steps());
  progress.set_workers(holders_);
  const bool all_have_reported = std::ranges::all_of(poll_replies_, &wire::PollReply::has_growth);
  progress.set_flops(all_have_reported ? flops : std::max(flops, flops_before_));
  progress.set_fraction(flops / total_flops_);
  const double arithmetic = progress.flops_per_s() > 0 ? (total_flops_ - flops) / progress.flops_per_s() : 0;
  const Seconds synchronizations = step_time(holders_, across_sites_) * (progress.steps() - log_.steps());
  progress.set_estimated_remaining_s(
      (std::max(Seconds(arithmetic), synchronizations) + scheduler::kUsualRefinement).count());
  job_journal_.attempt().set_growth(growth_.max_u);
  note_growth(*job_journal_.attempt().mutable_growth_curve(), log_.steps(), progress.steps(), growth_);
  recoveries_.update(job, log_.steps(), finished());
}

}  // namespace farsolve::job
