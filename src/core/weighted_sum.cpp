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
  const Word words[] = {low, Word(high), Word(high >> 64)};
  Wide carried = 0;
  for (std::size_t place = 0; place < 3; ++place)
    sum[place] = Word(carried = Wide(outer) * words[place] + sum[place] + (carried >> 64));
  sum[3] += Word(carried >> 64);
}

// Of one run of numbers, for so many sums.
template <std::size_t kSums>
struct Run {
  WeightedSum* sums;
  std::array<Word, kSums> outers;
  std::array<const Word*, kSums> weights;
  const double* numbers;
};

// So many times three digits of 52 bits fit in a word, and so many products of 22 and 32 bits.
constexpr Index kLongestRun = 1024;

// The address need not be valid.
void fetch_ahead(const void* of) {
  __builtin_prefetch(reinterpret_cast<const void*>(reinterpret_cast<std::uintptr_t>(of) + 2 * kKiB));
}

#ifdef __x86_64__
// Loads with masks are two or three times slower, since the processor does not fetch ahead for them.
[[gnu::target("avx512f"), gnu::always_inline]] inline EightWords load_some(const void* from, Index count) {
  if (count != 8) return EightWords(_mm512_maskz_loadu_epi64(__mmask8((1 << count) - 1), from));
  return fetch_ahead(from), EightWords(_mm512_loadu_si512(from));
}

// The multiplier sees only the lowest 52 bits of a word. With x = x0 + 2^52·x1, and likewise w, four products
// give the sum modulo 2^104. A fifth, of the highest 52 bits, is at most 3·2^76 short of each term, and so
// tells the rest.
template <std::size_t kSums>
[[gnu::target("avx512f,avx512ifma")]] void add_in_digits(const Run<kSums>& run, Index first, Index end) {
  __m512i of[kSums][5] = {};
  const auto add = [&](Index k, bool is_whole) __attribute__((target("avx512f,avx512ifma"), always_inline)) {
    const Index count = is_whole ? 8 : end - k;
    const EightWords x = load_some(run.numbers + k, count) + 1;
#pragma GCC unroll 2
    for (std::size_t s = 0; s < kSums; ++s) {
      const EightWords w = load_some(run.weights[s] + k, count);
      of[s][0] = _mm512_madd52lo_epu64(of[s][0], __m512i(x), __m512i(w));
      of[s][1] = _mm512_madd52hi_epu64(of[s][1], __m512i(x), __m512i(w));
      of[s][2] = _mm512_madd52lo_epu64(of[s][2], __m512i(x >> 52), __m512i(w));
      of[s][3] = _mm512_madd52lo_epu64(of[s][3], __m512i(x), __m512i(w >> 52));
      of[s][4] = _mm512_madd52hi_epu64(of[s][4], __m512i(x >> 12), __m512i(w >> 12));
    }
  };
  Index k = first;
  for (; k + 8 <= end; k += 8) add(k, true);
  if (k < end) add(k, false);
#pragma GCC unroll 2
  for (std::size_t s = 0; s < kSums; ++s) {
    const Word middle = sum_of_lanes(EightWords(of[s][1]) + EightWords(of[s][2]) + EightWords(of[s][3])),
               rough = sum_of_lanes(EightWords(of[s][4]));
    const Wide known = sum_of_lanes(EightWords(of[s][0])) + (Wide(middle) << 52);
    const Wide shortfall = (known - (Wide(rough) << 76)) << 24 >> 24;
    add_times(run.sums[s], run.outers[s], Word(shortfall), (shortfall >> 64) + (Wide(rough) << 12));
  }
}
#endif

// A vector multiplies halves of words. With a third of a number and half a weight, no sum of products wraps.
template <std::size_t kSums>
void add_in_thirds(const Run<kSums>& run, Index from, Index to) {
  constexpr int kThird = 22;
  constexpr Word kMask = (1 << kThird) - 1;
  Word of[kSums][6] = {};
  in_word_lanes(to - from, [&]<class Words>(Index first, Index end) {
    if (first == end) return;
    Words here[kSums][6] = {}, x, w, product;
    for (Index k = from + first; k < from + end; k += kLanesOf<Words>) {
      fetch_ahead(run.numbers + k), load(x, run.numbers + k), x += 1;
      const Words thirds[] = {x & kMask, x >> kThird & kMask, x >> 2 * kThird};
#pragma GCC unroll 2
      for (std::size_t s = 0; s < kSums; ++s) {
        fetch_ahead(run.weights[s] + k), load(w, run.weights[s] + k);
#pragma GCC unroll 6
        for (int p = 0; p < 6; ++p)
          multiply_halves(product, thirds[p % 3], w >> p / 3 * 32), here[s][p] += product;
      }
    }
#pragma GCC unroll 12
    for (std::size_t p = 0; p < 6 * kSums; ++p) of[p / 6][p % 6] += sum_of_lanes(here[p / 6][p % 6]);
  });
  for (std::size_t s = 0; s < kSums; ++s) {
    const auto with_half = [&](const Word* of) {
      return of[0] + (Wide(of[1]) << kThird) + (Wide(of[2]) << 2 * kThird);
    };
    const Wide lower = with_half(of[s]), upper = with_half(of[s] + 3) + (lower >> 32);
    add_times(run.sums[s], run.outers[s], Word(upper) << 32 | std::uint32_t(lower), upper >> 32);
  }
}

template <std::size_t kSums>
void add_runs(const Run<kSums>& run, Index count) {
  auto* add = add_in_thirds<kSums>;
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512ifma")) add = add_in_digits<kSums>;
#endif
  for (Index first = 0; first < count; first += kLongestRun)
    add(run, first, std::min(count, first + kLongestRun));
}

}  // namespace

void add_line(WeightedSum& sum, Word outer, const Word* weights, const double* numbers, Index count) {
  add_runs<1>({&sum, {outer}, {weights}, numbers}, count);
}

void add_line(std::span<WeightedSum, 2> sums, std::array<Word, 2> outers, std::array<const Word*, 2> weights,
              const double* numbers, Index count) {
  add_runs<2>({sums.data(), outers, weights, numbers}, count);
}

void add_sum(WeightedSum& sum, WeightedSum more) {
  for (std::size_t place = 0; place < more.size(); ++place) add_at(sum, place, more[place]);
}

}  // namespace farsolve
