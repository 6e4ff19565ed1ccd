// What a low-rank run hears from its workers, and what it does about their faults.
#include <ranges>

#include "core/probe.hpp"
#include "job/coordinator/low_rank/prospects.hpp"
#include "job/coordinator/low_rank/run.hpp"
#include "job/coordinator/low_rank/shortage.hpp"
#include "job/coordinator/record/utilisation_meter.hpp"
#include "scheduler/ladder.hpp"

namespace farsolve::job::low_rank {
namespace {

// Of the budget for lost work, the most by which the checkpoint may lag.
constexpr double kMostLag = 0.4;
// In which a worker that has been cut off turns out to be lost, and every other one is polled.
constexpr double kTimeoutsToBlame = 2;

Resources resources_of(const Settings& settings, const WorkerGroup& worker_group,
                       const pb::Attempt& attempt) {
  std::set<std::string> sites;
  double threads = 0;
  for (const Member& member : worker_group.members())
    sites.insert(member.site), threads += double(member.threads);
  const TeamSize size = team_size(settings, worker_group, attempt, attempt.compressed_bytes());
  return {.ring = std::min(size.ring, ceil_div(worker_group.size(), size.replicas)),
          .workers = worker_group.size(),
          .threads = threads / double(worker_group.size()),
          .sites = std::ssize(sites)};
}

}  // namespace

AttemptFailure Run::lost_checkpoint() {
  return {Outcome::checkpoint_lost, "a saved panel could not be read, so it is factored again"};
}

// A slab that is coded anew can make two holders' tiles differ, so the rung begins afresh. If it happens
// again, or the matrix is raw, a processor is to blame, and the ring takes over the tiles.
AttemptFailure Run::other_skeletons() const {
  probe("rounds.twins_disagreed");
  const bool may_be_fault =
      input_.shape().is_coded() &&
      std::ranges::count(job_journal_.job().attempts(), Outcome::diverged, scheduler::outcome_of) == 0;
  return {may_be_fault ? Outcome::diverged : Outcome::inaccurate,
          "a skeleton task gave other numbers when it was run again"};
}

void Run::record_recovery(const Fault& fault, const pb::Progress& before) {
  pb::Job& job = job_journal_.job();
  const Index old_step = std::max(before.step(), first_step());
  pb::Recovery& recovery = carried_.recoveries.add(job, fault, old_step, first_step());
  Index columns = std::max(job.progress().steps(), old_step);
  for (const Holdings& holdings : recovered_.holdings) {
    for (const ColumnState& column : holdings.columns) columns = std::max(columns, column.number + 1);
  }
  validate(columns <= job.n(), "a column is in the matrix");
  const Loss loss = loss_of(recovered_, old_step, columns);
  // Once the team has its columns, it needs nothing earlier unless it loses some.
  const Seconds before_team = old_step == 0 || loss.columns > 0 ? write_off_early_work(fault) : Seconds();
  const double waited_s = fault.was_outlived && before.phase() == "factoring" ? fault.unnoticed.count() : 0;
  recovery.set_lost_work_s(recovery.lost_work_s() + before_team.count() +
                           loss.share * std::max(0.0, job.timing().factor_s() - waited_s));
  if (old_step > 0) recovery.set_replayed_tiles(loss.columns * columns);
  if (old_step > 0 && loss.columns > 0) probe("low_rank.replayed_column");
}

AttemptFailure Run::await_attempt_failure() {
  changed_.wait(
      [this] { return disagreement_at_ || attempt_failure_ || doomed(job_journal_.attempt(), growth_); });
  if (disagreement_at_)
    throw Failure(error(Code::conflict, "twins chose other pivots by step {}", *disagreement_at_));
  return attempt_failure_ ? *attempt_failure_ : *doomed(job_journal_.attempt(), growth_);
}

// The next epoch keeps one history, and its fence ends the other. Whatever made them differ may do so again.
void Run::settle_disagreement(const std::string& what) {
  probe("low_rank.twins_disagreed");
  job_journal_.attempt().set_single_holders(true);
  job_journal_.save();
  throw Failure({Code::unavailable, what});
}

wire::Poll Run::next_poll(WorkerId worker) const {
  wire::Poll poll;
  poll.set_epoch(job_journal_.epoch());
  poll.set_is_local(worker == worker_group_.self());
  assign(poll.mutable_lost(), worker_group_.lost());
  poll.set_known_panels(known_panels_[worker]);
  if (checkpoint_.lag() > Seconds(kMostLag * services_.settings.max_lost_work_s))
    poll.set_factor_below(history_.steps());
  if (awaits_early_saves()) poll.set_factor_below(kHoldEarlyWork);
  return poll;
}

void Run::on_poll_reply(WorkerId worker, const wire::PollReply& poll_reply) {
  poll_replies_[worker] = poll_reply;
  known_panels_[worker] += poll_reply.panels_size();
  for (const wire::PanelReport& report : poll_reply.panels()) {
    validate(team_ && is_below(report.step(), ring_tiling().blocks()), "a panel is in the matrix");
    history_.record(id_of(report)) ? record(report) : void(disagreement_at_ = report.step());
  }
  const pb::Attempt& attempt = job_journal_.attempt();
  if (scheduler::may_go_dense(job_journal_.job()) && !attempt.reused_factors() &&
      !poll_reply.panels().empty() && !attempt_failure_)
    attempt_failure_ = poor_prospects(attempt, ring_tiling(), reports_,
                                      resources_of(services_.settings, worker_group_, attempt),
                                      rounds_ ? std::optional(tiling().n()) : std::nullopt);
  if (poll_reply.has_disagreement_at()) disagreement_at_ = poll_reply.disagreement_at();
  if (poll_reply.out_of_memory() && !attempt_failure_) attempt_failure_ = shortage_of(worker);
  if (poll_reply.rounds_differ() && rounds_) attempt_failure_ = other_skeletons();
  if (poll_reply.checkpoint_lost()) attempt_failure_ = lost_checkpoint();
  services_.utilisations.on_poll_reply(job_journal_.attempt().factors(), job_journal_.epoch(),
                                       worker_group_.size(), worker_group_.members()[worker], poll_reply);
  changed_.notify();
}

double Run::absent_share() const {
  std::vector<std::string> present = worker_group_.responders();
  for (const WorkerId worker : worker_group_.lost())
    std::erase(present, worker_group_.members()[worker].name);
  return low_rank::absent_share(job_journal_.job(), services_.directory.workers(), present);
}

AttemptFailure Run::shortage_of(WorkerId worker) const {
  return blame({.worker = worker_group_.members()[worker].name,
                .is_crowded = poll_replies_[worker].crowded(),
                .inherits_shares = !recovered_.with_analysis.empty(),
                .absent_share = std::max(absent_at_first_, absent_share())},
               job_journal_.job(), std::ssize(services_.directory.workers()));
}

// Without one, a fault has taken the patch, and the next epoch replaces it.
std::optional<AttemptFailure> Run::await_shortage_for_copy() {
  const auto short_one = [this] {
    return std::ranges::find_if(poll_replies_, &wire::PollReply::lacked_room_for_copy);
  };
  changed_.wait_for(Seconds(kTimeoutsToBlame * services_.settings.failure_timeout_s),
                    [&] { return short_one() != poll_replies_.end() || !worker_group_.lost().empty(); });
  if (short_one() == poll_replies_.end()) return std::nullopt;
  probe("low_rank.had_no_room_for_needed_copy");
  return shortage_of(WorkerId(short_one() - poll_replies_.begin()));
}

// Until the columns have their tiles, and each shelf is with a holder from which the others can fetch it.
bool Run::may_need_tiles() const {
  if (!team_) return true;
  const std::set<WorkerId> takers = rounds_ ? holders_of(*team_) : std::set<WorkerId>();
  for (WorkerId worker = 0; worker < worker_group_.size(); ++worker) {
    const bool takes_tiles = takers.contains(worker) || has_columns(*team_, worker);
    if (takes_tiles && !worker_group_.is_lost(worker) && !poll_replies_[worker].has_tiles()) return true;
  }
  return std::ranges::any_of(team_->shelves, [this](const std::vector<WorkerId>& holders) {
    return std::ranges::all_of(holders | std::views::take(lu::skeleton::kEagerHolders),
                               [this](WorkerId holder) { return worker_group_.is_lost(holder); });
  });
}

// A lost worker is one that is late for ever: its twins, and the other copies of its parts, take its place.
bool Run::carry_on(const Fault& fault) {
  // Until A is compressed, nothing has been planned that could depend on the lost, unless they brought it
  // along.
  const auto holds_nothing = [this](WorkerId worker) {
    return recovered_.holdings[worker].panels.empty() && recovered_.holdings[worker].columns.empty();
  };
  if (!compressed_ && !(recovered_.links.empty() && std::ranges::all_of(worker_group_.lost(), holds_nothing)))
    return false;
  if (team_ && !survives(*team_, worker_group_.lost())) return false;
  // If most are out of reach, the cut is more likely around the coordinator.
  if (2 * std::ssize(worker_group_.lost()) >= worker_group_.size()) return false;
  const bool is_ordering = encoded_analysis_.empty() && recovered_.origin == 0;
  const bool can_have_tiles =
      is_ordering ? std::ranges::any_of(worker_group_.worker_slots(), &lu::WorkerSlot::threads)
                  : compression_.survives() && (!rounds_ || rounds_->survive());
  if (may_need_tiles() && !can_have_tiles) return false;
  if (!part_mender_.take_on_loss()) return false;
  // The pass that orders the unknowns has stood still since, for want of a part.
  if (pb::EarlyTimes& times = *job_journal_.job().mutable_progress()->mutable_early();
      is_ordering && part_mender_.awaits_parts())
    times.set_ordering_s(std::max(0.0, times.ordering_s() - fault.unnoticed.count()));
  probe("low_rank.carried_on");
  JobLog{job_journal_.job().id(), job_journal_.epoch()}.warn("Going on, although {}", fault.cause);
  carried_.recoveries.add(job_journal_.job(), fault, history_.steps(), history_.steps());
  return true;
}

void Run::record(const wire::PanelReport& report) {
  reports_.emplace(report.step(), report);
  growth_.include(decode(report.growth()));
}

}  // namespace farsolve::job::low_rank
