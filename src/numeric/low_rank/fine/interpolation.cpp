#include "numeric/low_rank/fine/interpolation.hpp"

#include "core/vectorize.hpp"
#include "numeric/low_rank/compression/products.hpp"
#include "numeric/low_rank/fine/digits.hpp"
#include "numeric/low_rank/fine/sketch.hpp"

namespace farsolve::numeric::low_rank {
namespace {

// The rows' squares are kept up by subtraction, until they have fallen by this much or for so many steps.
constexpr double kMostFall = 1e-10;
constexpr Index kMostPutOff = 24;
constexpr Index kSolvedAtOnce = 8;
constexpr Index kHopelessRank = Index(1) << 20;

// squares += sign·|a|², by rows
template <Entry E>
FARSOLVE_VECTORIZED void add_squares(View<const E> a, double sign, double* __restrict squares) {
  for (Index j = 0; j < a.cols; ++j) {
    const double* const column = as_reals(a).column(j);
    for (Index i = 0; i < a.rows; ++i) {
      if constexpr (std::floating_point<E>) {
        squares[i] += sign * (column[i] * column[i]);
      } else {
        squares[i] += sign * (column[2 * i] * column[2 * i]);
        squares[i] += sign * (column[2 * i + 1] * column[2 * i + 1]);
      }
    }
  }
}

// Positive doubles are ordered like their bits.
FARSOLVE_VECTORIZED Index place_of_largest(std::span<const double> squares) {
  constexpr std::int64_t kPlaceBits = 0xfff;
  std::int64_t best = 0;
  for (std::int64_t i = 0; i < std::ssize(squares); ++i)
    best = std::max(best, (std::bit_cast<std::int64_t>(squares[i]) & ~kPlaceBits) | i);
  return best & kPlaceBits;
}

template <Entry E>
FARSOLVE_VECTORIZED void scale(View<E> column, double factor) {
  for (double& number : as_reals(std::span(column.data, column.rows))) number *= factor;
}

template <Entry E>
double norm_of(View<const E> a) {
  double sum = 0;
  for (Index j = 0; j < a.cols; ++j) sum += digits::sum_of_squares(as_reals(std::span(a.column(j), a.rows)));
  return std::sqrt(sum);
}

// Gram-Schmidt on the rows of Y, with the longest first. A step reads Y once, and its update is put off.
template <Entry E>
class RowElimination {
 public:
  explicit RowElimination(View<E> sketch)
      : y_(sketch.col_range(0, sketch.cols - kProbes)), probes_(sketch.col_range(y_.cols, sketch.cols)) {}

  double error() const { return norm_of<E>(probes_) / std::sqrt(double(kProbes)); }

  // Writes the next column of L, after those of the earlier `pivots`. Returns its pivot, if there is one.
  std::optional<Index> step(View<E> left, std::span<const Index> pivots) {
    Index pivot = place_of_largest(squares_);
    if (put_off_ == kMostPutOff || !(squares_[pivot] > kMostFall * first_square_)) {
      catch_up(left, pivots);
      pivot = place_of_largest(squares_);
      first_square_ = squares_[pivot];
    }
    const double length = orthogonalise(pivot);
    if (!std::isnormal(length * length) || !(squares_[pivot] > 0)) return std::nullopt;
    const View<E> column = left.col_range(std::ssize(pivots), std::ssize(pivots) + 1);
    multiply<E>(column, Accumulation::set, y_, basis_.col_range(put_off_, put_off_ + 1));
    add_squares<E>(column, -1, squares_.data());
    scale<E>(column, 1 / length);
    for (const Index earlier : pivots) column(earlier, 0) = 0;
    column(pivot, 0) = 1;
    squares_[pivot] = 0;
    for (Index k = 0; k < kProbes; ++k) of_pivot_(0, k) = probes_(pivot, k);
    multiply<E>(probes_, Accumulation::subtract, column, of_pivot_);
    lengths_[put_off_++] = length;
    return pivot;
  }

 private:
  // The next column of the basis Z is the pivot's row, conjugated and orthonormalised. Returns its length.
  double orthogonalise(Index pivot) {
    const View<E> z = basis_.col_range(put_off_, put_off_ + 1), overlaps = overlaps_.row_range(0, put_off_);
    for (Index j = 0; j < y_.cols; ++j) z(j, 0) = conjugate(y_(pivot, j));
    for (int pass = 0; pass < 2 && put_off_ > 0; ++pass) {
      multiply<E>(overlaps, Accumulation::set, adjoint_.row_range(0, put_off_), z);
      multiply<E>(z, Accumulation::subtract, basis_.col_range(0, put_off_), overlaps);
    }
    const double length = norm_of<E>(z);
    scale<E>(z, 1 / length);
    for (Index j = 0; j < y_.cols; ++j) adjoint_(put_off_, j) = conjugate(z(j, 0));
    return length;
  }

