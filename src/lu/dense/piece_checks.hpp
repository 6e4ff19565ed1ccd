#pragma once

#include "lu/dense/tasks/engine_state.hpp"

// What the engine checks before it lets a name or a piece from another worker select anything.
namespace farsolve::lu {

bool is_name_of_piece(const EngineState& state, const PieceId& id);

// How many rows a share, a stripe or a steal has depends on winners that may not be known yet, and so is
// checked only where the piece is used.
bool is_well_formed(const EngineState& state, const PieceId& id, const Buffer& bytes);

}  // namespace farsolve::lu
