#pragma once

#include <algorithm>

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

template <Index kParts>
FARSOLVE_TARGET void add_all(Index rank, const double* weights, const double* basis, Index stride,
                             Index padded, double* x) {
  constexpr Index kTerms = 16;  // each is read from end to end, and the processor fetches so many ahead
  Vector signs;
  for (Index lane = 0; lane < kLanes; ++lane) signs[lane] = lane % 2 == 0 ? -1 : 1;
  for (Index first = 0; first < rank; first += kTerms) {
    for (Index j = 0; j < padded; j += kVectorsInPatch * kLanes) {
      Vector sums[kBundle * kVectorsInPatch];
      const auto place_of = [=](Index k) {
        return x + k / kVectorsInPatch * stride + j + k % kVectorsInPatch * kLanes;
      };
#pragma GCC unroll 16
      for (Index k = 0; k < kBundle * kVectorsInPatch; ++k) sums[k] = load<Vector>(place_of(k));
      for (Index l = first; l < std::min(rank, first + kTerms); ++l) {
        Vector term[kVectorsInPatch];
#pragma GCC unroll 4
        for (Index c = 0; c < kVectorsInPatch; ++c)
          term[c] = load<Vector>(basis + l * stride + j + c * kLanes);
#pragma GCC unroll 2
        for (Index part = 0; part < kParts; ++part) {
#pragma GCC unroll 4
          for (Index c = 0; c < part * kVectorsInPatch; ++c)
            term[c] = signs * swap_pairs(term[c]);  // times i
#pragma GCC unroll 16
          for (Index k = 0; k < kBundle * kVectorsInPatch; ++k)
            sums[k] = fused(everywhere(weights[(l * kBundle + k / kVectorsInPatch) * kParts + part]),
                            term[k % kVectorsInPatch], sums[k]);
        }
      }
#pragma GCC unroll 16
      for (Index k = 0; k < kBundle * kVectorsInPatch; ++k) store(place_of(k), sums[k]);
    }
  }
}

void add_to_bundle(Index rank, Index parts, const double* weights, const double* basis, Index stride,
                   Index padded, double* x) {
  (parts == 1 ? add_all<1> : add_all<2>)(rank, weights, basis, stride, padded, x);
}

}  // namespace
}  // namespace farsolve::codec
