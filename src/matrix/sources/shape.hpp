#pragma once

#include <string>

#include "codec/slabs/cut.hpp"
#include "core/api/dtype.hpp"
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

  std::string bucket;  // which names it
  Index n;
  Dtype dtype;
  Division rows;  // whose groups are the parts
  Division cols;  // in the order of the tiles
};

}  // namespace farsolve::matrix
