#include "lu/dense/layout/row_order.hpp"

#include <numeric>

#include "core/error.hpp"

namespace farsolve::lu {

RowOrder::RowOrder(const Layout& layout, Index group)
    : group_(group), rows_(layout.rows_of(group)), positions_(rows_.size()), swaps_(rows_.size()) {
  std::iota(positions_.begin(), positions_.end(), 0);
}

void RowOrder::follow(const Layout& layout, const PanelLog& log) {
  for (Index step = std::ssize(first_live_) - 1; step < log.steps(); ++step) {
    Index top = first_live_.back();
    for (const Index winner : log.winners(step)) {
      if (layout.group_of(winner) != group_) continue;
      const Index position = positions_[layout.place_of(winner)];
      require(position >= top, "a row wins only once");
      std::swap(positions_[layout.place_of(rows_[top])], positions_[layout.place_of(winner)]);
      std::swap(rows_[top], rows_[position]);
      swaps_[top++] = position;
    }
    first_live_.push_back(top);
  }
}

RowOrders row_orders_of(const Shard& shard) {
  RowOrders orders;
  for (const auto& [id, tile] : shard.tiles) orders.try_emplace(id.group, shard.layout, id.group);
  for (auto& [group, order] : orders) order.follow(shard.layout, shard.log);
  return orders;
}

}  // namespace farsolve::lu
