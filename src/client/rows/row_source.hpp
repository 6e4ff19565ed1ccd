#pragma once

#include <functional>
#include <memory>
#include <span>

#include "core/api/dtype.hpp"

namespace farsolve::client {

struct ArrayView;

struct RowRange {
  Index first;
  Index end;
};

// Sees a block of a matrix, whose rows or whose columns have no gaps, and which lasts only for the call.
using BlockVisitor = std::function<void(Index first_row, Index first_col, const ArrayView& block)>;

// A check, beside the reading of some rows, that they hold still. It stops when it is destroyed.
class Watch {
 public:
  virtual ~Watch() = default;
  // Throws unless there was a moment at which all those rows were as any read gives them. It has little left
  // to do once they have all been read.
  virtual void confirm() = 0;
};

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
  // The same for any rows, if they come in any order.
  virtual void read_each(std::span<const Index> rows, std::span<double> out) const;
  // Whether that costs less than reading them one by one.
  virtual bool likes_many_rows() const { return false; }
  // A read may fetch so many rows, and keep them for the next. To show fewer costs as much as those.
  virtual Index rows_at_once() const { return 1; }
  // Whether it lies so, and show() can fetch any rows. The more at a time, the cheaper each is.
  virtual bool lies_by_columns() const { return false; }
  // Whether any one row, in any order, costs little more than its share of the whole.
  virtual bool has_cheap_rows() const { return false; }
  // If that holds for its columns: its transpose, which this must outlive. Otherwise null.
  virtual std::unique_ptr<RowSource> transposed() const { return nullptr; }
  // Fills `out` with the entries in these rows and these different columns, row after row. They only inform a
  // choice, so nothing checks that they hold still.
  virtual void sample(std::span<const Index> rows, std::span<const Index> cols, std::span<double> out) const;
  // False if a sample of a few columns costs as much as its whole rows.
  virtual bool has_cheap_samples() const { return false; }
  // That row will be read soon.
  virtual void expect(Index /*row*/) const {}
  // Shows each entry of the rows once, from several threads, in the blocks that cost least. None comes from
  // a cache.
  virtual void show(RowRange range, const BlockVisitor& visit) const;
  // The same, but a block may be the source's own memory, and so change during its visit.
  virtual void glance(RowRange range, const BlockVisitor& visit) const { show(range, visit); }
  // Null if they cannot change unnoticed. What it reads for itself, it shows to `inspect`, which may throw.
  virtual std::unique_ptr<Watch> watch(RowRange, const BlockVisitor& /*inspect*/) const { return nullptr; }
  // What is read from now on comes from the file again. Nobody may be reading.
  virtual void drop_cache() const {}
  // Throws a Failure if its file has been written or replaced since it was opened.
  virtual void check_unchanged() const {}
};

// Shows every row of the range to `visit`, a few at a time, from as many threads as there are cores.
void scan_rows(const RowSource& source, RowRange range,
               const std::function<void(Index first_row, std::span<const double> rows)>& visit);

// Where whole rows are to go, row after row.
struct RowsTo {
  Index first_row;
  std::span<double> out;
};

// Reads all of them, which are in order, in the way that costs least.
void read_together(const RowSource& source, std::span<const RowsTo> targets);

}  // namespace farsolve::client
