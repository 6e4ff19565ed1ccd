#include "client/rows/array_view.hpp"

#include <cstring>

namespace farsolve::client {
namespace {

// A strip this wide is read down its columns and written along its rows without leaving the cache.
constexpr Index kStripWidth = 16;

template <Index kWidth>
void pack_strided(const ArrayView& view, double* out) {
  for (Index first = 0; first < view.cols; first += kStripWidth) {
    const Index count = std::min(kStripWidth, view.cols - first), step = view.col_stride * kWidth;
    for (Index i = 0; i < view.rows; ++i) {
      const double* from = view.at(i, first);
      double* to = out + (i * view.cols + first) * kWidth;
      for (Index j = 0; j < count; ++j) std::memcpy(to + j * kWidth, from + j * step, kWidth * kNumberBytes);
    }
  }
}

}  // namespace

void ArrayView::pack(double* out) const {
  const Index width = numbers_per_entry(dtype);
  if (col_stride != 1) return width == 1 ? pack_strided<1>(*this, out) : pack_strided<2>(*this, out);
  for (Index i = 0; i < rows; ++i) std::copy_n(at(i, 0), cols * width, out + i * cols * width);
}

Status ArrayView::check_finite(const StridedRange& rows_of_a, const StridedRange& columns_of_a) const {
  const bool by_columns = row_stride == 1 && col_stride != 1;
  const ArrayView lines = by_columns ? transposed() : *this;
  const Index width = numbers_per_entry(dtype), run = lines.col_stride == 1 ? lines.cols : 1;
  for (Index i = 0; i < lines.rows; ++i) {
    for (Index j = 0; j < lines.cols; j += run) {
      const std::span<const double> numbers(lines.at(i, j), run * width);
      const std::optional<Index> bad = first_not_finite(numbers);
      if (!bad) continue;
      const Index along = j + *bad / width;
      return not_finite("A", numbers[*bad], rows_of_a[by_columns ? along : i],
                        columns_of_a[by_columns ? i : along]);
    }
  }
  return {};
}

}  // namespace farsolve::client
