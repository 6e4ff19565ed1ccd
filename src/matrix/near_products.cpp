#include "matrix/near_products.hpp"

#include <numbers>
#include <numeric>

#include "numeric/kernels/narrow_product.hpp"
#include "numeric/system/adjoint_products.hpp"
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
constexpr double kLargestError = 0x1p-53;

// The rows of a piece with its u, or its columns with its v.
struct Side {
  std::span<const double> vectors;
  std::span<const codec::Small> scales;
  const int* exponents;  // of S

  Index lines() const { return std::ssize(scales); }
  template <numeric::Entry T>
  View<const T> as_matrix() const {
    return {reinterpret_cast<const T*>(vectors.data()), lines(),
            std::ssize(vectors) / lines() / numeric::kRealsIn<T>, lines()};
  }
  bool is_zero(Index line, Index parts) const {
    for (std::size_t at = line * parts; at < vectors.size(); at += lines() * parts) {
      if (vectors[at] != 0 || vectors[at + parts - 1] != 0) return false;
    }
    return true;
  }
  // The largest of the lines' scales in those of S, and their 2-norm. A line of zeros has any, and no error.
  std::pair<double, double> norms(Index parts) const {
    double sum = 0, largest = 0;
    for (Index i = 0; i < lines(); ++i) {
      if (scales[i] > -codec::kLargestScale && is_zero(i, parts)) continue;  // see Decoder::check()
      const double square = codec::two_to(2 * std::clamp(scales[i] + exponents[i], -400, 400));
      sum += square, largest = std::max(largest, square);
    }
    return {std::sqrt(largest), std::sqrt(sum)};
  }
  std::vector<double> units(bool in_scales_of_s) const {
    std::vector<double> all(lines());
    for (Index i = 0; i < lines(); ++i)
      all[i] = codec::two_to(std::clamp(scales[i] + (in_scales_of_s ? exponents[i] : 0), -1022, 1023));
    return all;
  }
};

// That of the sums, and that of X.
std::pair<Side, Side> sides_of(const Piece& piece, const numeric::Scaling& scaling, Op op) {
  const Side rows{piece.factors->left, piece.factors->scales.rows, &scaling.row_exponents[piece.first_row]},
      cols{piece.factors->right, piece.factors->scales.cols, &scaling.col_exponents[piece.first_col]};
  return op == Op::plain ? std::pair(rows, cols) : std::pair(cols, rows);
}

// Where a leaf has zeros among its entries, their scales say nothing of how large an error they can bear.
bool serves(const numeric::Scaling& scaling, Op op, double largest_error, const Piece& piece) {
  const codec::Factors& factors = *piece.factors;
  if (factors.log_error > kCoarsestLogError) return false;
  const auto [out, in] = sides_of(piece, scaling, op);
  const Index parts = factors.shape.parts;
  return codec::two_to(factors.log_error) * out.norms(parts).first * in.norms(parts).second <= largest_error;
}

// U·Vᵀ·X = U·conj(Vᴴ·conj(X)), as two subtractions from zero.
template <numeric::Entry T>
Matrix<T> through_factors(const Side& out, const Side& in, View<const T> conjugated_x) {
  const View<const T> u = out.as_matrix<T>(), v = in.as_matrix<T>();
  const auto weights = Matrix<T>::zeros(v.cols, conjugated_x.cols),
             product = Matrix<T>::zeros(u.rows, conjugated_x.cols);
  numeric::subtract_narrow_product<T>(weights, Op::adjoint, v, conjugated_x);
  for (T& weight : weights.buffer().template as<T>()) weight = numeric::conjugate(weight);
  numeric::subtract_narrow_product<T>(product, Op::plain, u, weights);
  return product;
}

