#include "core/api/patch.hpp"

#include "core/api/parts.hpp"
#include "core/validation.hpp"

namespace farsolve {
namespace {

constexpr Bytes kUsualPartBytes = 8 * kMiB;

PatchParts::Side side(const char* name, Index height, Index width, Dtype dtype, Index first_part) {
  const Bytes row_size = std::max<Index>(1, width) * entry_bytes(dtype);
  return {name, height, width, std::max<Index>(1, kUsualPartBytes / row_size), first_part};
}

Status check_indices(std::vector<Index> indices, std::string_view what, Index base_n, Index n) {
  std::ranges::sort(indices);
  if (!all_below(indices, n)) {
    return error(Code::invalid, "the patch names {} {}, and b has {} rows; indices count from 0 to {}", what,
                 indices.front() < 0 ? indices.front() : indices.back(), n, n - 1);
  }
  if (const auto twice = std::ranges::adjacent_find(indices); twice != indices.end())
    return error(Code::invalid, "the patch names {} {} twice", what, *twice);
  for (Index appended = base_n; appended < n; ++appended) {
    if (std::ranges::binary_search(indices, appended)) continue;
    return error(Code::invalid,
                 "the patch leaves a gap: b has {} rows and the matrix has {}, so it must append every row "
                 "and every column from {} to {}, and it lacks {} {}",
                 n, base_n, base_n, n - 1, what, appended);
  }
  return {};
}

}  // namespace

Status check_patch_counts(Index rows, Index cols, Index base_n, Index n) {
  if (std::max(rows, cols) > kMostPatchIndices || rows + cols > kMostPatchIndices) {
    return error(Code::invalid, "the patch is too large: it may have {} rows and columns; send all of A",
                 kMostPatchIndices);
  }
  if (std::min(rows, cols) < 0 || std::max(rows, cols) > n)
    return error(Code::invalid, "a patch for n = {} cannot have {} rows and {} columns", n, rows, cols);
  if (is_below(n - base_n, std::min(rows, cols) + 1)) return {};
  return error(Code::invalid,
               "b has the wrong length: it has {} rows, the matrix has {}, and the patch can append {}", n,
               base_n, std::min(rows, cols));
}

Status check_patch(const PatchIndices& indices, Index base_n, Index n) {
  return capture([&] {
    if (n >= base_n) {
      check_indices(indices.rows, "row", base_n, n).value();
      check_indices(indices.cols, "column", base_n, n).value();
    }
    check_patch_counts(std::ssize(indices.rows), std::ssize(indices.cols), base_n, n).value();
  });
}

Status check_patch_dtype(Dtype of_patch, Dtype of_base) {
  if (common_dtype(of_patch, of_base) == of_base) return {};
  return error(Code::invalid, "the patch is complex, and the matrix is real; send all of A as complex");
}

PatchParts::Side PatchParts::of_rows() const { return side("R", rows, n, dtype, 0); }

PatchParts::Side PatchParts::of_cols() const { return side("C", n, cols, dtype, of_rows().end_part()); }

}  // namespace farsolve
