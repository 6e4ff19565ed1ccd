#pragma once

#include "client/rows/row_source.hpp"
#include "codec/order/entries.hpp"

namespace farsolve::client {

// A square matrix in the way that it lies. A *line* is a row, or a column if those are the cheap ones to
// read. The lines are the rows of source(), and of these entries.
class Lines final : public codec::Entries {
 public:
  explicit Lines(const RowSource& a) : transposed_(a.transposed()), source_(transposed_ ? *transposed_ : a) {}

  const RowSource& source() const { return source_; }
  bool are_columns() const { return transposed_ != nullptr; }

  Index rows() const override { return source_.rows(); }
  Index cols() const override { return source_.cols(); }
  Dtype dtype() const override { return source_.dtype(); }
  void read(std::span<const Index> rows, std::span<const Index> cols, std::span<double> out) const override {
    source_.sample(rows, cols, out);
  }
  bool has_cheap_columns() const override { return source_.has_cheap_samples(); }

 private:
  const std::unique_ptr<RowSource> transposed_;
  const RowSource& source_;
};

}  // namespace farsolve::client
