#pragma once

#include <cstring>

#include "numeric/avx512.hpp"
#include "numeric/cache.hpp"

#ifdef __x86_64__
#include <immintrin.h>
#define FARSOLVE_AVX512 [[gnu::target("avx512f,avx512dq,fma")]]
#else
#define FARSOLVE_AVX512
#endif
#define FARSOLVE_AVX512_INLINE FARSOLVE_AVX512 [[gnu::always_inline]] inline
#define FARSOLVE_UNROLLED _Pragma("GCC unroll 8")

// What the AVX-512 kernels share. A strip is three vectors' worth of a matrix's rows, and a patch is eight
// columns of a strip: 24 of the 32 registers.
namespace farsolve::numeric::avx512 {

template <class T>
struct VectorOf {
  using Type [[gnu::vector_size(64)]] = T;
};
template <class T>
using Vector = typename VectorOf<T>::Type;

template <class T>
inline constexpr Index kLanes = 64 / sizeof(T);
inline constexpr int kVectors = 3;
template <class T>
inline constexpr Index kHeight = kLanes<T>* kVectors;

// What stays in the second-level cache while other data streams through it: half of the smallest such cache,
// or of a thread's share of a larger one.
inline constexpr Bytes kResidentBytes = 512 * kKiB;

template <class T>
FARSOLVE_AVX512_INLINE Vector<T> load(const T* from) {
  Vector<T> x;
  std::memcpy(&x, from, sizeof x);
  return x;
}

template <class T>
FARSOLVE_AVX512_INLINE void store(T* to, Vector<T> x) {
  std::memcpy(to, &x, sizeof x);
}

template <class T>
unsigned first_lanes(Index count) {
  return (1U << std::clamp<Index>(count, 0, kLanes<T>)) - 1;
}

// These touch only the first `count` lanes, which may be none or more than all. The others load as zeros.
template <class T>
FARSOLVE_AVX512_INLINE Vector<T> load(const T* from, Index count) {
#ifdef __x86_64__
  if constexpr (std::same_as<T, float>) return _mm512_maskz_loadu_ps(first_lanes<T>(count), from);
  if constexpr (std::same_as<T, double>) return _mm512_maskz_loadu_pd(first_lanes<T>(count), from);
#else
  Vector<T> x{};
  std::memcpy(&x, from, std::clamp<Index>(count, 0, kLanes<T>) * sizeof(T));
  return x;
#endif
}

template <class T>
FARSOLVE_AVX512_INLINE void store(T* to, Index count, Vector<T> x) {
#ifdef __x86_64__
  if constexpr (std::same_as<T, float>) _mm512_mask_storeu_ps(to, first_lanes<T>(count), x);
  if constexpr (std::same_as<T, double>) _mm512_mask_storeu_pd(to, first_lanes<T>(count), x);
#else
  std::memcpy(to, &x, std::clamp<Index>(count, 0, kLanes<T>) * sizeof(T));
#endif
}

// sum += x·y. Left to itself, GCC moves a patch from register to register and then spills it.
template <class T>
FARSOLVE_AVX512_INLINE void multiply_add(Vector<T>& sum, Vector<T> x, Vector<T> y) {
#ifdef __x86_64__
  if constexpr (std::same_as<T, float>) asm("vfmadd231ps %2, %1, %0" : "+v"(sum) : "v"(x), "v"(y));
  if constexpr (std::same_as<T, double>) asm("vfmadd231pd %2, %1, %0" : "+v"(sum) : "v"(x), "v"(y));
#else
  sum += x * y;
#endif
}

// A window on a matrix whose strips each lie together, column after column.
template <class T>
struct Strips {
  View<T> runs;  // a strip in each column

  static Matrix<T> storage(Index rows, Index cols) {
    return {padded_stride<T>(kHeight<T> * cols), ceil_div(rows, kHeight<T>)};
  }

  // The strip that holds row i.
  View<T> at(Index i) const {
    return {runs.column(i / kHeight<T>), kHeight<T>, runs.rows / kHeight<T>, kHeight<T>};
  }

  // Zeros pad it to whole strips. A few strips at a time, since each is a stream of writes.
  FARSOLVE_AVX512 void pack(View<const T> from) const {
    constexpr Index kRun = 8 * kHeight<T>, kAhead = 4;
    const Strips to = *this;  // the stores below could otherwise alias it
    for (Index first = 0; first < from.rows; first += kRun) {
      const Index end = std::min(first + kRun, from.rows);
      for (Index j = 0; j < to.at(0).cols; ++j) {
        const Index rows = j < from.cols ? from.rows : 0;
        for (Index i = first; i < end; i += kHeight<T>) {
          T* const column = to.at(i).column(j);
          FARSOLVE_UNROLLED for (Index v = 0; v < kHeight<T>; v += kLanes<T>) {
            __builtin_prefetch(&from(i + v, j + kAhead), 0, 2);
            __builtin_prefetch(column + v + kAhead * kHeight<T>, 0, 2);
            store(column + v, load(&from(i + v, j), rows - i - v));
          }
        }
      }
    }
  }
};

// The right-hand factor of a patch: entry (k, j) is data[k·down + j·across].
template <class T>
struct Scalars {
  const T* data;
  Index down, across;
};

inline constexpr Index kDepthGrain = 8;

template <class T, int Vectors = kVectors>
struct Patch {
  Vector<T> columns[kWidth][Vectors] = {};

  // += A·B, where A has a multiple of kDepthGrain columns, and whole vectors of it can be read.
  FARSOLVE_AVX512_INLINE void add_product(View<const T> a, Scalars<T> b, Prefetcher::Cursor& ahead) {
    for (Index k = 0; k < a.cols; k += kDepthGrain) {
      FARSOLVE_UNROLLED for (Index step = 0; step < kDepthGrain; ++step) {
        add_outer_product(a.data, b);
        a.data += a.stride, b.data += b.down;
        if (step % 4 == 0) ahead.advance();
      }
    }
  }

  // C −= this, where C may be smaller.
  FARSOLVE_AVX512_INLINE void subtract_from(View<T> c) const {
    FARSOLVE_UNROLLED for (Index j = 0; j < kWidth; ++j) {
      if (j >= c.cols) break;
      FARSOLVE_UNROLLED for (Index v = 0; v < Vectors; ++v) {
        T* const place = &c(v * kLanes<T>, j);
        const Index count = c.rows - v * kLanes<T>;
        store(place, count, load(place, count) - columns[j][v]);
      }
    }
  }

 private:
  FARSOLVE_AVX512_INLINE void add_outer_product(const T* column, Scalars<T> row) {
    Vector<T> x[Vectors];
    FARSOLVE_UNROLLED for (Index v = 0; v < Vectors; ++v) x[v] = load(column + v * kLanes<T>);
    FARSOLVE_UNROLLED for (Index j = 0; j < kWidth; ++j) {
      const Vector<T> y = row.data[j * row.across] - Vector<T>{};
      FARSOLVE_UNROLLED for (Index v = 0; v < Vectors; ++v) multiply_add<T>(columns[j][v], x[v], y);
    }
  }
};

}  // namespace farsolve::numeric::avx512
