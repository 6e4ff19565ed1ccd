#include "matrix/near_products.hpp"

#include <numbers>
#include <numeric>

#include "numeric/kernels/narrow_product.hpp"
#include "numeric/system/summation.hpp"

namespace farsolve::matrix {
namespace {

using numeric::Complex;
using numeric::Matrix;
using numeric::Op;
using numeric::View;

// Of a leaf's worst error: beside its own entries, and times the 2-norm of a row of ones in the scales of S.
// That is about 2⁴ times the error of a row's sum, and a row's hundreds of those mostly cancel.
constexpr int kCoarsestLogError = -36;
constexpr double kLargestError = 0x1p-51;

// A line of zeros has any scale, and no error.
bool is_zero(const std::vector<double>& vectors, Index line, Index lines, Index parts) {
  for (std::size_t at = line * parts; at < vectors.size(); at += lines * parts) {
    if (vectors[at] != 0 || vectors[at + parts - 1] != 0) return false;
  }
  return true;
}

// The squares of the lines' scales, in those of S.
struct Squares {
  Squares(std::span<const codec::Small> scales, const int* exponents, const std::vector<double>& vectors,
          Index parts) {
    for (Index i = 0; i < std::ssize(scales); ++i) {
      if (is_zero(vectors, i, std::ssize(scales), parts)) continue;
      const double square = codec::two_to(2 * std::clamp(scales[i] + exponents[i], -400, 400));
      sum += square, largest = std::max(largest, square);
    }
  }

