// An interpolative decomposition, a batch of rows at a time. A tournament on a few samples nominates the
// batch: Dong and Martinsson, "Simpler is better", Adv. Comput. Math. 49 (2023). A pivoted Cholesky
// factorisation then drops those that add little: Dong, Chen, Martinsson and Pearce, "Robust blockwise random
// pivoting", SIAM J. Matrix Anal. Appl. 46 (2025).
#include "numeric/low_rank/skeleton/interpolation.hpp"

#include <numeric>

#include "numeric/low_rank/compression/pivoted_cholesky.hpp"
#include "numeric/lu/tournament.hpp"

namespace farsolve::numeric::low_rank::skeleton {
namespace {

constexpr Index kBatch = 48, kSlice = 8 * kBatch;
// Of the largest squared distance: a row that adds less waits for a later batch, where it has better rivals.
constexpr double kLeastShare = 1e-3;

// The farthest row is always among them, so that every batch has a winner.
template <Scalar T>
std::vector<Index> nominate(View<const T> residual, Index farthest, Random& random) {
  const Matrix<T> panel = sampled<T>(residual, kBatch - 1, random);
  std::vector<Proposal<T>> proposals;
  for (Index top = 0; top < panel.rows; top += kSlice) {
    const View<const T> slice = panel.clipped(top, 0, kSlice, kAll);
    proposals.push_back(propose<T>(slice, first_indices(panel.rows).subspan(top, slice.rows)));
  }
  std::vector<Index> rows = merge<T>(proposals).ids;
  if (std::ranges::count(rows, farthest) == 0) rows.push_back(farthest);
  return rows;
}

template <Scalar T>
struct Batch {
  std::vector<Index> winners;
  Matrix<T> basis;  // orthonormal columns, whose adjoints span the winners' rows
};

template <Scalar T, Entry E = EntryOf<T>>
Batch<T> play(View<const T> residual, const std::vector<Index>& nominees, double least_square) {
  const Matrix<E> rows = converted<E>(gather_rows<T>(residual, nominees)), columns = adjoint<E>(rows);
  PivotedCholesky<E> gram(product<E>(rows, columns));
  do {
    gram.step();
  } while (gram.largest() > least_square);
  Batch<T> batch{{}, converted<T>(gram.basis_of(columns))};
  for (const Index pivot : gram.pivots()) batch.winners.push_back(nominees[pivot]);
  return batch;
}

}  // namespace

template <Scalar T>
Interpolation<T> Interpolation<T>::none(Index rows) {
  return {complement_of({}, rows), {}, Matrix<T>(0, rows)};
}

template <Scalar T>
void Interpolation<T>::keep(std::span<const Index> places) {
  const Index rows = std::ssize(skeleton) + std::ssize(redundant);
  const std::vector<Index> before = skeleton;
  const Matrix<T> rest = gather_rows<T>(mix, complement_of(places, std::ssize(redundant)));
  for (const Index place : places) skeleton.push_back(redundant[place]);
  std::ranges::sort(skeleton);
  redundant = complement_of(skeleton, rows);
  mix = Matrix<T>::zeros(rest.rows, std::ssize(skeleton));
  for (Index k = 0; k < rest.cols; ++k)
    std::copy_n(rest.column(k), rest.rows,
                mix.column(std::ranges::lower_bound(skeleton, before[k]) - skeleton.begin()));
}

template <Scalar T>
std::vector<float> Interpolation<T>::weights() const {
  std::vector<float> weights = squares_of_rows<T>(transpose_of<T>(mix));
  for (float& weight : weights) weight = rounded_weight(std::sqrt(1 + weight));
  return weights;
}

template <Scalar T>
Matrix<T> Interpolation<T>::reduced(View<const T> m) const {
  const Matrix<T> result = gather_rows<T>(m, redundant);
  multiply<T>(result, Accumulation::subtract, mix, gather_rows<T>(m, skeleton));
  return result;
}

// Throughout, the F that was given is C·Qᴴ + f, and the skeleton's rows of f are zero.
template <Scalar T>
Interpolation<T> interpolate(Matrix<T> f, double tolerance, Index most, Random& random) {
  const Matrix<T> c(f.rows, most);
  std::vector<Index> skeleton;
  for (;;) {
    const std::vector<float> squares = squares_of_rows<T>(f);
    if (!std::isfinite(std::accumulate(squares.begin(), squares.end(), 0.0f)))
      return Interpolation<T>::none(f.rows);
    const Index farthest = std::ranges::max_element(squares) - squares.begin();
    if (squares[farthest] <= tolerance * tolerance) break;
    const Batch<T> batch = play<T>(f, nominate<T>(f, farthest, random),
                                   std::max(tolerance * tolerance, kLeastShare * squares[farthest]));
    const Index first = std::ssize(skeleton), end = first + batch.basis.cols;
    if (end > most) return Interpolation<T>::none(f.rows);
    multiply<T>(c.col_range(first, end), Accumulation::set, f, batch.basis);
    multiply<T>(f, Accumulation::subtract, c.col_range(first, end), adjoint<T>(batch.basis));
    zero_rows<T>({{}, f}, batch.winners);
    skeleton.insert(skeleton.end(), batch.winners.begin(), batch.winners.end());
  }
  if (skeleton.empty())
    return {{0}, complement_of(first_indices(1), f.rows), Matrix<T>::zeros(f.rows - 1, 1)};

  // mix = C[redundant, :]·C[skeleton, :]⁻¹
  std::ranges::sort(skeleton);
  const View<const T> found = c.col_range(0, std::ssize(skeleton));
  Interpolation<T> result{skeleton, complement_of(skeleton, f.rows)};
  result.mix = gather_rows<T>(found, result.redundant);
  SquareLu<T>(gather_rows<T>(found, skeleton)).solve_from_right(result.mix);
  return result;
}

#define INSTANTIATE(T)              \
  template struct Interpolation<T>; \
  template Interpolation<T> interpolate<T>(Matrix<T>, double, Index, Random&);
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank::skeleton
