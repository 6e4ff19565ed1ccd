#pragma once

#include <functional>

#include "lu/dense/tasks/engine_state.hpp"

// Speeds wander, and every step waits for the slowest worker. So teammates with time to spare steal work: one
// that falls behind, the *victim*, asks around for a *thief*, which takes one of its tiles for some steps and
// has the same multipliers anyway. What comes back is a piece like any other, and until then the tile stays
// as it was: a fault ends a steal, and loses only its arithmetic. This is what both sides have in common.
namespace farsolve::lu {

// Precedes the live rows of a stolen tile.
struct StealHeader {
  Index step;
  Index retired;

  static StealHeader of(const Buffer& stolen_tile) { return stolen_tile.as<const StealHeader>()[0]; }
  Index history() const { return step + retired; }
};

// Keeps the tile busy while `copy` moves rows into it or out of it.
void copy_for_steal(EngineState& state, Tile& tile, std::function<void()> copy, std::function<void()> then);

// Supplies the header, and the tile's rows from those that `first_step` retires on.
void send_rows(EngineState& state, Tile& tile, const PieceId& id, Index first_step, const Buffer& header,
               std::function<void()> then);

}  // namespace farsolve::lu
