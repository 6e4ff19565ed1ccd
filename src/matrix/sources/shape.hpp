#pragma once

#include <string>

#include "codec/slabs/cut.hpp"
#include "core/api/dtype.hpp"
#include "core/digest.hpp"
#include "matrix/models/tile.hpp"
#include "matrix/sources/division.hpp"

namespace farsolve::matrix {

// A matrix is cut into parts, which are lists of whole rows: consecutive ones, unless it is coded. Then a
// part is a strip. A row's *place* is where it comes in its part's list.
struct Shape {
  Shape(std::string name, Index order, Index rows_per_part, Dtype type)
      : bucket(std::move(name)), n(order), dtype(type), rows(n, rows_per_part), cols(n, n) {}
  Shape(std::string name, const codec::Cut& cut)
      : bucket(std::move(name)), n(cut.n()), dtype(cut.dtype()), rows(cut.rows()), cols(cut.cols()) {}
  // With the rows and columns that patches have appended.
  Shape grown_to(Index order) const {
    Shape grown = *this;
    grown.n = order, grown.rows = rows.grown_to(order), grown.cols = cols.grown_to(order);
    return grown;
  }

  bool operator==(const Shape&) const = default;
  Index parts() const { return rows.groups(); }
  // The position of its first row.
  Index start(Index part) const { return rows.start(part); }
  Index rows_in(Index part) const { return rows.size_of(part); }
  // By their places, in the user's numbering. They need not ascend.
  std::vector<Index> rows_of(Index part) const { return rows.members(start(part), start(part + 1)); }
  Index part_of(Index row) const { return rows.group_at(rows.position_of(row)); }
  Index place_of(Index row) const { return rows.position_of(row) - start(part_of(row)); }
  Bytes row_size() const { return n * entry_bytes(dtype); }
  // Then its parts are large, and are read by tiles.
  bool is_coded() const { return !cols.is_users_order(); }
  // Puts row i of the tile into its columns of a whole row, which is in the user's order.
  void spread_row(const Tile& tile, Index i, std::span<double> row) const {
    const Index width = numbers_per_entry(dtype);
    const double* from = &tile.numbers[i * tile.cols * width];
    for (Index j = 0; j < tile.cols; ++j) {
      for (Index k = 0; k < width; ++k) row[cols.member(tile.first_col + j) * width + k] = *from++;
    }
  }

  std::string bucket;  // which names it
  Index n;
  Dtype dtype;
  Division rows;        // whose groups are the parts
  Division cols;        // in the order of the tiles
  Digest patches = {};  // the identity of those that lie over it
};

}  // namespace farsolve::matrix
