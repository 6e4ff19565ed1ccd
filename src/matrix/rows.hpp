#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "core/runtime/fiber.hpp"
#include "matrix/sources/source.hpp"
#include "numeric/scaling.hpp"

namespace farsolve::matrix {

template <numeric::Entry E>
numeric::RowBlock<E> entries_of(const Tile& tile) {
  return {reinterpret_cast<const E*>(tile.numbers.data()), tile.rows, tile.cols};
}

// With the exponents by their positions, as tiles have their entries.
numeric::Scaling in_stored_order(const Shape& shape, numeric::Scaling scaling);
// The exponents of a tile's rows and columns, from those.
numeric::Scaling scaling_of(const Tile& tile, const numeric::Scaling& stored);

// Some parts of a matrix: usually those that one worker reads from its own disk. Calls wait in a fiber, and
// throw Failure.
class Rows {
 public:
  Rows(std::shared_ptr<const Source> source, std::vector<Part> parts, Index threads);
  // Of the same matrix.
  Rows others(std::vector<Part> parts) const { return {source_, std::move(parts), threads_}; }

  const Source& source() const { return *source_; }
  const Shape& shape() const { return shape_; }
  const std::vector<Part>& parts() const { return parts_; }
  // Several at a time, so that one is read or sent while each thread works on another.
  void for_each_part(const std::function<void(const Part&)>& visit) const;
  void read_ahead() const {
    for_each_part([this](const Part& part) { source_->read_ahead(part); });
  }
  // See Source::for_each_tile().
  void scan_tiles(const Part& part, const TileVisitor& visit, const TileScan& scan = {}) const;
  // The same in tiles that fit the cache, and without copying. They may have only some of the part's rows,
  // and a row may begin again at its first column.
  void sweep(const Part& part, const TileVisitor& visit) const;
  // Calls visit(i, entries) for row rows[i] of the matrix, off the loop and perhaps twice, in any order.
  void scan_rows(const Part& part, std::vector<Index> rows,
                 const std::function<void(Index i, const Buffer& entries)>& visit) const;

 private:
  const std::shared_ptr<const Source> source_;
  const Shape& shape_;  // the source's
  const std::vector<Part> parts_;
  const Index threads_;
};

}  // namespace farsolve::matrix
