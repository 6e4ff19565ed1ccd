#pragma once

#include "client/rows/array_view.hpp"
#include "client/rows/windows.hpp"

namespace farsolve::client {

// A matrix in somebody else's memory. A single column counts as a vector.
class ViewedRows : public RowSource {
 public:
  // With float32, the view's data are floats, and are widened as they are read.
  enum class Numbers { float64, float32 };

  explicit ViewedRows(const ArrayView& view, Numbers numbers = Numbers::float64)
      : view_(view), numbers_(numbers) {}

  Index rows() const override { return view_.rows; }
  Index cols() const override { return view_.cols; }
  bool is_vector() const override { return view_.cols == 1; }
  Dtype dtype() const override { return view_.dtype; }
  double rounding() const override;
  bool lies_by_columns() const override { return view_.lies_by_columns(); }
  void read(Index first_row, std::span<double> out) const override;
  bool has_cheap_rows() const override { return !lies_by_columns(); }
  std::unique_ptr<RowSource> transposed() const override;
  void sample(std::span<const Index> rows, std::span<const Index> cols, std::span<double> out) const override;
  bool has_cheap_samples() const override { return true; }
  void show(RowRange range, const BlockVisitor& visit) const override;
  void glance(RowRange range, const BlockVisitor& visit) const override;

 protected:
  // The memory is touched only while the result lives.
  virtual std::shared_ptr<void> hold() const { return nullptr; }

 private:
  class Transposed;

  void copy(const Window& window, bool by_columns, std::span<double> out) const;

  const ArrayView view_;
  const Numbers numbers_;
};

}  // namespace farsolve::client
