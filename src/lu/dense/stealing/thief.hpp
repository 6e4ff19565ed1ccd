#pragma once

#include <map>
#include <optional>

#include "lu/dense/stealing/steal.hpp"

namespace farsolve::lu {

// The side of a worker that has time to spare.
class Thief {
 public:
  explicit Thief(EngineState& state) : state_(state) {}

  // An offer, a thief's share or a returned tile, which `victim` wants.
  void make(const PieceId& id, WorkerId victim);
  void take_stolen_tile(const PieceId& id, const Buffer& bytes);
  void advance();

  // Where this worker's part in the tile ends, whether or not it is a stolen one.
  Index end_step(const Tile& tile) const;
  Bytes stolen_bytes() const;

 private:
  // What a victim last asked for, and the rows that it has sent for that.
  struct Request {
    Index end_step = 0;
    std::optional<Buffer> taken;
  };
  struct StolenTile {
    Tile tile;
    Index first_step;  // whose winners are retired here
    Index end_step;
  };

  void make_offer(const PieceId& offer);
  void host(TileId id, const Buffer& taken, Index end_step);
  void drop(TileId id);

  EngineState& state_;
  std::map<TileId, Request> requests_;
  std::map<TileId, StolenTile> stolen_;
  Index offered_in_step_ = -1;
};

}  // namespace farsolve::lu
