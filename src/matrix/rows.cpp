#include "matrix/rows.hpp"

#include <map>
#include <ranges>

#include "core/api/parts.hpp"
#include "core/validation.hpp"

namespace farsolve::matrix {
namespace {

constexpr Bytes kCachedBytes = 256 * kKiB;
constexpr Index kRowsPerTile = 4;  // of the product's kernel

}  // namespace

numeric::Scaling in_stored_order(const Shape& shape, numeric::Scaling scaling) {
  const auto reorder = [](const Division& division, std::vector<int>& exponents) {
    validate(std::ssize(exponents) == division.size(), "a scaling is of its matrix");
    const std::vector<int> given = exponents;
    for (Index position = 0; position < division.size(); ++position)
      exponents[position] = given[division.member(position)];
  };
  if (shape.is_coded())
    reorder(shape.rows, scaling.row_exponents), reorder(shape.cols, scaling.col_exponents);
  return scaling;
}

numeric::Scaling scaling_of(const Tile& tile, const numeric::Scaling& stored) {
  const auto rows = stored.row_exponents.begin() + tile.first_row,
             cols = stored.col_exponents.begin() + tile.first_col;
  return {{rows, rows + tile.rows}, {cols, cols + tile.cols}};
}

Rows::Rows(std::shared_ptr<const Source> source, std::vector<Part> parts, Index threads)
    : source_(std::move(source)), shape_(source_->shape()), parts_(std::move(parts)), threads_(threads) {
  validate(is_below(shape_.n - 1, kMaxOrder) && shape_.rows.largest() > 0, "a matrix has rows");
  for (const Part& part : parts_) validate(is_below(part.index, shape_.parts()), "a part is in the matrix");
}

void Rows::for_each_part(const std::function<void(const Part&)>& visit) const {
  source_->expect(parts_);
  for_each_index(std::ssize(parts_), threads_ + 2, [&](Index i) { visit(parts_[i]); }).value();
}

void Rows::scan_tiles(const Part& part, const TileVisitor& visit, const TileScan& scan) const {
  validate(is_below(part.index, shape_.parts()), "a part is in the matrix");
  source_->for_each_tile(part, visit, scan);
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

void Rows::sweep(const Part& part, const TileVisitor& visit) const {
  if (source_->entries()) return source_->entries()->scan_tiles(part, visit);
  if (shape_.is_coded()) return scan_tiles(part, visit);
  const Index rows = shape_.rows_in(part.index);
  const Bytes row_bytes = shape_.row_size();
  const Bytes stride = row_bytes * round_up(ceil_div(kCachedBytes, row_bytes), kRowsPerTile);
  Index end = 0;
  source_->scan(part, stride, [&](Bytes offset, const Buffer& stretch) {
    end = (offset + stretch.size()) / row_bytes;
    validate(end <= rows, "a stored part has only its rows");
    const Index first = offset / row_bytes;
    visit({shape_.start(part.index) + first, end - first, 0, shape_.n, stretch.as<const double>()});
  });
  validate(end == rows, "a stored part has all its rows");
}

}  // namespace farsolve::matrix
