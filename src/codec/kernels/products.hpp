#pragma once

#include "codec/kernels/vectors.hpp"

// The floating-point kernels.
namespace farsolve::codec {
namespace {

FARSOLVE_TARGET void multiply(Index depth, const double* u, const double* v, Index padded, double* p) {
  for (Index j = 0; j < padded; j += kVectorsInPatch * kLanes) {
    const double* const columns = v + j / kRun * kRun * depth + j % kRun;
    Vector sums[kPanelRows][kVectorsInPatch] = {};
    for (Index t = depth - 1; t >= 0; --t) {
#pragma GCC unroll 8
      for (Index r = 0; r < kPanelRows; ++r) {
#pragma GCC unroll 8
        for (Index c = 0; c < kVectorsInPatch; ++c)
          sums[r][c] = fused(everywhere(u[t * kPanelRows + r]), load<Vector>(columns + t * kRun + c * kLanes),
                             sums[r][c]);
      }
    }
#pragma GCC unroll 8
    for (Index r = 0; r < kPanelRows; ++r) {
#pragma GCC unroll 8
      for (Index c = 0; c < kVectorsInPatch; ++c) store(p + r * padded + j + c * kLanes, sums[r][c]);
    }
  }
}

// The largest terms go first, so that rounding errors shrink with what is left.
template <Index kParts, Index kVectors>
FARSOLVE_INLINE void subtract_patch(Index rank, const double* weights, const double* basis, Index stride,
                                    double* x) {
  Vector rest[kVectors], signs;
  for (Index lane = 0; lane < kLanes; ++lane) signs[lane] = lane % 2 == 0 ? 1 : -1;
#pragma GCC unroll 8
  for (Index c = 0; c < kVectors; ++c) rest[c] = load<Vector>(x + c * kLanes);
  for (Index l = 0; l < rank; ++l) {
#pragma GCC unroll 8
    for (Index c = 0; c < kVectors; ++c) {
      const Vector term = load<Vector>(basis + l * stride + c * kLanes);
      rest[c] = fused(everywhere(-weights[l * kParts]), term, rest[c]);
      if constexpr (kParts == 2) rest[c] = fused(signs * weights[2 * l + 1], swap_pairs(term), rest[c]);
    }
  }
#pragma GCC unroll 8
  for (Index c = 0; c < kVectors; ++c) store(x + c * kLanes, rest[c]);
}

template <Index kParts>
FARSOLVE_TARGET void subtract_all(Index rank, const double* weights, const double* basis, Index stride,
                                  Index padded, double* x) {
  Index j = 0;
  for (; j + 8 * kLanes <= padded; j += 8 * kLanes)
    subtract_patch<kParts, 8>(rank, weights, basis + j, stride, x + j);
  if (j < padded) subtract_patch<kParts, 4>(rank, weights, basis + j, stride, x + j);
}

void subtract(Index rank, Index parts, const double* weights, const double* basis, Index stride, Index padded,
              double* x) {
  (parts == 1 ? subtract_all<1> : subtract_all<2>)(rank, weights, basis, stride, padded, x);
}

}  // namespace
}  // namespace farsolve::codec
