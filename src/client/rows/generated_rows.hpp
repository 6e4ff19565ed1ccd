#pragma once

#include <memory>

#include "client/rows/rows_in_memory.hpp"
#include "examples/example.hpp"

namespace farsolve::client {

// An example's A, computed as it is read.
class GeneratedRows final : public RowSource {
 public:
  explicit GeneratedRows(std::unique_ptr<examples::Example> example)
      : example_(std::move(example)), rhs_(example_->n(), 1, true, example_->dtype()) {}

  Index rows() const override { return example_->n(); }
  Index cols() const override { return example_->n(); }
  Dtype dtype() const override { return example_->dtype(); }
  void read(Index first_row, std::span<double> out) const override {
    example_->fill(first_row, out,
                   rhs_.numbers().subspan(first_row * rhs_.numbers_per_row(), out.size() / cols()));
  }

  // The entries of b come with the rows: those of the rows not read so far are zero.
  RowsInMemory& rhs() const { return rhs_; }

 private:
  std::unique_ptr<examples::Example> example_;
  mutable RowsInMemory rhs_;
};

}  // namespace farsolve::client
