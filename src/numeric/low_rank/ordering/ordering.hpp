#pragma once

#include "numeric/low_rank/ordering/neighbours.hpp"
#include "numeric/low_rank/ordering/tiling.hpp"

namespace farsolve::numeric::low_rank {

// Blocks of about `width` unknowns that lie close together, so that most tiles have low rank. The given
// order is kept if its blocks are nearly as compact. `neighbours` has those of every row in turn.
Tiling choose_tiling(std::span<const Neighbour> neighbours, Index width);

}  // namespace farsolve::numeric::low_rank
