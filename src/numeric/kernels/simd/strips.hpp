#pragma once

#include <cstring>

#include "numeric/kernels/cache.hpp"
#include "numeric/kernels/own_kernels.hpp"

#define FARSOLVE_TARGET_INLINE FARSOLVE_TARGET [[gnu::always_inline]] inline
#define FARSOLVE_UNROLLED _Pragma("GCC unroll 8")

// What our kernels share. A strip is three vectors' worth of a matrix's rows, and a patch is eight columns of
// a strip. No entry's rounding may depend on the strip's height, and every fused operation is spelt out.
//
// The file that includes this first describes its instruction set: FARSOLVE_TARGET, kVectorBytes,
// kColumnsInRegisters, load_first(), store_first(), fuse(), and the kResidentBytes that stay in the
// second-level cache while other data streams through it.
namespace farsolve::numeric {
namespace {

constexpr Index kWidth = OwnKernels::kWidth;

template <class T>
struct VectorOf {
  using Type [[gnu::vector_size(kVectorBytes)]] = T;
};
template <class T>
using Vector = typename VectorOf<T>::Type;

template <class T>
inline constexpr Index kLanes = kVectorBytes / sizeof(T);
inline constexpr int kVectors = 3;
template <class T>
inline constexpr Index kHeight = kVectors* kLanes<T>;

template <class T>
FARSOLVE_TARGET_INLINE Vector<T> load(const T* from) {
  Vector<T> x;
  std::memcpy(&x, from, sizeof x);
  return x;
}

template <class T>
FARSOLVE_TARGET_INLINE void store(T* to, Vector<T> x) {
  std::memcpy(to, &x, sizeof x);
}

// These touch only the first `count` lanes, which may be none or more than all. The others load as zeros.
template <class T>
FARSOLVE_TARGET_INLINE Vector<T> load(const T* from, Index count) {
  return load_first(from, std::clamp<Index>(count, 0, kLanes<T>));
}

template <class T>
FARSOLVE_TARGET_INLINE void store(T* to, Index count, Vector<T> x) {
  store_first(to, std::clamp<Index>(count, 0, kLanes<T>), x);
}

// sum += x·y, rounded once.
template <class T>
FARSOLVE_TARGET_INLINE void multiply_add(Vector<T>& sum, Vector<T> x, T y) {
  fuse(sum, x, y - Vector<T>{});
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
  FARSOLVE_TARGET void pack(View<const T> from) const {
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

  const T* at(Index k, Index j) const { return data + k * down + j * across; }
};

inline constexpr Index kDepthGrain = 8;

// The sums of as many of a patch's columns as fit the registers.
template <class T, int Vectors>
struct Sums {
  Vector<T> columns[kColumnsInRegisters][Vectors] = {};

  FARSOLVE_TARGET_INLINE void add_outer_product(const T* column, const T* row, Index across) {
    Vector<T> x[Vectors];
    FARSOLVE_UNROLLED for (Index v = 0; v < Vectors; ++v) x[v] = load(column + v * kLanes<T>);
    FARSOLVE_UNROLLED for (Index j = 0; j < kColumnsInRegisters; ++j) {
      FARSOLVE_UNROLLED for (Index v = 0; v < Vectors; ++v)
          multiply_add<T>(columns[j][v], x[v], row[j * across]);
    }
  }
};

template <class T, int Vectors = kVectors>
struct Patch {
  Vector<T> columns[kWidth][Vectors];

  // A·B, where A has a multiple of kDepthGrain columns, and whole vectors of it can be read.
  template <class Right>
  FARSOLVE_TARGET_INLINE Patch(View<const T> a, Right b, Prefetcher::Cursor& ahead) {
    _Pragma("GCC unroll 1") for (Index first = 0; first < kWidth; first += kColumnsInRegisters) {
      Sums<T, Vectors> sums;
      const T* left = a.data;
      for (Index k = 0; k < a.cols; k += kDepthGrain) {
        const T* right = b.at(k, first);
        FARSOLVE_UNROLLED for (Index step = 0; step < kDepthGrain; ++step) {
          sums.add_outer_product(left, right, b.across);
          left += a.stride, right += b.down;
          if (step % 4 == 0) ahead.advance();
        }
      }
      FARSOLVE_UNROLLED for (Index j = 0; j < kColumnsInRegisters; ++j) {
        FARSOLVE_UNROLLED for (Index v = 0; v < Vectors; ++v) columns[first + j][v] = sums.columns[j][v];
      }
    }
  }

  // C −= this, where C may be smaller.
  FARSOLVE_TARGET_INLINE void subtract_from(View<T> c) const {
    FARSOLVE_UNROLLED for (Index j = 0; j < kWidth; ++j) {
      if (j >= c.cols) break;
      FARSOLVE_UNROLLED for (Index v = 0; v < Vectors; ++v) {
        T* const place = &c(v * kLanes<T>, j);
        const Index count = c.rows - v * kLanes<T>;
        store(place, count, load(place, count) - columns[j][v]);
      }
    }
  }
};

}  // namespace
}  // namespace farsolve::numeric
