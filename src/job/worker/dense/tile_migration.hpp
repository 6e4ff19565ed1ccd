#pragma once

#include "job/protocol/peers.hpp"
#include "job/worker/dense/factors.hpp"

// Moving tiles between live workers, while an epoch is being prepared and no engine runs. A tile that
// fails to arrive is simply lost, and replayed.
namespace farsolve::job {

// Fills the tiles that the plan hands to this worker, and takes them off `missing`.
void fetch_migrations(Peers& peers, Factors& factors, const wire::Prepare& plan,
                      std::vector<lu::TileId>& missing);

// A copy of the tile, if it is at rest in just that state.
With<wire::Growth> hand_over(const Factors& factors, const wire::TileState& state);

// Once every worker is prepared.
void drop_given_away(Factors& factors);

}  // namespace farsolve::job
