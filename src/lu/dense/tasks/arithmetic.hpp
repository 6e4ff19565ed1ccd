#pragma once

#include <memory>
#include <span>
#include <vector>

#include "lu/dense/layout/tile.hpp"
#include "lu/dense/tasks/multipliers.hpp"
#include "numeric/kernels/kernels.hpp"

namespace farsolve::lu {

// Some rows of a tile, or of several that lie side by side in memory.
struct Rows {
  std::byte* tile;
  Index height;  // of the whole tile
  Index width;
  Index first;
  Index end;

  Index count() const { return end - first; }
};

// The arithmetic of one step of the block factorisation, for one scalar type:
//
//   [A11 A12]   [I 0] [A11       A12    ]
//   [A21 A22] = [M I] [ 0   A22 − M·A12 ],   M = A21·A11⁻¹
//
// A11 and A12 are the winners' rows as they stand, so they can be sent before anything is solved.
// Pieces are column-major; a proposal is its ids followed by its rows.
class Arithmetic {
 public:
  template <numeric::Scalar T>
  static const Arithmetic& of();

  virtual ~Arithmetic() = default;
  virtual Bytes scalar_bytes() const = 0;
  Bytes proposed_row_bytes(Index width) const { return Bytes(sizeof(Index)) + width * scalar_bytes(); }

  virtual Buffer propose(Rows live, std::span<const Index> ids) const = 0;
  virtual Buffer merge(std::span<const Buffer> proposals, Index width) const = 0;
  // Merges, and orders the winners by row group, so that A12 is the groups' shares one below another.
  virtual Buffer decide(std::span<const Buffer> proposals, Index width, const Layout& layout) const = 0;

  // Brings the winners into `top`.
  virtual void swap(Rows top, std::span<const Index> swaps) const = 0;
  virtual double max_abs(Rows rows) const = 0;
  virtual Buffer allocate(Index elements) const = 0;
  virtual Buffer cut(Rows rows, const Buffer& header = {}) const = 0;
  virtual void paste(const Buffer& piece, Rows rows) const = 0;
  virtual Buffer stack(std::span<const Buffer> shares, Index width) const = 0;
  // The A12 of neighbouring column blocks, side by side.
  virtual Buffer join(std::span<const Buffer> pivot_rows) const = 0;

  // Factors A11 once, for any number of threads.
  class Trsm {
   public:
    virtual ~Trsm() = default;
    // Turns these rows of A21 into M.
    virtual Growth trsm(Rows rows) const = 0;
  };
  virtual std::unique_ptr<Trsm> prepare_trsm(const Buffer& a11, Index width) const = 0;

  // The M of these rows.
  virtual Buffer select(const Multipliers& multipliers, Rows rows) const = 0;
  // A22 −= M·A12. Never for several steps at once: a replay must round alike, whatever its schedule.
  virtual void gemm(Rows rows, const Buffer& m, const Buffer& a12, numeric::Multiplication how) const = 0;
};

inline Buffer ids_of_decision(const Buffer& decision, Index width) {
  return decision.slice(0, width * Bytes(sizeof(Index)));
}

inline Buffer rows_of_decision(const Buffer& decision, Index width) {
  const Bytes ids = ids_of_decision(decision, width).size();
  return decision.slice(ids, decision.size() - ids);
}

}  // namespace farsolve::lu
