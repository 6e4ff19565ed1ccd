#include "job/protocol/batch.hpp"

#include "core/runtime/log.hpp"
#include "job/protocol/stated_accuracy.hpp"

namespace farsolve::job {
namespace {

using numeric::Matrix;
using numeric::Verdict;

// Of a batch that begins at column `first` of an array with `width` columns.
template <numeric::Entry E>
std::uint64_t checksum_of_columns(const Matrix<E>& batch, Index first, Index width) {
  std::uint64_t sum = 0;
  for (Index k = 0; k < batch.cols; ++k) {
    for (Index i = 0; i < batch.rows; ++i) {
      sum += additive_checksum(numeric::as_reals(std::span(&batch(i, k), 1)),
                               (i * width + first + k) * numeric::kRealsIn<E>);
    }
  }
  return sum;
}

// The calls of one kind that a batch has made. Those that overlap all count.
struct Calls {
  template <class Result, class... Arguments>
  void watch(std::function<Result(Arguments...)>& call) {
    call = [this, call](Arguments... arguments) {
      const std::shared_ptr<void> ended(nullptr,
                                        [this, began = now()](void*) { ++count, time += now() - began; });
      return call(arguments...);
    };
  }
  std::string text(std::string_view name) const {
    return fmt::format("{:.1f} s in {} {}", time.count(), count, name);
  }

