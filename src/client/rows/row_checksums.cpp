#include "client/rows/row_checksums.hpp"

#include <vector>

#include "core/word_lanes.hpp"

namespace farsolve::client {
namespace {

constexpr Word kGoldenRatio = 0x9e3779b97f4a7c15;

Word key_of(Index place) { return Word(place + 1) * kGoldenRatio; }

// One round alone would leave a change of sign in the upper half of the sum.
template <class Words>
void add_term(Words& sum, const double* numbers, const Words& keys) {
  Words x, product;
  load(x, numbers);
  x ^= keys;
  multiply_halves(product, x, x >> 32), x += product;
  multiply_halves(product, x, x >> 32), sum += x + product;
}

// Lane k has the key of the place `first + k mod period`.
template <class Words>
void set_keys(Words& keys, Index first, Index period) {
  Word each[kLanesOf<Words>];
  for (Index k = 0; k < kLanesOf<Words>; ++k) each[k] = key_of(first + k % period);
  load(keys, each);
}

void add_row(Word& checksum, const double* row, Index count, Index place) {
  in_word_lanes(count, [&]<class Words>(Index first, Index end) {
    Words sum = {}, keys;
    set_keys(keys, place + first, kLanesOf<Words>);
    for (Index j = first; j < end; j += kLanesOf<Words>, keys += Word(kLanesOf<Words>) * kGoldenRatio)
      add_term(sum, row + j, keys);
    checksum += sum_of_lanes(sum);
  });
}

// There is a sum for each number of the column.
template <Index kWidth>
void add_column(Word* sums, const double* column, Index count, Index place) {
  in_word_lanes(count, [=]<class Words>(Index first, Index end) {
    Words sum, keys;
    set_keys(keys, place, kWidth);
    for (Index i = first; i < end; i += kLanesOf<Words>) {
      if (kLanesOf<Words> < kWidth) set_keys(keys, place + i % kWidth, 1);
      load(sum, sums + i);
      add_term(sum, column + i, keys);
      std::memcpy(sums + i, &sum, sizeof sum);
    }
  });
}

}  // namespace

void add_to_checksums(const ArrayView& block, Index first_col, std::span<Word> checksums) {
  require(std::ssize(checksums) == block.rows && (block.col_stride == 1 || block.row_stride == 1),
          "a block lies by rows or by columns, and has a checksum for each row");
  const Index width = numbers_per_entry(block.dtype);
  if (block.col_stride == 1) {
    for (Index i = 0; i < block.rows; ++i)
      add_row(checksums[i], block.at(i, 0), block.cols * width, first_col * width);
    return;
  }
  std::vector<Word> sums(block.rows * width);
  for (Index j = 0; j < block.cols; ++j)
    (width == 1 ? add_column<1> : add_column<2>)(sums.data(), block.at(0, j), std::ssize(sums),
                                                 (first_col + j) * width);
  for (Index i = 0; i < std::ssize(sums); ++i) checksums[i / width] += sums[i];
}

}  // namespace farsolve::client
