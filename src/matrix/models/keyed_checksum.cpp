#include "matrix/models/keyed_checksum.hpp"

#include <algorithm>
#include <bit>
#include <random>

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace farsolve::matrix {
namespace {

struct RunSum {
  std::uint64_t sum;
  bool is_finite;
};

constexpr std::uint64_t kExponent = 0x7ffULL << 52, kExponentOne = 1ULL << 52;

// Σ low · high, of each number's bits plus its key. Only an exponent of all ones carries into the sign. Each
// number is read once, so the sum is that of the `copy`, unless that is null, whoever writes to the original.
RunSum plain_sum_of(std::span<const double> run, const std::uint64_t* keys, double* copy) {
  std::uint64_t sum = 0, carries = 0;
  for (std::size_t i = 0; i < run.size(); ++i) {
    const double number = static_cast<const volatile double&>(run[i]);
    if (copy) copy[i] = number;
    const std::uint64_t bits = std::bit_cast<std::uint64_t>(number), keyed = bits + keys[i];
    sum += (keyed & 0xffffffff) * (keyed >> 32);
    carries |= (bits & kExponent) + kExponentOne;
  }
  return {sum, carries >> 63 == 0};
}

#ifdef __x86_64__
// The same. A compiler would make three multiplications of each.
[[gnu::target("avx2")]] RunSum wide_sum_of(std::span<const double> run, const std::uint64_t* keys,
                                           double* copy) {
  using Words = std::uint64_t __attribute__((vector_size(32)));
  constexpr std::size_t kLanes = sizeof(Words) / sizeof(double);
  Words sums{}, carries{};
  std::size_t i = 0;
  for (; i + kLanes <= run.size(); i += kLanes) {
    const __m256i numbers = *reinterpret_cast<const volatile __m256i_u*>(&run[i]);
    if (copy) _mm256_storeu_si256(reinterpret_cast<__m256i_u*>(copy + i), numbers);
    const __m256i keyed =
        _mm256_add_epi64(numbers, _mm256_loadu_si256(reinterpret_cast<const __m256i_u*>(keys + i)));
    sums += Words(_mm256_mul_epu32(keyed, _mm256_srli_epi64(keyed, 32)));
    carries |= (Words(numbers) & kExponent) + kExponentOne;
  }
  RunSum all = plain_sum_of(run.subspan(i), keys + i, copy ? copy + i : nullptr);
  for (std::size_t lane = 0; lane < kLanes; ++lane)
    all.sum += sums[lane], all.is_finite &= carries[lane] >> 63 == 0;
  return all;
}
#endif

RunSum sum_of(std::span<const double> run, const std::uint64_t* keys, double* copy) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return wide_sum_of(run, keys, copy);
#endif
  return plain_sum_of(run, keys, copy);
}

// One to one, so a difference in one run is never lost.
std::uint64_t scrambled(std::uint64_t word, std::uint64_t key) {
  word *= key | 1;
  return word ^ (word >> 32);
}

}  // namespace

KeyedChecksum::KeyedChecksum(std::uint64_t key) { std::ranges::generate(keys_, std::mt19937_64(key)); }

std::optional<std::uint64_t> KeyedChecksum::add(std::uint64_t before, std::span<const double> numbers,
                                                std::span<double> copy) const {
  for (std::size_t first = 0; first < numbers.size(); first += keys_.size()) {
    const RunSum run = sum_of(numbers.subspan(first, std::min(keys_.size(), numbers.size() - first)),
                              keys_.data(), copy.empty() ? nullptr : &copy[first]);
    if (!run.is_finite) return std::nullopt;
    before = scrambled(scrambled(before + run.sum, keys_[0]), keys_[1]);
  }
  return before;
}

}  // namespace farsolve::matrix
