#pragma once

#include <string>
#include <vector>

#include "core/api/dtype.hpp"

// A patch makes a matrix from another, its base: first A[I, :] = R, and then A[:, J] = C. Indices past the
// base's order append. A chain of patches begins at a stored matrix, the root.
namespace farsolve {

inline constexpr Index kMostPatchIndices = 100'000, kMostPatchParts = 100'000;
// Of one matrix, that no later ones have wholly overwritten.
inline constexpr Index kMostPatches = 256;

// I and J, in any order.
struct PatchIndices {
  std::vector<Index> rows, cols;
};

// These fail with invalid unless such a patch can make a matrix of order n from one of order base_n.
Status check_patch_counts(Index rows, Index cols, Index base_n, Index n);
Status check_patch(const PatchIndices& indices, Index base_n, Index n);
Status check_patch_dtype(Dtype of_patch, Dtype of_base);

// How a patch is cut into parts: whole rows of R, and then whole rows of C.
struct PatchParts {
  // R or C.
  struct Side {
    const char* name;
    Index height, width, rows_per_part, first_part;

    Index end_part() const { return first_part + (width == 0 ? 0 : ceil_div(height, rows_per_part)); }
    Index part_of(Index row) const { return first_part + row / rows_per_part; }
    Index first_row(Index part) const { return std::min(height, (part - first_part) * rows_per_part); }
    Index rows_in(Index part) const { return first_row(part + 1) - first_row(part); }
  };

  Index n = 0;
  Dtype dtype = pb::FLOAT64;
  Index rows = 0, cols = 0;

  Side of_rows() const;
  Side of_cols() const;
  Side side_of(Index part) const { return part < of_rows().end_part() ? of_rows() : of_cols(); }
  Index count() const { return of_cols().end_part(); }
  Bytes size(Index part) const {
    return side_of(part).rows_in(part) * side_of(part).width * entry_bytes(dtype);
  }
  Bytes total_size() const { return (rows + cols) * n * entry_bytes(dtype); }
};

}  // namespace farsolve
