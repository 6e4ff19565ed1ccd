#include "codec/low_rank/products.hpp"

#include <algorithm>
#include <cstring>

#include "core/vectorize.hpp"

namespace farsolve::codec {
namespace {

// So many of x's columns from `first` on, as rows of that width. Zeros stand for those that it lacks.
template <Index kWidth>
void pack(Operand x, Index first, double* __restrict to) {
  const Index count = std::min(kWidth, x.cols - first);
  for (Index t = 0; t < x.rows; ++t, to += kWidth) {
    if (count == kWidth && x.col_stride == 1) {
      std::memcpy(to, x.data + t * x.row_stride + first, kWidth * sizeof(double));
      continue;
    }
    const double* const from = x.data + t * x.row_stride + first * x.col_stride;
#pragma GCC unroll 8
    for (Index j = 0; j < count; ++j) to[j] = from[j * x.col_stride];
    std::fill(to + count, to + kWidth, 0);
  }
}

FARSOLVE_VECTORIZED void deliver(const double* __restrict patch, Index rows, bool subtracts,
                                 double* __restrict to, Index stride) {
  for (Index r = 0; r < rows; ++r, patch += kRun, to += stride) {
    for (Index j = 0; j < kRun; ++j) to[j] = subtracts ? to[j] - patch[j] : patch[j];
  }
}

}  // namespace

// One run of b's columns stays in the cache while all of a passes it.
void Products::product(Operand a, Operand b, Tile c, bool subtracts) {
  const Index depth = a.cols;
  double *const u = packed_a_.reserve(round_up(a.rows, kPanelRows) * depth), *const v = packed_b_.reserve(
                                                                                 depth * kRun);
  for (Index i = 0; i < a.rows; i += kPanelRows) pack<kPanelRows>(transposed(a), i, u + i * depth);
  for (Index j = 0; j < b.cols; j += kRun) {
    pack<kRun>(b, j, v);
    for (Index i = 0; i < a.rows; i += kPanelRows) {
      alignas(64) double patch[kPanelRows * kRun];
      kernels_.multiply(depth, u + i * depth, v, kRun, patch);
      deliver(patch, std::min(kPanelRows, a.rows - i), subtracts, c[i] + j, c.stride);
    }
  }
}

}  // namespace farsolve::codec
