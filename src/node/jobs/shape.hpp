#pragma once

#include "core/api/parts.hpp"
#include "core/api/patched_matrix.hpp"
#include "core/error.hpp"
#include "farsolve/job.pb.h"

namespace farsolve::node {

struct Shape {
  Index n = 0;
  Index rhs_count = 1;
  Dtype dtype = pb::FLOAT64;  // of b and x
  Dtype matrix_dtype = dtype;
  bool has_scales = false;               // they follow b, as n more entries
  Bytes model_size = 0;                  // of its file, if the matrix is computed
  Index patch_rows = 0, patch_cols = 0;  // that it lays over another job's matrix

  bool operator==(const Shape&) const = default;
  MatrixParts parts() const { return {n, matrix_dtype}; }
  bool has_patch() const { return patch_rows != 0 || patch_cols != 0; }
  PatchParts patch() const { return {n, matrix_dtype, patch_rows, patch_cols}; }
  // For load cases on a stored matrix.
  Shape with_matrix(Dtype stored) const {
    return {n, rhs_count, common_dtype(dtype, stored), stored, has_scales, 0, patch_rows, patch_cols};
  }
  Bytes matrix_size() const;  // dense, and the next on disk: see store/space/sizes.hpp
  Bytes stored_size() const;
  Bytes rhs_size() const;  // with the scales
};

Shape shape_of(const pb::Job& job);
// Of one copy of its matrix, which may be coded.
Bytes stored_size_of(const pb::Job& job);
// All of it but the dtype of the matrix.
void set_shape(pb::Job& job, const Shape& shape);

// Fails with invalid if no cluster could take it.
Status check_shape(const Shape& shape);

}  // namespace farsolve::node
