#include "scheduler/borrowing.hpp"

#include <algorithm>

#include "core/api/parts.hpp"

namespace farsolve::scheduler {
namespace {

// Every solve's vectors pass through the coordinator (journal/1446).
constexpr double kSecondsPerSolvedByte = 2e-8;
constexpr double kCoordinatorsFlopsPerS = 3e10;
// No factorisation is quicker, however small.
constexpr double kLeastFactoringS = 0.5;
// Past this share of the order, the correction's own dense system is a good part of a factorisation.
constexpr Index kOrderPerLine = 8;
// Factors of their own would have helpers for them.
constexpr Index kRhsWithoutHelpers = 8, kSolvesPerRhs = 12;

struct Distance {
  Index lines = 0;  // rows and columns, of which some may be named twice
  Index jobs = 0;
};

Distance distance_from(const pb::Ancestor& ancestor, const pb::Job& job) {
  Distance distance;
  for (const pb::MatrixPatch& patch : job.matrix().patched().patches()) {
    if (patch.depth() <= ancestor.depth()) continue;
    distance.lines += std::clamp<Index>(patch.rows() + patch.cols(), 0, kMaxOrder);
    distance.jobs = patch.depth() - ancestor.depth();
  }
  return distance;
}

}  // namespace

Bytes correction_memory(const pb::Job& job, const pb::Ancestor& ancestor) {
  const Index lines = distance_from(ancestor, job).lines;
  return 2 * lines * (job.n() + lines) * entry_bytes(job.matrix().dtype());
}

// Each job of a chain corrects for all patches since the factors were made. New ones are due once those
// corrections together have cost as much, which gives the least mean time for a job.
bool is_worth_borrowing(const pb::Job& job, const pb::Ancestor& ancestor, pb::Method method, Bytes memory) {
  const auto [lines, jobs] = distance_from(ancestor, job);
  if (lines * kOrderPerLine > job.n() || correction_memory(job, ancestor) > memory / kMemoryPerCorrections)
    return false;
  const Dtype dtype = job.matrix().dtype();
  const double solve_s = double(job.n() * entry_bytes(dtype)) * kSecondsPerSolvedByte;
  const double flops = double(lines * lines) * double(job.n() + lines) * products_per_entry(dtype);
  double borrowing_s = (double(lines) * solve_s + flops / kCoordinatorsFlopsPerS) * double(jobs + 1) / 2;
  double factoring_s = job.expected_dense_s();
  if (method == pb::LOW_RANK) {
    borrowing_s += double(std::max<Index>(0, job.rhs_count() - kRhsWithoutHelpers) * kSolvesPerRhs) * solve_s;
    const pb::ExpectedTime& expected = job.low_rank_allocation().expected();
    factoring_s = expected.load_s() + expected.factor_s();
  }
  return borrowing_s <= std::max(factoring_s, kLeastFactoringS);
}

}  // namespace farsolve::scheduler
