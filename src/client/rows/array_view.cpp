#include "client/rows/array_view.hpp"

#include <cstring>

#include "core/vectorize.hpp"

namespace farsolve::client {
namespace {

// A strip this wide is read down its columns and written along its rows without leaving the cache.
constexpr Index kStripWidth = 16, kSquaresAcross = 16;

template <Index kWidth>
void pack_strided(const ArrayView& view, double* out, Index row_length) {
  for (Index first = 0; first < view.cols; first += kStripWidth) {
    const Index count = std::min(kStripWidth, view.cols - first), step = view.col_stride * kWidth;
    for (Index i = 0; i < view.rows; ++i) {
      const double* from = view.at(i, first);
      double* to = out + (i * row_length + first) * kWidth;
      for (Index j = 0; j < count; ++j) std::memcpy(to + j * kWidth, from + j * step, kWidth * kNumberBytes);
    }
  }
}

// Of real columns, in squares of four by four. Both counts are multiples of that.
FARSOLVE_VECTORIZED void transpose(const double* from, Index column_length, Index rows, Index cols,
                                   double* to, Index row_length) {
  using Four = std::uint64_t __attribute__((vector_size(32), aligned(8), may_alias));
  for (Index first = 0; first < cols; first += kSquaresAcross * 4) {
    for (Index i = 0; i < rows; i += 4) {
      for (Index j = first; j < std::min(cols, first + kSquaresAcross * 4); j += 4) {
        const auto column = [&](Index k) { return (const Four*)(from + (j + k) * column_length + i); };
        const auto row = [&](Index k) { return (Four*)(to + (i + k) * row_length + j); };
        for (Index k = 4; k < 8 && j % 8 == 0 && i + 4 < rows; ++k) __builtin_prefetch(row(k), 1);
        const Four ab_even = __builtin_shufflevector(*column(0), *column(1), 0, 4, 2, 6),
                   ab_odd = __builtin_shufflevector(*column(0), *column(1), 1, 5, 3, 7),
                   cd_even = __builtin_shufflevector(*column(2), *column(3), 0, 4, 2, 6),
                   cd_odd = __builtin_shufflevector(*column(2), *column(3), 1, 5, 3, 7);
        *row(0) = __builtin_shufflevector(ab_even, cd_even, 0, 1, 4, 5);
        *row(1) = __builtin_shufflevector(ab_odd, cd_odd, 0, 1, 4, 5);
        *row(2) = __builtin_shufflevector(ab_even, cd_even, 2, 3, 6, 7);
        *row(3) = __builtin_shufflevector(ab_odd, cd_odd, 2, 3, 6, 7);
      }
    }
  }
}

}  // namespace

void ArrayView::pack(double* out, Index row_length) const {
  const Index width = numbers_per_entry(dtype);
  if (col_stride == 1) {
    for (Index i = 0; i < rows; ++i) std::copy_n(at(i, 0), cols * width, out + i * row_length * width);
  } else if (width == 2) {
    pack_strided<2>(*this, out, row_length);
  } else {
    const Index down = row_stride == 1 ? rows - rows % 4 : 0, across = cols - cols % 4;
    transpose(data, col_stride, down, across, out, row_length);
    if (across < cols)
      pack_strided<1>(some_rows(0, down).some_columns(across, cols - across), out + across, row_length);
    if (down < rows) pack_strided<1>(some_rows(down, rows - down), out + down * row_length, row_length);
  }
}

std::optional<ArrayView::Number> ArrayView::first_not_finite() const {
  const bool by_columns = row_stride == 1 && col_stride != 1;
  const ArrayView lines = by_columns ? transposed() : *this;
  const Index width = numbers_per_entry(dtype), run = lines.col_stride == 1 ? lines.cols : 1;
  for (Index i = 0; i < lines.rows; ++i) {
    for (Index j = 0; j < lines.cols; j += run) {
      const std::span<const double> numbers(lines.at(i, j), run * width);
      const std::optional<Index> bad = farsolve::first_not_finite(numbers);
      if (!bad) continue;
      const Index along = j + *bad / width;
      return Number{numbers[*bad], by_columns ? along : i, by_columns ? i : along};
    }
  }
  return {};
}

}  // namespace farsolve::client
