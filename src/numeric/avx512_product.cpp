#include "numeric/blocked_product.hpp"
#include "numeric/strips.hpp"
#include "numeric/subnormals.hpp"

namespace farsolve::numeric::avx512 {
namespace {

// A's runs are strips. B's hold a vector from each column in turn, so that packing is only copying.
template <class T>
struct VectorUnit {
  static constexpr Index kHeight = avx512::kHeight<T>, kWidth = avx512::kWidth, kGrain = kLanes<T>;
  static constexpr Bytes kBlockBytes = kResidentBytes;

  static void pack_left(View<const T> a, View<T> runs) { Strips<T>{runs}.pack(a); }

  FARSOLVE_AVX512 static void pack_right(View<const T> b, T* run) {
    for (Index j = 0; j < kWidth; ++j) {
      const Index rows = j < b.cols ? b.rows : 0;
      for (Index k = 0; k < b.rows; k += kGrain)
        store(run + k * kWidth + j * kGrain, load(&b(k, j), rows - k));
    }
  }

  FARSOLVE_AVX512 static void subtract(View<T> c, View<T> left, const T* right, Index depth,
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
  FARSOLVE_AVX512 [[gnu::noinline]] static void subtract_patch(View<T> c, const T* left, Index depth,
                                                               const T* right, Prefetcher::Cursor& cursor) {
    Prefetcher::Cursor ahead = cursor;
    Patch<T, Vectors> patch;
    for (Index k = 0; k < depth; k += kDepthGrain) {
      const Index lane = k & (kGrain - 1);
      patch.add_product({left + k * kHeight, kHeight, kDepthGrain, kHeight},
                        {right + (k - lane) * kWidth + lane, 1, kGrain}, ahead);
    }
    cursor = ahead;
    patch.subtract_from(c);
  }
};

}  // namespace

bool available() {
#ifdef __x86_64__
  __builtin_cpu_init();
  return __builtin_cpu_supports("avx512f") && __builtin_cpu_supports("avx512dq");
#else
  return false;
#endif
}

template <std::floating_point T>
void subtract_product(View<T> c, In<T> a, In<T> b) {
  [[maybe_unused]] const SubnormalMode<T> mode{};
  BlockedProduct<T, VectorUnit<T>>::subtract(c, a, b);
}

template void subtract_product<float>(View<float>, In<float>, In<float>);
template void subtract_product<double>(View<double>, In<double>, In<double>);

}  // namespace farsolve::numeric::avx512
