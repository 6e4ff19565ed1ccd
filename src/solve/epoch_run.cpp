#include "solve/epoch_run.hpp"

#include <algorithm>

#include "core/log.hpp"
#include "numeric/transposed_system.hpp"
#include "solve/checks.hpp"
#include "solve/rounding.hpp"

namespace farsolve::solve {
namespace {

using numeric::Verdict;

constexpr Seconds kCheckpointInterval{0.4};
constexpr Bytes kPlansInFlight = 96 * kMiB;
// When a call fails, the watch gets this long to name the worker that is to blame.
constexpr Seconds kTimeToBlame{0.5};

Setback setback_of(const numeric::Findings& answer) {
  if (answer.verdict == Verdict::singular) return {"singular", answer.reason, true};
  if (answer.verdict == Verdict::ill_conditioned) return {"ill_conditioned", answer.reason};
  return {"inaccurate", answer.reason, answer.verdict == Verdict::unrepresentable};
}

std::optional<Setback> flaw_in(const numeric::Scaling& scaling) {
  if (scaling.nonfinite_row >= 0) {
    return Setback{"inaccurate", fmt::format("row {} of the matrix is not finite", scaling.nonfinite_row),
                   true};
  }
  if (scaling.zero_row < 0 && scaling.zero_col < 0) return std::nullopt;
  const bool row = scaling.zero_row >= 0;
  return Setback{
      "singular",
      fmt::format("the matrix is singular: {} {} (counting from 0) is all zeros. Look for {}",
                  row ? "row" : "column", row ? scaling.zero_row : scaling.zero_col,
                  row ? "an equation that was never assembled" : "an unknown that no equation uses"),
      true};
}

// Of the job whose matrix this one shares, if that one was solved. The transpose has other norms.
std::optional<numeric::Certificate> certificate_from(const Services& services, const pb::Job& job) {
  const auto owner = services.jobs.get(job.matrix_of());
  if (!owner || owner->state() != pb::SOLVED || matrix_key(owner.value()) != matrix_key(job))
    return std::nullopt;
  if (owner->options().transpose() != job.options().transpose()) return std::nullopt;
  if (!owner->accuracy().has_log2_inverse_norm()) return std::nullopt;
  return numeric::Certificate{owner->accuracy().condition_estimate(), owner->accuracy().log2_inverse_norm()};
}

}  // namespace

EpochRun::EpochRun(const Services& services, Ledger& ledger, Crew& crew, const Input& input, Plan plan,
                   Carried& carried)
    : services_(services),
      ledger_(ledger),
      crew_(crew),
      input_(input),
      plan_(std::move(plan)),
      carried_(carried),
      tracker_(services, ledger, crew, plan_, carried.recoveries),
      pacer_(crew, ledger.layout(), plan_.placement, scalar_bytes(ledger.attempt()),
             services.settings.least_move_gain, {ledger.job().id(), ledger.epoch()}),
      system_(crew, ledger.epoch(), ledger.attempt(), ledger.layout(), plan_.placement),
      clock_(now()) {}

EpochRun::~EpochRun() { crew_.dismiss(keep_tiles_); }

EpochRun::Ending EpochRun::run() {
  std::optional<Ending> ending;
  const auto do_work = [&] {
    const Status status = capture([&] { ending = work(); });
    if (!status) sleep_for(kTimeToBlame);
    status.value();
  };
  const auto watch = [&] {
    const Fault fault = crew_.watch([this](WorkerId worker) { return tracker_.next_poll(worker); },
                                    [this](WorkerId worker, const wire::Pulse& pulse) {
                                      tracker_.on_pulse(worker, pulse);
                                      pacer_.on_pulse(worker, pulse);
                                    });
    if (!carried_.fault) carried_.fault = fault;
    throw Failure({Code::unavailable, fault.cause});
  };
  race({do_work, watch, [this] { keep_record(); }}).value();
  update_record();
  keep_tiles_ = !std::holds_alternative<Setback>(*ending);
  while (std::holds_alternative<Solution>(*ending) && ledger_.checkpoint().steps() < tracker_.log().steps())
    ledger_.commit(tracker_.log()).value();
  return std::move(*ending);
}

// Nothing on the path of a step waits for this. Only being fenced ends it: etcd may be electing a leader.
void EpochRun::keep_record() {
  for (;;) {
    sleep_for(kCheckpointInterval);
    update_record();
    const Status committed = ledger_.commit(tracker_.log());
    if (!committed && committed.error().code != Code::unavailable) committed.value();
  }
}

void EpochRun::update_record() {
  tracker_.update_record();
  if (carried_.rhs) carried_.rhs->add_to(*ledger_.job().mutable_progress());
  ledger_.job().mutable_progress()->set_triangular_solves(system_.solves());
  progress_clock_.update(ledger_.job());
  pb::Timing& timing = *ledger_.job().mutable_timing();
  const double elapsed = (now() - std::exchange(clock_, now())).count();
  const std::string& phase = ledger_.job().progress().phase();
  if (phase == "loading") timing.set_load_s(timing.load_s() + elapsed);
  if (phase == "factoring") timing.set_factor_s(timing.factor_s() + elapsed);
  if (phase == "refining") timing.set_refine_s(timing.refine_s() + elapsed);
  timing.set_solve_s((now() - carried_.job_started).count());
}

void EpochRun::enter_phase(const char* phase) {
  update_record();
  ledger_.job().mutable_progress()->set_phase(phase);
  JobLog{ledger_.job().id(), ledger_.epoch()}.info("Now {}", phase);
}

EpochRun::Ending EpochRun::work() {
  if (carried_.rhs && !carried_.rhs->belongs_to(ledger_.attempt())) carried_.rhs.reset();
  enter_phase("loading");
  const auto restarted = prepare();
  set_up_ = now() - carried_.epoch_began;
  if (const auto fault = std::exchange(carried_.fault, std::nullopt))
    tracker_.record_recovery(*fault, restarted);
  if (auto setback = load(restarted)) return *setback;
  ledger_.job().clear_reason();

  enter_phase("factoring");
  std::optional<Ending> ending;
  race({[&] { ending = factor_and_refine(restarted); }, [&] { ending = get_ready_to_refine(); }}).value();
  return std::move(*ending);
}

EpochRun::Ending EpochRun::factor_and_refine(const std::vector<wire::TileState>& restarted) {
  if (auto ending = factor(restarted)) return *ending;
  enter_phase("refining");
  return refine();
}

// Runs beside the factorisation and the first solves. Returns only if the diagonal blocks doom the attempt.
Setback EpochRun::get_ready_to_refine() {
  const pb::Job& job = ledger_.job();
  const auto fetch_loads = [&] {
    if (ledger_.attempt().reused_factors()) certificate_ = certificate_from(services_, job);
    if (!carried_.rhs) carried_.rhs.emplace(services_, job);
    fetched_ = true;
    got_ready_.notify();
  };
  const auto gather = [&] {
    // In FP64 a zero pivot ends the job unless elements grew, so it waits for all of the growth.
    lu::Growth all;
    system_.gather_slabs([&](const lu::Growth& growth) {
      all.include(growth);
      if (ledger_.attempt().precision() != pb::FP64) tracker_.include(growth);
    });
    tracker_.wait([this] { return tracker_.finished(); });
    tracker_.include(all);
    gathered_ = true;
    got_ready_.notify();
  };
  // The last third of the steps has a twenty-seventh of the arithmetic, and leaves cores and links idle.
  tracker_.wait([this] { return tracker_.log().steps() >= 2 * ledger_.layout().steps() / 3; });
  side_by_side(fetch_loads, gather);
  got_ready_.wait([this] { return doomed(ledger_.attempt(), tracker_.growth()).has_value(); });
  return *doomed(ledger_.attempt(), tracker_.growth());
}

// What all workers are told alike.
wire::Prepare EpochRun::common_plan() const {
  const pb::Job& job = ledger_.job();
  wire::Prepare common;
  common.set_epoch(ledger_.epoch());
  *common.mutable_attempt() = ledger_.attempt();
  common.mutable_attempt()->clear_growth_curve();
  common.set_attempt_number(job.attempts_size());
  common.set_matrix(matrix_key(job));
  *common.mutable_layout() = encode(ledger_.layout());
  assign(common.mutable_crew(), crew_.peers().all());
  assign(common.mutable_holders(), plan_.placement.holders);
  assign(common.mutable_first_steps(), plan_.placement.first_steps);
  common.set_matrix_bucket(job.matrix().bucket());
  common.set_job_id(job.id());
  common.set_seniority(job.first_epoch());
  return common;
}

// Returns the tiles that no worker had, with the steps that they start from.
std::vector<wire::TileState> EpochRun::prepare() {
  const wire::Prepare common = common_plan();
  const auto parts = input_.readers(ledger_.layout(), plan_.placement);

  std::vector<wire::TileState> restarted;
  Semaphore memory(kPlansInFlight);
  const Bytes common_size = Bytes(common.SpaceUsedLong());
  crew_.each([&](WorkerId worker) {
    const wire::Remains& remains = crew_.remains()[worker];
    const Index known = plan_.log.starts_with(remains.steps(), remains.fingerprint()) ? remains.steps() : 0;
    const auto permit = memory.acquire(common_size + Bytes(plan_.log.winners_since(known).size_bytes()));
    wire::Prepare request = common;
    *request.mutable_log() = winners_since(plan_.log, known);
    request.set_known_fingerprint(plan_.log.fingerprint(known));
    request.set_self(worker);
    request.set_wants_scaling(!carried_.scaling && worker == crew_.peers().self());
    assign(request.mutable_parts(), parts[worker]);
    if (!plan_.snapshots.empty()) assign(request.mutable_snapshots(), plan_.snapshots[worker]);
    if (!plan_.handovers.empty()) assign(request.mutable_handovers(), plan_.handovers[worker]);
    const auto reply = crew_.peers().call<wire::Prepared>(worker, request);
    if (!reply && reply.error().code == Code::no_space) crew_.relieve(worker);
    const wire::Prepared& prepared = reply->message;
    check(prepared, ledger_.layout());
    crew_.set_prepared(worker);
    if (!prepared.scaling().empty())
      carried_.scaling = decode_scaling(prepared.scaling(), ledger_.layout().n());
    pb::Progress& progress = *ledger_.job().mutable_progress();
    progress.set_moved_tiles(progress.moved_tiles() + request.handovers_size());
    restarted.insert(restarted.end(), prepared.restored().begin(), prepared.restored().end());
    for (const Index number : prepared.empty()) restarted.emplace_back().set_number(number);
  });
  std::ranges::sort(restarted, {}, &wire::TileState::number);
  return restarted;
}

std::optional<Setback> EpochRun::load(const std::vector<wire::TileState>& restarted) {
  std::vector<Index> empty;
  for (const wire::TileState& tile : restarted) {
    if (history_of(tile) == 0) empty.push_back(tile.number());
  }
  if (!carried_.scaling) carried_.scaling = system_.survey(empty);
  if (auto setback = flaw_in(*carried_.scaling)) return setback;
  system_.load(*carried_.scaling, empty);
  return std::nullopt;
}

std::optional<EpochRun::Ending> EpochRun::factor(const std::vector<wire::TileState>& restarted) {
  pb::Attempt& attempt = ledger_.attempt();
  if (!attempt.has_split_products() && may_split_products(attempt, *carried_.scaling)) {
    attempt.set_split_products(should_split_products(crew_));
    ledger_.save();  // before any tile depends on it
  }
  tracker_.start_factoring(std::ssize(restarted) == ledger_.layout().tiles() && plan_.log.steps() == 0);
  wire::Start start;
  start.set_epoch(ledger_.epoch());
  if (attempt.has_split_products()) start.set_split_products(attempt.split_products());
  crew_.each([&](WorkerId worker) { crew_.peers().call<wire::Done>(worker, start).value(); });

  std::optional<Ending> ending;
  race({[&] {
          tracker_.wait(
              [this] { return tracker_.finished() || doomed(ledger_.attempt(), tracker_.growth()); });
        },
        [&] {
          ending =
              pacer_.wait_for_imbalance([this] { return tracker_.log().steps(); }, carried_.moves, set_up_);
        }})
      .value();
  if (auto setback = doomed(ledger_.attempt(), tracker_.growth())) return *setback;
  return ending;
}

template <numeric::Entry E>
numeric::Findings EpochRun::find_answer() {
  const pb::Job& job = ledger_.job();
  numeric::RemoteSystem<E> remote = system_.as_remote<E>(*carried_.scaling, tracker_.log());
  carried_.recollection.keep_to(ledger_.attempt().factors(),
                                tracker_.log().fingerprint(tracker_.log().steps()));
  carried_.recollection.assist(remote);
  if (job.options().transpose()) {
    using numeric::Transposition;
    const auto multiply = [this](numeric::View<const E> y) { return system_.multiply_adjoint(y); };
    remote = numeric::transposed_system<E>(
        remote, job.options().conjugate() ? Transposition::conjugate : Transposition::plain,
        carried_.recollection.assisted<E>("multiply adjoint", multiply));
  }
  remote.certificate = certificate_;
  return carried_.rhs->solve(remote, job, carried_.recollection);
}

EpochRun::Ending EpochRun::refine() {
  got_ready_.wait([this] { return fetched_; });
  const numeric::Findings answer =
      with_entry(ledger_.attempt().dtype(), [this]<class E>(E) { return find_answer<E>(); });
  got_ready_.wait([this] { return gathered_; });
  if (auto setback = doomed(ledger_.attempt(), tracker_.growth())) return *setback;

  ledger_.attempt().set_passes(answer.passes);
  pb::Accuracy& accuracy = *ledger_.job().mutable_accuracy();
  accuracy.set_backward_error(answer.backward_error);
  accuracy.set_componentwise_error(answer.componentwise_error);
  accuracy.set_forward_error_estimate(answer.forward_error_estimate);
  accuracy.set_condition_estimate(answer.condition_estimate);
  accuracy.set_growth(tracker_.growth().max_u);
  accuracy.set_max_multiplier(tracker_.growth().max_multiplier);
  accuracy.set_refinement_steps(answer.refinement_steps);
  accuracy.set_log2_inverse_norm(answer.log2_inverse_norm);
  accuracy.set_warning(answer.warning);
  if (answer.verdict != Verdict::solved) return setback_of(answer);
  return Solution{carried_.rhs->x()};
}

}  // namespace farsolve::solve
