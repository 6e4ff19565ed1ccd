// A run of the rows is scaled and turned, so that a register holds one entry of several rows. Every sum then
// goes along its row in order, whatever is multiplied beside it and whatever the CPU.
#include "numeric/system/wide_products.hpp"

#include "core/vectorize.hpp"
#include "numeric/kernels/own_kernels.hpp"

namespace farsolve::numeric {
namespace {

// In real numbers. No sum has more than a lap's terms, and the runs are added up without error.
constexpr Index kRun = 256, kLap = 32;
constexpr Index kPanelRows = 16, kTileColumns = 12;
// In FP32, both factors are brought to about 2⁵⁵, and nothing but zero may be outside these limits. Then no
// square, product or sum leaves the normal numbers.
constexpr int kFloatExponent = 55;
constexpr double kLeastFloat = 0x1p-62, kMostFloat = 0x1p59;

#define UNROLLED _Pragma("GCC unroll 12")

// Never load one by memcpy: for AVX2, GCC moves its halves through the stack, which takes ten times as long.
template <class T, int Bytes>
struct Register {
  using Type [[gnu::vector_size(Bytes), gnu::aligned(sizeof(T)), gnu::may_alias]] = T;
};

// out ← `Vectors` registers of a panel's rows, times `Cols` columns. Both have kPanelRows rows.
template <class T, int Bytes, int Vectors, int Cols>
FARSOLVE_VECTORIZED void multiply_tile(const T* panel, const T* const* columns, Index count, T* out) {
  using V = typename Register<T, Bytes>::Type;
  constexpr Index kWidth = Bytes / sizeof(T), kTerms = sizeof(T) == 8 ? kLap : kRun;
  const T* x[Cols];
  UNROLLED for (int k = 0; k < Cols; ++k) x[k] = columns[k];
  for (Index first = 0; first < count; first += kTerms) {
    V sums[Cols][Vectors] = {};
    for (Index j = first, end = std::min(count, first + kTerms); j < end; ++j) {
      V a[Vectors];
      UNROLLED for (int v = 0; v < Vectors; ++v) a[v] =
          *reinterpret_cast<const V*>(panel + j * kPanelRows + v * kWidth);
      UNROLLED for (int k = 0; k < Cols; ++k) {
        UNROLLED for (int v = 0; v < Vectors; ++v) sums[k][v] += a[v] * x[k][j];
      }
    }
    UNROLLED for (int k = 0; k < Cols; ++k) {
      UNROLLED for (int v = 0; v < Vectors; ++v) {
        V& total = *reinterpret_cast<V*>(out + k * kPanelRows + v * kWidth);
        total = first == 0 ? sums[k][v] : total + sums[k][v];
      }
    }
  }
}

// `cols` is even. A tile's sums nearly fill the registers.
template <class T, int Bytes>
void multiply_panel(const T* panel, const T* const* columns, Index cols, Index count, T* out) {
  constexpr int kVectors = std::min<int>(2, kPanelRows * sizeof(T) / Bytes), kMost = Bytes == 64 ? 12 : 6;
  constexpr auto kTiles = []<int... Pairs>(std::integer_sequence<int, Pairs...>) {
    return std::array{multiply_tile<T, Bytes, kVectors, 2 * Pairs + 2>...};
  }
  (std::make_integer_sequence<int, kMost / 2>());
  for (Index k = 0; k < cols; k += kMost) {
    for (Index i = 0; i < kPanelRows; i += kVectors * Bytes / sizeof(T))
      kTiles[std::min<Index>(kMost, cols - k) / 2 - 1](panel + i, columns + k, count,
                                                       out + k * kPanelRows + i);
  }
}

FARSOLVE_VECTORIZED void add_exactly(const double* terms, Index count, double* __restrict sums,
                                     double* __restrict remainders) {
  for (Index i = 0; i < count; ++i) {
    const double before = sums[i], total = before + terms[i], taken = total - before;
    sums[i] = total;
    remainders[i] += (before - (total - taken)) + (terms[i] - taken);
  }
}

FARSOLVE_VECTORIZED void add_multiples(const float* terms, const double* units, Index cols,
                                       double* __restrict sums) {
  for (Index k = 0; k < cols; ++k) {
    for (Index i = 0; i < kPanelRows; ++i) sums[k * kPanelRows + i] += units[k] * terms[k * kPanelRows + i];
  }
}

// `is_lost` turns negative if FP32 cannot hold it.
template <Index Reals>
[[gnu::always_inline]] inline float size_of(double re, double im, double factor, std::int64_t& is_lost) {
  constexpr auto kLeast = std::bit_cast<std::int64_t>(2 * kLeastFloat),
                 kMost = std::bit_cast<std::int64_t>(kMostFloat);
  const double size = Reals == 1 ? std::abs(re) : std::abs(re) + std::abs(im);
  const std::int64_t bits = magnitude_bits(size * factor);
  is_lost |= ((bits - kLeast) | (kMost - bits)) & -magnitude_bits(size);
  const float p = float(std::abs(re) * factor), q = float(im * factor);
  return Reals == 1 ? p : std::sqrt(p * p + q * q);
}

FARSOLVE_VECTORIZED void turn_rows(const double* const* rows, const double* scales, Index first, Index count,
                                   double* __restrict panel) {
  using V = Register<double, 32>::Type;
  const Index whole = count - count % 4;
  for (Index i = 0; i < kPanelRows; i += 4) {
    for (Index j = 0; j < whole; j += 4) {
      V r[4];
      UNROLLED for (int k = 0; k < 4; ++k) {
        r[k] = *reinterpret_cast<const V*>(rows[i + k] + first + j) * scales[i + k];
        __builtin_prefetch(rows[i + k] + first + j + kRun, 0, 2);
      }
      const V a = __builtin_shufflevector(r[0], r[1], 0, 4, 2, 6),
              b = __builtin_shufflevector(r[0], r[1], 1, 5, 3, 7),
              c = __builtin_shufflevector(r[2], r[3], 0, 4, 2, 6),
              d = __builtin_shufflevector(r[2], r[3], 1, 5, 3, 7);
      const V turned[] = {
          __builtin_shufflevector(a, c, 0, 1, 4, 5), __builtin_shufflevector(b, d, 0, 1, 4, 5),
          __builtin_shufflevector(a, c, 2, 3, 6, 7), __builtin_shufflevector(b, d, 2, 3, 6, 7)};
      UNROLLED for (int k = 0; k < 4; ++k) {
        *reinterpret_cast<V*>(panel + (j + k) * kPanelRows + i) = turned[k];
      }
    }
  }
  for (Index j = whole; j < count; ++j) {
    for (Index i = 0; i < kPanelRows; ++i) panel[j * kPanelRows + i] = rows[i][first + j] * scales[i];
  }
}

template <Index Reals>
FARSOLVE_VECTORIZED void measure_panel(const double* panel, const double* factors, Index entries,
                                       float* __restrict sizes, std::int64_t* __restrict are_lost) {
  for (Index j = 0; j < entries; ++j) {
    const double* const re = panel + j * Reals * kPanelRows;
    for (Index i = 0; i < kPanelRows; ++i)
      sizes[j * kPanelRows + i] =
          size_of<Reals>(re[i], re[i + (Reals - 1) * kPanelRows], factors[j], are_lost[i]);
  }
}

// Of C⁻¹·x. Returns the unit of their products with a panel's.
template <Index Reals>
FARSOLVE_VECTORIZED double measure_column(const double* x, const double* factors, Index entries,
                                          float* __restrict sizes, std::int64_t& is_lost) {
  std::int64_t largest = 0, lost = 0;
  for (Index j = 0; j < entries; ++j) {
    const double size = std::abs(x[Reals * j]) + (Reals == 1 ? 0 : std::abs(x[Reals * j + 1]));
    largest = std::max(largest, magnitude_bits(size * factors[j]));
  }
  const int exponent = std::clamp(int(largest >> 52) - 1023, -400, 400);
  const double scale = power_of_two(kFloatExponent - exponent);
  for (Index j = 0; j < entries; ++j)
    sizes[j] = size_of<Reals>(x[Reals * j], x[Reals * j + Reals - 1], factors[j] * scale, lost);
  is_lost |= lost;
  return power_of_two(exponent - 2 * kFloatExponent);
}

// For a complex row, read as a real one: the columns that give the real and the imaginary part.
FARSOLVE_VECTORIZED void split_column(const double* x, Index entries, double* __restrict re,
                                      double* __restrict im) {
  for (Index j = 0; j < 2 * entries; j += 2)
    re[j] = x[j], re[j + 1] = -x[j + 1], im[j] = x[j + 1], im[j + 1] = x[j];
}

template <Entry E, int Bytes>
class WideProduct {
 public:
  WideProduct(std::span<const int> col_exponents, std::span<const StoredRow<E>> rows,
              std::span<const E* const> columns, bool only_signed)
      : col_exponents_(col_exponents),
        columns_(columns),
        only_signed_(only_signed),
        panels_(ceil_div(std::ssize(rows), kPanelRows)) {
    for (Index i = 0; i < panels_ * kPanelRows; ++i) {
      const StoredRow<E>& row = rows[std::min(i, std::ssize(rows) - 1)];
      rows_.push_back(reinterpret_cast<const double*>(row.entries));
      scales_.push_back(power_of_two(row.exponent));
    }
  }

