#pragma once

#include <cstring>

#include "codec/base/numbers.hpp"
#include "core/units.hpp"

// Streams of bits, the lowest bit of each byte first. Neither class checks a bound: their owners leave room.
namespace farsolve::codec {

inline constexpr int kShortField = 56;  // bits that one load or store always covers

[[gnu::always_inline]] inline Word low_bits(Word value, Word count) {
  return value & ((Word(1) << count) - 1);
}

struct BitWriter {
  char* next = nullptr;  // the byte that is not yet full
  Word held = 0;         // its bits
  Word fill = 0;         // and their number

  [[gnu::always_inline]] void put_short(Word value, Word width) {
    held |= value << fill, fill += width;
    std::memcpy(next, &held, sizeof held);
    next += fill / 8, held >>= fill & 56, fill %= 8;
  }
  [[gnu::always_inline]] void put(Word value, Word width) {
    if (width > kShortField) [[unlikely]]
      put_short(low_bits(value, 32), 32), value >>= 32, width -= 32;
    put_short(value, width);
  }
  // So many zeros, fewer than kShortField, and a one.
  [[gnu::always_inline]] void put_unary(Word count) { put_short(Word(1) << count, count + 1); }
  char* end() const { return next + (fill > 0); }
};

struct BitReader {
  const char* bytes = nullptr;
  Word at = 0;  // in bits

  [[gnu::always_inline]] Word get_short(Word width) {
    Word loaded;
    std::memcpy(&loaded, bytes + at / 8, sizeof loaded);
    const Word value = low_bits(loaded >> at % 8, width);
    at += width;
    return value;
  }
  [[gnu::always_inline]] Word get(Word width) {
    if (width <= kShortField) [[likely]]
      return get_short(width);
    const Word low = get_short(32);
    return low | get_short(width - 32) << 32;
  }
};

}  // namespace farsolve::codec