// A real piece of a complex matrix meets the two parts of X as columns of their own.
Matrix<Complex> through_real_factors(const Side& out, const Side& in, codec::Part part,
                                     View<const Complex> conjugated_x) {
  const Matrix<double> parts(in.lines(), 2 * conjugated_x.cols);
  for (Index k = 0; k < conjugated_x.cols; ++k) {
    for (Index j = 0; j < parts.rows; ++j)
      parts(j, 2 * k) = conjugated_x(j, k).real(), parts(j, 2 * k + 1) = -conjugated_x(j, k).imag();
  }
  const Matrix<double> sums = through_factors<double>(out, in, parts);
  const Matrix<Complex> product(sums.rows, conjugated_x.cols);
  for (Index k = 0; k < product.cols; ++k) {
    for (Index i = 0; i < product.rows; ++i) {
      const double re = sums(i, 2 * k), im = sums(i, 2 * k + 1);
      product(i, k) = part == codec::Part::real ? Complex(re, im) : Complex(-im, re);
    }
  }
  return product;
}

// Returns the sum of their moduli.
template <numeric::Entry E>
FARSOLVE_VECTORIZED double scale_x(const E* x, bool conjugates, const double* units, Index count,
                                   E* __restrict to) {
  constexpr Index kLanes = 16;
  for (Index j = 0; j < count; ++j) to[j] = (conjugates ? numeric::conjugate(x[j]) : x[j]) * units[j];
  double sizes[kLanes] = {};
  for (Index first = 0; first < count; first += kLanes) {
    for (Index j = 0; j < std::min(kLanes, count - first); ++j) sizes[j] += numeric::modulus(to[first + j]);
  }
  return std::reduce(sizes, sizes + kLanes);
}

template <numeric::Entry E>
FARSOLVE_VECTORIZED void scale_sums(bool conjugates, const double* units, double size, Index count,
                                    E* __restrict sums, double* __restrict sizes) {
  for (Index i = 0; i < count; ++i) {
    sums[i] = (conjugates ? numeric::conjugate(sums[i]) : sums[i]) * units[i];
    sizes[i] = std::min(size * units[i], 2 * numeric::modulus(sums[i]));
  }
}

// R·A·X, or Sᴴ·X = conj(Sᵀ·conj(X)). The absolute sums are from the leaf's scales, which are on average a
// quarter under its numbers. Its zeros can make that far too much, so the signed sums limit them.
template <numeric::Entry E>
numeric::Products<E> multiply_by_factors(const Piece& piece, const numeric::Scaling& scaling, Op op,
                                         View<const E> x) {
  const auto [out, in] = sides_of(piece, scaling, op);
  const std::vector<double> of_sums = out.units(true), of_x = in.units(op == Op::adjoint);
  const Matrix<E> scaled(x.rows, x.cols);
  std::vector<double> sizes;
  for (Index k = 0; k < x.cols; ++k)
    sizes.push_back(scale_x<E>(x.column(k), op == Op::plain, of_x.data(), x.rows, scaled.column(k)));
  numeric::Products<E> products{{}, {out.lines(), x.cols}};
  if (piece.part == codec::Part::whole) {
    products.signed_sum = through_factors<E>(out, in, scaled);
  } else if constexpr (std::same_as<E, Complex>) {
    products.signed_sum = through_real_factors(out, in, piece.part, scaled);
  }
  const double share = piece.part != codec::Part::whole ? std::numbers::sqrt2 / 2
                       : std::same_as<E, Complex>       ? std::numbers::sqrt2
                                                        : 1;
  for (Index k = 0; k < x.cols; ++k)
    scale_sums<E>(op == Op::adjoint, of_sums.data(), share * sizes[k], out.lines(),
                  products.signed_sum.column(k), products.absolute_sum.column(k));
  return products;
}

// One that has half of each entry gets zeros for the other half, in `room`.
Tile as_tile(const Piece& piece, std::vector<double>& room) {
  Tile tile{piece.first_row, piece.rows, piece.first_col, piece.cols, piece.numbers};
  if (piece.part == codec::Part::whole) return tile;
  room.assign(2 * piece.numbers.size(), 0);
  for (std::size_t j = 0; j < piece.numbers.size(); ++j)
    room[2 * j + (piece.part == codec::Part::imaginary)] = piece.numbers[j];
  tile.numbers = room;
  return tile;
}

template <numeric::Entry E>
numeric::Products<E> multiply_exactly(const Tile& tile, const numeric::Scaling& scaling, View<const E> x) {
  const numeric::Products<E> products{{tile.rows, x.cols}, {tile.rows, x.cols}};
  numeric::multiply_rows<E>(scaling_of(tile, scaling), 0, entries_of<E>(tile), x, products.signed_sum,
                            products.absolute_sum);
  return products;
}

