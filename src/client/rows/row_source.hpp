#pragma once

#include <functional>
#include <span>

#include "core/api/dtype.hpp"

namespace farsolve::client {

// A matrix that can be read a few rows at a time: a file in any format, or a generator.
class RowSource {
 public:
  virtual ~RowSource() = default;

  virtual Index rows() const = 0;
  virtual Index cols() const = 0;
  // Whether its shape is (rows), not (rows, 1).
  virtual bool is_vector() const { return false; }
  virtual Dtype dtype() const { return pb::FLOAT64; }
  // The relative error of the form that its numbers had before they were widened, such as float32, or zero.
  virtual double rounding() const { return 0; }
  Index numbers_per_row() const { return cols() * numbers_per_entry(dtype()); }

  // Rows that a program computes come `in_order`: one thread reads at a time, and to go back costs as much as
  // to begin again. If they come only `once`, it fails.
  enum class Access { any_order, in_order, once };
  virtual Access access() const { return Access::any_order; }

  // Fills `out` with whole rows from `first_row` on, row after row, or throws a Failure. Any number of
  // threads may call it at once; it is fastest when they move through the rows together.
  virtual void read(Index first_row, std::span<double> out) const = 0;
  // What is read from now on comes from the file again. Nobody may be reading.
  virtual void drop_cache() const {}
  // Throws a Failure if its file has been written or replaced since it was opened.
  virtual void check_unchanged() const {}
};

struct RowRange {
  Index first;
  Index end;
};

// Shows every row of the range to `visit`, a few at a time, from as many threads as there are cores.
void scan_rows(const RowSource& source, RowRange range,
               const std::function<void(Index first_row, std::span<const double> rows)>& visit);

}  // namespace farsolve::client
