#pragma once

#include "codec/base/bytes.hpp"
#include "codec/base/scratch.hpp"
#include "codec/kernels/kernels.hpp"

// Rows of unsigned integers, each with an order k that says how many bits to expect. An integer is a symbol
// and some plain bits. The symbol gives their number, and what stands above them:
//
//   symbol s     plain bits   above them
//   0 to 3       k            s              Rice's code, for the usual sizes
//   4 to 7       k + s − 2    1              so that an outlier costs little
//   8 and 9      63           s − 8          so that nothing costs much more than a whole number
//   10 and up    k + s − 4    1
//
// The symbols are one stream, in unary, and the plain bits another. So a whole row's widths are known before
// any of its plain bits are read, and vectors can do the work.
namespace farsolve::codec {

// One row, padded to whole runs with zeros of order 0.
struct IntegerRow {
  void reset(Index count);

  Index count = 0, padded = 0;
  Word* integers = nullptr;
  Small *lengths = nullptr, *orders = nullptr, *symbols = nullptr, *widths = nullptr;

 private:
  Scratch<Word> words_;
  Scratch<Small> smalls_;
};

class IntegerWriter {
 public:
  explicit IntegerWriter(const Kernels& kernels) : kernels_(kernels) {}

  // Makes room for that many bytes, and for one row beyond them.
  void start(Bytes budget);
  bool is_over_budget() const {
    return (plain_.next - plain_bytes_.data()) + (unary_.next - unary_bytes_.data()) > budget_;
  }

  void put_bits(Word value, int width) { plain_.put_short(value, width); }
  // Reads the row's integers, lengths and orders, and sets its symbols.
  void put(IntegerRow& row);
  // Appends the two streams, as fields.
  void finish(std::string& to) const;

 private:
  const Kernels& kernels_;
  Scratch<char> plain_bytes_, unary_bytes_;
  BitWriter plain_, unary_;
  Bytes budget_ = 0;
};

// It trusts nothing, and throws Failure.
class IntegerReader {
 public:
  explicit IntegerReader(const Kernels& kernels) : kernels_(kernels) {}

  void start(ByteReader& from);
  Word get_bits(int width);
  // Reads the row's orders, and sets its integers and symbols.
  void get(IntegerRow& row);
  // Checks that both streams are used up.
  void finish();

 private:
  void find_ones(Index wanted);
  void expect_plain_bits() const { expect(plain_.at <= plain_end_, "its plain bits are not cut short"); }

  const Kernels& kernels_;
  Scratch<char> plain_bytes_;
  BitReader plain_;
  Word plain_end_ = 0;
  std::string_view unary_;
  Bytes searched_ = 0;            // of unary_
  Scratch<std::uint8_t> places_;  // of its ones, modulo 256: the last that was used, and then `waiting_` more
  Index waiting_ = 0;
};

}  // namespace farsolve::codec