  OutOfRange run(View<RoundedSums<E>> out) {
    const Index n = std::ssize(col_exponents_), tiles = ceil_div(width_, kTileColumns);
    for (Index first = 0; first < n; first += kRun / kReals) {
      const Index entries = std::min(kRun / kReals, n - first);
      pack_rows(first, entries);
      for (Index tile = 0; tile < tiles; ++tile)
        multiply_columns(first, entries, width_ / 2 * tile / tiles * 2, width_ / 2 * (tile + 1) / tiles * 2);
    }
    for (Index k = 0; k < out.cols; ++k) {
      for (Index i = 0; i < out.rows; ++i) {
        const auto part = [&](Index p) {
          const Index place = (k * kReals + p) * kPanelRows + i % kPanelRows;
          return sums_(place, i / kPanelRows) + remainders_(place, i / kPanelRows);
        };
        if constexpr (kReals == 1) out(i, k).with_signs = part(0);
        if constexpr (kReals == 2) out(i, k).with_signs = {part(0), part(1)};
        out(i, k).absolute =
            absolute_(k * kPanelRows + i % kPanelRows, i / kPanelRows) * (1 - kAbsoluteSumSlack / 2);
      }
    }
    OutOfRange lost;
    for (Index i = 0; i < out.rows; ++i) lost.rows.push_back(lost_rows_[i] < 0);
    for (Index k = 0; k < out.cols; ++k) lost.columns.push_back(lost_columns_[k] < 0);
    return lost;
  }

