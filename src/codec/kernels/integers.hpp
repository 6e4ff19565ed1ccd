#pragma once

#include <algorithm>
#include <array>

#include "codec/kernels/products.hpp"

// The integer kernels as plain loops, which define them.
namespace farsolve::codec {
namespace {
namespace loops {

FARSOLVE_TARGET inline void exponents(const double* __restrict p, const Small* __restrict col_scales,
                                      Small least, Index padded, Small* __restrict exponents) {
  for (Index j = 0; j < padded; ++j) {
    const Small exponent = Small(biased_exponent(p[j]));
    exponents[j] = exponent >= Small(least + col_scales[j]) ? exponent : Small(0);
  }
}

// The place of a float64's bits among the numbers that an entry can be.
[[gnu::always_inline]] inline Word place_of(Word bits, int spare_bits) {
  return (flip_negative(bits) ^ kSignBit) >> spare_bits;
}

// The same for a prediction, which is rounded.
[[gnu::always_inline]] inline Word place_of(double prediction, Small exponent, int spare_bits) {
  const Word bits = bits_of(prediction) & -Word(exponent != 0), half = Word(1) << spare_bits >> 1;
  return place_of(bits + half, spare_bits);
}

FARSOLVE_TARGET inline void differences(const PredictedRow& row, const double* __restrict entries,
                                        Word* __restrict differences) {
  const auto [p, exponents, count, spare_bits, ahead] = row;
  for (Index j = 0; j < count; ++j) {
    const Word place = place_of(bits_of(entries[j]), spare_bits);
    differences[j] = zigzag(place - place_of(p[j], exponents[j], spare_bits));
  }
}

FARSOLVE_TARGET inline void restore(const PredictedRow& row, const Word* __restrict differences,
                                    double* __restrict entries) {
  const auto [p, exponents, count, spare_bits, ahead] = row;
  for (Index j = 0; j < count; ++j) {
    const Word place = place_of(p[j], exponents[j], spare_bits) + unzigzag(differences[j]);
    entries[j] =
        std::bit_cast<double>(flip_negative(place << spare_bits ^ kSignBit) & ~Word(0) << spare_bits);
  }
}

FARSOLVE_TARGET inline void lengths(const Word* __restrict integers, Index padded,
                                    Small* __restrict lengths) {
  for (Index j = 0; j < padded; ++j) lengths[j] = Small(std::bit_width(integers[j]));
}

// For one number or a vector of them: an integer's symbol, and what a symbol says of the integer.
template <class T>
FARSOLVE_INLINE T symbol_of(T length, T order, T quotient) {
  const T escape = length - order + 1, whole = length == 64 ? T{} + kWholeSymbol + 1 : T{} + kWholeSymbol;
  const T far = T(escape + length) > 70 ? whole : T(escape + 2);  // whichever is shorter
  return escape < kPlainQuotients ? quotient : escape < kWholeSymbol ? escape : far;
}

template <class T>
FARSOLVE_INLINE T width_of(T symbol, T order) {
  const T far = symbol < kWholeSymbol + 2 ? T{} + 63 : T(symbol - 4);
  const T width = order + (symbol < kPlainQuotients ? T{} : symbol < kWholeSymbol ? T(symbol - 2) : far);
  return width < 63 ? width : T{} + 63;
}

template <class T>
FARSOLVE_INLINE T top_of(T symbol) {
  return symbol < kPlainQuotients ? symbol : symbol == kWholeSymbol ? T{} : T{} + 1;
}

FARSOLVE_TARGET inline void symbols(const Word* __restrict integers, const Small* __restrict lengths,
                                    const Small* __restrict orders, Index padded, Small* __restrict symbols) {
  for (Index j = 0; j < padded; ++j)
    symbols[j] = symbol_of(lengths[j], orders[j], Small(integers[j] >> Word(orders[j])));
}

FARSOLVE_TARGET inline void widths(const Small* __restrict symbols, const Small* __restrict orders,
                                   Index padded, Small* __restrict widths) {
  for (Index j = 0; j < padded; j += 4 * kLanes)
    store(widths + j, width_of(load<Smalls>(symbols + j), load<Smalls>(orders + j)));
}

FARSOLVE_TARGET inline void put_unary(const Small* symbols, Index count, BitWriter& to) {
  BitWriter out = to;
  Index j = 0;
  for (; j + 4 <= count; j += 4) {
    const Word a = symbols[j], b = a + symbols[j + 1] + 1, c = b + symbols[j + 2] + 1,
               d = c + symbols[j + 3] + 1;
    if (d < kShortField) [[likely]] {
      out.put_short(Word(1) << a | Word(1) << b | Word(1) << c | Word(1) << d, d + 1);
    } else {
      for (Index k = j; k < j + 4; ++k) out.put_unary(symbols[k]);
    }
  }
  for (; j < count; ++j) out.put_unary(symbols[j]);
  to = out;
}

FARSOLVE_TARGET inline void put_plain(const Word* integers, const Small* widths, Index padded,
                                      BitWriter& to) {
  BitWriter out = to;
  for (Index j = 0; j < padded; ++j) out.put(low_bits(integers[j], widths[j]), widths[j]);
  to = out;
}

FARSOLVE_TARGET inline void get_plain(BitReader& from, const Small* __restrict symbols,
                                      const Small* __restrict widths, Index padded,
                                      Word* __restrict integers) {
  BitReader in = from;
  for (Index j = 0; j < padded; ++j) integers[j] = in.get(widths[j]);
  from = in;
  for (Index j = 0; j < padded; ++j) integers[j] |= Word(top_of(symbols[j])) << Word(widths[j]);
}

// For each byte, the places of its ones, a byte each.
inline constexpr auto kOnesOfByte = [] {
  std::array<Word, 256> table{};
  for (Word byte = 0; byte < 256; ++byte) {
    for (int place = 7; place >= 0; --place) {
      if (byte >> place & 1) table[byte] = table[byte] << 8 | place;
    }
  }
  return table;
}();

FARSOLVE_TARGET inline Index find_ones(const char* words, Index count, Word first_place,
                                       std::uint8_t* places) {
  std::uint8_t* next = places;
  for (Index i = 0; i < 8 * count; ++i) {
    const std::uint8_t byte = words[i];
    const Word found = kOnesOfByte[byte] + std::uint8_t(first_place + 8 * i) * Word(0x0101010101010101);
    std::memcpy(next, &found, sizeof found);
    next += std::popcount(byte);
  }
  return next - places;
}

}  // namespace loops

}  // namespace
}  // namespace farsolve::codec
