#pragma once

#include "client/rows/row_source.hpp"

namespace farsolve::client {

// Shows any source's entries as complex ones. The source must outlive it.
class ComplexRows final : public RowSource {
 public:
  explicit ComplexRows(const RowSource& source) : source_(source) {}

  Index rows() const override { return source_.rows(); }
  Index cols() const override { return source_.cols(); }
  bool is_vector() const override { return source_.is_vector(); }
  Dtype dtype() const override { return pb::COMPLEX128; }
  double rounding() const override { return source_.rounding(); }
  std::unique_ptr<Watch> watch(RowRange range, const BlockVisitor& inspect) const override {
    return source_.watch(range, inspect);
  }

  void read(Index first_row, std::span<double> out) const override {
    if (source_.dtype() == pb::COMPLEX128) return source_.read(first_row, out);
    source_.read(first_row, out.first(out.size() / 2));
    for (Index i = std::ssize(out) / 2 - 1; i >= 0; --i) {  // backwards, since it spreads them in place
      out[2 * i] = out[i];
      out[2 * i + 1] = 0;
    }
  }

 private:
  const RowSource& source_;
};

}  // namespace farsolve::client