  Index count = 0;
  Seconds time{};
};

constexpr Seconds kWorthExplaining{1};

std::uint64_t seal_of(const pb::Accuracy& accuracy) {
  return checksum(fmt::format("{} {} {} {}", accuracy.condition_estimate(), accuracy.log2_inverse_norm(),
                              accuracy.judged_entry_error(), accuracy.judged_doubt()));
}

}  // namespace

wire::RhsRange encode(RhsRange rhs_range) {
  wire::RhsRange message;
  message.set_first(rhs_range.first);
  message.set_count(rhs_range.count);
  return message;
}

void describe(const numeric::Findings& findings, pb::Accuracy& accuracy) {
  describe(findings.certificate(), accuracy);
  accuracy.set_backward_error(findings.backward_error);
  accuracy.set_componentwise_error(findings.componentwise_error);
  accuracy.set_forward_error_estimate(findings.forward_error_estimate);
  accuracy.set_refinement_steps(findings.refinement_steps);
  accuracy.set_digits_needed(findings.digits_needed);
  accuracy.set_warning(findings.warning);
}

void describe(const numeric::Certificate& certificate, pb::Accuracy& accuracy) {
  accuracy.set_condition_estimate(certificate.condition);
  accuracy.set_log2_inverse_norm(certificate.log2_inverse_norm);
  accuracy.set_judged_entry_error(certificate.judged.of_matrix);
  accuracy.set_judged_doubt(unsigned(certificate.judged.scrutiny));
  certificate.judged.shown ? accuracy.set_shown_entry_error(*certificate.judged.shown)
                           : accuracy.clear_shown_entry_error();
  accuracy.set_sealed_scales(certificate.scales ^ seal_of(accuracy));
  accuracy.set_held_digits(certificate.digits.held);
  accuracy.set_trusted_digits(certificate.digits.trusted);
}

numeric::Certificate certificate_in(const pb::Accuracy& accuracy) {
  return {accuracy.condition_estimate(),
          accuracy.log2_inverse_norm(),
          {.of_matrix = accuracy.judged_entry_error(),
           .scrutiny = numeric::Scrutiny(accuracy.judged_doubt()),
           .shown =
               accuracy.has_shown_entry_error() ? std::optional(accuracy.shown_entry_error()) : std::nullopt},
          accuracy.sealed_scales() ^ seal_of(accuracy),
          {accuracy.held_digits(), accuracy.trusted_digits()}};
}

With<wire::RefinedBatch> encode(const RefinedBatch& batch) {
  wire::RefinedBatch message;
  message.set_verdict(int(batch.findings.verdict));
  message.set_reason(batch.findings.reason);
  describe(batch.findings, *message.mutable_accuracy());
  message.set_passes(batch.findings.passes);
  message.set_checksum_change(batch.checksum_change);
  message.set_is_kept(batch.is_kept);
  return {message, batch.x};
}

RefinedBatch decode(const With<wire::RefinedBatch>& batch) {
  const pb::Accuracy& accuracy = batch.message.accuracy();
  validate(is_below(batch.message.verdict(), int(Verdict::too_soft) + 1), "a batch has a known verdict");
  const numeric::Certificate certificate = certificate_in(accuracy);
  return {{.verdict = Verdict(batch.message.verdict()),
           .reason = batch.message.reason(),
           .warning = accuracy.warning(),
           .backward_error = accuracy.backward_error(),
           .componentwise_error = accuracy.componentwise_error(),
           .forward_error_estimate = accuracy.forward_error_estimate(),
           .condition_estimate = accuracy.condition_estimate(),
           .log2_inverse_norm = accuracy.log2_inverse_norm(),
           .refinement_steps = accuracy.refinement_steps(),
           .passes = batch.message.passes(),
           .judged = certificate.judged,
           .digits_needed = accuracy.digits_needed(),
           .scales = certificate.scales,
           .digit_limits = certificate.digits},
          batch.payload,
          batch.message.checksum_change(),
          batch.message.is_kept()};
}

std::uint64_t additive_checksum(std::span<const double> numbers, Index place) {
  std::uint64_t sum = 0;
  for (const double number : numbers) {
    std::uint64_t bits = std::bit_cast<std::uint64_t>(number) + std::uint64_t(place++) * 0x9e3779b97f4a7c15;
    for (int round = 0; round < 2; ++round) bits = (bits ^ bits >> 32) * 0xd6e8feb86659fd93;
    sum += bits ^ bits >> 32;
  }
  return sum;
}

Index columns_per_rhs(const pb::Job& job) {
  return numbers_per_entry(job.dtype()) / numbers_per_entry(job.matrix().dtype());
}

template <numeric::Entry E>
RefinedBatch refine_batch(numeric::RemoteSystem<E> system, const pb::Job& job, RhsRange rhs_range,
                          const Buffer& b) {
  const Index width = system.columns_per_rhs = columns_per_rhs(job);
  system.entry_errors = entry_errors_of(job);
  system.first_rhs = rhs_range.first;
  const Matrix<E> columns(b, system.n(), rhs_range.count * width);
  Calls solves, products, near, passes, arithmetic;
  numeric::Multiply<E> exactly = system.multiply, nearly = system.multiply;
  solves.watch(system.solve), near.watch(nearly), passes.watch(exactly), arithmetic.watch(system.compute);
  system.multiply = [&](numeric::View<const E> x, numeric::Summation summation) {
    return (is_by_factors(summation) ? nearly : exactly)(x, summation);
  };
  if (system.fine) products.watch(system.fine->multiply);
  const Instant began = now();
  const numeric::Answer<E> answer = numeric::find_answer(system, columns);
  if (const Seconds time = now() - began; time > kWorthExplaining) {
    JobLog{job.id()}.info(
        "Right-hand sides {} to {} took {:.1f} s: {}, {}, {}, {}, and {:.1f} s in arithmetic here",
        rhs_range.first, rhs_range.end() - 1, time.count(), solves.text("solves"),
        products.text("products with the fine copy"), near.text("near passes"), passes.text("exact passes"),
        arithmetic.time.count());
  }
  RefinedBatch batch{answer, answer.x.buffer()};
  if (answer.verdict != Verdict::solved) return batch;
  offload(Lane::io, [&, first = rhs_range.first * width, all = job.rhs_count() * width] {
    batch.checksum_change =
        checksum_of_columns(answer.x, first, all) - checksum_of_columns(columns, first, all);
  });
  return batch;
}

#define INSTANTIATE(E) \
  template RefinedBatch refine_batch(numeric::RemoteSystem<E>, const pb::Job&, RhsRange, const Buffer&);
using numeric::Complex;
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::job
