#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "lu/dense/layout/row_order.hpp"
#include "lu/dense/layout/tile.hpp"
#include "lu/dense/triangular/bands.hpp"

// The factors are indexed by position: row p is the p-th winner, and column p the p-th eliminated.
namespace farsolve::lu {

using Positions = std::vector<std::int32_t>;

Positions positions_in(const StepRange& stretch);

// The positions of the rows of a shard's tiles, which must be finished. Rows that have yet to win get n.
class FactorIndex {
 public:
  explicit FactorIndex(const Shard& shard);

  struct Slice {
    const Tile* tile;
    Index first;  // rows of the tile
    Index end;
    std::span<const std::int32_t> positions;
  };
  // The parts of the slab's columns that lie in the triangle, outside the band's diagonal block. The lower
  // one also has rows of the band itself, which a sweep makes harmless.
  std::vector<Slice> off_diagonal(const Slab& slab, Triangle triangle) const;
  const Positions& rows_of(TileId tile) const { return positions_.at(tile); }

  Positions rows_in(const StepRange& stretch) const;
  Positions columns_in(const StepRange& stretch) const;
  const Shard& shard() const { return shard_; }

 private:
  const Shard& shard_;
  const RowOrders orders_;
  std::map<Index, Positions> final_positions_;  // by group
  std::map<TileId, Positions> positions_;
};

}  // namespace farsolve::lu
