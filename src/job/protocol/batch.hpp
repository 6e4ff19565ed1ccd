#pragma once

#include "core/runtime/fiber.hpp"
#include "job/protocol/wire.hpp"
#include "numeric/refinement/transposed_system.hpp"
#include "numeric/verdict/answer.hpp"

// Some of a job's right-hand sides, which one worker refines together.
namespace farsolve::job {

struct RhsRange {
  Index first = 0;
  Index count = 0;

  Index end() const { return first + count; }
  auto operator<=>(const RhsRange&) const = default;
};

wire::RhsRange encode(RhsRange rhs_range);
inline RhsRange decode(const wire::RhsRange& rhs_range) { return {rhs_range.first(), rhs_range.count()}; }

struct RefinedBatch {
  numeric::Findings findings;
  Buffer x;  // column after column, if it is solved
  // Of the job's b, when the b that the gate saw is replaced by the x that passed it.
  std::uint64_t checksum_change = 0;
  bool is_kept = false;  // by its helper: see BatchExchange
};

With<wire::RefinedBatch> encode(const RefinedBatch& batch);
RefinedBatch decode(const With<wire::RefinedBatch>& batch);
void describe(const numeric::Findings& findings, pb::Accuracy& accuracy);
void describe(const numeric::Certificate& certificate, pb::Accuracy& accuracy);
// One from a release that did not record its scales serves no system.
numeric::Certificate certificate_in(const pb::Accuracy& accuracy);

// Of the numbers from `place` on. The checksums of an array's pieces add up, however it is cut.
std::uint64_t additive_checksum(std::span<const double> numbers, Index place);

// For a real matrix, a complex column is two: its real and its imaginary parts, which lie side by side in a
// row.
Index columns_per_rhs(const pb::Job& job);

template <numeric::Entry E>
void run_in_fibers(numeric::RemoteSystem<E>& system) {
  system.both = side_by_side;
  system.compute = [](const std::function<void()>& work) { offload(Lane::step, work); };
}

inline numeric::Transposition transposition_of(const pb::Job& job) {
  return job.options().conjugate() ? numeric::Transposition::conjugate : numeric::Transposition::plain;
}

// `b` is column after column. Throws Failure.
template <numeric::Entry E>
RefinedBatch refine_batch(numeric::RemoteSystem<E> system, const pb::Job& job, RhsRange rhs_range,
                          const Buffer& b);

}  // namespace farsolve::job
