#pragma once

#include <immintrin.h>

#include "codec/kernels/integers.hpp"

// The integer kernels that the compiler does not vectorize well. A run is one vector of 32 small numbers, and
// four vectors of 8 words.
namespace farsolve::codec {
namespace {
namespace avx512 {

using Signed [[gnu::vector_size(64)]] = std::int64_t;

FARSOLVE_INLINE Words widened(const Small* from) {
  return Words(_mm512_cvtepu16_epi64(_mm_loadu_si128(reinterpret_cast<const __m128i*>(from))));
}

// Quarter number kQuarter of each of a run's words.
template <Small kQuarter>
FARSOLVE_INLINE Smalls narrowed(const Words (&run)[4]) {
  constexpr Smalls kPlaces = {0, 4, 8, 12, 16, 20, 24, 28, 32, 36, 40, 44, 48, 52, 56, 60};
  const __m512i places = __m512i(kPlaces + kQuarter);
  const __m512i first = _mm512_permutex2var_epi16(__m512i(run[0]), places, __m512i(run[1]));
  const __m512i second = _mm512_permutex2var_epi16(__m512i(run[2]), places, __m512i(run[3]));
  return Smalls(_mm512_shuffle_i64x2(first, second, 0x44));
}

// Unlike C++'s shifts, these give zero for a count of 64.
FARSOLVE_INLINE Words up(Words x, Words count) {
  return Words(_mm512_sllv_epi64(__m512i(x), __m512i(count)));
}
FARSOLVE_INLINE Words down(Words x, Words count) {
  return Words(_mm512_srlv_epi64(__m512i(x), __m512i(count)));
}
FARSOLVE_INLINE Words signed_down(Words x, Words count) {
  return Words(_mm512_srav_epi64(__m512i(x), __m512i(count)));
}
FARSOLVE_INLINE Words picked(Words x, Words places) {
  return Words(_mm512_permutexvar_epi64(__m512i(places), __m512i(x)));
}
FARSOLVE_INLINE Words flip_negative(Words bits) {
  return bits ^ (Words(Signed(bits) >> 63) & (~Word(0) >> 1));
}

// Running sums within each eight.
FARSOLVE_INLINE Smalls running_sums(Smalls x) {
  x += Smalls(Words(x) << 16), x += Smalls(Words(x) << 32);
  constexpr Word kNone = ~Word(0), kFourth = 0x0706070607060706;
  constexpr Words kCarry = {kNone, kFourth, kNone, kFourth, kNone, kFourth, kNone, kFourth};
  return x + Smalls(_mm512_shuffle_epi8(__m512i(x), __m512i(kCarry)));
}

FARSOLVE_TARGET void exponents(const double* p, const Small* col_scales, Small least, Index padded,
                               Small* exponents) {
  for (Index j = 0; j < padded; j += kRun) {
    const Words run[] = {load<Words>(p + j), load<Words>(p + j + 8), load<Words>(p + j + 16),
                         load<Words>(p + j + 24)};
    const Smalls exponent = narrowed<3>(run) >> 4 & 2047;
    store(exponents + j, exponent >= load<Smalls>(col_scales + j) + least ? exponent : 0);
  }
}

// Calls visit(j, lanes, the prediction's places) for each eight numbers of the row.
template <bool kHasSpareBits, class Visit>
FARSOLVE_INLINE void for_each_place(const PredictedRow row, Visit visit) {
  const Words spare_bits = Words{} + row.spare_bits, half = Words{} + (Word(1) << row.spare_bits >> 1);
  const auto eight = [&](Index j, __mmask8 lanes) __attribute__((always_inline)) FARSOLVE_LAMBDA_TARGET {
    const __m128i exponents = _mm_loadu_si128(reinterpret_cast<const __m128i*>(row.exponents + j));
    const auto bits =
        Words(_mm512_maskz_loadu_epi64(_mm_test_epi16_mask(exponents, exponents), row.numbers + j));
    visit(j, lanes,
          kHasSpareBits ? signed_down(flip_negative(bits + half), spare_bits) : flip_negative(bits));
  };
  Index j = 0;
#pragma GCC unroll 4
  for (; j + 8 <= row.count; j += 8) eight(j, 0xff);
  if (j < row.count) eight(j, __mmask8(low_bits(0xff, row.count - j)));
}

template <bool kHasSpareBits>
FARSOLVE_TARGET void differences_of(const PredictedRow& row, const double* entries, Word* differences) {
  const Words spare_bits = Words{} + row.spare_bits;
  const Index ahead = row.ahead;
  for_each_place<kHasSpareBits>(row, [=](Index j, __mmask8 lanes, Words predicted) FARSOLVE_LAMBDA_TARGET {
    __builtin_prefetch(entries + ahead + j, 0, 2);
    const Words place = flip_negative(Words(_mm512_maskz_loadu_epi64(lanes, entries + j)));
    const Words difference = (kHasSpareBits ? signed_down(place, spare_bits) : place) - predicted;
    _mm512_mask_storeu_epi64(differences + j, lanes,
                             __m512i((difference + difference) ^ Words(Signed(difference) >> 63)));
  });
}

template <bool kHasSpareBits>
FARSOLVE_TARGET void restore_from(const PredictedRow& row, const Word* differences, double* entries) {
  const Words spare_bits = Words{} + row.spare_bits, digits = up(~Words{}, spare_bits);
  const Index ahead = row.ahead;
  for_each_place<kHasSpareBits>(row, [=](Index j, __mmask8 lanes, Words predicted) FARSOLVE_LAMBDA_TARGET {
    __builtin_prefetch(entries + ahead + j, 0, 2);
    const Words folded = load<Words>(differences + j), place = predicted + (folded >> 1 ^ -(folded & 1));
    const Words bits = kHasSpareBits ? flip_negative(up(place, spare_bits)) & digits : flip_negative(place);
    _mm512_mask_storeu_epi64(entries + j, lanes, __m512i(bits));
  });
}

void differences(const PredictedRow& row, const double* entries, Word* differences) {
  (row.spare_bits > 0 ? differences_of<true> : differences_of<false>)(row, entries, differences);
}

void restore(const PredictedRow& row, const Word* differences, double* entries) {
  (row.spare_bits > 0 ? restore_from<true> : restore_from<false>)(row, differences, entries);
}

FARSOLVE_TARGET void lengths(const Word* integers, Index padded, Small* lengths) {
  for (Index j = 0; j < padded; j += kRun) {
    Words zeros[4];
#pragma GCC unroll 4
    for (Index q = 0; q < 4; ++q)
      zeros[q] = Words(_mm512_lzcnt_epi64(_mm512_loadu_si512(integers + j + 8 * q)));
    store(lengths + j, 64 - narrowed<0>(zeros));
  }
}

FARSOLVE_TARGET void symbols(const Word* integers, const Small* lengths, const Small* orders, Index padded,
                             Small* symbols) {
  for (Index j = 0; j < padded; j += kRun) {
    Words quotients[4];
#pragma GCC unroll 4
    for (Index q = 0; q < 4; ++q)
      quotients[q] = down(load<Words>(integers + j + 8 * q), widened(orders + j + 8 * q));
    store(symbols + j,
          loops::symbol_of(load<Smalls>(lengths + j), load<Smalls>(orders + j), narrowed<0>(quotients)));
  }
}

// A short symbol's code fits in a byte, and one instruction closes the gaps between eight of those.
FARSOLVE_TARGET void put_unary(const Small* symbols, Index count, BitWriter& to) {
  constexpr Index kStretch = 512;
  constexpr Word kOnes = 0x0101010101010101;
  alignas(64) Word all_codes[kStretch / 8];
  BitWriter out = to;
  for (Index first = 0; first < count; first += kStretch) {
    const Index size = std::min(kStretch, count - first);
    for (Index j = 0; j < size; j += kRun) {
      const __m512i short_ones = _mm512_min_epi16(load<__m512i>(symbols + first + j), _mm512_set1_epi16(7));
      store(all_codes + j / 8, _mm512_cvtepi16_epi8(_mm512_sllv_epi16(_mm512_set1_epi16(1), short_ones)));
    }
    for (Index j = 0; j + 8 <= size; j += 8) {
      const Word codes = all_codes[j / 8], used = 2 * codes - kOnes;
      if ((codes & kOnes << 7) == 0) [[likely]] {
        out.put_short(_pext_u64(codes, used), std::popcount(used));
      } else {
        for (Index k = j; k < j + 8; ++k) out.put_unary(symbols[first + k]);
      }
    }
  }
  for (Index j = count / 8 * 8; j < count; ++j) out.put_unary(symbols[j]);
  to = out;
}

// Fields that have nothing above their widths, which are under 64.
struct Fields {
  static constexpr Index kMost = 512;
  alignas(64) Word bits[kMost];
  alignas(64) Small widths[kMost + kRun];
  Index count = 0;  // a multiple of 8
};

// Where every four of a run fit in a word, as a residual's mostly do, they become one field.
FARSOLVE_INLINE void add_run(const Word* integers, const Small* widths, Fields& to) {
  const Smalls own = load<Smalls>(widths), pairs = own + Smalls(Words(own) << 16),
               ends = pairs + Smalls(Words(pairs) << 32);
  Words run[4];
#pragma GCC unroll 4
  for (Index q = 0; q < 4; ++q) run[q] = load<Words>(integers + 8 * q);
  if (_mm512_test_epi16_mask(__m512i(ends), __m512i(Smalls{} - 64)) != 0) {
#pragma GCC unroll 4
    for (Index q = 0; q < 4; ++q)
      store(to.bits + to.count + 8 * q, run[q] & ~up(~Words{}, widened(widths + 8 * q)));
    store(to.widths + to.count, own), to.count += kRun;
    return;
  }
  // Lane k takes integers 4k to 4k + 3.
  constexpr Words kEarly = {0, 4, 8, 12, 1, 5, 9, 13};
  Words halves[2][2], joined = {};
#pragma GCC unroll 4
  for (Index k = 0; k < 4; ++k)
    halves[k / 2][k % 2] = Words(_mm512_permutex2var_epi64(
        __m512i(run[k % 2 * 2]), __m512i(kEarly + Word(k / 2 * 2)), __m512i(run[k % 2 * 2 + 1])));
#pragma GCC unroll 4
  for (Index k = 3; k >= 0; --k) {
    const auto low = __m512i(halves[k / 2][0]), high = __m512i(halves[k / 2][1]);
    const auto next =
        Words(k % 2 == 0 ? _mm512_shuffle_i64x2(low, high, 0x44) : _mm512_shuffle_i64x2(low, high, 0xee));
    const Words width = Words(own) >> 16 * k & 63;
    joined = up(joined, width) | (next & ~up(~Words{}, width));
  }
  store(to.bits + to.count, joined);
  store(to.widths + to.count, _mm512_cvtepi64_epi16(__m512i(Words(ends) >> 48))), to.count += 8;
}

// Each field is rotated to its place in a word. The running XOR of those is kept wherever a word ends, so
// each word is the XOR of two neighbours among the kept.
FARSOLVE_INLINE void put_fields(Fields& fields, BitWriter& to) {
  const Index count = fields.count;
  alignas(64) Small ends[Fields::kMost];
  Word kept[1 + Fields::kMost + 8];
  store(fields.widths + count, Smalls{});
  for (Index j = 0; j < count; j += kRun) store(ends + j, running_sums(load<Smalls>(fields.widths + j)));
  constexpr Words kLast = Words{} + 7;
  const __m512i zero = _mm512_setzero_si512();
  Words before = Words{} + to.held;
  Word at = to.fill, words = 0;
  kept[0] = 0;
  for (Index j = 0; j < count; j += 8) {
    const Words width = widened(fields.widths + j), start = (widened(ends + j) - width + at) & 63;
    const Words field = load<Words>(fields.bits + j), spilt = down(field, 64 - start);
    Words sum = up(field, start) | spilt;
    sum ^= Words(_mm512_alignr_epi64(__m512i(sum), zero, 7));
    sum ^= Words(_mm512_alignr_epi64(__m512i(sum), zero, 6));
    sum ^= Words(_mm512_alignr_epi64(__m512i(sum), zero, 4));
    const __mmask8 ends_word = _mm512_test_epi64_mask(__m512i(start + width), __m512i(Words{} + 64));
    _mm512_storeu_si512(kept + 1 + words,
                        _mm512_maskz_compress_epi64(ends_word, __m512i(sum ^ before ^ spilt)));
    before ^= picked(sum, kLast), words += std::popcount(ends_word), at += ends[j + 7];
  }
  for (Word w = 0; w < words; w += 8)
    _mm512_storeu_si512(to.next + 8 * w, __m512i(load<Words>(kept + w) ^ load<Words>(kept + w + 1)));
  const Word rest = before[0] ^ kept[words];
  to = {to.next + 8 * words};
  to.put(rest, at % 64);
  fields.count = 0;
}

FARSOLVE_TARGET void put_plain(const Word* integers, const Small* widths, Index padded, BitWriter& to) {
  Fields fields;
  for (Index j = 0; j < padded; j += kRun) {
    add_run(integers + j, widths + j, fields);
    if (j + kRun == padded || fields.count + kRun > Fields::kMost) put_fields(fields, to);
  }
}

// Eight fields lie within 64 bytes, so one load and two permutations fetch them.
FARSOLVE_TARGET void get_plain(BitReader& from, const Small* symbols, const Small* widths, Index padded,
                               Word* integers) {
  constexpr Index kStretch = 512;
  alignas(64) Small ends[kStretch], tops[kStretch];
  const char* const bytes = from.bytes;
  Word at = from.at;
  for (Index first = 0; first < padded; first += kStretch) {
    const Index count = std::min(kStretch, padded - first);
    for (Index j = 0; j < count; j += kRun) {
      store(tops + j, loops::top_of(load<Smalls>(symbols + first + j)));
      store(ends + j, running_sums(load<Smalls>(widths + first + j)));
    }
    for (Index j = 0; j < count; j += 8) {
      const Words width = widened(widths + first + j), start = widened(ends + j) - width + at % 8;
      const Words loaded = load<Words>(bytes + at / 8), word = start >> 6, shift = start & 63;
      const Words field = down(picked(loaded, word), shift) | up(picked(loaded, word + 1), 64 - shift);
      _mm512_storeu_si512(integers + first + j,
                          __m512i((field & ~up(~Words{}, width)) | up(widened(tops + j), width)));
      at += ends[j + 7];
    }
  }
  from.at = at;
}

}  // namespace avx512
}  // namespace
}  // namespace farsolve::codec
