#include "job/coordinator/epoch/epoch_run.hpp"

#include <algorithm>
#include <ranges>

#include "core/probe.hpp"
#include "job/protocol/endings.hpp"
#include "job/protocol/hold_points.hpp"
#include "job/protocol/stated_accuracy.hpp"
#include "numeric/refinement/determinant.hpp"
#include "scheduler/ladder.hpp"

namespace farsolve::job {
namespace {

using numeric::Verdict;

constexpr Seconds kCheckpointInterval{0.4};
// When a call fails, the watch gets this long to name the worker that is to blame.
constexpr Seconds kTimeToBlame{0.5};

// The transpose has other norms. So may the factors that were found, which can be any job's: the search sees
// that.
std::optional<numeric::Certificate> certificate_from(const std::optional<pb::Job>& owner,
                                                     const pb::Job& job) {
  if (!owner || matrix_key(*owner) != matrix_key(job)) return std::nullopt;
  if (owner->options().transpose() != job.options().transpose()) return std::nullopt;
  return certificate_in(owner->accuracy());
}

void add_lost_work(pb::Job& job, Seconds lost) {
  if (job.recoveries().empty()) return;
  pb::Recovery& latest = *job.mutable_recoveries()->rbegin();
  latest.set_lost_work_s(latest.lost_work_s() + lost.count());
}

// Of all in it that a product depends on.
std::uint64_t checksum_of(const numeric::Scaling& scaling, std::uint64_t seed = 0) {
  for (const std::vector<int>* exponents : {&scaling.row_exponents, &scaling.col_exponents})
    seed =
        checksum({reinterpret_cast<const char*>(exponents->data()), exponents->size() * sizeof(int)}, seed);
  return seed;
}

// A zero line or a zero pivot shows before any product. Unless it only leads to another attempt, it is not
// believed without one.
bool rests_on_unproved_entries(const AttemptFailure& failure, const pb::Job& job) {
  const pb::Attempt& attempt = *job.attempts().rbegin();
  const bool may_be_last = failure.final || (attempt.method() == pb::DENSE &&
                                             attempt.precision() == pb::FP64 && !attempt.reused_factors());
  return may_be_last && attempt.passes() == 0 && !job.matrix().has_computed();
}

// The adjoint product brings its own scales, and the readers may have none yet. Throws Failure.
void prove_entries(DistributedMatrix& matrix) {
  const std::vector<int> zeros(matrix.shape().n);
  with_entry(matrix.shape().dtype, [&]<class E>(E) {
    matrix.multiply_adjoint<E>({zeros, zeros}, numeric::Matrix<E>::zeros(matrix.shape().n, 1),
                               numeric::Summation::working);
  });
}

}  // namespace

void Carried::read_owner(const Services& services, const pb::Job& job) {
  if (owner) return;
  auto found = services.jobs.recall(job.matrix_of());  // an ending is final
  if (!found || found->state() != pb::SOLVED) found = services.jobs.get(job.matrix_of());
  if (found && found->state() == pb::SOLVED && !found->attempts().empty() &&
      matrix_key(found.value(), {}) == matrix_key(job, {}))
    owner = found.value();
}

void Carried::forget_matrix() {
  scaling.reset(), transposed_scaling.reset(), stated_scaling.reset(), analysis.reset(), rhs.reset();
}

void Carried::add_answers_to(pb::Job& job) const {
  if (rhs) rhs->add_to(*job.mutable_progress()), mark_saved_batches(job);
}

EpochRun::EpochRun(const EpochContext& context)
    : services_(context.services),
      job_journal_(context.job_journal),
      worker_group_(context.worker_group),
      input_(context.input),
      carried_(context.carried),
      matrix_(worker_group_.peers(),
              {job_journal_.epoch(), kCoordinatorsStream, services_.settings.chunk_bytes}, input_.shape()),
      clock_(now()) {
  if (carried_.rhs && !carried_.rhs->serves(job_journal_.attempt())) carried_.rhs.reset();
  carried_.reply_cache.begin_epoch(services_, job_journal_.job(),
                                   carried_.fault ? carried_.fault->unnoticed : Seconds());
}

EpochRun::~EpochRun() { worker_group_.end_epoch(keep_tiles_, solved_, gives_way_); }

EpochRun::Ending EpochRun::run() {
  std::optional<Ending> ending;
  const auto do_work = [&] {
    const Status status = capture([&] {
      ending = work();
      const auto* const failure = std::get_if<AttemptFailure>(&*ending);
      if (failure && !matrix_.parts().empty() && rests_on_unproved_entries(*failure, job_journal_.job()))
        prove_entries(matrix_);
    });
    if (!status) sleep_for(kTimeToBlame);
    status.value();
  };
  const auto watch = [&] {
    const Fault fault = worker_group_.watch(
        {[this](WorkerId worker) { return next_poll(worker); },
         [this](WorkerId worker, const wire::PollReply& poll_reply) { on_poll_reply(worker, poll_reply); },
         [this](const Fault& loss) { return carry_on(loss); }});
    if (!carried_.fault) carried_.fault = fault;
    throw Failure({Code::unavailable, fault.cause});
  };
  race({do_work, watch, [this] { keep_record(); }, [this] { carried_.reply_cache.keep_saving(); }}).value();
  update_record();
  const auto* const attempt_failure = std::get_if<AttemptFailure>(&*ending);
  gives_way_ = attempt_failure && attempt_failure->outcome == Outcome::crowded;
  keep_tiles_ = !attempt_failure || attempt_failure->keeps_tiles || gives_way_ || !may_factor();
  // They are another matrix's.
  if (attempt_failure && borrows()) carried_.analysis.reset(), carried_.scaling.reset();
  solved_ = std::holds_alternative<Solution>(*ending);
  if (solved_) complete_checkpoint();
  // Factors that have answered its passengers are not to blame, and the next load cases want them.
  keep_tiles_ |= passengers_ && passengers_->has_answers();
  return std::move(*ending);
}

// Nothing on the path of a step waits for this. Only being fenced ends it: etcd may be electing a leader.
void EpochRun::keep_record() {
  for (;;) {
    sleep_for(kCheckpointInterval);
    update_record();
    const Status committed = commit();
    if (!committed && committed.error().code != Code::unavailable) committed.value();
  }
}

void EpochRun::update_record() {
  pb::Job& job = job_journal_.job();
  const Seconds gap = now() - std::exchange(clock_, now()), outage = outage_in(gap, services_.settings);
  carried_.reply_cache.overlook(outage);
  if (carried_.rhs) carried_.rhs->clock().overlook(outage);
  const Index lost = std::ranges::count_if(std::views::iota(WorkerId(0), WorkerId(worker_group_.size())),
                                           [this](WorkerId worker) { return worker_group_.is_lost(worker); });
  if (std::exchange(lost_workers_, lost) != lost && carried_.rhs) carried_.rhs->clock().note_trouble();
  carried_.reply_cache.add_to(*job.mutable_progress(), !is_held_);
  if (!carried_.fault) add_lost_work(job, carried_.reply_cache.take_lost_work());
  if (!carried_.fault && carried_.rhs) add_lost_work(job, carried_.rhs->take_lost_work());
  update_progress();
  pb::Timing& timing = *job_journal_.job().mutable_timing();
  const double elapsed = (gap - outage).count();
  const std::string& phase = job_journal_.job().progress().phase();
  if (phase == "loading") timing.set_load_s(timing.load_s() + elapsed);
  if (phase == "factoring") timing.set_factor_s(timing.factor_s() + elapsed);
  if (phase == "refining") timing.set_refine_s(timing.refine_s() + elapsed);
  timing.set_solve_s((now() - carried_.job_started).count());
}

void EpochRun::enter_phase(const char* phase) {
  update_record();
  job_journal_.job().mutable_progress()->set_phase(phase);
  job_journal_.job().mutable_progress()->clear_activity();
  log().info("Now {}", phase);
}

void EpochRun::pass_hold_point(std::string_view point) {
  is_held_ = true;
  wait_while_held(job_journal_.job().id(), point, services_.directory.self().name);
  is_held_ = false;
}

void EpochRun::count_pass() {
  pass_hold_point("refining");
  job_journal_.attempt().set_passes(job_journal_.attempt().passes() + 1);
  if (job_journal_.attempt().passes() > 1) pass_hold_point("second-pass");
}

bool EpochRun::has_special_scales() const {
  return job_journal_.attempt().scaled_for_transpose() || job_journal_.attempt().scales() != 0;
}

const numeric::TransposedScaling& EpochRun::special_scales() {
  const bool stated = job_journal_.attempt().scales() != 0;
  auto& scaling = stated ? carried_.stated_scaling : carried_.transposed_scaling;
  if (scaling) return *scaling;
  if (!stated) return scaling.emplace(matrix_.equilibrate_transpose());
  return scaling.emplace(numeric::stated_scaling(matrix_.scaling_passes(), carried_.size_exponents,
                                                 job_journal_.job().options().transpose()));
}

// Helpers that have a certificate need not wait for a large b: they read their columns themselves.
void EpochRun::fetch_right_hand_sides() {
  if (carried_.serve_guest) return void(certificate_ = certificate_from(carried_.owner, job_journal_.job()));
  const pb::Attempt& attempt = job_journal_.attempt();
  const bool can_wait = attempt.reused_factors() && attempt.method() == pb::LOW_RANK &&
                        job_journal_.job().rhs().size() > services_.settings.batch_bytes;
  const auto fetch = [&] {
    if (!carried_.rhs) restore_right_hand_sides();
    if (!can_wait) carried_.rhs->load();
  };
  side_by_side(fetch, [&] {
    if (!attempt.reused_factors()) return;
    carried_.read_owner(services_, job_journal_.job());
    certificate_ = certificate_from(carried_.owner, job_journal_.job());
  });
}

void EpochRun::restore_right_hand_sides() {
  pb::Job& job = job_journal_.job();
  add_lost_work(job, carried_.rhs.emplace(services_, job).take_lost_work());
  if (!job.recoveries().empty()) update_record();  // so that no record has it both as lost and as unsaved
}

template <numeric::Entry E>
numeric::Findings EpochRun::find_answer(numeric::RemoteSystem<E> remote, std::uint64_t history,
                                        Helpers* helpers) {
  const pb::Job& job = job_journal_.job();
  if (helpers) helpers->share_wide_solves(remote);
  if (borrows()) {
    auto corrected = correct_for_patches(std::move(remote));
    if (const auto* flaw = std::get_if<AttemptFailure>(&corrected)) return {Verdict::singular, flaw->detail};
    remote = std::get<0>(std::move(corrected)), helpers = nullptr;
  }
  remote.multiply = [this, scaling = remote.scaling](numeric::View<const E> x, numeric::Summation summation) {
    return count_pass(), matrix_.multiply(scaling, x, summation);
  };
  if (job.matrix().has_coding() && !job.matrix().has_patched()) matrix_.let_twins_share();
  remote.has_near_products = matrix_.shape().is_coded();
  remote.multiply_adjoint = [this, scaling = remote.scaling](numeric::View<const E> y) {
    return count_pass(), matrix_.multiply_adjoint(scaling, y, numeric::Summation::working).signed_sum;
  };
  run_in_fibers(remote);
  remote.certificate = certificate_;
  remote.seed = seed_of(job);
  if (carried_.serve_guest) {
    carried_.serve_guest(held_system<E>(
        services_, job,
        {remote, std::bind_front(&EpochRun::special_scales, this),
         std::bind_front(&DistributedMatrix::multiply_adjoint<E>, &matrix_),
         std::bind_front(&DistributedMatrix::multiply_unscaled<E>, &matrix_, remote.scaling)}));
  }
  // Only a job that brings its matrix: a load case may borrow factors, or ride on another's passes.
  const auto for_sign =
      job.options().wants_sign() && job.matrix_of().empty() ? std::optional(remote) : std::nullopt;
  const auto serve_passengers = passengers_.emplace(services_, job).share(remote);
  carried_.reply_cache.set_history(checksum_of(remote.scaling, history));
  carried_.reply_cache.assist(remote);
  const auto multiply_adjoint = [this](const numeric::Scaling& scaling) {
    return carried_.reply_cache.assisted<E>(
        fmt::format("multiply adjoint {}", checksum_of(scaling)),
        [this, scaling](numeric::View<const E> y, numeric::Summation summation) {
          return count_pass(), matrix_.multiply_adjoint(scaling, y, summation);
        });
  };
  remote.multiply_adjoint = [multiply = multiply_adjoint(remote.scaling)](numeric::View<const E> y) {
    return multiply(y, numeric::Summation::working).signed_sum;
  };
  if (job.options().transpose()) {
    const numeric::TransposedScaling& scaling = special_scales();
    if (helpers) helpers->transpose(scaling);
    remote = numeric::transposed_system<E>(remote, scaling.of_transpose, transposition_of(job),
                                           multiply_adjoint(scaling.of_stored));
  }
  numeric::Findings findings;
  const auto search = [&] {
    findings = carried_.rhs->solve(remote, job, carried_.reply_cache, helpers);
    passengers_->driver_is_done();
  };
  side_by_side(search, serve_passengers);
  if constexpr (std::floating_point<E>) {
    if (for_sign && findings.verdict == Verdict::solved) find_sign(*for_sign, findings);
  }
  carried_.confirm_entries(job, findings.verdict == Verdict::solved || passengers_->has_answers());
  return findings;
}

void EpochRun::find_sign(const numeric::RemoteSystem<double>& system, numeric::Findings& findings) {
  const Index passes = job_journal_.attempt().passes();
  // FP64 factors are as good as LAPACK's, and the verdict has seen plain refinement settle with them.
  const auto differs = system.low_precision() ? numeric::differs_in_sign_from_factors(system) : false;
  findings.passes += job_journal_.attempt().passes() - passes;
  if (differs) {
    const bool is_negative = are_factors_negative() != *differs;
    return job_journal_.job().mutable_accuracy()->set_determinant_sign(is_negative ? -1 : 1);
  }
  findings.verdict = system.rough ? Verdict::too_rough : Verdict::inaccurate;
  findings.reason = "These factors could not show the sign of the determinant.";
}

template numeric::Findings EpochRun::find_answer(numeric::RemoteSystem<double>, std::uint64_t, Helpers*);
template numeric::Findings EpochRun::find_answer(numeric::RemoteSystem<numeric::Complex>, std::uint64_t,
                                                 Helpers*);

EpochRun::Ending EpochRun::conclude(const numeric::Findings& answer, const lu::Growth& growth) {
  job_journal_.attempt().set_passes(answer.passes);
  pb::Accuracy& accuracy = *job_journal_.job().mutable_accuracy();
  describe(answer, accuracy);
  accuracy.set_growth(growth.max_u);
  accuracy.set_max_multiplier(growth.max_multiplier);
  if (passengers_) passengers_->set_down(job_journal_.job());
  if (answer.verdict == Verdict::solved) return Solution{};
  return attempt_failure_of(answer);
}

}  // namespace farsolve::job
