// Partial pivoting and triangular solves. Each halves its columns recursively, so that nearly all of
// the arithmetic is GEMM, and ends in a few columns of plain substitution: nothing is inverted.
#include <numeric>
#include <span>

#include "core/vectorize.hpp"
#include "numeric/kernels/blas.hpp"
#include "numeric/kernels/cache.hpp"
#include "numeric/kernels/complex_kernels.hpp"
#include "numeric/kernels/kernel_choice.hpp"
#include "numeric/kernels/kernels.hpp"
#include "numeric/range.hpp"

namespace farsolve::numeric {
namespace {

using blas::Triangle;

constexpr Index kLeafWidth = 8;
constexpr Bytes kCacheBytes = 512 * kKiB;
constexpr Index kRowGrain = 192;  // a multiple of every kernel's height in registers

// Near the middle, on a boundary between leaves.
Index split(Index width) { return ceil_div(width / 2, kLeafWidth) * kLeafWidth; }

template <std::floating_point T>
auto pivot_rank(T x) {
  return magnitude_bits(x);
}

template <class Real>
auto pivot_rank(std::complex<Real> x) {
  return magnitude_bits(std::abs(x.real()) + std::abs(x.imag()));
}

// The first of the largest. It compares integers, so it is in range whatever the values are.
template <Scalar T>
FARSOLVE_VECTORIZED Index find_pivot(const T* x, Index count) {
  constexpr Index kRun = 256;
  auto best = pivot_rank(x[0]);
  Index position = 0;
  for (Index first = 0; first < count; first += kRun) {
    auto largest = best;
    const Index end = std::min(first + kRun, count);
    for (Index i = first; i < end; ++i) largest = std::max(largest, pivot_rank(x[i]));
    if (largest > best) position = first;
    best = largest;
  }
  while (pivot_rank(x[position]) != best) ++position;
  return position;
}

template <Scalar T>
void divide(T* x, Index count, T pivot) {
  const T inverse = T(1) / pivot;
  if (!std::isnormal(std::abs(inverse))) {
    for (Index i = 0; i < count; ++i) x[i] /= pivot;
  } else if constexpr (std::floating_point<T>) {
    for (Index i = 0; i < count; ++i) x[i] *= inverse;
  } else {
    multiply(x, count, inverse);
  }
}

// c −= A·b, for one column.
template <Scalar T>
void subtract_column(View<T> c, In<T> a, In<T> b) {
  if constexpr (std::floating_point<T>) {
    subtract_product<T>(c, Op::plain, a, b);
  } else {
    subtract_columns(c, a, b);
  }
}

// C −= A·B
template <Scalar T>
void subtract(View<T> c, In<T> a, In<T> b) {
  c.cols == 1 ? subtract_column<T>(c, a, b) : subtract_product<T>(c, Multiplication::full, a, b);
}

template <class T>
void swap_rows(View<T> a, std::span<const Index> swaps) {
  for (Index j = 0; j < a.cols; ++j) {
    for (Index k = 0; k < std::ssize(swaps); ++k) std::swap(a(k, j), a(swaps[k], j));
  }
}

template <Scalar T>
void substitute_forwards(In<T> l, View<T> b) {
  if constexpr (std::floating_point<T>) return blas::trsm(Triangle::unit_lower, Op::plain, l, b);
  for (Index j = 0; j < b.cols; ++j) {
    for (Index k = 1; k < l.rows; ++k)
      subtract_column<T>(b.block(k, j, l.rows - k, 1), l.block(k, k - 1, l.rows - k, 1),
                         b.block(k - 1, j, 1, 1));
  }
}

// B ← L⁻¹·B
template <Scalar T>
void solve_unit_lower(In<T> l, View<T> b) {
  const Index n = l.rows;
  if (n <= 2 * kLeafWidth) return substitute_forwards<T>(l, b);
  const Index h = split(n);
  solve_unit_lower(l.block(0, 0, h, h), b.row_range(0, h));
  subtract<T>(b.row_range(h, n), l.block(h, 0, n - h, h), b.row_range(0, h));
  solve_unit_lower(l.block(h, h, n - h, n - h), b.row_range(h, n));
}

// B ← B·U⁻¹
template <Scalar T>
void solve_upper_from_right(In<T> u, View<T> b) {
  const Index n = u.rows;
  if (n <= kLeafWidth) {
    for (Index j = 0; j < n; ++j) {
      if (j > 0) subtract<T>(b.col_range(j, j + 1), b.col_range(0, j), u.block(0, j, j, 1));
      divide(b.column(j), b.rows, u(j, j));
    }
    return;
  }
  const Index h = split(n);
  solve_upper_from_right(u.block(0, 0, h, h), b.col_range(0, h));
  subtract<T>(b.col_range(h, n), b.col_range(0, h), u.block(0, h, h, n - h));
  solve_upper_from_right(u.block(h, h, n - h, n - h), b.col_range(h, n));
}

// B ← B·L⁻¹
template <Scalar T>
void solve_unit_lower_from_right(In<T> l, View<T> b) {
  const Index n = l.rows;
  if (n <= kLeafWidth) {
    for (Index j = n - 2; j >= 0; --j) {
      subtract<T>(b.col_range(j, j + 1), b.col_range(j + 1, n), l.block(j + 1, j, n - j - 1, 1));
    }
    return;
  }
  const Index h = split(n);
  solve_unit_lower_from_right(l.block(h, h, n - h, n - h), b.col_range(h, n));
  subtract<T>(b.col_range(0, h), b.col_range(h, n), l.block(h, 0, n - h, h));
  solve_unit_lower_from_right(l.block(0, 0, h, h), b.col_range(0, h));
}

// Left-looking, so that each column is written once.
template <Scalar T>
void factor_leaf(View<T> a, std::span<Index> swaps) {
  for (Index j = 0; j < a.cols; ++j) {
    for (Index i = 1; i < j; ++i) {
      for (Index k = 0; k < i; ++k) a(i, j) -= a(i, k) * a(k, j);
    }
    const Index live = a.rows - j;
    if (j > 0) subtract<T>(a.block(j, j, live, 1), a.block(j, 0, live, j), a.block(0, j, j, 1));
    swaps[j] = j + find_pivot(&a(j, j), live);
    for (Index k = 0; k < a.cols; ++k) std::swap(a(j, k), a(swaps[j], k));
    if (a(j, j) != T(0)) divide(&a(j, j) + 1, live - 1, a(j, j));
  }
}

// P·A = L·U in place, for rows ≥ cols.
template <Scalar T>
void factor(View<T> a, std::span<Index> swaps) {
  const Index m = a.rows, n = a.cols;
  if (n <= kLeafWidth) return factor_leaf(a, swaps);
  const Index h = split(n);
  const View<T> a11 = a.block(0, 0, h, h), a12 = a.block(0, h, h, n - h);
  const View<T> a21 = a.block(h, 0, m - h, h), a22 = a.block(h, h, m - h, n - h);

  factor(a.col_range(0, h), swaps.first(h));
  swap_rows(a.col_range(h, n), swaps.first(h));
  solve_unit_lower(a11, a12);  // U12 = L11⁻¹·A12
  subtract<T>(a22, a21, a12);  // A22 −= L21·U12
  factor(a22, swaps.subspan(h));
  swap_rows(a21, swaps.subspan(h));
  for (Index& row : swaps.subspan(h)) row += h;
}

template <Scalar T>
Matrix<T> padded(Index rows, Index cols) {
  return Matrix<T>(padded_stride<T>(rows), cols);
}

template <Scalar T>
Matrix<T> padded_identity(Index size) {
  const auto identity = Matrix<T>::zeros(padded_stride<T>(size), size);
  for (Index k = 0; k < size; ++k) identity(k, k) = 1;
  return identity;
}

// Which rows end up first.
std::vector<Index> order_after(std::span<const Index> swaps, Index rows) {
  std::vector<Index> order(rows);
  std::iota(order.begin(), order.end(), 0);
  swap_rows(View<Index>{order.data(), rows, 1, rows}, swaps);
  order.resize(swaps.size());
  return order;
}

}  // namespace

template <Scalar T>
SquareLu<T>::SquareLu(View<const T> a)
    : padded_(padded_identity<T>(round_up(a.rows, OwnKernels::kWidth))),
      factors_(padded_.block(0, 0, a.rows, a.rows)),
      swaps_(a.rows) {
  require(a.rows == a.cols, "the matrix is square");
  if (a.rows == 0) return;
  if constexpr (std::floating_point<T>) {
    if (const OwnKernels* own = kernels_in_use().own) {
      transpose<T>(own->of<T>().factor(a, swaps_).block(0, 0, a.rows, a.rows), factors_);
      return;
    }
  }
  copy(a, factors_);
  factor<T>(factors_, swaps_);
}

template <Scalar T>
std::optional<Index> SquareLu<T>::first_zero_pivot() const {
  for (Index k = 0; k < factors_.rows; ++k) {
    if (factors_(k, k) == T(0)) return k;
  }
  return std::nullopt;
}

template <Scalar T>
bool SquareLu<T>::is_negative() const {
  bool negative = false;
  for (Index k = 0; k < factors_.rows; ++k) negative ^= (swaps_[k] != k) != (std::real(factors_(k, k)) < 0);
  return negative;
}

template <Scalar T>
double SquareLu<T>::pivot_quantile(double share) const {
  std::vector<double> sizes;
  for (Index k = 0; k < factors_.rows; ++k) sizes.push_back(max_abs<T>(factors_.block(k, k, 1, 1)));
  const auto place = sizes.begin() + Index(share * double(factors_.rows - 1));
  std::ranges::nth_element(sizes, place);
  return *place;
}

template <Scalar T>
double SquareLu<T>::max_abs_u() const {
  double largest = 0;
  for (Index j = 0; j < factors_.cols; ++j) {
    largest = std::max(largest, max_abs<T>(factors_.block(0, j, j + 1, 1)));
  }
  return largest;
}

template <Scalar T>
void SquareLu<T>::solve(Op op, View<T> b) const {
  require(b.rows == factors_.rows, "the right-hand side has the matrix's height");
  if (op == Op::plain) {
    swap_rows(b, swaps_);
    solve_unit_lower<T>(factors_, b);
    blas::trsm<T>(Triangle::upper, op, factors_, b);
    return;
  }
  blas::trsm<T>(Triangle::upper, op, factors_, b);
  blas::trsm<T>(Triangle::unit_lower, op, factors_, b);
  for (Index j = 0; j < b.cols; ++j) {
    for (Index k = b.rows - 1; k >= 0; --k) std::swap(b(k, j), b(swaps_[k], j));
  }
}

// B·A⁻¹ = B·U⁻¹·L⁻¹·P, a strip of rows at a time so that the recursion stays in the cache.
template <Scalar T>
void SquareLu<T>::solve_from_right(View<T> b) const {
  const Index d = factors_.rows;
  require(b.cols == d, "the left-hand side has the matrix's width");
  if (b.rows == 0 || d == 0) return;
  const std::vector<Index> order = order_after(swaps_, d);
  if constexpr (std::floating_point<T>) {
    if (const OwnKernels* own = kernels_in_use().own) return own->of<T>().solve_from_right(padded_, order, b);
  }

  const Index height = std::max<Index>(kCacheBytes / (d * Index(sizeof(T))) / kRowGrain, 1) * kRowGrain;
  const Matrix<T> scratch = padded<T>(std::min(height, b.rows), d);
  for (Index first = 0; first < b.rows; first += height) {
    const View<T> rows = b.row_range(first, std::min(first + height, b.rows));
    const View<T> strip = scratch.row_range(0, rows.rows);
    copy(rows, strip);
    solve_upper_from_right(factors_, strip);
    solve_unit_lower_from_right(factors_, strip);
    for (Index k = 0; k < d; ++k) std::copy_n(strip.column(k), strip.rows, rows.column(order[k]));
  }
}

template <Scalar T>
std::vector<Index> pivot_order(View<const T> a) {
  const Index count = std::min(a.rows, a.cols);
  if (count == 0) return {};
  std::vector<Index> swaps(count);
  if constexpr (std::floating_point<T>) {
    if (const OwnKernels* own = kernels_in_use().own) {
      own->of<T>().factor(a.col_range(0, count), swaps);
      return order_after(swaps, a.rows);
    }
  }
  const Matrix<T> scratch = padded<T>(a.rows, count);
  const View<T> work = scratch.row_range(0, a.rows);
  copy(a.col_range(0, count), work);
  factor<T>(work, swaps);
  return order_after(swaps, a.rows);
}

#define INSTANTIATE(T)        \
  template class SquareLu<T>; \
  template std::vector<Index> pivot_order<T>(View<const T>);
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::numeric
