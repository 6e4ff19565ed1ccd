#pragma once

#include <functional>

#include "lu/dense/tasks/engine_state.hpp"

// Speeds wander, and every step waits for the slowest worker. So one that falls behind lends a tile for some
// steps to a teammate with time to spare, which has the same multipliers anyway. What comes back is a piece
// like any other, and until then the tile stays as it was: a fault ends a loan, and loses only its
// arithmetic. This is what the Lender and the Borrower have in common.
namespace farsolve::lu {

// Precedes the live rows of a lent tile.
struct LoanHeader {
  Index step;
  Index retired;

  static LoanHeader of(const Buffer& lent_tile) { return lent_tile.as<const LoanHeader>()[0]; }
  Index history() const { return step + retired; }
};

// Keeps the tile busy while `copy` moves rows into it or out of it.
void copy_for_loan(Workbench& bench, Tile& tile, std::function<void()> copy, std::function<void()> then);

// Supplies the header, and the tile's rows from those that `first_step` retires on.
void send_rows(Workbench& bench, Tile& tile, const PieceId& id, Index first_step, const Buffer& header,
               std::function<void()> then);

}  // namespace farsolve::lu
