// Splitting is fused with packing, and the three products share their loads, which a library's bf16
// product cannot do (journal/0101). "Register" here means one of AMX's eight, of 16 × 16 words.
#include "numeric/kernels/split_product.hpp"

#include "core/error.hpp"

#ifdef __x86_64__
#include <cpuid.h>
#include <immintrin.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "numeric/kernels/blocked_product.hpp"
#include "numeric/kernels/subnormals.hpp"

#define FARSOLVE_AMX [[gnu::target("avx512f,amx-tile,amx-bf16,prfchw")]]

namespace farsolve::numeric::split {
namespace {

constexpr Index kLanes = 16;
// Four registers sum a square of C with this side, and take this much of the depth at a time.
constexpr Index kSide = 2 * kLanes;

using Floats = float __attribute__((vector_size(64)));
using Words = std::uint32_t __attribute__((vector_size(64)));

// 32 rows of A, or 32 columns of B, by 32 of the depth. A word holds depths p and p + 16.
struct Slice {
  Words high[kSide], low[kSide];
};

struct alignas(64) RegisterShapes {
  std::uint8_t palette = 1, reserved[15] = {};
  std::uint16_t row_bytes[16] = {64, 64, 64, 64, 64, 64, 64, 64};
  std::uint8_t rows[16] = {16, 16, 16, 16, 16, 16, 16, 16};
};
constexpr RegisterShapes kShapes;

__mmask16 first_lanes(Index count) { return __mmask16((1U << std::clamp<Index>(count, 0, kLanes)) - 1); }

// Sixteen entries from (i, j) down, with zeros beyond the matrix.
FARSOLVE_AMX inline Floats load(View<const float> a, Index i, Index j) {
  if (i >= a.rows || j >= a.cols) return Floats{};
  return _mm512_maskz_loadu_ps(first_lanes(a.rows - i), &a(i, j));
}

FARSOLVE_AMX inline Words nearest_bf16(Floats x) { return (Words(x) + 0x8000U) & 0xffff0000U; }

FARSOLVE_AMX inline void split_into(Slice& slice, Index row, Floats x, Floats y) {
  const Words high_x = nearest_bf16(x), high_y = nearest_bf16(y);
  slice.high[row] = high_x >> 16 | high_y;
  slice.low[row] = nearest_bf16(x - Floats(high_x)) >> 16 | nearest_bf16(y - Floats(high_y));
}

// Registers 0-3 hold the sums, 4-5 a part of B's slice, and 6-7 a part of A's.
FARSOLVE_AMX inline void add_slices(const Slice& a, const Slice& b) {
  _tile_loadd(4, b.high, 64);
  _tile_stream_loadd(6, a.low, 64);
  _tile_dpbf16ps(0, 4, 6);
  _tile_loadd(5, b.high + kLanes, 64);
  _tile_dpbf16ps(2, 5, 6);
  _tile_stream_loadd(7, a.low + kLanes, 64);
  _tile_dpbf16ps(1, 4, 7);
  _tile_dpbf16ps(3, 5, 7);

  _tile_stream_loadd(6, a.high, 64);
  _tile_dpbf16ps(0, 4, 6);
  _tile_dpbf16ps(2, 5, 6);
  _tile_stream_loadd(7, a.high + kLanes, 64);
  _tile_dpbf16ps(1, 4, 7);
  _tile_dpbf16ps(3, 5, 7);

  _tile_loadd(4, b.low, 64);
  _tile_dpbf16ps(0, 4, 6);
  _tile_dpbf16ps(1, 4, 7);
  _tile_loadd(5, b.low + kLanes, 64);
  _tile_dpbf16ps(2, 5, 6);
  _tile_dpbf16ps(3, 5, 7);
}

// The compiler does not know that register loads and stores touch memory.
void fence() { asm volatile("" ::: "memory"); }

// A finished square of sums. It goes into C a few columns at a time, while the unit works on the next.
class Sums {
 public:
  FARSOLVE_AMX [[gnu::always_inline]] void take_from_registers(View<float> c) {
    subtract_columns(kSide);
    fence();
    _tile_stored(0, &sums_[0][0], sizeof(sums_[0]));
    _tile_stored(1, &sums_[0][1], sizeof(sums_[0]));
    _tile_stored(2, &sums_[kLanes][0], sizeof(sums_[0]));
    _tile_stored(3, &sums_[kLanes][1], sizeof(sums_[0]));
    fence();
    c_ = c, next_ = 0;
  }

