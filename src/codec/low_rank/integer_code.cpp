#include "codec/low_rank/integer_code.hpp"

#include <algorithm>

#include "codec/base/tile.hpp"
#include "core/vectorize.hpp"

namespace farsolve::codec {
namespace {

constexpr Index kLongestRow = 2 * kLongestSide;
// No integer has more than nine bytes in either stream, and no kernel reaches further ahead than this.
constexpr Bytes kRowSlack = 9 * kLongestRow + 256;
constexpr Index kWordsAtOnce = 8;

FARSOLVE_VECTORIZED void gaps(const std::uint8_t* __restrict places, Index padded,
                              Small* __restrict symbols) {
  for (Index j = 0; j < padded; ++j) symbols[j] = std::uint8_t(places[j + 1] - places[j] - 1);
}

}  // namespace

void IntegerRow::reset(Index new_count) {
  count = new_count, padded = round_up(count, kRun);
  integers = words_.zeros(padded);
  lengths = smalls_.zeros(4 * padded);
  orders = lengths + padded, symbols = orders + padded, widths = symbols + padded;
}

void IntegerWriter::start(Bytes budget) {
  budget_ = budget;
  plain_ = {plain_bytes_.reserve(budget + kRowSlack)};
  unary_ = {unary_bytes_.reserve(budget + kRowSlack)};
}

void IntegerWriter::put(IntegerRow& row) {
  kernels_.symbols(row.integers, row.lengths, row.orders, row.padded, row.symbols);
  kernels_.widths(row.symbols, row.orders, row.padded, row.widths);
  kernels_.put_unary(row.symbols, row.count, unary_);
  kernels_.put_plain(row.integers, row.widths, row.padded, plain_);
}

void IntegerWriter::finish(std::string& to) const {
  append_field(to, {plain_bytes_.data(), plain_.end()});
  append_field(to, {unary_bytes_.data(), unary_.end()});
}

void IntegerReader::start(ByteReader& from) {
  // A copy with room behind it, so that the bound is checked once for each row.
  const std::string_view plain = from.field();
  std::copy_n(plain.data(), plain.size(), plain_bytes_.reserve(std::ssize(plain) + kRowSlack));
  plain_ = {plain_bytes_.data()}, plain_end_ = 8 * plain.size();
  unary_ = from.field(), searched_ = 0, waiting_ = 0;
  places_.reserve(kLongestRow + 64 * (kWordsAtOnce + 2))[0] = 255;
}

Word IntegerReader::get_bits(int width) {
  const Word value = plain_.get_short(width);
  expect_plain_bits();
  return value;
}

void IntegerReader::get(IntegerRow& row) {
  find_ones(row.count);
  std::uint8_t* const places = places_.data();
  gaps(places, row.padded, row.symbols);
  std::fill(row.symbols + row.count, row.symbols + row.padded, 0);
  waiting_ -= row.count;
  std::memmove(places, places + row.count, waiting_ + 1);

  kernels_.widths(row.symbols, row.orders, row.padded, row.widths);
  kernels_.get_plain(plain_, row.symbols, row.widths, row.padded, row.integers);
  expect_plain_bits();
}

void IntegerReader::finish() {
  expect(plain_.at + 8 > plain_end_ && searched_ >= std::ssize(unary_) && waiting_ == 0,
         "no bits are left over");
}

void IntegerReader::find_ones(Index wanted) {
  constexpr Bytes kBytesAtOnce = kWordsAtOnce * sizeof(Word);
  for (; waiting_ < wanted; searched_ += kBytesAtOnce) {
    expect(searched_ < std::ssize(unary_), "its symbols are not cut short");
    const char* words = unary_.data() + searched_;
    char last[kBytesAtOnce];
    if (const Bytes left = std::ssize(unary_) - searched_; left < kBytesAtOnce) {
      std::fill(std::copy_n(words, left, last), std::end(last), 0);
      words = last;
    }
    waiting_ += kernels_.find_ones(words, kWordsAtOnce, 8 * searched_, places_.data() + 1 + waiting_);
  }
}

}  // namespace farsolve::codec
