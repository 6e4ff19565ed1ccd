#include "matrix/rows.hpp"

#include <map>
#include <ranges>

#include "core/api/parts.hpp"
#include "core/validation.hpp"
#include "numeric/system/wide_products.hpp"

namespace farsolve::matrix {
namespace {

constexpr Bytes kCachedBytes = 256 * kKiB;
constexpr Index kRowsPerTile = 4;  // of the product's kernel

// Each tile is multiplied while the cache has it. The tiles' sums are added in extra precision.
template <numeric::Entry E>
void multiply_tiles(const Entries& entries, const Part& part, const numeric::Scaling& scaling,
                    numeric::In<E> x, const numeric::ProductViews<E>& sums) {
  const Index rows = sums.signed_sum.rows, count = rows * x.cols;
  std::vector<numeric::RowSums<E>> totals(count);
  numeric::Scaling of_tile;
  entries.scan_tiles(part, [&](const Tile& tile) {
    of_tile.row_exponents.assign(&scaling.row_exponents[tile.first_row],
                                 &scaling.row_exponents[tile.first_row] + rows);
    of_tile.col_exponents.assign(&scaling.col_exponents[tile.first_col],
                                 &scaling.col_exponents[tile.first_col] + tile.cols);
    numeric::multiply_rows<E>(of_tile, 0, {reinterpret_cast<const E*>(tile.numbers.data()), rows, tile.cols},
                              x.row_range(tile.first_col, tile.first_col + tile.cols), sums.signed_sum,
                              sums.absolute_sum);
    for (Index i = 0; i < count; ++i)
      totals[i].with_signs += sums.signed_sum(i % rows, i / rows),
          totals[i].absolute += sums.absolute_sum(i % rows, i / rows);
  });
  for (Index i = 0; i < count; ++i)
    sums.signed_sum(i % rows, i / rows) = E(totals[i].with_signs),
                                  sums.absolute_sum(i % rows, i / rows) = double(totals[i].absolute);
}

}  // namespace

Rows::Rows(std::shared_ptr<const Source> source, std::vector<Part> parts, Index threads)
    : source_(std::move(source)), shape_(source_->shape()), parts_(std::move(parts)), threads_(threads) {
  validate(is_below(shape_.n - 1, kMaxOrder) && shape_.rows.largest() > 0, "a matrix has rows");
  for (const Part& part : parts_) validate(is_below(part.index, shape_.parts()), "a part is in the matrix");
}

void Rows::for_each_part(const std::function<void(const Part&)>& visit) const {
  source_->expect(parts_);
  for_each_index(std::ssize(parts_), threads_ + 2, [&](Index i) { visit(parts_[i]); }).value();
}

Buffer Rows::read(const Part& part) const {
  const Buffer bytes = source_->read(part);
  validate(bytes.size() == shape_.rows_in(part.index) * shape_.row_size(), "a stored part has all its rows");
  return bytes;
}

void Rows::scan_rows(const Part& part, std::vector<Index> rows,
                     const std::function<void(Index, const Buffer&)>& visit) const {
  validate(is_below(part.index, shape_.parts()), "a part is in the matrix");
  validate(all_below(rows, shape_.n), "rows are in the matrix");
  std::map<Index, Index> asked;  // by place
  for (Index i = 0; const Index row : rows) {
    validate(shape_.part_of(row) == part.index && asked.emplace(shape_.place_of(row), i++).second,
             "rows are in their part, and are asked for once");
  }
  std::ranges::copy(std::views::keys(asked), rows.begin());
  source_->scan_rows(part, rows, [&](Bytes offset, const Buffer& entries) {
    visit(asked.at(offset / shape_.row_size()), entries);
  });
}

void Rows::scan(const Part& part, const std::function<void(Index, const Buffer&)>& visit) const {
  const Index rows = shape_.rows_in(part.index);
  const Bytes row_bytes = shape_.row_size();
  const Bytes stride = row_bytes * round_up(ceil_div(kCachedBytes, row_bytes), kRowsPerTile);
  Index end = 0;
  source_->scan(part, stride, [&](Bytes offset, const Buffer& stretch) {
    end = (offset + stretch.size()) / row_bytes;
    validate(end <= rows, "a stored part has only its rows");
    visit(offset / row_bytes, stretch);
  });
  validate(end == rows, "a stored part has all its rows");
}

// With few columns, the time goes on moving the rows, so they are used while the cache has them.
template <numeric::Entry E>
Buffer Rows::multiply(const Part& part, const numeric::Scaling& scaling, numeric::In<E> x) const {
  const Index rows = shape_.rows_in(part.index);
  const Buffer product = Buffer::allocate(rows * x.cols * kSumBytes<E>);
  const numeric::ProductViews<E> sums = sums_in<E>(product, rows);
  if (source_->entries()) return multiply_tiles<E>(*source_->entries(), part, scaling, x, sums), product;
  scan(part, [&](Index first, const Buffer& stretch) {
    const Index end = first + rows_in<E>(stretch).rows;
    numeric::multiply_rows<E>(scaling, shape_.start(part.index) + first, rows_in<E>(stretch), x,
                              sums.signed_sum.row_range(first, end), sums.absolute_sum.row_range(first, end));
  });
  return product;
}

#define INSTANTIATE(E) \
  template Buffer Rows::multiply<E>(const Part&, const numeric::Scaling&, numeric::In<E>) const;
using numeric::Complex;
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::matrix