  double sum = 0, largest = 0;
};

// Where a leaf has zeros among its entries, their scales say nothing of how large an error they can bear.
bool serves(const numeric::Scaling& scaling, const Piece& piece) {
  const codec::Factors& factors = *piece.factors;
  if (factors.log_error > kCoarsestLogError) return false;
  const Squares rows(factors.scales.rows, &scaling.row_exponents[piece.first_row], factors.left,
                     factors.shape.parts),
      cols(factors.scales.cols, &scaling.col_exponents[piece.first_col], factors.right, factors.shape.parts);
  return codec::two_to(factors.log_error) * std::sqrt(rows.largest) * std::sqrt(cols.sum) <= kLargestError;
}

// U·Vᵀ·X = U·conj(Vᴴ·conj(X)), as two subtractions from zero.
template <numeric::Entry T>
Matrix<T> through_factors(const codec::Factors& factors, View<const T> conjugated_x) {
  const auto [rows, cols, parts] = factors.shape;
  const View<const T> u{reinterpret_cast<const T*>(factors.left.data()), rows, factors.rank, rows},
      v{reinterpret_cast<const T*>(factors.right.data()), cols, factors.rank, cols};
  const auto weights = Matrix<T>::zeros(factors.rank, conjugated_x.cols),
             product = Matrix<T>::zeros(rows, conjugated_x.cols);
  numeric::subtract_narrow_product<T>(weights, Op::adjoint, v, conjugated_x);
  for (T& weight : weights.buffer().template as<T>()) weight = numeric::conjugate(weight);
  numeric::subtract_narrow_product<T>(product, Op::plain, u, weights);
  return product;
}

// A real piece of a complex matrix meets the two parts of X as columns of their own.
Matrix<Complex> through_real_factors(const Piece& piece, View<const Complex> conjugated_x) {
  const Matrix<double> parts(piece.cols, 2 * conjugated_x.cols);
  for (Index k = 0; k < conjugated_x.cols; ++k) {
    for (Index j = 0; j < piece.cols; ++j)
      parts(j, 2 * k) = conjugated_x(j, k).real(), parts(j, 2 * k + 1) = -conjugated_x(j, k).imag();
  }
  const Matrix<double> sums = through_factors<double>(*piece.factors, parts);
  const Matrix<Complex> product(piece.rows, conjugated_x.cols);
  for (Index k = 0; k < product.cols; ++k) {
    for (Index i = 0; i < piece.rows; ++i) {
      const double re = sums(i, 2 * k), im = sums(i, 2 * k + 1);
      product(i, k) = piece.part == codec::Part::real ? Complex(re, im) : Complex(-im, re);
    }
  }
  return product;
}

// Returns the sum of their moduli.
template <numeric::Entry E>
FARSOLVE_VECTORIZED double conjugate_and_scale(const E* x, const double* scales, Index count,
                                               E* __restrict to) {
  constexpr Index kLanes = 16;
  for (Index j = 0; j < count; ++j) to[j] = numeric::conjugate(x[j]) * scales[j];
  double sizes[kLanes] = {};
  for (Index first = 0; first < count; first += kLanes) {
    for (Index j = 0; j < std::min(kLanes, count - first); ++j) sizes[j] += numeric::modulus(to[first + j]);
  }
  return std::reduce(sizes, sizes + kLanes);
}

template <numeric::Entry E>
FARSOLVE_VECTORIZED void scale_rows(const double* scales, double size, Index count, E* __restrict sums,
                                    double* __restrict sizes) {
  for (Index i = 0; i < count; ++i) sums[i] *= scales[i], sizes[i] = size * scales[i];
}

// The absolute sums are from the leaf's scales, which are on average a quarter under its numbers.
template <numeric::Entry E>
numeric::Products<E> multiply_by_factors(const Piece& piece, const int* row_exponents, View<const E> x) {
  const codec::Scales& scales = piece.factors->scales;
  std::vector<double> of_rows(piece.rows), of_cols(piece.cols), sizes;
  for (Index j = 0; j < piece.cols; ++j) of_cols[j] = codec::two_to(scales.cols[j]);
  for (Index i = 0; i < piece.rows; ++i)
    of_rows[i] = codec::two_to(std::clamp(scales.rows[i] + row_exponents[i], -1022, 1023));
  const Matrix<E> scaled(x.rows, x.cols);
  for (Index k = 0; k < x.cols; ++k)
    sizes.push_back(conjugate_and_scale<E>(x.column(k), of_cols.data(), x.rows, scaled.column(k)));
  numeric::Products<E> products{{}, {piece.rows, x.cols}};
  if (piece.part == codec::Part::whole) {
    products.signed_sum = through_factors<E>(*piece.factors, scaled);
  } else if constexpr (std::same_as<E, Complex>) {
    products.signed_sum = through_real_factors(piece, scaled);
  }
  const double share = piece.part != codec::Part::whole ? std::numbers::sqrt2 / 2
                       : std::same_as<E, Complex>       ? std::numbers::sqrt2
                                                        : 1;
  for (Index k = 0; k < x.cols; ++k)
    scale_rows<E>(of_rows.data(), share * sizes[k], piece.rows, products.signed_sum.column(k),
                  products.absolute_sum.column(k));
  return products;
}

template <numeric::Entry E>
numeric::Products<E> multiply_exactly(const Piece& piece, const numeric::Scaling& scaling, View<const E> x) {
  Tile tile{piece.first_row, piece.rows, piece.first_col, piece.cols, piece.numbers};
  std::vector<double> entries;
  if (piece.part != codec::Part::whole) {
    entries.resize(2 * piece.numbers.size());
    for (std::size_t j = 0; j < piece.numbers.size(); ++j)
      entries[2 * j + (piece.part == codec::Part::imaginary)] = piece.numbers[j];
    tile.numbers = entries;
  }
  const numeric::Products<E> products{{piece.rows, x.cols}, {piece.rows, x.cols}};
  numeric::multiply_rows<E>(scaling_of(tile, scaling), 0, entries_of<E>(tile), x, products.signed_sum,
                            products.absolute_sum);
  return products;
}

FARSOLVE_VECTORIZED void add_with_carries(View<const double> terms, View<double> sums, View<double> carries) {
  for (Index k = 0; k < terms.cols; ++k) {
    const double* __restrict const term = terms.column(k);
    double* __restrict const sum = sums.column(k), * __restrict const carry = carries.column(k);
    for (Index i = 0; i < terms.rows; ++i) carry[i] += numeric::add_and_return_error(sum[i], term[i]);
  }
}

FARSOLVE_VECTORIZED void add(View<const double> terms, View<double> sums) {
  for (Index k = 0; k < terms.cols; ++k) {
    for (Index i = 0; i < terms.rows; ++i) sums(i, k) += terms(i, k);
  }
}

// Those rows of all, side by side.
template <numeric::Entry E>
Matrix<E> joined(std::span<const View<const E>> xs, Index first, Index count, Index width) {
  const Matrix<E> all(count, width);
  for (Index next = 0; const View<const E>& x : xs)
    numeric::copy<E>(x.row_range(first, first + count), all.col_range(next, next + x.cols)), next += x.cols;
  return all;
}

template <numeric::Entry E>
numeric::Products<E> multiply_part(const Rows& rows, const Part& part, const numeric::Scaling& scaling,
                                   std::span<const View<const E>> xs) {
  Index width = 0;
  for (const View<const E>& x : xs) width += x.cols;
  const auto sums =
      numeric::Products<E>::zeros(rows.shape().rows_in(part.index), width, numeric::Summation::doubled);
  const auto take = [&](const Piece& piece) {
    const Matrix<E> run = joined<E>(xs, piece.first_col, piece.cols, width);
    const numeric::Products<E> terms =
        piece.factors ? multiply_by_factors<E>(piece, &scaling.row_exponents[piece.first_row], run)
                      : multiply_exactly<E>(piece, scaling, run);
    const Index first = piece.first_row - rows.shape().start(part.index), end = first + piece.rows;
    add_with_carries(as_reals(View<const E>(terms.signed_sum)),
                     as_reals(sums.signed_sum.row_range(first, end)),
                     as_reals(sums.remainder.row_range(first, end)));
    add(terms.absolute_sum, sums.absolute_sum.row_range(first, end));
  };
  rows.source().for_each_piece(part, std::bind_front(serves, std::cref(scaling)), take,
                               {.may_overlap = true});
  add(as_reals(View<const E>(sums.remainder)), as_reals(View<E>(sums.signed_sum)));
  return {sums.signed_sum, sums.absolute_sum};
}

}  // namespace

template <numeric::Entry E>
std::vector<Buffer> multiply_nearly(const Rows& rows, std::span<const Part> parts,
                                    const numeric::Scaling& scaling, std::span<const View<const E>> xs) {
  std::vector<Buffer> results;
  for (const Part& part : parts) {
    const numeric::Products<E> all = multiply_part<E>(rows, part, scaling, xs);
    for (Index first = 0; const View<const E>& x : xs) {
      const numeric::Products<E> own = all.columns(std::exchange(first, first + x.cols), x.cols);
      results.push_back(concatenate(std::array{own.signed_sum.buffer(), own.absolute_sum.buffer()}));
    }
  }
  return results;
}

#define INSTANTIATE(E)                                                                \
  template std::vector<Buffer> multiply_nearly<E>(const Rows&, std::span<const Part>, \
                                                  const numeric::Scaling&, std::span<const View<const E>>);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::matrix
