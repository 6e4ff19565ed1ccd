#pragma once

#include "job/protocol/low_rank_wire.hpp"
#include "job/protocol/peers.hpp"

namespace farsolve::job::low_rank {

// Some tiles of one strip of the compressed matrix, from the nearest of its holders that answers. It keeps
// trying, since the epoch ends when no holder is left.
std::vector<Buffer> fetch_strip_tiles(Peers& peers, Epoch epoch, const std::vector<WorkerId>& holders,
                                      Index strip, std::span<const Index> columns);

}  // namespace farsolve::job::low_rank
