#pragma once

#include "client/rows/row_source.hpp"
#include "core/api/matrix_pieces.hpp"

namespace farsolve::client {

// Entries in somebody else's memory. Strides count entries.
struct ArrayView {
  double* data;
  Dtype dtype;
  Index rows, cols;
  Index row_stride, col_stride;

  double* at(Index i, Index j) const {
    return data + (i * row_stride + j * col_stride) * numbers_per_entry(dtype);
  }
  ArrayView some_rows(Index first, Index count) const {
    return {at(first, 0), dtype, count, cols, row_stride, col_stride};
  }
  ArrayView some_columns(Index first, Index count) const {
    return transposed().some_rows(first, count).transposed();
  }
  ArrayView transposed() const { return {data, dtype, cols, rows, col_stride, row_stride}; }
  Bytes size() const { return rows * cols * entry_bytes(dtype); }

  // Whether the entries of a column are closer together than those of a row.
  bool lies_by_columns() const { return rows > 1 && cols > 1 && std::abs(row_stride) < std::abs(col_stride); }

  // Copies them to `out`, row after row. There, rows begin `row_length` entries apart.
  void pack(double* out, Index row_length) const;
  void pack(double* out) const { pack(out, cols); }
  struct Number {
    double number;
    Index row, col;
  };
  // A NaN or an infinity, if there is any.
  std::optional<Number> first_not_finite() const;
};

}  // namespace farsolve::client
