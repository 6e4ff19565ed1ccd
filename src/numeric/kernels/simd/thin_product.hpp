// Products in which a dimension is only a few vectors long. Packing would cost more than the arithmetic, so
// both factors are read where they lie. Each entry is summed in the order of the depth, and so rounds alike
// with every instruction set.
#pragma once

#include "numeric/kernels/simd/strips.hpp"
#include "numeric/kernels/subnormals.hpp"

namespace farsolve::numeric {
namespace {

template <class T>
struct ThinProduct {
  View<T> c;
  View<const T> a, b;
  Accumulation how;

  // The first rows of C, and its columns from `first` on, as long as there are `Cols` more.
  template <int Vectors, int Cols>
  FARSOLVE_TARGET [[gnu::noinline]] Index patches(Index top, Index first) const {
    constexpr Index kLast = (Vectors - 1) * kLanes<T>;
    const View<T> to = c.row_range(top, c.rows);
    const View<const T> left = a.row_range(top, a.rows), right = b;
    const Index in_last = std::min(to.rows - kLast, kLanes<T>);
    const T sign = how == Accumulation::set ? 1 : -1;
    const bool keeps = how == Accumulation::subtract;
    for (; first + Cols <= to.cols; first += Cols) {
      Vector<T> sums[Cols][Vectors] = {};
      for (Index k = 0; k < left.cols; ++k) {
        Vector<T> x[Vectors];
        FARSOLVE_UNROLLED for (Index v = 0; v < Vectors - 1; ++v) x[v] = load(&left(v * kLanes<T>, k));
        x[Vectors - 1] = load_first(&left(kLast, k), in_last);
        FARSOLVE_UNROLLED for (Index j = 0; j < Cols; ++j) {
          FARSOLVE_UNROLLED for (Index v = 0; v < Vectors; ++v)
              multiply_add<T>(sums[j][v], x[v], right(k, first + j));
        }
      }
      FARSOLVE_UNROLLED for (Index j = 0; j < Cols; ++j) {
        FARSOLVE_UNROLLED for (Index v = 0; v < Vectors; ++v) {
          T* const place = &to(v * kLanes<T>, first + j);
          const Index count = v < Vectors - 1 ? kLanes<T> : in_last;
          store_first(place, count, keeps ? load_first(place, count) - sums[j][v] : sums[j][v] * sign);
        }
      }
    }
    return first;
  }

  template <int Vectors>
  void strip(Index top) const {
    Index done = 0;
    if (c.cols >= kColumnsInRegisters) done = patches<Vectors, kColumnsInRegisters>(top, done);
    if (c.cols - done >= 4) done = patches<Vectors, 4>(top, done);
    if (c.cols - done == 3) patches<Vectors, 3>(top, done);
    if (c.cols - done == 2) patches<Vectors, 2>(top, done);
    if (c.cols - done == 1) patches<Vectors, 1>(top, done);
  }
};

template <class T>
void multiply_thin(View<T> c, Accumulation how, View<const T> a, View<const T> b) {
  [[maybe_unused]] const SubnormalMode<T> mode{};
  const ThinProduct<T> product{c, a, b, how};
  for (Index top = 0; top < c.rows; top += kHeight<T>) {
    const Index vectors = ceil_div(c.rows - top, kLanes<T>);
    if (vectors == 1) product.template strip<1>(top);
    if (vectors == 2) product.template strip<2>(top);
    if (vectors >= 3) product.template strip<3>(top);
  }
}

}  // namespace
}  // namespace farsolve::numeric
