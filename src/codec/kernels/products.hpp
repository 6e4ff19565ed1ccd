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

// A few terms at once, each read from end to end, which the processor fetches ahead.
template <Index kParts, Index kTerms>
FARSOLVE_INLINE void subtract_terms(const double* weights, const double* basis, Index stride, Index padded,
                                    double* x) {
  Vector real[kTerms], imaginary[kTerms], signs;
  for (Index lane = 0; lane < kLanes; ++lane) signs[lane] = lane % 2 == 0 ? 1 : -1;
#pragma GCC unroll 8
  for (Index l = 0; l < kTerms; ++l)
    real[l] = everywhere(-weights[l * kParts]), imaginary[l] = signs * weights[(l + 1) * kParts - 1];
  for (Index j = 0; j < padded; j += kLanes) {
    Vector rest = load<Vector>(x + j);
#pragma GCC unroll 8
    for (Index l = 0; l < kTerms; ++l) {
      const Vector term = load<Vector>(basis + l * stride + j);
      rest = fused(real[l], term, rest);
      if constexpr (kParts == 2) rest = fused(imaginary[l], swap_pairs(term), rest);
    }
    store(x + j, rest);
  }
}

// The largest terms go first, so that rounding errors shrink with what is left.
template <Index kParts>
FARSOLVE_TARGET void subtract_all(Index rank, const double* weights, const double* basis, Index stride,
                                  Index padded, double* x) {
  constexpr Index kTerms = 4;
  Index l = 0;
  for (; l + kTerms <= rank; l += kTerms)
    subtract_terms<kParts, kTerms>(weights + l * kParts, basis + l * stride, stride, padded, x);
  for (; l < rank; ++l)
    subtract_terms<kParts, 1>(weights + l * kParts, basis + l * stride, stride, padded, x);
}

void subtract(Index rank, Index parts, const double* weights, const double* basis, Index stride, Index padded,
              double* x) {
  (parts == 1 ? subtract_all<1> : subtract_all<2>)(rank, weights, basis, stride, padded, x);
}

}  // namespace
}  // namespace farsolve::codec
