#include "here/solve.hpp"

#include "client/rows/generated_rows.hpp"
#include "client/rows/parallel.hpp"
#include "client/upload/job_options.hpp"
#include "client/upload/scales.hpp"
#include "core/api/method.hpp"
#include "core/headroom.hpp"
#include "core/idle_buffers.hpp"
#include "core/memory_limit.hpp"
#include "here/factors.hpp"
#include "here/loads.hpp"
#include "here/passes.hpp"
#include "job/protocol/batch.hpp"
#include "job/protocol/endings.hpp"
#include "numeric/kernels/blas_buffers.hpp"
#include "numeric/low_rank/compression/sample_places.hpp"
#include "numeric/low_rank/fine/strip.hpp"
#include "numeric/low_rank/ordering/lifting.hpp"
#include "scheduler/ladder.hpp"

namespace farsolve::here {

class KeptFactors::Solver {
 public:
  virtual ~Solver() = default;
  virtual Outcome run(Instant began) = 0;
  // After a run that has solved, for other loads or another transposition. Nothing if that needs other
  // factors.
  virtual std::optional<Outcome> run_again(const client::Submission& submission, Origins origins) = 0;
};

namespace {

using job::AttemptFailure;
using numeric::Summation;
using numeric::View;
namespace low_rank = numeric::low_rank;

// Of the memory, for dense factors.
constexpr double kDenseShare = 0.85;
// With no network to spare, dense factors are the quicker up to this order (journal/3640).
constexpr Index kLowRankFrom = 13'000;
constexpr Index kMemoryPerIdleBuffers = 32;
// Nothing is stored, so no data format stands in its way.
constexpr bool kHasFp64Rung = true;
// Below this order, the chain of panels takes longer than the updates unless they are narrow.
constexpr Index kWidePanelsFrom = 8000, kNarrowPanel = 128;

bool is_computed(const client::RowSource& a) { return dynamic_cast<const client::GeneratedRows*>(&a); }

pb::Job record_of(const client::Submission& submission, Origins origins) {
  const client::RowSource &a = *submission.matrix, &b = *submission.rhs;
  pb::Job job;
  job.set_n(a.rows());
  job.set_rhs_count(b.cols());
  job.set_rhs_is_vector(b.is_vector());
  job.set_dtype(common_dtype(a.dtype(), b.dtype()));
  job.set_has_scales(submission.scales != nullptr);
  job.set_label(submission.label);
  if (job.n() < kWidePanelsFrom) job.set_panel_width(kNarrowPanel);
  job.mutable_matrix()->set_dtype(a.dtype());
  job.mutable_matrix()->set_rounding(std::max(a.rounding(), origins.matrix_rounding));
  pb::JobOptions& options = *job.mutable_options();
  if (const auto method = parse_method(submission.method, submission.fp64_only).value())
    options.set_method(*method);
  options.set_fp64_only(submission.fp64_only);
  options.set_panel_width(submission.panel_width);
  options.set_transpose(submission.transpose);
  options.set_conjugate(submission.conjugate);
  options.set_rhs_rounding(std::max(b.rounding(), origins.rhs_rounding));
  if (const auto stated = submission.entry_error) {
    job.mutable_matrix()->set_entry_error(*stated);
    if (!origins.rhs_came_later) options.set_entry_error(*stated);
  }
  return job;
}

// Climbs the ladder until an attempt has the last word.
template <numeric::Entry E>
class Solver final : public KeptFactors::Solver {
 public:
  Solver(const client::Submission& submission, Origins origins, Machine machine, const Observer& observer)
      : submission_(submission),
        observer_(observer),
        job_(record_of(submission, origins)),
        pool_(machine.threads),
        rows_(*submission.matrix, is_computed(*submission.matrix), machine.memory, pool_),
        memory_(machine.memory - rows_.held_bytes()) {
    if (submission.scales) sizes_ = numeric::size_exponents_of(client::read_scales(*submission.scales));
    // Scales that are all alike change nothing.
    if (std::ranges::count(sizes_, 0) == std::ssize(sizes_)) sizes_.clear();
    job_.set_too_large_for_dense(!fits(scheduler::first_attempt(job_, pb::DENSE)));
    if (!job_.too_large_for_dense()) settings_.low_rank_from_n = kLowRankFrom;
  }

  Outcome run(Instant began) override {
    clock_ = began;
    const std::optional<double> sampled =
        scheduler::is_worth_sampling(job_, settings_) ? sample() : std::nullopt;
    for (auto next = scheduler::next_attempt(job_, sampled, kHasFp64Rung); job_.state() != pb::SOLVED;
         next = scheduler::next_attempt(job_, {}, kHasFp64Rung)) {
      if (!next) return failed(scheduler::exhausted_reason(job_));
      if (next->method() == pb::DENSE && !fits(*next)) refuse(*next);
      const std::optional<AttemptFailure> failure = make_attempt(*next);
      set_outcome(attempt(), failure ? failure->outcome : job::Outcome::solved);
      if (failure) attempt().set_detail(failure->detail);
      if (failure && failure->final) return failed(failure->detail);
      if (!failure) job_.set_state(pb::SOLVED);
    }
    return outcome();
  }

