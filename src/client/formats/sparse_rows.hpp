#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "client/rows/row_source.hpp"

namespace farsolve::client {

// A matrix that is zero but for the entries that are listed. Those at one place add up.
class SparseRows final : public RowSource {
 public:
  struct Entry {
    Index row, col;
    std::array<double, 2> value;
  };

  SparseRows(Index rows, Index cols, Dtype dtype, std::vector<Entry> entries, double rounding = 0,
             bool is_vector = false)
      : rows_(rows),
        cols_(cols),
        dtype_(dtype),
        rounding_(rounding),
        is_vector_(is_vector),
        entries_(std::move(entries)) {
    std::ranges::stable_sort(entries_, {}, &Entry::row);
  }

  Index rows() const override { return rows_; }
  Index cols() const override { return cols_; }
  Dtype dtype() const override { return dtype_; }
  double rounding() const override { return rounding_; }
  bool is_vector() const override { return is_vector_; }
  bool has_cheap_rows() const override { return true; }
  void read(Index first_row, std::span<double> out) const override {
    std::ranges::fill(out, 0);
    const Index width = numbers_per_entry(dtype_), end_row = first_row + std::ssize(out) / numbers_per_row();
    for (auto entry = std::ranges::lower_bound(entries_, first_row, {}, &Entry::row);
         entry != entries_.end() && entry->row < end_row; ++entry) {
      for (Index k = 0; k < width; ++k)
        out[((entry->row - first_row) * cols_ + entry->col) * width + k] += entry->value[k];
    }
  }

 private:
  const Index rows_, cols_;
  const Dtype dtype_;
  const double rounding_;
  const bool is_vector_;
  std::vector<Entry> entries_;
};

}  // namespace farsolve::client
