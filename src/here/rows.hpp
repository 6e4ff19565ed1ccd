#pragma once

#include <atomic>
#include <optional>

#include "client/formats/scratch.hpp"
#include "client/rows/row_source.hpp"
#include "here/pool.hpp"
#include "numeric/scaling.hpp"

namespace farsolve::here {

// The exact rows of A, in any order and from any thread. What is dear to read so is read only once: into
// memory if it takes a third of that at most, and otherwise into a scratch file. Rows that are computed and
// do not fit are computed again. Every problem is a thrown Failure.
template <numeric::Entry E>
class Rows {
 public:
  using Block = numeric::RowBlock<E>;
  using Use = std::function<void(Index lane, Index first_row, Block)>;

  // The source and the pool must outlive it.
  Rows(const client::RowSource& source, bool is_computed, Bytes memory, Pool& pool);

  Index n() const { return n_; }
  Pool& pool() const { return pool_; }
  // Of the copy in memory, if there is one.
  Bytes held_bytes() const { return held_.buffer().size(); }
  // Of the source, in wholes of A.
  double readings() const { return double(rows_read_) / double(n_); }

  // They are in `room`, which grows as needed, unless they are in memory.
  Block read(Index first_row, Index count, numeric::Matrix<E>& room) const;
  void read_into(Index first_row, std::span<E> out) const;
  // Shows every row, `height` at a time. The calls for one lane come one after another, and which rows they
  // have depends only on the arguments.
  void pass(Index lanes, Index height, const Use& use) const;

 private:
  void copy_source(Bytes memory);

  const client::RowSource& source_;
  const Index n_;
  Pool& pool_;
  numeric::Matrix<E> held_;  // a column for each row
  std::optional<client::Scratch> spooled_;
  mutable std::atomic<Index> rows_read_ = 0;
};

}  // namespace farsolve::here
