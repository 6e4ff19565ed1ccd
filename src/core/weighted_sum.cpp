#include "core/weighted_sum.hpp"

#include <algorithm>

#include "core/word_lanes.hpp"

namespace farsolve {
namespace {

__extension__ using Wide = unsigned __int128;

// sum += term · 2^(64 · place), where the term is at most a product of two words.
void add_at(WeightedSum& sum, std::size_t place, Wide term) {
  for (; term != 0 && place < sum.size(); ++place, term >>= 64)
    sum[place] = std::uint64_t(term += sum[place]);
}

// sum += outer · (low + high · 2^64)
void add_times(WeightedSum& sum, Word outer, Word low, Wide high) {
  add_at(sum, 0, Wide(outer) * low);
  add_at(sum, 1, Wide(outer) * Word(high));
  add_at(sum, 2, Wide(outer) * Word(high >> 64));
}

// The address need not be valid.
void fetch_ahead(const void* of) {
  __builtin_prefetch(reinterpret_cast<const void*>(reinterpret_cast<std::uintptr_t>(of) + 2 * kKiB));
}

#ifdef __x86_64__
// So many times three digits of 52 bits fit in a word.
constexpr Index kMostInDigits = 1024;

// With x = x0 + 2^52·x1, and likewise w, in half as many instructions as by halves. The multiplier sees only
// the lowest 52 bits of a word.
[[gnu::target("avx512f,avx512ifma")]] void add_in_digits(WeightedSum& sum, Word outer, const Word* weights,
                                                         const double* numbers, Index count) {
  __m512i of[7] = {};
  const auto add = [&](__m512i bits, __m512i w) __attribute__((target("avx512f,avx512ifma"))) {
    const auto x = __m512i(EightWords(bits) + 1);
    const auto x1 = __m512i(EightWords(x) >> 52), w1 = __m512i(EightWords(w) >> 52);
    of[0] = _mm512_madd52lo_epu64(of[0], x, w), of[1] = _mm512_madd52hi_epu64(of[1], x, w);
    of[2] = _mm512_madd52lo_epu64(of[2], x1, w), of[3] = _mm512_madd52lo_epu64(of[3], x, w1);
    of[4] = _mm512_madd52hi_epu64(of[4], x1, w), of[5] = _mm512_madd52hi_epu64(of[5], x, w1);
    of[6] = _mm512_madd52lo_epu64(of[6], x1, w1);
  };
  // Loads with masks would be two or three times slower, since the processor does not fetch ahead for them.
  Index k = 0;
  for (; k + 8 <= count; k += 8) {
    fetch_ahead(numbers + k), fetch_ahead(weights + k);
    add(_mm512_loadu_si512(numbers + k), _mm512_loadu_si512(weights + k));
  }
  if (const auto rest = __mmask8((1 << (count - k)) - 1))
    add(_mm512_maskz_loadu_epi64(rest, numbers + k), _mm512_maskz_loadu_epi64(rest, weights + k));
  const EightWords digits[] = {EightWords(of[0]), EightWords(of[1]) + EightWords(of[2]) + EightWords(of[3]),
                               EightWords(of[4]) + EightWords(of[5]) + EightWords(of[6])};
  const Wide low = sum_of_lanes(digits[0]) + (Wide(sum_of_lanes(digits[1])) << 52);
  add_times(sum, outer, Word(low), (low >> 64) + (Wide(sum_of_lanes(digits[2])) << 40));
}
#endif

// A vector multiplies halves of words. Each sum of such products is known modulo 2^64, and that of their
// upper halves gives the rest.
void add_in_halves(WeightedSum& sum, Word outer, const Word* weights, const double* numbers, Index count) {
  Word wrapped[4] = {}, upper[4] = {};
  in_word_lanes(count, [&]<class Words>(Index first, Index end) {
    Words wrapped_here[4] = {}, upper_here[4] = {}, x, w, product;
    for (Index k = first; k < end; k += kLanesOf<Words>) {
      fetch_ahead(numbers + k), fetch_ahead(weights + k);
      load(x, numbers + k), load(w, weights + k);
      x += 1;
#pragma GCC unroll 4
      for (int p = 0; p < 4; ++p) {
        multiply_halves(product, x >> p / 2 * 32, w >> p % 2 * 32);
        wrapped_here[p] += product, upper_here[p] += product >> 32;
      }
    }
#pragma GCC unroll 4
    for (int p = 0; p < 4; ++p)
      wrapped[p] += sum_of_lanes(wrapped_here[p]), upper[p] += sum_of_lanes(upper_here[p]);
  });
  const auto lower = [&](int p) { return Wide(wrapped[p] - (upper[p] << 32)); };
  const Wide low = lower(0) + ((upper[0] + lower(1) + lower(2)) << 32);
  const Wide high = (low >> 64) + upper[1] + upper[2] + lower(3) + (Wide(upper[3]) << 32);
  add_times(sum, outer, Word(low), high);
}

}  // namespace

void add_line(WeightedSum& sum, Word outer, const Word* weights, const double* numbers, Index count) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512ifma")) {
    for (Index first = 0; first < count; first += kMostInDigits)
      add_in_digits(sum, outer, weights + first, numbers + first, std::min(kMostInDigits, count - first));
    return;
  }
#endif
  add_in_halves(sum, outer, weights, numbers, count);
}

void add_sum(WeightedSum& sum, WeightedSum more) {
  for (std::size_t place = 0; place < more.size(); ++place) add_at(sum, place, more[place]);
}

}  // namespace farsolve
