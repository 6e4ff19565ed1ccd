#include "numeric/refinement/products.hpp"

#include <cstring>
#include <numeric>

#include "numeric/kernels/blas.hpp"
#include "numeric/kernels/own_kernels.hpp"
#include "numeric/refinement/summation.hpp"
#include "numeric/vectorize.hpp"

namespace farsolve::numeric {
namespace {

// An entry of R·A that underflows is then at most 2⁻⁵⁰⁰ of its column's largest.
constexpr int kMaxOrdinaryColExponent = 500;

template <class T>
struct Sums {
  T with_signs = 0;
  RealOf<T> absolute = 0;
};

template <Entry E>
using WideSums = Sums<decltype(widened(E{}))>;

FARSOLVE_VECTORIZED int largest(std::span<const int> exponents) {
  int result = 0;
  for (const int exponent : exponents) result = std::max(result, exponent);
  return result;
}

struct ScaledRow {
  const double* entries;
  double scale;
};

// Short runs, summed in extra precision: the rounding error does not grow with n. Within a run, no sum has
// more than 32 terms. Every entry of the products is summed in the same order, whatever its tile and the CPU.
constexpr Index kRun = 1024, kLap = 256, kLanes = 8;

#define UNROLLED _Pragma("GCC unroll 8")

template <int Width>
struct Register {
  using Numbers [[gnu::vector_size(Width * sizeof(double))]] = double;
  using Bits [[gnu::vector_size(Width * sizeof(double))]] = std::int64_t;
};

// `Width` of the lanes of a tile of dot products. Each load serves a whole row or column of the tile.
template <int Width, int Rows, int Cols>
struct TileSums {
  using V = typename Register<Width>::Numbers;
  using Bits = typename Register<Width>::Bits;
  V with_signs[Rows][Cols] = {}, absolute[Rows][Cols] = {};

  [[gnu::always_inline]] void add_terms(const ScaledRow* rows, const double* const* columns, Index j,
                                        Index count) {
    constexpr std::int64_t kMagnitude = std::numeric_limits<std::int64_t>::max();
    V x[Cols] = {};
    UNROLLED for (int k = 0; k < Cols; ++k) std::memcpy(&x[k], columns[k] + j, count * sizeof(double));
    UNROLLED for (int i = 0; i < Rows; ++i) {
      V a = {};
      std::memcpy(&a, rows[i].entries + j, count * sizeof(double));
      a *= rows[i].scale;
      UNROLLED for (int k = 0; k < Cols; ++k) with_signs[i][k] += a * x[k];
      a = V(Bits(a) & kMagnitude);
      UNROLLED for (int k = 0; k < Cols; ++k) absolute[i][k] += a * V(Bits(x[k]) & kMagnitude);
    }
  }