  std::optional<Outcome> run_again(const client::Submission& submission, Origins origins) override {
    if (has_special_scales() && submission.transpose != submission_.transpose) return std::nullopt;
    submission.matrix->check_unchanged();
    pb::Job job = record_of(submission, origins);
    *job.mutable_matrix() = job_.matrix();
    *job.add_attempts() = attempt();
    Loads<E> loads(*submission.rhs, job);
    numeric::RemoteSystem<E> system = with_products(*factors_, job);
    std::optional<numeric::Certificate>& certificate = certificates_[submission.transpose];
    system.certificate = certificate;
    const numeric::Findings findings = loads.solve(system, job, memory_);
    submission.matrix->check_unchanged();
    job::describe(findings, *job.mutable_accuracy());
    job.mutable_attempts(0)->set_passes(findings.passes);
    job.mutable_attempts(0)->set_reused_factors(true);
    if (findings.verdict == numeric::Verdict::solved) {
      certificate = findings.certificate();
      job.set_state(pb::SOLVED);
      return Outcome{job, loads.x(job), rows_.readings()};
    }
    const AttemptFailure failure = job::attempt_failure_of(findings);
    if (!failure.final) return std::nullopt;
    set_outcome(*job.mutable_attempts(0), failure.outcome);
    job.set_state(pb::FAILED);
    job.set_reason(failure.detail);
    return Outcome{job, std::nullopt, rows_.readings()};
  }

 private:
  pb::Attempt& attempt() { return *job_.mutable_attempts()->rbegin(); }

  double dense_bytes(const pb::Attempt& dense) const {
    return double(job_.n()) * double(job_.n()) * sizeof(E) / (dense.precision() == pb::FP64 ? 1 : 2);
  }
  bool fits(const pb::Attempt& dense) const { return dense_bytes(dense) <= kDenseShare * double(memory_); }

  [[noreturn]] void refuse(const pb::Attempt& dense) const {
    const std::string why = !job_.attempts().empty() ? job_.attempts().rbegin()->detail()
                            : scheduler::is_worth_sampling(job_, settings_)
                                ? "a sample of its rows does not compress"
                                : "the method is dense";
    throw Failure(
        error(Code::invalid,
              "the system is too large to solve here: dense factors need {:.3g} GB of memory, and "
              "{:.3g} GB are free. Solve it on a cluster, or on a machine with more memory. It needs "
              "them since {}",
              dense_bytes(dense) / kDenseShare / 1e9, std::max(0.0, double(memory_)) / 1e9, why));
  }

  std::optional<double> sample() const {
    return low_rank::sample_tolerance(job_.n(), [this](Index count, double place) {
      numeric::Matrix<E> room;
      count = std::min(count, job_.n());
      const Index first = Index(place * double(job_.n() - count));
      const numeric::RowBlock<E> block = rows_.read(first, count, room);
      // The first pass says where.
      if (first_not_finite(numeric::as_reals(std::span(block.data, count * block.n)))) passes_.survey();
      return low_rank::judge_sample<E>(block);
    });
  }

  std::optional<AttemptFailure> make_attempt(const pb::Attempt& rung) {
    const Index levels =
        rung.method() == pb::LOW_RANK ? scheduler::skeleton_levels(job_, rung, settings_) : 0;
    *job_.add_attempts() = rung;
    attempt().set_skeleton_levels(levels);
    if (!survey_) take_survey();
    if (auto flaw = job::flaw_in(scaling_)) return flaw;
    attempt().set_factors(survey_->checksum + job_.attempts_size());
    Factored<E> factored = rung.method() == pb::LOW_RANK ? factor_low_rank() : factor_dense();
    job_.mutable_timing()->set_factor_s(job_.timing().factor_s() + lap());
    if (const auto* failure = std::get_if<AttemptFailure>(&factored)) return *failure;

    observer_("refining", 0.7);
    const numeric::Findings findings =
        loads_->solve(with_products(std::get<0>(factored), job_), job_, memory_);
    job_.mutable_timing()->set_refine_s(job_.timing().refine_s() + lap());
    attempt().set_passes(findings.passes);
    job::describe(findings, *job_.mutable_accuracy());
    if (findings.verdict != numeric::Verdict::solved) return job::attempt_failure_of(findings);
    factors_ = std::get<0>(std::move(factored));
    certificates_[submission_.transpose] = findings.certificate();
    return std::nullopt;
  }

