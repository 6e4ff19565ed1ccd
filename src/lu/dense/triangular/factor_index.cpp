#include "lu/dense/triangular/factor_index.hpp"

#include <numeric>
#include <set>

#include "core/error.hpp"

namespace farsolve::lu {

Positions positions_in(const StepRange& stretch) {
  Positions positions(stretch.size());
  std::iota(positions.begin(), positions.end(), stretch.first);
  return positions;
}

FactorIndex::FactorIndex(const Shard& shard) : shard_(shard), orders_(row_orders_of(shard)) {
  const Layout& layout = shard.layout;
  for (const auto& [id, tile] : shard.tiles) require(tile.finished(), "only finished tiles are solved with");
  const auto winners = shard.log.winners_since(0);
  for (Index position = 0; position < std::ssize(winners); ++position) {
    const Index group = layout.group_of(winners[position]);
    if (orders_.contains(group)) final_positions_[group].push_back(position);
  }
  // A finished tile has missed the swaps of later steps, so undo those on the way to it.
  for (const auto& [group, order] : orders_) {
    final_positions_[group].resize(order.height(), layout.n());
    Positions positions = final_positions_[group];
    for (Index step = shard.log.steps() - 1; step >= 0; --step) {
      if (shard.tiles.contains({group, step})) positions_[{group, step}] = positions;
      const auto swaps = order.swaps(step);
      for (Index i = std::ssize(swaps) - 1; i >= 0; --i)
        std::swap(positions[order.first_live(step) + i], positions[swaps[i]]);
    }
  }
}

std::vector<FactorIndex::Slice> FactorIndex::off_diagonal(const Slab& slab, Triangle triangle) const {
  std::vector<Slice> slices;
  for (const auto& [id, positions] : positions_) {
    if (id.column < slab.columns.first_step || id.column >= slab.columns.end_step) continue;
    const RowOrder& order = orders_.at(id.group);
    const Index first = triangle == Triangle::lower ? order.first_live(id.column + 1) : 0,
                end = triangle == Triangle::lower ? order.height() : order.first_live(slab.band.first_step);
    slices.push_back({&shard_.tiles.at(id), first, end, std::span(positions).subspan(first, end - first)});
  }
  return slices;
}

Positions FactorIndex::rows_in(const StepRange& stretch) const {
  Positions rows;
  for (const auto& [group, positions] : final_positions_) {
    const RowOrder& order = orders_.at(group);
    rows.insert(rows.end(), positions.begin() + order.first_live(stretch.first_step),
                positions.begin() + order.first_live(stretch.end_step));
  }
  return rows;
}

Positions FactorIndex::columns_in(const StepRange& stretch) const {
  std::set<Index> blocks;
  for (const auto& [id, tile] : shard_.tiles) {
    if (stretch.first_step <= id.column && id.column < stretch.end_step) blocks.insert(id.column);
  }
  Positions columns;
  for (const Index block : blocks) {
    for (Index j = 0; j < shard_.layout.width(block); ++j)
      columns.push_back(shard_.layout.first_col(block) + j);
  }
  return columns;
}

}  // namespace farsolve::lu
