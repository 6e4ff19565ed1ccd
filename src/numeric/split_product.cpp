// Splitting is fused with packing, and the three products share their loads, which a library's bf16
// product cannot do (journal/0101). "Register" here means one of AMX's eight, of 16 × 16 words.
#include "numeric/split_product.hpp"

#include "core/error.hpp"

#ifdef __x86_64__
#include <cpuid.h>
#include <immintrin.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "numeric/subnormals.hpp"

#define FARSOLVE_AMX [[gnu::target("avx512f,amx-tile,amx-bf16,prfchw")]]

namespace farsolve::numeric::split {
namespace {

constexpr Index kLanes = 16;
// Four registers sum a square of C with this side, and take this much of the depth at a time.
constexpr Index kSide = 2 * kLanes;
constexpr Index kMostDepth = 512;
// A's slices stay in the second-level cache.
constexpr Bytes kPackedBytes = kMiB;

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

// The slices of each 32 rows lie together.
FARSOLVE_AMX void pack_left(View<const float> a, Slice* slices) {
  const Index count = ceil_div(a.cols, kSide);
  for (Index s = 0; s < count; ++s) {
    for (Index p = 0; p < kLanes; ++p) {
      const Index k = s * kSide + p;
      for (Index i = 0; i < round_up(a.rows, kSide); i += kLanes) {
        split_into(slices[i / kSide * count + s], i % kSide + p, load(a, i, k), load(a, i, k + kLanes));
      }
    }
  }
}

FARSOLVE_AMX void pack_right(View<const float> b, Slice* slices) {
  for (Index j = 0; j < kSide; ++j) {
    for (Index k = 0; k < b.rows; k += kSide) {
      split_into(slices[k / kSide], j, load(b, k, j), load(b, k + kLanes, j));
    }
  }
}

// Asks for a block's cache lines, a few at a time.
class Prefetcher {
 public:
  Prefetcher(View<const float> block, Index calls)
      : block_(block), share_(ceil_div(ceil_div(block.rows, kLanes) * block.cols, calls)) {}

  void advance() {
    for (Index line = 0; line < share_ && j_ < block_.cols; ++line) {
      __builtin_prefetch(&block_(i_, j_), 0, 2);
      if ((i_ += kLanes) >= block_.rows) i_ = 0, ++j_;
    }
  }

 private:
  View<const float> block_;
  Index share_, i_ = 0, j_ = 0;
};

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

FARSOLVE_AMX inline void subtract_sums(View<float> c) {
  Floats sums[kSide][2];
  _tile_stored(0, &sums[0][0], sizeof(sums[0]));
  _tile_stored(1, &sums[0][1], sizeof(sums[0]));
  _tile_stored(2, &sums[kLanes][0], sizeof(sums[0]));
  _tile_stored(3, &sums[kLanes][1], sizeof(sums[0]));
  fence();
  const __mmask16 masks[] = {first_lanes(c.rows), first_lanes(c.rows - kLanes)};
  for (Index j = 0; j < c.cols; ++j) {
    for (Index half = 0; half < 2; ++half) {
      float* to = c.column(j) + half * kLanes;
      _mm512_mask_storeu_ps(to, masks[half], _mm512_maskz_loadu_ps(masks[half], to) - sums[j][half]);
    }
  }
}

template <class T>
View<T> strip_at(View<T> a, Index j) {
  return a.col_range(std::min(j, a.cols), std::min(j + kSide, a.cols));
}

// C -= A·B, by strips of 32 columns. The next strip comes from memory while this one is multiplied.
FARSOLVE_AMX void subtract_packed(View<float> c, const Slice* left, View<const float> b, Slice* right) {
  const Index count = ceil_div(b.rows, kSide), steps = count * ceil_div(c.rows, kSide);
  _tile_loadconfig(&kShapes);
  for (Index j = 0; j < c.cols; j += kSide) {
    pack_right(strip_at(b, j), right);
    fence();
    Prefetcher next_c(strip_at(c, j + kSide), steps), next_b(strip_at(b, j + kSide), steps);
    for (Index i = 0; i < c.rows; i += kSide) {
      _tile_zero(0);
      _tile_zero(1);
      _tile_zero(2);
      _tile_zero(3);
      for (Index s = 0; s < count; ++s) {
        add_slices(left[i / kSide * count + s], right[s]);
        next_c.advance();
        next_b.advance();
      }
      subtract_sums(strip_at(c, j).row_range(i, std::min(i + kSide, c.rows)));
    }
  }
  _tile_release();
}

// The size of the fewest like pieces, none over `most`, that cover `size`.
Index piece_size(Index size, Index most) { return round_up(ceil_div(size, ceil_div(size, most)), kSide); }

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

void subtract_product(View<float> c, View<const float> a, View<const float> b) {
  require(available(), "split products run only where the CPU has them");
  require(a.rows == c.rows && a.cols == b.rows && b.cols == c.cols, "the shapes of a product agree");
  if (c.rows == 0 || c.cols == 0 || a.cols == 0) return;
  const FlushSubnormals mode;
  const Index depth = piece_size(a.cols, kMostDepth), count = depth / kSide;
  const Index height = piece_size(c.rows, kPackedBytes / (count * Bytes(sizeof(Slice))) * kSide);
  const Buffer scratch = Buffer::allocate(kPackedBytes + kMostDepth / kSide * Bytes(sizeof(Slice)));
  Slice *left = scratch.as<Slice>().data(), *right = left + kPackedBytes / sizeof(Slice);

  for (Index i = 0; i < c.rows; i += height) {
    const Index end_row = std::min(i + height, c.rows);
    for (Index k = 0; k < a.cols; k += depth) {
      const Index end = std::min(k + depth, a.cols);
      pack_left(a.row_range(i, end_row).col_range(k, end), left);
      subtract_packed(c.row_range(i, end_row), left, b.row_range(k, end), right);
    }
  }
}

}  // namespace farsolve::numeric::split

#else

bool farsolve::numeric::split::available() { return false; }

void farsolve::numeric::split::subtract_product(View<float>, View<const float>, View<const float>) {
  require(false, "split products run only where the CPU has them");
}

#endif
