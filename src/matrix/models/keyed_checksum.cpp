#include "matrix/models/keyed_checksum.hpp"

#include <algorithm>
#include <atomic>
#include <bit>
#include <random>

#include "core/vectorize.hpp"

namespace farsolve::matrix {
namespace {

struct RunSum {
  std::uint64_t sum;
  bool is_finite;
};

// Σ low · high, of each number's bits plus its key. Only an exponent of all ones carries into the sign.
FARSOLVE_VECTORIZED RunSum sum_of(std::span<const double> run, const std::uint64_t* keys) {
  constexpr std::uint64_t kExponent = 0x7ffULL << 52, kExponentOne = 1ULL << 52;
  std::uint64_t sum = 0, carries = 0;
  for (std::size_t i = 0; i < run.size(); ++i) {
    const std::uint64_t bits = std::bit_cast<std::uint64_t>(run[i]), keyed = bits + keys[i];
    sum += (keyed & 0xffffffff) * (keyed >> 32);
    carries |= (bits & kExponent) + kExponentOne;
  }
  return {sum, carries >> 63 == 0};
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
    std::span<const double> some = numbers.subspan(first, std::min(keys_.size(), numbers.size() - first));
    if (!copy.empty()) {
      std::ranges::copy(some, &copy[first]);
      std::atomic_signal_fence(std::memory_order_seq_cst);  // or the compiler may read the original again
      some = copy.subspan(first, some.size());
    }
    const RunSum run = sum_of(some, keys_.data());
    if (!run.is_finite) return std::nullopt;
    before = scrambled(scrambled(before + run.sum, keys_[0]), keys_[1]);
  }
  return before;
}

}  // namespace farsolve::matrix
