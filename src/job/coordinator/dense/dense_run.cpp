#include "job/coordinator/dense/dense_run.hpp"

#include <algorithm>

#include "core/probe.hpp"
#include "core/validation.hpp"
#include "job/group/rounding.hpp"
#include "job/protocol/checks.hpp"
#include "job/protocol/endings.hpp"
#include "job/worker/dense/factors.hpp"
#include "job/worker/dense/snapshots.hpp"
#include "scheduler/memory_model.hpp"

namespace farsolve::job {
namespace {

constexpr Bytes kPlansInFlight = 96 * kMiB;

bool expects_pauses(const EpochContext& context) {
  const double share = context.worker_group.paused_share();
  if (share < context.services.settings.least_paused_share) return false;
  probe("solve.laid_out_for_pauses");
  JobLog{context.job_journal.job().id(), context.job_journal.epoch()}.info(
      "The workers have lately been paused for {:.1f}% of the time, so the tiles are laid out for pauses",
      100 * share);
  return true;
}

pb::Attempt fitted_to_memory(pb::Attempt attempt, const EpochContext& context,
                             const std::vector<lu::WorkerSlot>& slots, Index groups) {
  Index holders = 0;
  Bytes memory = std::numeric_limits<Bytes>::max();
  for (WorkerId worker = 0; worker < std::ssize(slots); ++worker) {
    if (slots[worker].threads == 0) continue;
    ++holders, memory = std::min(memory, context.worker_group.members()[worker].memory);
  }
  const pb::Job& job = context.job_journal.job();
  const Index width = scheduler::fitting_panel_width(attempt.panel_width(), job.n(), scalar_bytes(attempt),
                                                     groups, holders, memory);
  if (width == attempt.panel_width()) return attempt;
  JobLog{job.id(), context.job_journal.epoch()}.info(
      "Panels of {} would not fit the workers' memory, so they are {} wide", attempt.panel_width(), width);
  attempt.set_panel_width(width);
  return attempt;
}

}  // namespace

std::unique_ptr<EpochRun> DenseRun::begin(const EpochContext& context,
                                          const std::optional<pb::Attempt>& fresh) {
  if (!fresh) return std::make_unique<DenseRun>(context, std::nullopt);
  const pb::Job& job = context.job_journal.job();
  const std::vector<lu::WorkerSlot> slots = paced_worker_slots(job, context.worker_group, {});
  lu::Grid grid(slots, job.row_groups());
  const pb::Attempt attempt = fitted_to_memory(*fresh, context, slots, grid.groups());
  const lu::Layout layout = context.input.deal_rows(grid, attempt.panel_width(), job.matrix().rows_per_part(),
                                                    expects_pauses(context));
  context.job_journal.start_attempt(attempt, layout.steps(), encode(layout));
  return std::make_unique<DenseRun>(context, grid.place(layout));
}

bool DenseRun::adopt(JobJournal& job_journal, const wire::FoundFactors& found) {
  const lu::Layout layout = decode(found.layout());
  if (2 * found.tiles() <= layout.tiles()) return false;
  if (found.attempt().has_borrowed() && found.tiles() < layout.tiles()) return false;
  job_journal.start_attempt(found.attempt(), layout.steps(), found.layout());
  return true;
}

void DenseRun::describe_checkpoint(JobJournal& job_journal, wire::Fence& fence) {
  const DenseLog log(job_journal);
  fence.set_steps(log.checkpoint().steps());
  fence.set_fingerprint(log.checkpoint().fingerprint(fence.steps()));
}

DenseRun::DenseRun(const EpochContext& context, const std::optional<lu::Placement>& fresh)
    : EpochRun(context),
      log_(job_journal_),
      plan_(fresh ? Plan{log_.checkpoint(), *fresh}
                  : plan_recovery(services_, job_journal_.job(), worker_group_, log_.layout(),
                                  log_.checkpoint(), std::exchange(carried_.paces, {}))),
      tracker_(services_, job_journal_, log_, worker_group_, plan_, carried_.recoveries),
      load_balancer_(worker_group_, log_.layout(), plan_.placement, scalar_bytes(job_journal_.attempt()),
                     services_.settings.least_move_gain, {job_journal_.job().id(), job_journal_.epoch()}),
      system_(worker_group_, matrix_, job_journal_.epoch(), job_journal_.attempt(), log_.layout(),
              plan_.placement) {}

void DenseRun::on_poll_reply(WorkerId worker, const wire::PollReply& poll_reply) {
  tracker_.on_poll_reply(worker, poll_reply);
  load_balancer_.on_poll_reply(worker, poll_reply);
}

void DenseRun::update_progress() {
  tracker_.update_record();
  job_journal_.attempt().set_factor_bytes(log_.layout().n() * log_.layout().n() *
                                          scalar_bytes(job_journal_.attempt()));
  job_journal_.job().mutable_progress()->set_triangular_solves(system_.solves());
  carried_.add_answers_to(job_journal_.job());
  progress_clock_.update(job_journal_.job());
}

void DenseRun::complete_checkpoint() {
  while (log_.checkpoint().steps() < tracker_.log().steps()) commit().value();
}

EpochRun::Ending DenseRun::work() {
  enter_phase("loading");
  const auto restarted = prepare();
  set_up_ = now() - carried_.epoch_began;
  if (const auto fault = std::exchange(carried_.fault, std::nullopt))
    tracker_.record_recovery(*fault, restarted);
  pass_hold_point("loading");
  if (auto attempt_failure = load(restarted)) return *attempt_failure;
  job_journal_.job().clear_reason();

  enter_phase("factoring");
  std::optional<Ending> ending;
  race({[&] { ending = factor_and_refine(restarted); }, [&] { ending = get_ready_to_refine(); }}).value();
  return std::move(*ending);
}

EpochRun::Ending DenseRun::factor_and_refine(const std::vector<wire::TileState>& restarted) {
  if (auto ending = factor(restarted)) return *ending;
  enter_phase("refining");
  return refine();
}

// Runs beside the factorisation and the first solves. Returns only if the diagonal blocks doom the attempt.
AttemptFailure DenseRun::get_ready_to_refine() {
  const auto fetch_loads = [&] {
    fetch_right_hand_sides();
    fetched_ = true;
    got_ready_.notify();
  };
  const auto gather = [&] {
    // In FP64 a zero pivot ends the job unless elements grew, so it waits for all of the growth.
    lu::Growth all;
    system_.gather_slabs([&](const lu::Growth& growth) {
      all.include(growth);
      if (job_journal_.attempt().precision() != pb::FP64) tracker_.include(growth);
    });
    tracker_.wait([this] { return tracker_.finished(); });
    tracker_.include(all);
    gathered_ = true;
    got_ready_.notify();
  };
  // The last third of the steps has a twenty-seventh of the arithmetic, and leaves cores and links idle.
  tracker_.wait([this] { return tracker_.log().steps() >= 2 * log_.layout().steps() / 3; });
  side_by_side(fetch_loads, gather);
  got_ready_.wait([this] { return doomed(job_journal_.attempt(), tracker_.growth()).has_value(); });
  return *doom();
}

std::optional<AttemptFailure> DenseRun::doom() const {
  const lu::Growth growth = tracker_.growth();
  std::optional<AttemptFailure> failure = doomed(job_journal_.attempt(), growth);
  const Index n = job_journal_.job().n(), column = growth.zero_column.value_or(-1);
  if (failure && failure->final && is_below(column, n))
    failure->detail += zero_pivot_hint(job_journal_.job(), column_order(job_journal_.attempt(), n)[column]);
  return failure;
}

// What all workers are told alike.
wire::Prepare DenseRun::common_plan() const {
  const pb::Job& job = job_journal_.job();
  wire::Prepare common;
  common.set_epoch(job_journal_.epoch());
  *common.mutable_attempt() = job_journal_.attempt();
  common.mutable_attempt()->clear_growth_curve();
  common.set_attempt_number(attempt_number(job));
  common.set_matrix(key_of_factored(job));
  *common.mutable_layout() = encode(log_.layout());
  assign(common.mutable_worker_group(), worker_group_.peers().all());
  assign(common.mutable_holders(), plan_.placement.holders);
  assign(common.mutable_first_steps(), plan_.placement.first_steps);
  common.set_matrix_bucket(job.matrix().bucket());
  *common.mutable_source() = matrix_plan(services_, job, input_.patch_holders());
  common.set_job_id(job.id());
  common.set_seniority(job.first_epoch());
  return common;
}

// Returns the tiles that no worker had, with the steps that they start from.
std::vector<wire::TileState> DenseRun::prepare() {
  const wire::Prepare common = common_plan();
  const auto parts = borrows() ? input_.readers() : input_.readers(log_.layout(), plan_.placement);
  matrix_.set_readers(worker_group_, parts);

  std::vector<wire::TileState> restarted;
  Semaphore memory(kPlansInFlight);
  const Bytes common_size = Bytes(common.SpaceUsedLong());
  worker_group_.each([&](WorkerId worker) {
    const wire::SurvivingState& surviving = worker_group_.surviving()[worker];
    const Index known =
        plan_.log.starts_with(surviving.steps(), surviving.fingerprint()) ? surviving.steps() : 0;
    const auto permit = memory.acquire(common_size + Bytes(plan_.log.winners_since(known).size_bytes()));
    wire::Prepare request = common;
    *request.mutable_log() = winners_since(plan_.log, known);
    request.set_known_fingerprint(plan_.log.fingerprint(known));
    request.set_self(worker);
    request.set_wants_scaling(!carried_.scaling &&
                              (borrows() ? worker == plan_.placement.holders[0]
                                         : !has_special_scales() && worker == worker_group_.peers().self()));
    assign(request.mutable_parts(), parts[worker]);
    if (!plan_.snapshots.empty()) assign(request.mutable_snapshots(), plan_.snapshots[worker]);
    if (!plan_.migrations.empty()) assign(request.mutable_migrations(), plan_.migrations[worker]);
    const auto reply = worker_group_.peers().call<wire::Prepared>(worker, request);
    if (!reply && reply.error().code == Code::no_space) worker_group_.relieve(worker);
    const wire::Prepared& prepared = reply->message;
    check(prepared, log_.layout());
    worker_group_.set_prepared(worker);
    if (!prepared.scaling().empty()) carried_.scaling = decode_scaling(prepared.scaling(), log_.layout().n());
    pb::Progress& progress = *job_journal_.job().mutable_progress();
    progress.set_moved_tiles(progress.moved_tiles() + request.migrations_size());
    restarted.insert(restarted.end(), prepared.restored().begin(), prepared.restored().end());
    for (const Index number : prepared.empty()) restarted.emplace_back().set_number(number);
  });
  std::ranges::sort(restarted, {}, &wire::TileState::number);
  return restarted;
}

std::optional<AttemptFailure> DenseRun::load(const std::vector<wire::TileState>& restarted) {
  if ((!may_factor() && !restarted.empty()) || (borrows() && !carried_.scaling))
    return lost_what_was_borrowed();
  if (borrows()) return std::nullopt;
  std::vector<Index> empty;
  for (const wire::TileState& tile : restarted) {
    if (history_of(tile) == 0) empty.push_back(tile.number());
  }
  // In special scales, the first pass only looks for flaws, and can fill no tile.
  const bool fills = !has_special_scales();
  if (!carried_.scaling) carried_.scaling = system_.equilibrate(fills ? empty : std::vector<Index>());
  if (auto attempt_failure = flaw_in(*carried_.scaling)) return attempt_failure;
  system_.load(scaling(), empty);
  return std::nullopt;
}

const numeric::Scaling& DenseRun::scaling() {
  return has_special_scales() && !borrows() ? special_scales().of_stored : *carried_.scaling;
}

std::optional<EpochRun::Ending> DenseRun::factor(const std::vector<wire::TileState>& restarted) {
  pb::Attempt& attempt = job_journal_.attempt();
  if (!attempt.has_split_products() && may_split_products(attempt, *carried_.scaling)) {
    attempt.set_split_products(should_split_products(worker_group_));
    job_journal_.save();  // before any tile depends on it
  }
  tracker_.start_factoring(std::ssize(restarted) == log_.layout().tiles() && plan_.log.steps() == 0);
  wire::Start start;
  start.set_epoch(job_journal_.epoch());
  if (attempt.has_split_products()) start.set_split_products(attempt.split_products());
  worker_group_.each([&](WorkerId worker) { worker_group_.peers().call<wire::Done>(worker, start).value(); });

  std::optional<Ending> ending;
  race({[&] {
          tracker_.wait(
              [this] { return tracker_.finished() || doomed(job_journal_.attempt(), tracker_.growth()); });
        },
        [&] {
          ending = load_balancer_.wait_for_imbalance([this] { return tracker_.log().steps(); },
                                                     carried_.moves, set_up_);
        }})
      .value();
  if (auto attempt_failure = doom()) return *attempt_failure;
  return ending;
}

EpochRun::Ending DenseRun::refine() {
  got_ready_.wait([this] { return fetched_; });
  const lu::PanelLog& log = tracker_.log();
  const numeric::Findings answer = with_entry(job_journal_.attempt().dtype(), [&]<class E>(E) {
    return find_answer(system_.as_remote<E>(scaling(), log), log.fingerprint(log.steps()));
  });
  got_ready_.wait([this] { return gathered_; });
  if (auto attempt_failure = doom()) return *attempt_failure;
  return conclude(answer, tracker_.growth());
}

}  // namespace farsolve::job
