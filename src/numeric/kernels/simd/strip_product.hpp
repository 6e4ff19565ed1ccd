#pragma once

#include "numeric/kernels/blocked_product.hpp"
#include "numeric/kernels/simd/strips.hpp"
#include "numeric/kernels/subnormals.hpp"

namespace farsolve::numeric {
namespace {

// A's runs are strips. B's hold a cache line from each column in turn, so that packing is only copying.
template <class T>
struct VectorUnit {
  static constexpr Index kHeight = numeric::kHeight<T>, kWidth = numeric::kWidth;
  // It decides where the depth is cut, so it is the same for every instruction set.
  static constexpr Index kGrain = kCacheLine / sizeof(T);
  static constexpr Bytes kBlockBytes = kResidentBytes;

  // One of B, as a patch reads it.
  struct Run {
    static constexpr Index down = 1, across = kGrain;
    const T* data;

    const T* at(Index k, Index j) const {
      return data + (k & -kGrain) * kWidth + j * across + (k & (kGrain - 1));
    }
  };

  static void pack_left(View<const T> a, View<T> runs) { Strips<T>{runs}.pack(a); }

  FARSOLVE_TARGET static void pack_right(View<const T> b, T* run) {
    for (Index j = 0; j < kWidth; ++j) {
      const Index rows = j < b.cols ? b.rows : 0;
      for (Index k = 0; k < b.rows; k += kGrain) {
        FARSOLVE_UNROLLED for (Index v = 0; v < kGrain; v += kLanes<T>) {
          store(run + k * kWidth + j * kGrain + v, load(&b(k + v, j), rows - k - v));
        }
      }
    }
  }

  FARSOLVE_TARGET static void subtract(View<T> c, View<T> left, const T* right, Index depth,
                                       const Prefetcher& next) {
    Prefetcher::Cursor ahead = next.start();
    for (Index i = 0; i < c.rows; i += kHeight) {
      const T* const strip = left.column(i / kHeight);
      const View<T> rest = c.row_range(i, c.rows);
      const Index vectors = ceil_div(rest.rows, kLanes<T>);
      if (vectors == 1) subtract_patch<1>(rest, strip, depth, right, ahead);
      if (vectors == 2) subtract_patch<2>(rest, strip, depth, right, ahead);
      if (vectors >= 3) subtract_patch<3>(rest, strip, depth, right, ahead);
    }
  }

  // Inlined, it would have GCC spill the patch.
  template <int Vectors>
  FARSOLVE_TARGET [[gnu::noinline]] static void subtract_patch(View<T> c, const T* left, Index depth,
                                                               const T* right, Prefetcher::Cursor& cursor) {
    Prefetcher::Cursor ahead = cursor;
    const Patch<T, Vectors> patch({left, kHeight, depth, kHeight}, Run{right}, ahead);
    cursor = ahead;
    patch.subtract_from(c);
  }
};

template <class T>
void multiply(View<T> c, View<const T> a, View<const T> b) {
  [[maybe_unused]] const SubnormalMode<T> mode{};
  BlockedProduct<T, VectorUnit<T>>::subtract(c, a, b);
}

}  // namespace
}  // namespace farsolve::numeric