// Those rows of all, side by side.
template <numeric::Entry E>
Matrix<E> joined(std::span<const View<const E>> xs, Index first, Index count, Index width) {
  const Matrix<E> all(count, width);
  for (Index next = 0; const View<const E>& x : xs)
    numeric::copy<E>(x.row_range(first, first + count), all.col_range(next, next + x.cols)), next += x.cols;
  return all;
}

}  // namespace

template <numeric::Entry E>
void add_nearly(const Rows& rows, const Part& part, const numeric::Scaling& scaling,
                std::span<const View<const E>> xs, numeric::Summation summation, Stretch stretch,
                const numeric::Products<E>& sums) {
  std::vector<double> room;
  const auto take = [&](const Piece& piece) {
    const Matrix<E> run =
        joined<E>(xs, piece.first_col - stretch.first_col, piece.cols, sums.signed_sum.cols);
    const numeric::Products<E> terms = piece.factors
                                           ? multiply_by_factors<E>(piece, scaling, Op::plain, run)
                                           : multiply_exactly<E>(as_tile(piece, room), scaling, run);
    numeric::add_products<E>(terms.signed_sum, terms.absolute_sum, sums,
                             piece.first_row - rows.shape().start(part.index));
  };
  const double largest_error =
      kLargestError * (summation == numeric::Summation::coarse ? numeric::kCoarseness : 1);
  TileScan overlapping = stretch.scan();
  overlapping.may_overlap = true;
  rows.source().for_each_piece(part, std::bind_front(serves, std::cref(scaling), Op::plain, largest_error),
                               take, overlapping);
}

template <numeric::Entry E>
std::vector<Buffer> multiply_nearly(const Rows& rows, std::span<const Part> parts,
                                    const numeric::Scaling& scaling, std::span<const View<const E>> xs,
                                    numeric::Summation summation, Stretch stretch) {
  Index width = 0;
  for (const View<const E>& x : xs) width += x.cols;
  std::vector<Buffer> results;
  for (const Part& part : parts) {
    const auto all =
        numeric::Products<E>::zeros(rows.shape().rows_in(part.index), width, numeric::Summation::doubled);
    add_nearly<E>(rows, part, scaling, xs, summation, stretch, all);
    numeric::move_into(as_reals(View<E>(all.signed_sum)), as_reals(View<E>(all.remainder)));
    for (Index first = 0; const View<const E>& x : xs) {
      const numeric::Products<E> own = all.columns(std::exchange(first, first + x.cols), x.cols);
      results.push_back(concatenate(std::array{own.signed_sum.buffer(), own.absolute_sum.buffer()}));
    }
  }
  return results;
}

template <numeric::Entry E>
void multiply_adjoint_nearly(const Rows& rows, const Part& part, const numeric::Scaling& scaling,
                             numeric::In<E> y, const TileVisitor& take_tile, const TakeSums<E>& take_sums) {
  std::vector<double> room;
  const auto take = [&](const Piece& piece) {
    if (!piece.factors) return take_tile(as_tile(piece, room));
    take_sums(piece.first_col,
              multiply_by_factors<E>(piece, scaling, Op::adjoint,
                                     y.row_range(piece.first_row, piece.first_row + piece.rows)));
  };
  rows.source().for_each_piece(part, std::bind_front(serves, std::cref(scaling), Op::adjoint, kLargestError),
                               take, {.may_overlap = true});
}

#define INSTANTIATE(E)                                                                                     \
  template void add_nearly<E>(const Rows&, const Part&, const numeric::Scaling&,                           \
                              std::span<const View<const E>>, numeric::Summation, Stretch,                 \
                              const numeric::Products<E>&);                                                \
  template void multiply_adjoint_nearly<E>(const Rows&, const Part&, const numeric::Scaling&,              \
                                           numeric::In<E>, const TileVisitor&, const TakeSums<E>&);        \
  template std::vector<Buffer> multiply_nearly<E>(const Rows&, std::span<const Part>,                      \
                                                  const numeric::Scaling&, std::span<const View<const E>>, \
                                                  numeric::Summation, Stretch);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::matrix
