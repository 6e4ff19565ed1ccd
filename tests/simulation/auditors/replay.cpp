#include "tests/simulation/auditors/replay.hpp"

#include <numeric>

#include "examples/noise.hpp"
#include "tests/simulation/expect.hpp"

namespace farsolve::simulation {
namespace {

using numeric::Matrix;

// A tile may be this many times further from the replay than the furthest shaken copy.
constexpr double kMargin = 50;
// A tile of another step or history is wrong in its first digit, so a looser tolerance would prove little.
constexpr double kLoosestTolerance = 0.1;

template <numeric::Entry E>
double largest(numeric::View<const E> a) {
  double most = 0;
  for (Index j = 0; j < a.cols; ++j) {
    for (Index i = 0; i < a.rows; ++i) most = std::max(most, std::abs(a(i, j)));
  }
  return most;
}

// M = A21·A11⁻¹, by column operations that make A11 lower triangular, and then substitution. Clearing both
// triangles at once, as Gauss and Jordan do, would not be backward stable.
template <numeric::Entry E>
void divide(Matrix<E> a11, numeric::View<E> a21) {
  for (Index k = 0; k < a11.cols; ++k) {
    Index best = k;
    for (Index j = k; j < a11.cols; ++j) best = std::abs(a11(k, j)) > std::abs(a11(k, best)) ? j : best;
    for (const numeric::View<E> block : {a21, numeric::View<E>(a11)}) {
      const E pivot = a11(k, best);
      for (Index i = 0; i < block.rows; ++i) block(i, best) /= pivot;
      for (Index j = k; j < block.cols; ++j) {
        const E factor = j == best ? E(0) : a11(k, j);
        for (Index i = 0; i < block.rows; ++i) block(i, j) -= factor * block(i, best);
      }
      std::swap_ranges(block.column(k), block.column(k) + block.rows, block.column(best));
    }
  }
  for (Index k = a11.cols - 1; k > 0; --k) {
    for (Index j = 0; j < k; ++j) {
      for (Index i = 0; i < a21.rows; ++i) a21(i, j) -= a11(k, j) * a21(i, k);
    }
  }
}

template <numeric::Entry E>
Matrix<E> rows_of(const Matrix<E>& a, std::span<const Index> rows, Index first_col, Index end_col) {
  const Matrix<E> block(std::ssize(rows), end_col - first_col);
  for (Index j = 0; j < block.cols; ++j) {
    for (Index i = 0; i < block.rows; ++i) block(i, j) = a(rows[i], first_col + j);
  }
  return block;
}

// A21 ← M, A22 ← A22 − M·A12
template <numeric::Entry E>
Matrix<E> eliminate(const Matrix<E>& before, Index first_col, std::span<const Index> winners,
                    std::span<const Index> live) {
  const Index width = std::ssize(winners);
  const auto a = Matrix<E>::copy_of(before);
  const Matrix<E> below = rows_of(a, live, first_col, a.cols);
  divide<E>(rows_of(a, winners, first_col, first_col + width), below.col_range(0, width));
  for (Index j = 0; j < below.cols; ++j) {
    for (Index k = 0; j >= width && k < width; ++k) {
      const E u = a(winners[k], first_col + j);
      for (Index i = 0; i < below.rows; ++i) below(i, j) -= below(i, k) * u;
    }
    for (Index i = 0; i < below.rows; ++i) a(live[i], first_col + j) = below(i, j);
  }
  return a;
}

}  // namespace

template <numeric::Entry E>
Replay<E>::Replay(numeric::View<const E> input, double roundoff)
    : roundoff_(roundoff), live_(input.rows), exact_(Matrix<E>::copy_of(input)), tolerances_(input.cols) {
  std::iota(live_.begin(), live_.end(), 0);
  for (Matrix<E>& copy : shaken_) copy = Matrix<E>::copy_of(input);
  shake();
  measure_tolerances();
}

template <numeric::Entry E>
Replay<E>::Replay(const Replay& before, std::span<const Index> winners)
    : roundoff_(before.roundoff_),
      eliminated_(before.eliminated_),
      live_(before.live_),
      tolerances_(before.tolerances_),
      meaningful_(before.meaningful_) {
  for (const Index row : winners) expect(std::erase(live_, row) == 1, "row {} won, and was not live", row);
  if (!meaningful_) return;
  exact_ = eliminate(before.exact_, eliminated_, winners, live_);
  for (std::size_t copy = 0; copy < shaken_.size(); ++copy)
    shaken_[copy] = eliminate(before.shaken_[copy], eliminated_, winners, live_);
  shake();
  measure_tolerances();
  eliminated_ += std::ssize(winners);
}

template <numeric::Entry E>
Replay<E>& Replay<E>::after(std::span<const Index> winners) {
  auto& next = next_[{winners.begin(), winners.end()}];
  if (!next) next.reset(new Replay(*this, winners));
  return *next;
}

template <numeric::Entry E>
void Replay<E>::shake() {
  const examples::Noise noise(live_.size());
  const double unit = roundoff_ * largest<E>(exact_.col_range(eliminated_, exact_.cols));
  Index drawn = 0;
  for (const Matrix<E>& copy : shaken_) {
    for (Index j = eliminated_; j < copy.cols; ++j) {
      for (const Index i : live_) {
        for (double& part : numeric::as_reals(std::span(&copy(i, j), 1)))
          part += unit * (noise.sign(drawn) + noise.uniform(drawn + 1) / 2), drawn += 2;
      }
    }
  }
}

template <numeric::Entry E>
void Replay<E>::measure_tolerances() {
  for (Index j = eliminated_; j < exact_.cols; ++j) {
    const double size = std::max(1.0, largest<E>(exact_.col_range(j, j + 1)));
    for (const Matrix<E>& copy : shaken_) {
      for (const Index i : live_) {
        const double tolerance = kMargin * std::abs(copy(i, j) - exact_(i, j));
        tolerances_[j] = std::max(tolerances_[j], tolerance);
        meaningful_ &= tolerance < kLoosestTolerance * size;
      }
    }
  }
}

template class Replay<double>;
template class Replay<numeric::Complex>;

}  // namespace farsolve::simulation