 private:
  static constexpr Index kReals = kRealsIn<E>;

  void pack_rows(Index first, Index entries) {
    for (Index j = 0; j < entries; ++j) {
      row_factors_[j] = power_of_two(col_exponents_[first + j] + kFloatExponent);
      column_factors_[j] = power_of_two(-col_exponents_[first + j]);
    }
    for (Index p = 0; p < panels_; ++p) {
      turn_rows(&rows_[p * kPanelRows], &scales_[p * kPanelRows], first * kReals, entries * kReals,
                packed_.column(p));
      if (only_signed_) continue;
      measure_panel<kReals>(packed_.column(p), row_factors_, entries, sizes_.column(p),
                            &lost_rows_[p * kPanelRows]);
    }
  }

  void multiply_columns(Index first, Index entries, Index left, Index right) {
    const Index cols = right - left;
    const double* parts[kTileColumns * kReals];
    const float* sizes[kTileColumns];
    double units[kTileColumns] = {};
    for (Index k = 0; k < cols; ++k) {
      const auto* x =
          reinterpret_cast<const double*>(columns_[std::min(left + k, std::ssize(columns_) - 1)] + first);
      if (!only_signed_)
        units[k] =
            measure_column<kReals>(x, column_factors_, entries, x_sizes_.column(k), lost_columns_[left + k]);
      for (Index j = 0; j < kRun; j += 8) __builtin_prefetch(x + kRun + j, 0, 2);
      sizes[k] = x_sizes_.column(k);
      if (kReals == 2) split_column(x, entries, x_parts_.column(2 * k), x_parts_.column(2 * k + 1));
      for (Index p = 0; p < kReals; ++p) parts[k * kReals + p] = kReals == 1 ? x : x_parts_.column(2 * k + p);
    }
    alignas(64) double products[kTileColumns * kReals * kPanelRows];
    alignas(64) float size_products[kTileColumns * kPanelRows];
    for (Index p = 0, place = left * kPanelRows; p < panels_; ++p) {
      multiply_panel<double, Bytes>(packed_.column(p), parts, cols * kReals, entries * kReals, products);
      add_exactly(products, cols * kReals * kPanelRows, &sums_(place * kReals, p),
                  &remainders_(place * kReals, p));
    }
    for (Index p = 0, place = left * kPanelRows; !only_signed_ && p < panels_; ++p) {
      multiply_panel<float, Bytes>(sizes_.column(p), sizes, cols, entries, size_products);
      add_multiples(size_products, units, cols, &absolute_(place, p));
    }
  }

  const std::span<const int> col_exponents_;
  const std::span<const E* const> columns_;
  const bool only_signed_;
  const Index panels_, width_ = round_up(std::ssize(columns_), 2);  // both padded with their last
  std::vector<const double*> rows_;
  std::vector<double> scales_;
  double row_factors_[kRun], column_factors_[kRun];
  // A column of these for each panel.
  const Matrix<double> packed_{kRun * kPanelRows, panels_};
  const Matrix<float> sizes_{kRun * kPanelRows, panels_};
  const Matrix<double> sums_ = Matrix<double>::zeros(width_ * kReals * kPanelRows, panels_),
                       remainders_ = Matrix<double>::zeros(width_ * kReals * kPanelRows, panels_),
                       absolute_ = Matrix<double>::zeros(width_ * kPanelRows, panels_);
  const Matrix<double> x_parts_{kRun + 8, kTileColumns* kReals};
  const Matrix<float> x_sizes_{kRun + 16, kTileColumns};
  std::vector<std::int64_t> lost_rows_ = std::vector<std::int64_t>(panels_ * kPanelRows),
                            lost_columns_ = std::vector<std::int64_t>(width_);
};

}  // namespace

template <Entry E>
OutOfRange multiply_wide(std::span<const int> col_exponents, std::span<const StoredRow<E>> rows,
                         std::span<const E* const> columns, View<RoundedSums<E>> sums, bool only_signed) {
  return avx512_kernels() ? WideProduct<E, 64>(col_exponents, rows, columns, only_signed).run(sums)
                          : WideProduct<E, 32>(col_exponents, rows, columns, only_signed).run(sums);
}

#define INSTANTIATE(E)                                                                      \
  template OutOfRange multiply_wide<E>(std::span<const int>, std::span<const StoredRow<E>>, \
                                       std::span<const E* const>, View<RoundedSums<E>>, bool);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
