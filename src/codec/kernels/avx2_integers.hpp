#pragma once

#include <immintrin.h>

#include "codec/kernels/integers.hpp"

// The integer kernels that the compiler does not vectorize well for AVX2, 16 numbers at a time.
namespace farsolve::codec {
namespace {
namespace avx2 {

FARSOLVE_INLINE Words widened(const Small* from) {
  return Words(_mm256_cvtepu16_epi64(_mm_loadu_si64(from)));
}

// Each word is under 2¹⁶.
FARSOLVE_INLINE Smalls narrowed(const Words (&words)[4]) {
  const __m256i halves = _mm256_packus_epi32(_mm256_packus_epi32(__m256i(words[0]), __m256i(words[1])),
                                             _mm256_packus_epi32(__m256i(words[2]), __m256i(words[3])));
  return Smalls(_mm256_permutevar8x32_epi32(halves, _mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7)));
}

FARSOLVE_TARGET void exponents(const double* p, const Small* col_scales, Small least, Index padded,
                               Small* exponents) {
  for (Index j = 0; j < padded; j += 16) {
    Words tops[4];
#pragma GCC unroll 4
    for (Index q = 0; q < 4; ++q) tops[q] = load<Words>(p + j + 4 * q) >> kFractionBits;
    const Smalls exponent = narrowed(tops) & 2047;
    store(exponents + j, exponent >= load<Smalls>(col_scales + j) + least ? exponent : 0);
  }
}

FARSOLVE_INLINE Words signs_of(Words x) { return Words(_mm256_cmpgt_epi64(__m256i{}, __m256i(x))); }
FARSOLVE_INLINE Words flip_negative(Words bits) { return bits ^ signs_of(bits) >> 1; }

FARSOLVE_INLINE Words predicted_places(const PredictedRow& row, Index j) {
  return flip_negative(load<Words>(row.numbers + j) & ~Words(widened(row.exponents + j) == 0));
}

// These two leave spare bits, and the end of a row, to the plain loops.
FARSOLVE_INLINE PredictedRow rest_of(const PredictedRow& row, Index j) {
  return {row.numbers + j, row.exponents + j, row.count - j, row.spare_bits, row.ahead};
}

FARSOLVE_TARGET void differences(const PredictedRow& given, const double* entries, Word* differences) {
  const PredictedRow row = given;
  const Index end = row.spare_bits > 0 ? 0 : row.count / 8 * 8;
  for (Index first = 0; first < end; first += 8) {
    __builtin_prefetch(entries + row.ahead + first, 0, 2);
#pragma GCC unroll 2
    for (Index j = first; j < first + 8; j += 4) {
      const Words difference = flip_negative(load<Words>(entries + j)) - predicted_places(row, j);
      store(differences + j, (difference + difference) ^ signs_of(difference));
    }
  }
  loops::differences(rest_of(row, end), entries + end, differences + end);
}

FARSOLVE_TARGET void restore(const PredictedRow& given, const Word* differences, double* entries) {
  const PredictedRow row = given;
  const Index end = row.spare_bits > 0 ? 0 : row.count / 8 * 8;
  for (Index first = 0; first < end; first += 8) {
    __builtin_prefetch(entries + row.ahead + first, 0, 2);
#pragma GCC unroll 2
    for (Index j = first; j < first + 8; j += 4) {
      const Words folded = load<Words>(differences + j);
      store(entries + j, flip_negative(predicted_places(row, j) + (folded >> 1 ^ -(folded & 1))));
    }
  }
  loops::restore(rest_of(row, end), differences + end, entries + end);
}

// There is no count of leading zeros. But each half of a word becomes a double exactly, which has an
// exponent.
FARSOLVE_TARGET void lengths(const Word* integers, Index padded, Small* lengths) {
  for (Index j = 0; j < padded; j += 16) {
    Words exponents[4];
#pragma GCC unroll 4
    for (Index q = 0; q < 4; ++q) {
      const Words z = load<Words>(integers + j + 4 * q);
      const Vector high = Vector(z >> 32 | bits_of(0x1p84)) - 0x1p84,
                   low = Vector((z & 0xffffffff) | bits_of(0x1p52)) - 0x1p52;
      exponents[q] = Words(_mm256_max_pd(high, low + 0.5)) >> kFractionBits;
    }
    store(lengths + j, narrowed(exponents) - (kExponentBias - 1));
  }
}

FARSOLVE_TARGET void symbols(const Word* integers, const Small* lengths, const Small* orders, Index padded,
                             Small* symbols) {
  for (Index j = 0; j < padded; j += 16) {
    Words quotients[4];
#pragma GCC unroll 4
    for (Index q = 0; q < 4; ++q)
      quotients[q] = load<Words>(integers + j + 4 * q) >> widened(orders + j + 4 * q) & 0xffff;
    store(symbols + j,
          loops::symbol_of(load<Smalls>(lengths + j), load<Smalls>(orders + j), narrowed(quotients)));
  }
}

// Running sums within each four.
FARSOLVE_INLINE Smalls ends_of_fours(Smalls widths) {
  const Smalls pairs = widths + Smalls(Words(widths) << 16);
  return pairs + Smalls(Words(pairs) << 32);
}
FARSOLVE_INLINE bool are_short(Smalls ends) { return _mm256_movemask_epi8(__m256i(ends > kShortField)) == 0; }

// Four fields mostly lie within one load. Otherwise they begin within 32 bytes, so a permutation fetches
// their first words, and another the next.
FARSOLVE_TARGET void get_plain(BitReader& from, const Small* symbols, const Small* widths, Index padded,
                               Word* integers) {
  const char* const bytes = from.bytes;
  Word at = from.at;
  for (Index first = 0; first < padded; first += 16) {
    alignas(32) Small tops[16];
    store(tops, loops::top_of(load<Smalls>(symbols + first)));
    if (const Smalls own = load<Smalls>(widths + first), ends = ends_of_fours(own); are_short(ends)) {
      alignas(32) Small starts[16];
      store(starts, ends - own);
#pragma GCC unroll 4
      for (Index j = 0; j < 16; j += 4) {
        const Words width = widened(widths + first + j),
                    fields = (Words{} + (load<Word>(bytes + at / 8) >> at % 8)) >> widened(starts + j);
        store(integers + first + j, (fields & ~(~Words{} << width)) | widened(tops + j) << width);
        at += Word(starts[j + 3] + widths[first + j + 3]);
      }
      continue;
    }
#pragma GCC unroll 4
    for (Index j = 0; j < 16; j += 4) {
      const Word four = load<Word>(widths + first + j), ends = four * 0x0001000100010001;
      const Words start = Words(_mm256_cvtepu16_epi64(_mm_cvtsi64_si128(std::int64_t(ends - four)))) + at % 8;
      const Words half = start >> 6 << 1, halves = half | (half + 1) << 32, shift = start & 63,
                  width = widened(widths + first + j);
      const char* const near = bytes + at / 8;
      const Words low = Words(_mm256_permutevar8x32_epi32(load<__m256i>(near), __m256i(halves))) >> shift;
      const Words high = Words(_mm256_permutevar8x32_epi32(load<__m256i>(near + 8), __m256i(halves)))
                         << 1 << (shift ^ 63);
      store(integers + first + j, ((low | high) & ~(~Words{} << width)) | widened(tops + j) << width);
      at += ends >> 48;
    }
  }
  from.at = at;
}

// Sixteen symbols mostly fit in one store. A product gives the places of four ones.
FARSOLVE_TARGET void put_unary(const Small* symbols, Index count, BitWriter& to) {
  constexpr Word kOnes = 0x0001000100010001;
  BitWriter out = to;
  Index j = 0;
  for (; j + 16 <= count; j += 16) {
    Words ones = {};
    Word width = 0;
#pragma GCC unroll 4
    for (Index q = 0; q < 16; q += 4) {
      const Word ends = (load<Word>(symbols + j + q) + kOnes + width) * kOnes;
      ones |= Words(_mm256_sllv_epi64(_mm256_set1_epi64x(1),
                                      _mm256_cvtepu16_epi64(_mm_cvtsi64_si128(std::int64_t(ends)))));
      width = ends >> 48;
    }
    if (width > kShortField) [[unlikely]] {
      for (Index k = j; k < j + 16; ++k) out.put_unary(symbols[k]);
      continue;
    }
    const __m128i pairs = _mm256_castsi256_si128(__m256i(ones)) | _mm256_extracti128_si256(__m256i(ones), 1);
    out.put_short(Word(pairs[0] | pairs[1]) >> 1, width);
  }
  for (; j < count; ++j) out.put_unary(symbols[j]);
  to = out;
}

// Where four fields fit in one store, as they mostly do, a vector joins them.
FARSOLVE_TARGET void put_plain(const Word* integers, const Small* widths, Index padded, BitWriter& to) {
  BitWriter out = to;
  for (Index first = 0; first < padded; first += 16) {
    const Smalls own = load<Smalls>(widths + first), ends = ends_of_fours(own);
    if (!are_short(ends)) {
      for (Index k = first; k < first + 16; ++k) out.put(low_bits(integers[k], widths[k]), widths[k]);
      continue;
    }
    // Lane k takes integers 4k to 4k + 3.
    Words joined = {};
#pragma GCC unroll 4
    for (Index k = 3; k >= 0; --k) {
      const auto* const pairs = reinterpret_cast<const __m128i*>(integers + first + k / 2 * 2);
      const __m256i even = _mm256_loadu2_m128i(pairs + 4, pairs),
                    odd = _mm256_loadu2_m128i(pairs + 6, pairs + 2);
      const auto next =
          Words(k % 2 == 0 ? _mm256_unpacklo_epi64(even, odd) : _mm256_unpackhi_epi64(even, odd));
      const Words width = Words(own) >> 16 * k & 63;
      joined = joined << width | (next & ~(~Words{} << width));
    }
    const Words sizes = Words(ends) >> 48;
#pragma GCC unroll 4
    for (Index k = 0; k < 4; ++k) out.put_short(joined[k], sizes[k]);
  }
  to = out;
}

}  // namespace avx2
}  // namespace
}  // namespace farsolve::codec
