#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <vector>

#include "client/row_source.hpp"
#include "examples/example.hpp"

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
  void read(Index first_row, std::span<double> out) const override;

  std::span<double> numbers() { return numbers_; }
  // Adds a source of the same shape and dtype, entry by entry.
  void add(const RowSource& other);

 private:
  std::vector<double> numbers_;
  Index cols_;
  bool is_vector_;
  Dtype dtype_;
};

// An example's A, computed as it is read.
class GeneratedRows final : public RowSource {
 public:
  explicit GeneratedRows(std::unique_ptr<examples::Example> example)
      : example_(std::move(example)), rhs_(example_->n(), 1, true, example_->dtype()) {}

  Index rows() const override { return example_->n(); }
  Index cols() const override { return example_->n(); }
  Dtype dtype() const override { return example_->dtype(); }
  void read(Index first_row, std::span<double> out) const override;

  // The entries of b come with the rows: those of the rows not read so far are zero.
  RowsInMemory& rhs() const { return rhs_; }

 private:
  std::unique_ptr<examples::Example> example_;
  mutable RowsInMemory rhs_;
};

struct RowRange {
  Index first;
  Index end;
};

// Shows every row of the range to `visit`, a few at a time, from as many threads as there are cores.
void scan_rows(const RowSource& source, RowRange range,
               const std::function<void(Index first_row, std::span<const double> rows)>& visit);

void write_npy(const RowSource& source, RowRange range, const std::filesystem::path& path);

// Of some rows of one system. Each is a maximum over the rows, so ranges combine by taking the largest.
struct Residual {
  double residual_norm = 0;  // ‖b − Ax‖∞
  double matrix_norm = 0;    // ‖A‖∞
  double x_norm = 0;
  double rhs_norm = 0;
  double componentwise_error = 0;  // max |b − Ax|ᵢ / (|A||x| + |b|)ᵢ

  double backward_error() const {
    return residual_norm == 0 ? 0 : residual_norm / (matrix_norm * x_norm + rhs_norm);
  }
};

// By plain loops in extended precision. Each entry of `b` is read after its row of `a`.
Residual measure_residual(const RowSource& a, const RowSource& b, const RowSource& x, RowRange range);

}  // namespace farsolve::client