  FARSOLVE_AMX [[gnu::always_inline]] void subtract_columns(Index count) {
    const View<float> c = c_;
    const Index first = next_, end = next_ = std::min(first + count, c.cols);
    for (Index j = first; j < end; ++j) {
      for (Index half = 0; half < 2; ++half) {
        float* const to = c.column(j) + half * kLanes;
        const __mmask16 mask = first_lanes(c.rows - half * kLanes);
        _mm512_mask_storeu_ps(to, mask, _mm512_maskz_loadu_ps(mask, to) - sums_[j][half]);
      }
    }
  }

 private:
  Floats sums_[kSide][2];
  View<float> c_;
  Index next_ = 0;
};

// A run is a row of slices.
struct MatrixUnit {
  static constexpr Index kHeight = kSide, kWidth = kSide, kGrain = kSide;
  static constexpr Bytes kBlockBytes = kMiB;  // half of these CPUs' second-level cache

  FARSOLVE_AMX static void pack_left(View<const float> a, View<float> runs) {
    for (Index k = 0; k < a.cols; k += kSide) {
      for (Index p = 0; p < kLanes; ++p) {
        for (Index i = 0; i < round_up(a.rows, kSide); i += kLanes) {
          split_into(reinterpret_cast<Slice*>(runs.column(i / kSide))[k / kSide], i % kSide + p,
                     load(a, i, k + p), load(a, i, k + p + kLanes));
        }
      }
    }
  }

  FARSOLVE_AMX static void pack_right(View<const float> b, float* run) {
    for (Index j = 0; j < kSide; ++j) {
      for (Index k = 0; k < b.rows; k += kSide) {
        split_into(reinterpret_cast<Slice*>(run)[k / kSide], j, load(b, k, j), load(b, k + kLanes, j));
      }
    }
  }

  FARSOLVE_AMX static void subtract(View<float> c, View<float> left, const float* right, Index depth,
                                    const Prefetcher& next) {
    const Index count = depth / kSide, share = ceil_div(next.lines(), count * ceil_div(c.rows, kSide));
    const auto* const b = reinterpret_cast<const Slice*>(right);
    const Index columns = ceil_div(kSide, count);
    Prefetcher::Cursor ahead = next.start();
    Sums finished;
    fence();
    for (Index i = 0; i < c.rows; i += kSide) {
      const auto* const a = reinterpret_cast<const Slice*>(left.column(i / kSide));
      _tile_zero(0);
      _tile_zero(1);
      _tile_zero(2);
      _tile_zero(3);
      for (Index s = 0; s < count; ++s) {
        add_slices(a[s], b[s]);
        for (Index line = 0; line < share; ++line) ahead.advance();
        finished.subtract_columns(columns);
      }
      finished.take_from_registers(c.clipped(i, 0, kSide, kSide));
    }
    finished.subtract_columns(kSide);
  }
};

FARSOLVE_AMX void subtract_on_the_unit(View<float> c, In<float> a, In<float> b) {
  _tile_loadconfig(&kShapes);
  BlockedProduct<float, MatrixUnit>::subtract(c, a, b);
  _tile_release();
}

bool ask_for_the_unit() {
  constexpr unsigned kAmxBf16 = 1U << 22, kAmxTile = 1U << 24;
  constexpr long kRequestPermission = 0x1023, kTileData = 18;
  unsigned eax = 0, ebx = 0, ecx = 0, edx = 0;
  __get_cpuid_count(7, 0, &eax, &ebx, &ecx, &edx);
  return (edx & kAmxBf16) != 0 && (edx & kAmxTile) != 0 && __builtin_cpu_supports("avx512f") &&
         syscall(SYS_arch_prctl, kRequestPermission, kTileData) == 0;
}

}  // namespace

bool available() {
  static const bool granted = ask_for_the_unit();
  return granted;
}

void subtract_product(View<float> c, In<float> a, In<float> b) {
  require(available(), "split products run only where the CPU has them");
  const FlushSubnormals mode;
  subtract_on_the_unit(c, a, b);
}

}  // namespace farsolve::numeric::split

#else

bool farsolve::numeric::split::available() { return false; }

void farsolve::numeric::split::subtract_product(View<float>, In<float>, In<float>) {
  require(false, "split products run only where the CPU has them");
}

#endif
