#pragma once

#include <vector>

#include "client/rows/row_source.hpp"

namespace farsolve::client {

// A vector or matrix that is held whole.
class RowsInMemory final : public RowSource {
 public:
  RowsInMemory(Index rows, Index cols, bool is_vector, Dtype dtype = pb::FLOAT64)
      : numbers_(rows * cols * numbers_per_entry(dtype)), cols_(cols), is_vector_(is_vector), dtype_(dtype) {}

  Index rows() const override { return std::ssize(numbers_) / numbers_per_row(); }
  Index cols() const override { return cols_; }
  bool is_vector() const override { return is_vector_; }
  Dtype dtype() const override { return dtype_; }
  double rounding() const override { return rounding_; }
  bool has_cheap_rows() const override { return true; }
  void read(Index first_row, std::span<double> out) const override;

  std::span<double> numbers() { return numbers_; }
  // Adds a source of the same shape and dtype, entry by entry.
  void add(const RowSource& other);

 private:
  std::vector<double> numbers_;
  Index cols_;
  bool is_vector_;
  Dtype dtype_;
  double rounding_ = 0;
};

}  // namespace farsolve::client
