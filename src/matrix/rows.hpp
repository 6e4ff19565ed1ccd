#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "core/runtime/fiber.hpp"
#include "matrix/sources/source.hpp"
#include "numeric/system/products.hpp"

namespace farsolve::matrix {

// A part's product, as it is sent: its rows of R·A·X, followed by those of R·|A|·|X|.
template <numeric::Entry E>
inline constexpr Bytes kSumBytes = sizeof(E) + sizeof(double);

template <numeric::Entry E>
numeric::ProductViews<E> sums_in(const Buffer& product, Index rows) {
  const Index cols = product.size() / (rows * kSumBytes<E>);
  auto* const signed_sum = reinterpret_cast<E*>(product.data());
  return {{signed_sum, rows, cols, rows},
          {reinterpret_cast<double*>(signed_sum + rows * cols), rows, cols, rows}};
}

// Some parts of a matrix: usually those that one worker reads from its own disk. Calls wait in a fiber, and
// throw Failure.
class Rows {
 public:
  Rows(std::shared_ptr<const Source> source, std::vector<Part> parts, Index threads);
  // Of the same matrix.
  Rows others(std::vector<Part> parts) const { return {source_, std::move(parts), threads_}; }

  const Source& source() const { return *source_; }
  const Shape& shape() const { return shape_; }
  const std::vector<Part>& parts() const { return parts_; }
  // Several at a time, so that one is read or sent while each thread works on another.
  void for_each_part(const std::function<void(const Part&)>& visit) const;
  Buffer read(const Part& part) const;
  void read_ahead() const {
    for_each_part([this](const Part& part) { source_->read_ahead(part); });
  }
  // Shows a few rows at a time, without copying them, off the loop and perhaps twice. `first` is a place.
  void scan(const Part& part, const std::function<void(Index first, const Buffer& rows)>& visit) const;
  // Calls visit(i, entries) for row rows[i] of the matrix, off the loop and perhaps twice, in any order.
  void scan_rows(const Part& part, std::vector<Index> rows,
                 const std::function<void(Index i, const Buffer& entries)>& visit) const;
  template <numeric::Entry E>
  numeric::RowBlock<E> rows_in(const Buffer& bytes) const {
    const auto entries = bytes.as<const E>();
    return {entries.data(), std::ssize(entries) / shape_.n, shape_.n};
  }
  // The part's product with an X of a few columns. SharedScan is for more.
  template <numeric::Entry E>
  Buffer multiply(const Part& part, const numeric::Scaling& scaling, numeric::In<E> x) const;

 private:
  const std::shared_ptr<const Source> source_;
  const Shape& shape_;  // the source's
  const std::vector<Part> parts_;
  const Index threads_;
};

}  // namespace farsolve::matrix
