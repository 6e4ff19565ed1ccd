#include "client/rows/rows_in_memory.hpp"

#include <algorithm>

namespace farsolve::client {

void RowsInMemory::read(Index first_row, std::span<double> out) const {
  std::copy_n(numbers_.begin() + first_row * numbers_per_row(), out.size(), out.begin());
}

void RowsInMemory::add(const RowSource& other) {
  if (other.rows() != rows() || other.cols() != cols_ || other.dtype() != dtype_) {
    throw Failure(error(Code::invalid, "the files of b differ in shape or dtype"));
  }
  rounding_ = std::max(rounding_, other.rounding());
  scan_rows(other, {0, rows()}, [&](Index first_row, std::span<const double> rows) {
    for (Index i = 0; i < std::ssize(rows); ++i) numbers_[first_row * numbers_per_row() + i] += rows[i];
  });
}

}  // namespace farsolve::client
