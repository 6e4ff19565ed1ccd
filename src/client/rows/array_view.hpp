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
  ArrayView transposed() const { return {data, dtype, cols, rows, col_stride, row_stride}; }
  Bytes size() const { return rows * cols * entry_bytes(dtype); }

  // Copies them to `out`, row after row.
  void pack(double* out) const;
  // Fails for a NaN or an infinity, saying where it is in A, of which these are the rows and columns given.
  Status check_finite(const StridedRange& rows_of_a, const StridedRange& columns_of_a) const;
};

// A view as right-hand sides. A single one counts as a vector.
class ViewedRows final : public RowSource {
 public:
  explicit ViewedRows(const ArrayView& view) : view_(view) {}

  Index rows() const override { return view_.rows; }
  Index cols() const override { return view_.cols; }
  bool is_vector() const override { return view_.cols == 1; }
  Dtype dtype() const override { return view_.dtype; }
  void read(Index first_row, std::span<double> out) const override {
    view_.some_rows(first_row, std::ssize(out) / numbers_per_row()).pack(out.data());
  }

 private:
  const ArrayView view_;
};

}  // namespace farsolve::client
