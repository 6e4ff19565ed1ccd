#include "client/rows/row_checksums.hpp"

#include <bit>

#include "core/vectorised.hpp"

namespace farsolve::client {
namespace {

using Word = std::uint64_t;

FARSOLVE_VECTORISED Word sum_along(const double* row, Index count, Word place) {
  Word sum = 0;
  for (Index j = 0; j < count; ++j, place += kScatterStep)
    sum += scattered(std::bit_cast<Word>(row[j]) + place);
  return sum;
}

FARSOLVE_VECTORISED void add_column(const double* column, Index rows, Index width, Word place, Word* sums) {
  const auto term = [&](Index at, Word k) {
    return scattered(std::bit_cast<Word>(column[at]) + place + k * kScatterStep);
  };
  for (Index i = 0; width == 1 && i < rows; ++i) sums[i] += term(i, 0);
  for (Index i = 0; width == 2 && i < rows; ++i) sums[i] += term(2 * i, 0) + term(2 * i + 1, 1);
}

}  // namespace

void add_to_checksums(const ArrayView& block, Index first_col, std::span<Word> checksums) {
  require(std::ssize(checksums) == block.rows && (block.col_stride == 1 || block.row_stride == 1),
          "a block lies by rows or by columns, and has a checksum for each row");
  const Index width = numbers_per_entry(block.dtype);
  const auto place = [&](Index j) { return Word((first_col + j) * width) * kScatterStep; };
  if (block.col_stride == 1) {
    for (Index i = 0; i < block.rows; ++i)
      checksums[i] += sum_along(block.at(i, 0), block.cols * width, place(0));
  } else {
    for (Index j = 0; j < block.cols; ++j)
      add_column(block.at(0, j), block.rows, width, place(j), checksums.data());
  }
}

}  // namespace farsolve::client