  // Y −= Y·Z·Zᴴ
  void catch_up(View<E> left, std::span<const Index> pivots) {
    for (Index j = 0; j < y_.cols; ++j) {
      for (Index k = 0; k < put_off_; ++k) adjoint_(k, j) *= lengths_[k];
    }
    if (put_off_ > 0) {
      multiply<E>(y_, Accumulation::subtract,
                  left.col_range(std::ssize(pivots) - put_off_, std::ssize(pivots)),
                  adjoint_.row_range(0, put_off_));
    }
    put_off_ = 0;
    std::ranges::fill(squares_, 0);
    add_squares<E>(y_, 1, squares_.data());
    for (const Index earlier : pivots) squares_[earlier] = 0;
  }

  const View<E> y_, probes_;
  const Matrix<E> basis_{y_.cols, kMostPutOff}, adjoint_{kMostPutOff, y_.cols};
  const Matrix<E> overlaps_{kMostPutOff, 1}, of_pivot_{1, kProbes};
  std::array<double, kMostPutOff> lengths_{};
  std::vector<double> squares_ = std::vector<double>(y_.rows);
  double first_square_ = 0;
  Index put_off_ = 0;
};

}  // namespace

template <Entry E>
Interpolation<E>::Interpolation(View<E> sketch, const std::function<double(double)>& allowed, Index most) {
  RowElimination<E> elimination(sketch);
  errors_ = {elimination.error()};
  const double enough = allowed(norm());
  most = std::min({most, sketch.rows, sketch.cols - kProbes});
  left_ = Matrix<E>(sketch.rows, most);
  while (rank() < most && errors_.back() > enough) {
    const auto pivot = elimination.step(left_, rows_);
    if (!pivot) break;
    rows_.push_back(*pivot);
    errors_.push_back(elimination.error());
  }
  cut(errors_.back() <= enough ? rank() : std::ranges::min_element(errors_) - errors_.begin());
}

template <Entry E>
std::optional<Index> Interpolation<E>::rank_for(double error) const {
  for (Index terms = 0; terms <= rank() && std::isfinite(error); ++terms) {
    if (errors_[terms] <= error) return terms;
  }
  return std::nullopt;
}

// As the terms use the sketch up, the error stops falling. So the last third says nothing about the tile.
template <Entry E>
Index Interpolation<E>::foreseen_rank_for(double error) const {
  if (const auto found = rank_for(error)) return *found;
  const Index last = (std::ssize(errors_) - 1) * 2 / 3, first = last / 3;
  const double fall = errors_[last] / errors_[first];
  if (!(fall < 1) || last == first) return kHopelessRank;
  Index terms = last;
  for (double left = errors_[last]; left > error; left *= fall) {
    if ((terms += last - first) > 8 * kWidestSketch) return kHopelessRank;
  }
  return terms;
}

template <Entry E>
void Interpolation<E>::cut(Index rank) {
  rows_.resize(rank);
  if (rank < left_.cols) left_ = Matrix<E>::copy_of(left());
}

template <Entry E>
void Interpolation<E>::solve(View<E> skeleton) const {
  divide_by_unit_upper<E>(skeleton, transposed<E>(gather_rows<E>(left(), rows_)));
}

template <Entry E>
void divide_by_unit_upper(View<E> x, In<E> upper) {
  const Index done = upper.rows - upper.cols;
  const auto eliminate = [&](Index first, Index middle, Index end) {
    if (first == middle) return;
    multiply<E>(x.col_range(middle, end), Accumulation::subtract, x.col_range(first, middle),
                upper.block(first, middle - done, middle - first, end - middle));
  };
  for (Index first = done; first < upper.rows; first += kSolvedAtOnce) {
    const Index end = std::min(first + kSolvedAtOnce, upper.rows);
    eliminate(0, first, end);
    for (Index j = first; j < end; ++j) eliminate(first, j, j + 1);
  }
}

template void divide_by_unit_upper<double>(View<double>, In<double>);
template void divide_by_unit_upper<Complex>(View<Complex>, In<Complex>);
template class Interpolation<double>;
template class Interpolation<Complex>;

}  // namespace farsolve::numeric::low_rank
