#pragma once

#include "numeric/scaling.hpp"

// R·A·X and R·|A|·|X| from the stored rows: what every answer is verified by.
namespace farsolve::numeric {

// With `doubled`, a signed sum has twice the digits of FP64, and takes several times as long. With
// `only_signed`, the absolute sums may be anything. `near` is not from the exact entries, but from the
// factors of a coded matrix: its signed sums are usually as good as working ones, and its absolute sums are
// guesses. `coarse` is the same with far less decoding, and has up to `kCoarseness` times the error.
enum class Summation { working, doubled, only_signed, near, coarse };
inline constexpr double kCoarseness = 0x1p15;

inline bool is_by_factors(Summation summation) {
  return summation == Summation::near || summation == Summation::coarse;
}

// Some rows of R·A·X and of R·|A|·|X|, with R the scaling's, which keeps them in range.
template <Entry E>
struct Products {
  Matrix<E> signed_sum;
  Matrix<double> absolute_sum;
  Matrix<E> remainder = {};  // what signed_sum lacks. It has no columns unless the summation is doubled.

  // A copy of some.
  Products columns(Index first, Index count) const {
    const auto of = [&]<class T>(const Matrix<T>& all) {
      return Matrix<T>::copy_of(all.clipped(0, first, all.rows, count));
    };
    return {of(signed_sum), of(absolute_sum), of(remainder)};
  }
  static Products zeros(Index rows, Index cols, Summation summation) {
    return {Matrix<E>::zeros(rows, cols), Matrix<double>::zeros(rows, cols),
            Matrix<E>::zeros(rows, summation == Summation::doubled ? cols : 0)};
  }
};

template <Entry E>
struct ProductViews {
  View<E> signed_sum;
  View<double> absolute_sum;
};

template <Entry E>
struct PlacedRows {
  Index first_row;
  RowBlock<E> block;
};

// Up to this many columns of X, a product is as fast on a few rows as on many. With more, the absolute sums
// are only lower bounds, to four digits: so a backward error may seem larger than it is, but never smaller.
inline constexpr Index kFewColumns = 4;

// Fills the products of the first block with each X, then those of the second, and so on. Each has the bits
// that it would have alone, if its X had many columns. Shares no code with the factorisation.
template <Entry E>
void multiply_together(const Scaling& scaling, std::span<const PlacedRows<E>> blocks,
                       std::span<const View<const E>> xs, std::span<const ProductViews<E>> products,
                       bool only_signed = false);

template <Entry E>
void multiply_rows(const Scaling& scaling, Index first_row, RowBlock<E> block, In<E> x, View<E> signed_sum,
                   View<double> absolute_sum);

}  // namespace farsolve::numeric
