#pragma once

#include "job/protocol/batch.hpp"
#include "job/protocol/batch_exchange.hpp"

namespace farsolve::job {

// A job's b or x, column after column, so that a batch touches only its own pages. The store has them row
// after row, in blocks. Nothing here waits, and the bytes may be on a disk: so use it off the loop.
class Columns {
 public:
  Columns() = default;
  Columns(Buffer bytes, const pb::Job& job);

  Bytes size() const { return bytes_.size(); }
  Index blocks() const { return ceil_div(size(), store::kBlobBlockSize); }

  // All give copies. These are column after column,
  Buffer columns(RhsRange rhs_range, RowSpan rows) const;
  void set_columns(RhsRange rhs_range, const Buffer& from) const;
  // and these row after row.
  Buffer rows(RhsRange rhs_range) const;
  void set_rows(RhsRange rhs_range, const Buffer& from) const;
  Bytes size_of_block(Index block) const;
  Buffer block(Index block) const;
  void set_block(Index block, const Buffer& from) const;

 private:
  // Calls visit(columns, rows) with views of the same entries: here, and in the buffer.
  void pair_rows(RhsRange rhs_range, const Buffer& rows, const auto& visit) const;
  void pair_block(Index block, const Buffer& rows, const auto& visit) const;
  template <numeric::Entry E>
  numeric::View<E> view(RhsRange rhs_range) const;

  Buffer bytes_;
  Dtype dtype_ = pb::FLOAT64;  // the matrix's
  Index n_ = 0, count_ = 0, columns_per_rhs_ = 1;
};

}  // namespace farsolve::job
