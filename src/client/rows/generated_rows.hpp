#pragma once

#include <atomic>
#include <memory>

#include "client/rows/rows_in_memory.hpp"
#include "examples/example.hpp"

namespace farsolve::client {

// An example's A, computed as it is read.
class GeneratedRows final : public RowSource {
 public:
  explicit GeneratedRows(std::unique_ptr<examples::Example> example)
      : example_(std::move(example)),
        rhs_(example_->n(), 1, true, example_->dtype()),
        was_read_(example_->n()) {}

  Index rows() const override { return example_->n(); }
  Index cols() const override { return example_->n(); }
  Dtype dtype() const override { return example_->dtype(); }
  void read(Index first_row, std::span<double> out) const override {
    example_->fill(first_row, out,
                   rhs_.numbers().subspan(first_row * rhs_.numbers_per_row(), out.size() / cols()));
    for (Index i = 0; i < std::ssize(out) / numbers_per_row(); ++i) was_read_[first_row + i] = true;
  }
  bool has_cheap_rows() const override { return true; }
  void sample(std::span<const Index> rows, std::span<const Index> cols,
              std::span<double> out) const override {
    if (std::ssize(cols) == example_->n()) return example_->Example::fill_block(rows, cols, out);
    example_->fill_block(rows, cols, out);
  }
  bool has_cheap_samples() const override { return example_->has_cheap_blocks(); }

  // The entries of b come with the rows: those of the rows not read so far are zero.
  RowsInMemory& rhs() const { return rhs_; }
  bool was_read(Index row) const { return was_read_[row]; }

 private:
  std::unique_ptr<examples::Example> example_;
  mutable RowsInMemory rhs_;
  mutable std::vector<std::atomic<bool>> was_read_;
};

}  // namespace farsolve::client
