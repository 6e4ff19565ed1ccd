#include "job/worker/dense/tile_migration.hpp"

#include "core/probe.hpp"

namespace farsolve::job {
namespace {

constexpr Index kTilesInFlight = 3;

}  // namespace

void fetch_migrations(Peers& peers, Factors& factors, const wire::Prepare& plan,
                      std::vector<lu::TileId>& missing) {
  lu::Shard& shard = factors.shard;
  for_each_index(plan.migrations_size(), kTilesInFlight, [&](Index i) {
    const wire::TileState& state = plan.migrations(i).tile();
    const lu::TileId id = shard.layout.tile(state.number());
    if (!std::ranges::binary_search(missing, id)) return;
    wire::GetTile request;
    request.set_factors(factors.attempt.factors());
    *request.mutable_tile() = state;
    const auto reply = peers.call<wire::Growth>(plan.migrations(i).from(), request);
    if (!reply || !fill_tile(shard, state, reply->payload, decode(reply->message))) return;
    std::erase(missing, id);
    probe("solve.moved_tile");
  }).value();
}

With<wire::Growth> hand_over(const Factors& factors, const wire::TileState& state) {
  const lu::TileId id = factors.shard.layout.tile(state.number());
  const auto at_rest = [&]() -> const lu::Tile& {
    for (const auto* tiles : {&factors.given_away, &factors.shard.tiles}) {
      const auto entry = tiles->find(id);
      if (entry == tiles->end() || entry->second.busy) continue;
      if (state_of(entry->second, factors.shard).SerializeAsString() == state.SerializeAsString())
        return entry->second;
    }
    throw Failure(error(Code::not_found, "the tile has moved on"));
  };
  const lu::Tile tile = at_rest();
  Buffer copy;
  offload(Lane::io, [&] { copy = Buffer::copy_of(tile.elements.view()); });
  // A later epoch may have begun on it meanwhile.
  if (at_rest().elements.data() != tile.elements.data())
    throw Failure(error(Code::not_found, "the tile was replaced"));
  return {encode(tile.growth), copy};
}

void drop_given_away(Factors& factors) {
  for (const auto& [id, tile] : std::exchange(factors.given_away, {})) {
    discard(tile.elements);
    factors.resident_bytes = std::max<Bytes>(0, factors.resident_bytes - tile.elements.size());
  }
}

}  // namespace farsolve::job
