#include "job/worker/dense/row_dealer.hpp"

#include "job/worker/dense/factors.hpp"

namespace farsolve::job {
namespace {

// Of a strip. Among the few dozen holders of its rows, that makes messages of some hundred kB.
constexpr Bytes kBytesInHand = 16 * kMiB;

}  // namespace

RowDealer::RowDealer(Peers& peers, const wire::Prepare& plan, const lu::Layout& layout,
                     const matrix::Shape& shape, const wire::InputPass& request, numeric::Scaling scaling)
    : peers_(peers),
      plan_(plan),
      layout_(layout),
      shape_(shape),
      columns_are_scaled_(request.task() == wire::InputPass::DEAL),
      scaling_(std::move(scaling)),
      attempt_columns_(layout.n()) {
  validate(shape.n == layout.n(), "the tiles are of this matrix");
  const auto columns = column_order(plan.attempt(), layout.n());
  for (Index j = 0; j < layout.n(); ++j) attempt_columns_[shape.cols.position_of(columns[j])] = j;
  for (const Index number : request.empty_tiles()) {
    const lu::TileId tile = layout.tile(number);
    auto& [orders, order_of_block] = groups_[tile.group];
    auto order = std::ranges::find(orders, plan.holders(number), &Order::holder);
    if (order == orders.end()) order = orders.insert(order, {plan.holders(number)});
    order_of_block.resize(layout.steps(), -1);
    order_of_block[tile.column] = order - orders.begin();
    order->blocks.push_back(tile.column);
    order->columns.insert(order->columns.end(), columns.begin() + layout.first_col(tile.column),
                          columns.begin() + layout.first_col(tile.column + 1));
  }
}

void RowDealer::deliver(WorkerId holder, wire::PartRows rows, std::span<const Buffer> pieces) {
  Bytes size = 0;
  for (const Buffer& piece : pieces) size += piece.size();
  const auto permit = in_flight_.acquire(size);
  delivered_.value();
  rows.set_epoch(plan_.epoch());
  rows.set_columns_are_scaled(columns_are_scaled_);
  deliveries_.spawn(
      [this, holder, rows, permit, slice = pieces.size() == 1 ? pieces[0] : concatenate(pieces)] {
        if (const auto reply = peers_.ask<wire::Done>(holder, rows, slice); !reply)
          delivered_ = reply.error();
      });
}

void RowDealer::finish() {
  deliveries_.join();
  delivered_.value();
}

RowDealer::Hand::Hand(RowDealer& dealer, Index part)
    : dealer_(dealer), first_row_(dealer.shape_.start(part)) {
  for (Index place = 0; place < dealer.shape_.rows_in(part); ++place) {
    const auto group = dealer.groups_.find(dealer.layout_.group_of(first_row_ + place));
    if (group == dealer.groups_.end()) continue;
    Share& share = shares_[group->first];
    if (share.runs.empty() || share.runs.back().second < place) share.runs.emplace_back(place, place);
    ++share.runs.back().second, ++share.height;
    share.parcels.resize(group->second.orders.size());
  }
}

template <numeric::Scalar T>
Buffer RowDealer::Hand::scaled(const matrix::Tile& tile, const numeric::Scaling& scaling, const Share& share,
                               std::span<const Index> columns) const {
  const auto entries = matrix::entries_of<numeric::EntryOf<T>>(tile);
  const numeric::Matrix<T> piece(share.height, std::ssize(columns));
  for (Index top = 0; const auto& [first, end] : share.runs) {
    numeric::scaled_columns<T>(scaling, first, {entries.row(first).data(), end - first, tile.cols}, columns,
                               piece.row_range(top, top + end - first));
    top += end - first;
  }
  return piece.buffer();
}

void RowDealer::Hand::take(const matrix::Tile& tile, std::span<const int> exponents) {
  numeric::Scaling scaling = matrix::scaling_of(tile, dealer_.scaling_);
  std::ranges::copy(exponents, scaling.row_exponents.begin());
  const bool is_strip = dealer_.shape_.is_coded();
  for (auto& [number, share] : shares_) {
    const Group& group = dealer_.groups_.at(number);
    std::vector<std::vector<Index>> of_tile(group.orders.size());
    for (Index j = 0; is_strip && j < tile.cols; ++j) {
      const Index column = dealer_.attempt_columns_[tile.first_col + j];
      if (const Index order = group.order_of_block[column / dealer_.layout_.panel_width()]; order >= 0)
        of_tile[order].push_back(j), share.parcels[order].columns.push_back(column);
    }
    for (std::size_t k = 0; k < group.orders.size(); ++k) {
      const std::vector<Index>& columns = is_strip ? of_tile[k] : group.orders[k].columns;
      if (columns.empty()) continue;
      const auto scale = [&, &rows = share]<class T>(T) { return scaled<T>(tile, scaling, rows, columns); };
      size_ += share.parcels[k].pieces.emplace_back(with_scalar(dealer_.plan_.attempt(), scale)).size();
    }
  }
}

void RowDealer::Hand::send_if_full() {
  if (size_ >= kBytesInHand) send();
}

void RowDealer::Hand::send() {
  for (auto& [number, share] : shares_) {
    const Index first_row = first_row_ + share.runs[0].first;
    for (std::size_t k = 0; k < share.parcels.size(); ++k) {
      const Parcel parcel = std::exchange(share.parcels[k], {});
      if (parcel.pieces.empty()) continue;
      const Order& order = dealer_.groups_.at(number).orders[k];
      wire::PartRows rows;
      rows.set_part(first_row / dealer_.layout_.rows_per_part());
      if (parcel.columns.empty()) {
        assign(rows.mutable_columns(), order.blocks);
      } else {
        rows.set_first_row(first_row), rows.set_rows(share.height);
        assign(rows.mutable_single_columns(), parcel.columns);
      }
      dealer_.deliver(order.holder, std::move(rows), parcel.pieces);
    }
  }
  size_ = 0;
}

}  // namespace farsolve::job
