#pragma once

#include <functional>
#include <span>

#include "core/api/dtype.hpp"

namespace farsolve::codec {

// Runs body(0) .. body(count - 1) on the caller's threads, in any order, and throws what one of them threw.
using Threads = std::function<void(Index count, const std::function<void(Index)>& body)>;
inline void one_thread(Index count, const std::function<void(Index)>& body) {
  for (Index k = 0; k < count; ++k) body(k);
}

// A matrix, or the rows of one that a sender holds. Who holds it by columns offers the transpose.
class Entries {
 public:
  virtual ~Entries() = default;

  virtual Index rows() const = 0;
  virtual Index cols() const = 0;
  virtual Dtype dtype() const = 0;
  // Fills `out` with a block, row after row, or throws a Failure. No index comes twice. Any number of threads
  // may call it at once.
  virtual void read(std::span<const Index> rows, std::span<const Index> cols,
                    std::span<double> out) const = 0;
  // False if a few columns cost as much as the whole matrix, as where a program computes whole rows.
  virtual bool has_cheap_columns() const { return true; }
};

// Whole rows that lie end to end.
class EntriesInMemory final : public Entries {
 public:
  EntriesInMemory(std::span<const double> numbers, Index cols, Dtype dtype)
      : numbers_(numbers), cols_(cols), dtype_(dtype) {}

  Index rows() const override { return std::ssize(numbers_) / (cols_ * numbers_per_entry(dtype_)); }
  Index cols() const override { return cols_; }
  Dtype dtype() const override { return dtype_; }
  void read(std::span<const Index> rows, std::span<const Index> cols, std::span<double> out) const override {
    const Index parts = numbers_per_entry(dtype_);
    double* next = out.data();
    for (const Index i : rows) {
      for (const Index j : cols) {
        for (Index part = 0; part < parts; ++part) *next++ = numbers_[(i * cols_ + j) * parts + part];
      }
    }
  }

 private:
  std::span<const double> numbers_;
  Index cols_;
  Dtype dtype_;
};

}  // namespace farsolve::codec
