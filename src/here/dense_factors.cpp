#include "here/factors.hpp"
#include "job/protocol/endings.hpp"
#include "job/worker/dense/factors.hpp"
#include "numeric/verdict/local_system.hpp"

namespace farsolve::here {
namespace {

using numeric::Matrix;
using numeric::Op;

// Whole cache lines of each column.
constexpr Index kRowsAtOnce = 32;
// A group proposes a panel's width of rows, so it should have a few times as many.
constexpr Index kWidthsPerGroup = 4;

numeric::RowDistribution groups_for(Index n, Index width, Index threads) {
  const Index groups = std::clamp<Index>(n / (kWidthsPerGroup * width), 1, threads);
  return numeric::RowDistribution::cyclic(n, kRowsAtOnce, groups, Index(std::sqrt(double(groups))));
}

template <numeric::Scalar T, numeric::Entry E>
Factored<E> factor_in(const Rows<E>& rows, const numeric::Scaling& scaling, pb::Job& job) {
  pb::Attempt& attempt = *job.mutable_attempts()->rbegin();
  Pool& pool = rows.pool();
  const Index n = rows.n(), width = attempt.panel_width();
  const std::vector<Index> columns = job::column_order(attempt, n);
  const Matrix<T> s(n, n);  // R·A·C·Q
  rows.pass(pool.threads(), kRowsAtOnce, [&](Index, Index first, numeric::RowBlock<E> block) {
    numeric::scaled_columns<T>(scaling, first, block, columns, s.row_range(first, first + block.rows));
  });
  const auto lu = std::make_shared<const numeric::ReferenceLu<T>>(
      s, width, groups_for(n, width, pool.threads()), numeric::Multiplication::full, pool.tasks());
  attempt.set_factor_bytes(s.buffer().size());

  const numeric::Growth& grown = lu->growth();
  const lu::Growth growth{std::max(grown.winners, grown.diagonal_u), grown.multipliers,
                          grown.zero_column.has_value(), grown.zero_column};
  if (auto failure = judge_growth(growth, job)) {
    if (failure->final) failure->detail += job::zero_pivot_hint(job, columns[*grown.zero_column]);
    return *failure;
  }
  const auto solve = [lu, columns, places = numeric::low_rank::inverse_of(columns), &pool](
                         Op op, numeric::View<const E> b) {
    Matrix<T> x = numeric::converted<T, E>(b);
    if (op == Op::adjoint) x = numeric::gather_rows<T>(x, columns);
    lu->solve(op, x, pool.tasks());
    if (op == Op::plain) x = numeric::gather_rows<T>(x, places);
    return numeric::converted<E, T>(x);
  };
  return numeric::RemoteSystem<E>{scaling, std::numeric_limits<numeric::RealOf<T>>::epsilon() / 2, solve};
}

}  // namespace

template <numeric::Entry E>
Factored<E> factor_densely(const Rows<E>& rows, const numeric::Scaling& scaling, pb::Job& job) {
  return job.attempts().rbegin()->precision() == pb::FP64
             ? factor_in<E>(rows, scaling, job)
             : factor_in<numeric::LowPrecision<E>>(rows, scaling, job);
}

#define INSTANTIATE(E) template Factored<E> factor_densely(const Rows<E>&, const numeric::Scaling&, pb::Job&);
using numeric::Complex;
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::here