  [[gnu::always_inline]] void add(const TileSums& other) {
    UNROLLED for (int i = 0; i < Rows; ++i) {
      UNROLLED for (int k = 0; k < Cols; ++k) with_signs[i][k] += other.with_signs[i][k],
          absolute[i][k] += other.absolute[i][k];
    }
  }
};

template <int Width, int Rows, int Cols>
FARSOLVE_VECTORIZED void add_run(const ScaledRow* rows, const double* const* columns, Index first, Index end,
                                 View<WideSums<double>> totals) {
  const Index whole = end - end % kLanes;
  for (Index lane = 0; lane < kLanes; lane += Width) {
    TileSums<Width, Rows, Cols> run;
    for (Index start = first; start < whole; start += kLap) {
      TileSums<Width, Rows, Cols> lap;
      for (Index j = start; j < std::min(whole, start + kLap); j += kLanes)
        lap.add_terms(rows, columns, j + lane, Width);
      run.add(lap);
    }
    if (whole + lane < end) {
      TileSums<Width, Rows, Cols> rest;
      rest.add_terms(rows, columns, whole + lane, std::min<Index>(Width, end - whole - lane));
      run.add(rest);
    }
    for (int k = 0; k < Cols; ++k) {
      for (int i = 0; i < Rows; ++i) {
        const auto &s = run.with_signs[i][k], &a = run.absolute[i][k];
        UNROLLED for (int l = 0; l < Width; l += 4) {
          totals(i, k).with_signs += (s[l] + s[l + 2]) + (s[l + 1] + s[l + 3]);
          totals(i, k).absolute += (a[l] + a[l + 2]) + (a[l + 1] + a[l + 3]);
        }
      }
    }
  }
}

// A run of all the rows stays in the cache while the columns pass by, so each operand is read from memory
// once. A tile's sums nearly fill the registers.
template <int Width, int Rows = Width / 2>
void multiply_in_tiles(std::span<const ScaledRow> rows, std::span<const double* const> columns, Index n,
                       View<WideSums<double>> totals) {
  constexpr std::array kTall = {add_run<Width, Rows, 1>, add_run<Width, Rows, 2>, add_run<Width, Rows, 3>};
  constexpr std::array kFlat = {add_run<Width, 1, 1>, add_run<Width, 1, 2>, add_run<Width, 1, 3>};
  for (Index first = 0; first < n; first += kRun) {
    for (Index k = 0; k < totals.cols; k += std::ssize(kTall)) {
      const Index cols = std::min(std::ssize(kTall), totals.cols - k);
      for (Index i = 0, height; i < totals.rows; i += height) {
        height = i + Rows <= totals.rows ? Rows : 1;
        (height == Rows ? kTall : kFlat)[cols - 1](&rows[i], &columns[k], first, std::min(n, first + kRun),
                                                   totals.block(i, k, height, cols));
      }
    }
  }
}

FARSOLVE_VECTORIZED Sums<Complex> dot(const Complex* a, double scale, const Complex* x, Index count) {
  constexpr Index kSums = 32;
  double real[kSums] = {}, imaginary[kSums] = {}, absolute[kSums] = {};
  for (Index first = 0; first < count; first += kSums) {
    for (Index lane = 0; lane < std::min(kSums, count - first); ++lane) {
      const Index j = first + lane;
      const double p = a[j].real() * scale, q = a[j].imag() * scale;
      const double re = p * x[j].real() - q * x[j].imag(), im = p * x[j].imag() + q * x[j].real();
      real[lane] += re;
      imaginary[lane] += im;
      absolute[lane] += modulus(re, im);
    }
  }
  return {{std::reduce(real, real + kSums), std::reduce(imaginary, imaginary + kSums)},
          std::reduce(absolute, absolute + kSums)};
}

// Each run of a row is read from memory once for all columns.
template <Entry E>
void multiply_by_few(std::span<const int> exponents, RowBlock<E> block, In<E> x, View<E> signed_sum,
                     View<double> absolute_sum) {
  for (Index i = 0; i < block.rows; ++i) {
    WideSums<E> total[kFewColumns];
    for (Index first = 0; first < block.n; first += kRun) {
      const Index count = std::min(kRun, block.n - first);
      for (Index k = 0; k < x.cols; ++k) {
        const Sums<E> run = dot(&block.row(i)[first], power_of_two(exponents[i]), &x(first, k), count);
        total[k].with_signs += run.with_signs;
        total[k].absolute += run.absolute;
      }
    }
    for (Index k = 0; k < x.cols; ++k) {
      signed_sum(i, k) = E(total[k].with_signs);
      absolute_sum(i, k) = double(total[k].absolute);
    }
  }
}

template <Entry E>
FARSOLVE_VECTORIZED void scale_and_conjugate(const E* from, Index count, double factor, E* __restrict to) {
  for (Index j = 0; j < count; ++j) to[j] = conjugate(from[j]) * factor;
}

template <Entry E>
void multiply_by_many(std::span<const int> exponents, RowBlock<E> block, In<E> x, View<E> signed_sum,
                      View<double> absolute_sum) {
  constexpr Index kGroup = 64;
  const Matrix<E> a_scratch(kLap, block.rows);
  const Matrix<double> abs_a_scratch(kLap, block.rows), x_scratch(kLap, kGroup);
  const auto sum = Matrix<E>::zeros(block.rows, x.cols), carry = Matrix<E>::zeros(block.rows, x.cols);
  const auto absolute = Matrix<double>::zeros(block.rows, x.cols);
  for (Index first = 0; first < block.n; first += kLap) {
    const Index count = std::min(kLap, block.n - first);
    const View<E> a = a_scratch.row_range(0, count);  // the adjoint of these rows of R·A
    const View<double> abs_a = abs_a_scratch.row_range(0, count);
    for (Index i = 0; i < block.rows; ++i)
      scale_and_conjugate(&block.row(i)[first], count, power_of_two(exponents[i]), a.column(i));
    magnitudes<E>(a, abs_a);
    for (Index k = 0; k < x.cols; k += kGroup) {
      const Index end = std::min(k + kGroup, x.cols);
      const View<const E> run = x.block(first, k, count, end - k);
      const View<double> abs_run = x_scratch.block(0, 0, count, end - k);
      magnitudes<E>(run, abs_run);
      blas::gemm<E>(1, Op::adjoint, a, run, 1, carry.col_range(k, end));
      blas::gemm<double>(1, Op::adjoint, abs_a, abs_run, 1, absolute.col_range(k, end));
      move_into(as_reals(sum.col_range(k, end)), as_reals(carry.col_range(k, end)));
    }
  }
  copy<E>(sum, signed_sum);
  copy<double>(absolute, absolute_sum);
}

template <Entry E>
void multiply_extremes(std::span<const int> exponents, RowBlock<E> block, In<E> x, View<E> signed_sum,
                       View<double> absolute_sum) {
  for (Index i = 0; i < block.rows; ++i) {
    for (Index k = 0; k < x.cols; ++k) {
      WideSums<E> total;
      for (Index j = 0; j < block.n; ++j) {
        const auto term = widened(block.row(i)[j]) * widened(x(j, k));
        total.with_signs += term;
        total.absolute += modulus(term);
      }
      signed_sum(i, k) = E(total.with_signs * wide_power_of_two(exponents[i]));
      absolute_sum(i, k) = double(std::ldexp(total.absolute, exponents[i]));
    }
  }
}

// Real rows of ordinary sizes, by all the columns of all the X.
void multiply_real(const Scaling& scaling, std::span<const PlacedRows<double>> blocks,
                   std::span<const View<const double>> xs, std::span<const ProductViews<double>> products) {
  std::vector<ScaledRow> rows;
  for (const auto& [first_row, block] : blocks) {
    for (Index i = 0; i < block.rows; ++i)
      rows.push_back({block.row(i).data(), power_of_two(scaling.row_exponents[first_row + i])});
  }
  std::vector<const double*> columns;
  for (const View<const double>& x : xs) {
    for (Index k = 0; k < x.cols; ++k) columns.push_back(x.column(k));
  }
  std::vector<WideSums<double>> sums(rows.size() * columns.size());
  const View<WideSums<double>> totals{sums.data(), std::ssize(rows), std::ssize(columns), std::ssize(rows)};
  (avx512_kernels() ? multiply_in_tiles<8> : multiply_in_tiles<4>)(rows, columns, xs[0].rows, totals);

  Index top = 0, left = 0;
  for (const auto& [signed_sum, absolute_sum] : products) {
    for (Index k = 0; k < signed_sum.cols; ++k) {
      for (Index i = 0; i < signed_sum.rows; ++i) {
        signed_sum(i, k) = double(totals(top + i, left + k).with_signs);
        absolute_sum(i, k) = double(totals(top + i, left + k).absolute);
      }
    }
    if ((left += signed_sum.cols) == totals.cols) left = 0, top += signed_sum.rows;
  }
}

}  // namespace

template <Entry E>
void multiply_together(const Scaling& scaling, std::span<const PlacedRows<E>> blocks,
                       std::span<const View<const E>> xs, std::span<const ProductViews<E>> products) {
  require(!products.empty() && products.size() == blocks.size() * xs.size(), "each block meets each X");
  const auto exponents_of = [&](const PlacedRows<E>& rows) {
    return std::span(scaling.row_exponents).subspan(rows.first_row, rows.block.rows);
  };
  bool ordinary = largest(scaling.col_exponents) <= kMaxOrdinaryColExponent;
  for (std::size_t i = 0; i < products.size(); ++i) {
    const auto& [first_row, block] = blocks[i / xs.size()];
    const View<const E> x = xs[i % xs.size()];
    require(x.rows == block.n && first_row + block.rows <= std::ssize(scaling.row_exponents),
            "the rows and x belong to one system");
    const auto fits = [&, rows = block.rows](const auto& sum) {
      return sum.rows == rows && sum.cols == x.cols;
    };
    require(fits(products[i].signed_sum) && fits(products[i].absolute_sum),
            "the products have a row for each of the block's");
    ordinary &= std::ranges::all_of(exponents_of(blocks[i / xs.size()]), is_ordinary);
  }
  if (products.size() > 1 && !(ordinary && std::same_as<E, double>)) {
    for (std::size_t i = 0; i < products.size(); ++i)
      multiply_together(scaling, blocks.subspan(i / xs.size(), 1), xs.subspan(i % xs.size(), 1),
                        products.subspan(i, 1));
  } else if (!ordinary) {
    multiply_extremes(exponents_of(blocks[0]), blocks[0].block, xs[0], products[0].signed_sum,
                      products[0].absolute_sum);
  } else if constexpr (std::same_as<E, double>) {
    multiply_real(scaling, blocks, xs, products);
  } else {
    const auto multiply = xs[0].cols <= kFewColumns ? multiply_by_few<E> : multiply_by_many<E>;
    multiply(exponents_of(blocks[0]), blocks[0].block, xs[0], products[0].signed_sum,
             products[0].absolute_sum);
  }
}

#define INSTANTIATE(E)                                                               \
  template void multiply_together<E>(const Scaling&, std::span<const PlacedRows<E>>, \
                                     std::span<const View<const E>>, std::span<const ProductViews<E>>);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
