#pragma once

#include <algorithm>
#include <span>
#include <string_view>

#include "core/error.hpp"
#include "core/units.hpp"

namespace farsolve {

inline constexpr Bytes kNumberBytes = sizeof(double);
inline constexpr Bytes kMaxPartBytes = 16 * kMiB;
// The largest n of which one row is still one part.
inline constexpr Index kMaxOrder = kMaxPartBytes / kNumberBytes;

// How an n x n matrix is cut into parts of whole rows. It depends on n alone, so that equal matrices have
// equal digests. Parts are short, and many even for a small n, because they are what is dealt to the sites.
struct MatrixParts {
  Index n;

  Index rows_per_part() const { return std::clamp<Index>(std::min(kMaxOrder / n, n / 32), 1, 64); }
  Index count() const { return ceil_div(n, rows_per_part()); }
  Index first_row(Index part) const { return std::min(n, part * rows_per_part()); }
  Index rows(Index part) const { return first_row(part + 1) - first_row(part); }
  Bytes size(Index part) const { return rows(part) * n * kNumberBytes; }
};

// Fails with the row and column of the first NaN or infinity. `numbers` are entries of the array `name`,
// which has `cols` columns, from entry number `first` on, row after row.
Status check_finite(std::string_view name, Index cols, Index first, std::span<const double> numbers);

}  // namespace farsolve
