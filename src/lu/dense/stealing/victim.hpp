#pragma once

#include <map>
#include <optional>

#include "lu/dense/stealing/steal.hpp"

namespace farsolve::lu {

// A slow worker's side of work stealing.
class Victim {
 public:
  // One of this worker's tiles, while a teammate brings it to `end_step`.
  struct Steal {
    Index end_step;
    std::map<Index, Buffer> shares;  // by step
    std::optional<Buffer> returned;
  };

  explicit Victim(EngineState& state) : state_(state) {}

  void forbid_steals() { allows_steals_ = false; }
  // An offer, a thief's share or a returned tile.
  void take(const PieceId& id, const Buffer& bytes);
  void advance();

  const std::map<TileId, Steal>& steals() const { return steals_; }
  // Null unless the tile is stolen, and its thief has sent this share.
  const Buffer* share(TileId tile, Index step) const;

 private:
  // The search for a thief in one step.
  struct Inquiry {
    Index step = -1;
    Index asked = 0;
    Index turn = 0;
    WorkerId teammate = 0;
    std::optional<PieceId> open;
  };

  Tile* tile_to_shed(std::optional<Index> group = std::nullopt) const;
  void seek_thief();
  void take_offer(const PieceId& offer, bool yes);
  void take_back(Tile& tile, const Steal& steal);

  EngineState& state_;
  bool allows_steals_ = true;
  Inquiry inquiry_;
  std::map<TileId, Steal> steals_;
};

}  // namespace farsolve::lu
