#pragma once

#include <cstdint>
#include <cstring>
#include <type_traits>

#include "core/units.hpp"

#ifdef __x86_64__
#include <immintrin.h>
#endif

// Loops over 64-bit words that multiply their halves. The compiler does not find the instruction for that.
// Vectors are passed by reference, since the code that passes them is compiled for no particular processor.
namespace farsolve {

using Word = std::uint64_t;

// product = (a mod 2^32) · (b mod 2^32)
inline void multiply_halves(Word& product, const Word& a, const Word& b) {
  product = Word(std::uint32_t(a)) * std::uint32_t(b);
}

#ifdef __x86_64__
using FourWords = Word __attribute__((vector_size(32)));
using EightWords = Word __attribute__((vector_size(64)));

[[gnu::target("avx2")]] inline void multiply_halves(FourWords& product, const FourWords& a,
                                                    const FourWords& b) {
  product = FourWords(_mm256_mul_epu32(__m256i(a), __m256i(b)));
}
[[gnu::target("avx512f")]] inline void multiply_halves(EightWords& product, const EightWords& a,
                                                       const EightWords& b) {
  product = EightWords(_mm512_maskz_mul_epu32(0xff, __m512i(a), __m512i(b)));
}

[[gnu::target("avx2"), gnu::flatten]] void in_four_lanes(Index end, const auto& loop) {
  loop.template operator()<FourWords>(0, end);
}
[[gnu::target("avx512f"), gnu::flatten]] void in_eight_lanes(Index end, const auto& loop) {
  loop.template operator()<EightWords>(0, end);
}
#endif

template <class Words>
inline constexpr Index kLanesOf = sizeof(Words) / sizeof(Word);

// Calls loop<Words>(first, end) for words 0 to count - 1: with the widest vectors, and with Word for the
// rest.
void in_word_lanes(Index count, const auto& loop) {
  Index done = 0;
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512f")) {
    in_eight_lanes(done = count - count % 8, loop);
  } else if (__builtin_cpu_supports("avx2")) {
    in_four_lanes(done = count - count % 4, loop);
  }
#endif
  loop.template operator()<Word>(done, count);
}

template <class Words>
void load(Words& words, const void* from) {
  std::memcpy(&words, from, sizeof words);
}

// Modulo 2^64.
template <class Words>
Word sum_of_lanes(const Words& words) {
  Word each[kLanesOf<Words>], sum = 0;
  std::memcpy(each, &words, sizeof words);
  for (const Word word : each) sum += word;
  return sum;
}

}  // namespace farsolve
