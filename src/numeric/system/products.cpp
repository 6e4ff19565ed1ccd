#include "numeric/system/products.hpp"

#include <cstring>
#include <functional>
#include <numeric>

#include "core/vectorize.hpp"
#include "numeric/kernels/own_kernels.hpp"
#include "numeric/system/wide_products.hpp"

namespace farsolve::numeric {
namespace {

// An entry of R·A that underflows is then at most 2⁻⁵⁰⁰ of its column's largest.
constexpr int kMaxOrdinaryColExponent = 500;

// The wide kernel packs so many rows at a time, which then stay in the cache.
constexpr Index kWideRows = 128;

FARSOLVE_VECTORIZED std::pair<int, int> range_of(std::span<const int> exponents) {
  int least = 0, most = 0;
  for (const int exponent : exponents) least = std::min(least, exponent), most = std::max(most, exponent);
  return {least, most};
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
                                 View<RowSums<double>> totals) {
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
                       View<RowSums<double>> totals) {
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

FARSOLVE_VECTORIZED RoundedSums<Complex> dot(const Complex* a, double scale, const Complex* x, Index count) {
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
void multiply_by_few(Index n, std::span<const StoredRow<E>> rows, std::span<const E* const> columns,
                     View<RowSums<E>> sums) {
  if constexpr (std::same_as<E, double>) {
    std::vector<ScaledRow> scaled;
    for (const StoredRow<E>& row : rows) scaled.push_back({row.entries, power_of_two(row.exponent)});
    (avx512_kernels() ? multiply_in_tiles<8> : multiply_in_tiles<4>)(scaled, columns, n, sums);
  } else {
    for (Index i = 0; i < sums.rows; ++i) {
      for (Index first = 0; first < n; first += kRun) {
        for (Index k = 0; k < sums.cols; ++k) {
          const RoundedSums<E> run = dot(rows[i].entries + first, power_of_two(rows[i].exponent),
                                         columns[k] + first, std::min(kRun, n - first));
          sums(i, k).with_signs += run.with_signs;
          sums(i, k).absolute += run.absolute;
        }
      }
    }
  }
}

template <Entry E>
void multiply_extremes(Index n, std::span<const StoredRow<E>> rows, std::span<const E* const> columns,
                       View<RowSums<E>> sums) {
  for (Index i = 0; i < sums.rows; ++i) {
    for (Index k = 0; k < sums.cols; ++k) {
      RowSums<E> total;
      for (Index j = 0; j < n; ++j) {
        const auto term = widened(rows[i].entries[j]) * widened(columns[k][j]);
        total.with_signs += term;
        total.absolute += modulus(term);
      }
      sums(i, k) = {total.with_signs * wide_power_of_two(rows[i].exponent),
                    std::ldexp(total.absolute, rows[i].exponent)};
    }
  }
}

enum class Kernel { few, wide, wide_and_signed };

// All the blocks' rows by all the X's columns. Whether the chosen kernel gives an entry depends only on its
// row and its column.
template <Entry E>
class Product {
 public:
  Product(const Scaling& scaling, std::span<const PlacedRows<E>> blocks, std::span<const View<const E>> xs,
          std::span<const ProductViews<E>> products)
      : scaling_(scaling), blocks_(blocks), xs_(xs), products_(products) {
    require(!products.empty() && products.size() == blocks.size() * xs.size(), "each block meets each X");
    for (std::size_t i = 0; i < products.size(); ++i) {
      const auto& [first_row, block] = blocks[i / xs.size()];
      const View<const E> x = xs[i % xs.size()];
      require(x.rows == block.n && x.rows == std::ssize(scaling.col_exponents) &&
                  first_row + block.rows <= std::ssize(scaling.row_exponents),
              "the rows and x belong to one system");
      const auto fits = [&, rows = block.rows](const auto& sum) {
        return sum.rows == rows && sum.cols == x.cols;
      };
      require(fits(products[i].signed_sum) && fits(products[i].absolute_sum),
              "the products have a row for each of the block's");
    }
  }

  void run(Kernel kernel) {
    const auto [least, most] = range_of(scaling_.col_exponents);
    Places ordinary, extreme, few, many, all;
    for (Index b = 0; b < std::ssize(blocks_); ++b) {
      for (Place row{b, 0}; row.second < blocks_[b].block.rows; ++row.second)
        (most <= kMaxOrdinaryColExponent && is_ordinary(row_at(row).exponent) ? ordinary : extreme)
            .push_back(row);
    }
    for (Index x = 0; x < std::ssize(xs_); ++x) {
      const bool is_wide = kernel != Kernel::few && -least <= kMaxOrdinaryColExponent;
      for (Index k = 0; k < xs_[x].cols; ++k) (is_wide ? many : few).push_back(all.emplace_back(x, k));
    }
    fill(extreme, all, std::bind_front(multiply_extremes<E>, n_));
    fill(ordinary, few, std::bind_front(multiply_by_few<E>, n_));
    for (Index k = 0, groups = ceil_div(std::ssize(ordinary), kWideRows); k < groups; ++k)
      fill_wide({ordinary.begin() + ordinary.size() * k / groups,
                 ordinary.begin() + ordinary.size() * (k + 1) / groups},
                many, kernel == Kernel::wide_and_signed);
  }

 private:
  using Place = std::pair<Index, Index>;  // a block and its row, or an X and its column
  using Places = std::vector<Place>;

  StoredRow<E> row_at(Place row) const {
    const auto& [first_row, block] = blocks_[row.first];
    return {block.row(row.second).data(), scaling_.row_exponents[first_row + row.second]};
  }

  template <class Sums = RowSums<E>>
  void fill(std::span<const Place> rows, std::span<const Place> columns, const auto& kernel) const {
    if (rows.empty() || columns.empty()) return;
    std::vector<StoredRow<E>> stored;
    std::vector<const E*> starts;
    for (const Place& row : rows) stored.push_back(row_at(row));
    for (const auto& [x, k] : columns) starts.push_back(xs_[x].column(k));
    std::vector<Sums> sums(rows.size() * columns.size());
    kernel(stored, starts, View<Sums>{sums.data(), std::ssize(rows), std::ssize(columns), std::ssize(rows)});
    auto sum = sums.begin();
    for (const auto& [x, k] : columns) {
      for (const auto& [b, i] : rows) {
        const ProductViews<E>& product = products_[b * xs_.size() + x];
        product.signed_sum(i, k) = E(sum->with_signs);
        product.absolute_sum(i, k) = double(sum++->absolute);
      }
    }
  }

  void fill_wide(std::span<const Place> rows, std::span<const Place> columns, bool only_signed) const {
    Places lost_rows, lost_columns;
    fill<RoundedSums<E>>(
        rows, columns, [&](const auto& stored, const auto& starts, View<RoundedSums<E>> sums) {
          const OutOfRange lost = multiply_wide<E>(scaling_.col_exponents, stored, starts, sums, only_signed);
          for (std::size_t i = 0; i < rows.size(); ++i) {
            if (lost.rows[i]) lost_rows.push_back(rows[i]);
          }
          for (std::size_t k = 0; k < columns.size(); ++k) {
            if (lost.columns[k]) lost_columns.push_back(columns[k]);
          }
        });
    fill(lost_rows, columns, std::bind_front(multiply_by_few<E>, n_));
    fill(rows, lost_columns, std::bind_front(multiply_by_few<E>, n_));
  }

  const Scaling& scaling_;
  const Index n_ = std::ssize(scaling_.col_exponents);
  const std::span<const PlacedRows<E>> blocks_;
  const std::span<const View<const E>> xs_;
  const std::span<const ProductViews<E>> products_;
};

}  // namespace

template <Entry E>
void multiply_together(const Scaling& scaling, std::span<const PlacedRows<E>> blocks,
                       std::span<const View<const E>> xs, std::span<const ProductViews<E>> products,
                       bool only_signed) {
  Product<E>(scaling, blocks, xs, products).run(only_signed ? Kernel::wide_and_signed : Kernel::wide);
}

template <Entry E>
void multiply_rows(const Scaling& scaling, Index first_row, RowBlock<E> block, In<E> x, View<E> signed_sum,
                   View<double> absolute_sum) {
  Product<E>(scaling, std::array{PlacedRows<E>{first_row, block}}, std::array{x},
             std::array{ProductViews<E>{signed_sum, absolute_sum}})
      .run(x.cols > kFewColumns ? Kernel::wide : Kernel::few);
}

#define INSTANTIATE(E)                                                                                 \
  template void multiply_rows<E>(const Scaling&, Index, RowBlock<E>, In<E>, View<E>, View<double>);    \
  template void multiply_together<E>(const Scaling&, std::span<const PlacedRows<E>>,                   \
                                     std::span<const View<const E>>, std::span<const ProductViews<E>>, \
                                     bool);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
