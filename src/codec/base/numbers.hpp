#pragma once

#include <bit>
#include <cstdint>

#include "core/units.hpp"

// A float64 as its bits.
namespace farsolve::codec {

static_assert(std::endian::native == std::endian::little, "the format is little-endian, as memory is");

using Word = std::uint64_t;
using Small = std::int16_t;  // exponents, lengths and the like, of which a vector holds many

inline constexpr int kExponentBias = 1023;
inline constexpr int kFractionBits = 52;
inline constexpr Word kSignBit = Word(1) << 63;

[[gnu::always_inline]] inline Word bits_of(double x) { return std::bit_cast<Word>(x); }
[[gnu::always_inline]] inline std::int64_t biased_exponent(double x) { return bits_of(x) << 1 >> 53; }
[[gnu::always_inline]] inline double two_to(std::int64_t exponent) {
  return std::bit_cast<double>(Word(exponent + kExponentBias) << kFractionBits);
}
// log₂|x|, at most 0.09 too low.
inline double rough_log2(double x) { return double(bits_of(x) << 1 >> 1) * 0x1p-52 - kExponentBias; }

// 0, −1, 1, −2, … become 0, 1, 2, 3, …
[[gnu::always_inline]] inline Word zigzag(Word signed_number) {
  return signed_number << 1 ^ Word(std::int64_t(signed_number) >> 63);
}
[[gnu::always_inline]] inline Word unzigzag(Word folded) { return folded >> 1 ^ -(folded & 1); }

// Turns a float64's bits into a signed integer that has the same order, and back.
[[gnu::always_inline]] inline Word flip_negative(Word bits) {
  return bits ^ Word(std::int64_t(bits) >> 63) >> 1;
}

// The bits that are set in any of the numbers.
Word bits_in_use(const double* numbers, Index count);

}  // namespace farsolve::codec
