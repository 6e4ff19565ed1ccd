#pragma once

#include <functional>
#include <string>
#include <vector>

#include "core/api/dtype.hpp"
#include "numeric/refinement/products.hpp"
#include "store/store.hpp"

// A stored matrix. It knows no job and no epoch.
namespace farsolve::matrix {

// How a matrix lies in the store: block p of the bucket is part p, which is a run of whole rows.
struct Shape {
  std::string bucket;
  Index n = 0;
  Index rows_per_part = 1;
  Dtype dtype = pb::FLOAT64;

  Index parts() const { return ceil_div(n, rows_per_part); }
  Index first_row(Index part) const { return std::min(n, part * rows_per_part); }
  Index rows_in(Index part) const { return first_row(part + 1) - first_row(part); }
  Bytes row_size() const { return n * entry_bytes(dtype); }
};

struct Part {
  Index index = 0;
  Digest digest;
  std::vector<std::string> holders;  // of whole copies
};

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
class StoredRows {
 public:
  StoredRows(store::Store& store, Shape shape, std::vector<Part> parts, Index threads);

  const Shape& shape() const { return shape_; }
  const std::vector<Part>& parts() const { return parts_; }
  // Several at a time, so that one is read or sent while each thread works on another.
  void for_each_part(const std::function<void(const Part&)>& visit) const;
  Buffer read(const Part& part) const;
  template <numeric::Entry E>
  numeric::RowBlock<E> rows_in(const Buffer& bytes) const {
    const auto entries = bytes.as<const E>();
    return {entries.data(), std::ssize(entries) / shape_.n, shape_.n};
  }
  // The part's product with an X of a few columns. SharedScan is for more.
  template <numeric::Entry E>
  Buffer multiply(const Part& part, const numeric::Scaling& scaling, numeric::In<E> x) const;

 private:
  store::BlockId id_of(const Part& part) const { return {shape_.bucket, part.index, part.digest}; }

  store::Store& store_;
  const Shape shape_;
  const std::vector<Part> parts_;
  const Index threads_;
};

}  // namespace farsolve::matrix