  void take_survey() {
    observer_("reading A", 0);
    survey_ = passes_.survey();
    scaling_ = survey_->equilibrations.by_largest.scaling();
    job_.mutable_matrix()->set_looks_rounded(survey_->looks_rounded);
    loads_.emplace(*submission_.rhs, job_);  // only now, since an example's b comes with its rows
    job_.mutable_timing()->set_load_s(lap());
  }

  bool has_special_scales() { return attempt().scaled_for_transpose() || !sizes_.empty(); }

  const numeric::TransposedScaling& special_scales() {
    if (special_scales_) return *special_scales_;
    const numeric::ScalingPasses passes = passes_.for_scaling();
    if (!sizes_.empty())
      return special_scales_.emplace(numeric::stated_scaling(passes, sizes_, submission_.transpose));
    const numeric::ColumnSizes columns = passes.measure_columns({});
    return special_scales_.emplace(columns, passes.measure_rows(columns.scaling()));
  }

  Factored<E> factor_dense() {
    analysis_.reset();
    observer_("factoring", 0.1);
    return factor_densely(rows_, has_special_scales() ? special_scales().of_stored : scaling_, job_);
  }

  Factored<E> factor_low_rank() {
    const Index width = attempt().panel_width();
    const auto before = std::exchange(analysed_for_, std::pair(width, has_special_scales()));
    if (!analysis_ || before != analysed_for_) {
      observer_("ordering the unknowns", 0.15);
      analysis_ = has_special_scales() ? low_rank::analyse(passes_.for_ordering(), special_scales(), width)
                                       : low_rank::analyse(passes_.for_ordering(), scaling_,
                                                           survey_->equilibrations.by_sum, width);
    }
    if (analysis_->has_strays && scheduler::may_go_dense(job_)) return job::has_strays();
    if (scheduler::is_fp64_rung(attempt())) {
      low_rank::lift(passes_.for_ordering(), *analysis_);
      analysed_for_ = {};
    } else if (analysis_->has_chains && scheduler::has_fp64_rung_left(job_)) {
      return job::has_chains();
    }
    if (attempt().tolerance() > 0) {
      if (attempt().fine_tolerance() == 0) attempt().set_fine_tolerance(low_rank::kSixDigits);
      if (job_.n() >= settings_.sketch_from_n)
        attempt().set_samples(low_rank::samples_for(attempt().fine_tolerance(), !std::floating_point<E>));
    }
    observer_("compressing and factoring", 0.3);
    return factor_compressed(rows_, *analysis_, memory_, job_);
  }

  // The system that was asked for, which only the exact rows may judge.
  numeric::RemoteSystem<E> with_products(numeric::RemoteSystem<E> system, const pb::Job& job) {
    const auto adjoint_in = [this](const numeric::Scaling& scaling) -> numeric::Multiply<E> {
      return std::bind_front(&Passes<E>::multiply_adjoint, passes_, scaling);
    };
    system.multiply = std::bind_front(&Passes<E>::multiply, passes_, system.scaling);
    system.multiply_adjoint = [multiply = adjoint_in(system.scaling)](View<const E> y) {
      return multiply(y, Summation::working).signed_sum;
    };
    system.seed = survey_->checksum;
    system.may_give_way = system.rough && scheduler::has_fp64_rung_left(job_);
    if (!job.options().transpose()) return system;
    return numeric::transposed_system<E>(system, special_scales().of_transpose, job::transposition_of(job),
                                         adjoint_in(special_scales().of_stored));
  }

  double lap() {
    const Instant before = std::exchange(clock_, std::chrono::steady_clock::now());
    const double seconds = Seconds(clock_ - before).count();
    job_.mutable_timing()->set_solve_s(job_.timing().solve_s() + seconds);
    return seconds;
  }

  Outcome failed(const std::string& reason) {
    job_.set_state(pb::FAILED);
    job_.set_reason(reason);
    return outcome();
  }

  Outcome outcome() {
    submission_.matrix->check_unchanged();
    Outcome outcome{job_, std::nullopt, rows_.readings()};
    if (job_.state() == pb::SOLVED) outcome.x = loads_->x(job_);
    return outcome;
  }

