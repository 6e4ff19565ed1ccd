#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "core/api/dtype.hpp"
#include "core/digest.hpp"

namespace farsolve {

inline constexpr Bytes kMaxPartBytes = 16 * kMiB;
// The largest n of which one real row is still one part.
inline constexpr Index kMaxOrder = kMaxPartBytes / kNumberBytes;

// How an n x n matrix is cut into parts of whole rows. It depends on n and the dtype alone, so that equal
// matrices have equal digests. Parts are short, and many even for a small n, because they are what is dealt
// to the sites.
struct MatrixParts {
  Index n;
  Dtype dtype = pb::FLOAT64;

  Bytes row_size() const { return n * entry_bytes(dtype); }
  Index rows_per_part() const {
    return std::clamp<Index>(std::min(kMaxPartBytes / row_size(), n / 32), 1, 64);
  }
  Index count() const { return ceil_div(n, rows_per_part()); }
  Index first_row(Index part) const { return std::min(n, part * rows_per_part()); }
  Index rows(Index part) const { return first_row(part + 1) - first_row(part); }
  Bytes size(Index part) const { return rows(part) * row_size(); }
};

// Of the parts, from a manifest, which has them end to end.
std::vector<Digest> digests_in(std::string_view manifest);
// Numbers of parts, rows or columns, such as "0-3, 7, 9-10". A long list is cut short.
std::string as_ranges(const std::vector<Index>& sorted);

// The place of the first NaN or infinity, if there is one.
std::optional<Index> first_not_finite(std::span<const double> numbers);
Error not_finite(std::string_view name, double number, Index row, Index column);

// Fails with the row and column of the first NaN or infinity. `numbers` are entries of the array `name`,
// which has `cols` columns, from entry number `first` on, row after row.
Status check_finite(std::string_view name, Index cols, Index first, std::span<const double> numbers,
                    Dtype dtype);

}  // namespace farsolve