  const client::Submission& submission_;
  const Observer observer_;
  Settings settings_;
  pb::Job job_;
  Pool pool_;
  const Rows<E> rows_;
  const Passes<E> passes_{rows_};
  const Bytes memory_;
  Instant clock_;
  std::vector<int> sizes_;  // the exponents of the stated scales
  std::optional<Survey> survey_;
  numeric::Scaling scaling_;
  std::optional<numeric::TransposedScaling> special_scales_;
  std::optional<Loads<E>> loads_;
  std::optional<low_rank::Analysis> analysis_;
  std::pair<Index, bool> analysed_for_;              // the width, and whether the scales are special
  std::optional<numeric::RemoteSystem<E>> factors_;  // that have solved it
  std::array<std::optional<numeric::Certificate>, 2> certificates_;  // of A, and of its transpose
};

std::unique_ptr<KeptFactors::Solver> solver_for(const client::Submission& submission, Origins origins,
                                                Machine machine, const Observer& observer) {
  return job::with_entry(submission.matrix->dtype(), [&]<class E>(E) -> std::unique_ptr<KeptFactors::Solver> {
    return std::make_unique<Solver<E>>(submission, origins, machine, observer);
  });
}

// Checks the submission first.
Outcome within_memory(const client::Submission& submission,
                      const std::function<Outcome(Instant began)>& solve) {
  const Instant began = std::chrono::steady_clock::now();
  client::check_options(submission);
  client::check_beside_matrix(submission, client::parts_of(*submission.matrix).n);
  try {
    return solve(began);
  } catch (const std::bad_alloc&) {
    throw Failure(
        error(Code::invalid,
              "the system is too large to solve here: the memory ran out. Solve it on a cluster, or "
              "on a machine with more memory"));
  }
}

}  // namespace

Machine Machine::at_hand() {
  if (headroom() == kNoLimit) return {client::core_count(), page_cache_size()};
  // Under `ulimit -v`, the threads' buffers, heaps and stacks get half of the address space.
  constexpr Bytes kEach = numeric::blas::kBufferBytes + 96 * kMiB;
  const Bytes half = headroom() / 2;
  if (half < kEach) {
    throw Failure(error(Code::invalid, "ulimit -v or -d leaves {} MiB, and a solve here needs {} at least",
                        2 * half / kMiB, 2 * kEach / kMiB));
  }
  const Index threads = std::min(client::core_count(), half / kEach);
  numeric::blas::reserve_buffers(threads);
  return {threads, std::min(page_cache_size(), half)};
}

Outcome solve(const client::Submission& submission, Origins origins, Machine machine,
              const Observer& observer) {
  const auto kept = keep_idle_buffers(machine.memory / kMemoryPerIdleBuffers);
  return within_memory(submission, [&](Instant began) {
    observer("reading A", 0);
    return solver_for(submission, origins, machine, observer)->run(began);
  });
}

KeptFactors::KeptFactors(client::Submission submission, double matrix_rounding, Machine machine)
    : given_(std::move(submission)),
      matrix_rounding_(matrix_rounding),
      machine_(machine),
      idle_buffers_(keep_idle_buffers(machine.memory / kMemoryPerIdleBuffers)) {}
KeptFactors::~KeptFactors() = default;

Outcome KeptFactors::solve(const client::RowSource& b, double rhs_rounding, Trans trans) {
  const Origins origins{matrix_rounding_, rhs_rounding, true};
  client::Submission submission = given_;
  submission.rhs = &b;
  submission.transpose = trans != Trans::none, submission.conjugate = trans == Trans::conjugate;
  if (submission.transpose) submission.scales = nullptr;  // they are those of A's unknowns
  return within_memory(submission, [&](Instant began) {
    if (submission.scales != factored_.scales) solver_.reset();
    if (auto outcome = solver_ ? solver_->run_again(submission, origins) : std::nullopt)
      return std::move(*outcome);
    solver_.reset(), factored_ = submission;
    auto fresh = solver_for(factored_, origins, machine_, [](const std::string&, double) {});
    Outcome outcome = fresh->run(began);
    if (outcome.x) solver_ = std::move(fresh);
    return outcome;
  });
}

std::optional<Guess> guess_time(Index n, Dtype dtype, bool is_dense, Machine machine) {
  // Slower than any solve that was measured (journal/4142). A file that is not cached is read six times.
  constexpr double kFlopsOfCore = 40e9, kCoreSecondsPerByte = 25e-9, kReadingSecondsPerByte = 6 / 0.5e9;
  constexpr double kCompressedShare = 0.1;
  const auto size = double(n * n * entry_bytes(dtype)), memory = double(machine.memory);
  const bool must_compress = !is_dense && n >= kLowRankFrom;
  if (size * (must_compress ? kCompressedShare : 0.5) > kDenseShare * memory) return std::nullopt;
  const double flops = must_compress ? 0 : 2.0 / 3 * std::pow(n, 3) * double(products_per_entry(dtype));
  return Guess{Seconds((flops / kFlopsOfCore + size * kCoreSecondsPerByte) / double(machine.threads) +
                       (2 * size > memory ? size * kReadingSecondsPerByte : 0)),
               must_compress};
}

}  // namespace farsolve::here
