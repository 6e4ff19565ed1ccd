#include "job/worker/dense/tile_loader.hpp"

#include <map>

#include "core/validation.hpp"
#include "job/protocol/checks.hpp"
#include "numeric/kernels/kernels.hpp"

namespace farsolve::job {
namespace {

using numeric::Equilibration;
using numeric::Matrix;

// The column blocks of one row group that one worker is waiting for.
struct Order {
  WorkerId holder;
  std::vector<Index> blocks;
  std::vector<Index> columns;  // of A
};

std::map<Index, std::vector<Order>> orders_by_group(const wire::InputPass& request, const wire::Prepare& plan,
                                                    const lu::Layout& layout) {
  const auto columns = column_order(plan.attempt(), layout.n());
  std::map<Index, std::vector<Order>> orders;
  for (const Index number : request.empty_tiles()) {
    const lu::TileId tile = layout.tile(number);
    auto& of_group = orders[tile.group];
    auto order = std::ranges::find(of_group, plan.holders(number), &Order::holder);
    if (order == of_group.end()) order = of_group.insert(order, {plan.holders(number)});
    order->blocks.push_back(tile.column);
    order->columns.insert(order->columns.end(), columns.begin() + layout.first_col(tile.column),
                          columns.begin() + layout.first_col(tile.column + 1));
  }
  return orders;
}

}  // namespace

TileLoader::TileLoader(const Services& services, Peers& peers, const matrix::Rows& rows, Factors& factors,
                       const wire::Prepare& plan)
    : services_(services),
      peers_(peers),
      rows_(rows),
      factors_(factors),
      layout_(factors.shard.layout),
      plan_(plan) {}

With<wire::InputRead> TileLoader::load(const wire::InputPass& request, const Buffer& payload) {
  check(request, plan_);
  if (request.task() == wire::InputPass::EQUILIBRATE) {
    Equilibration equilibration(layout_.n());
    deal(request, &equilibration);
    With<wire::InputRead> found;
    offload(Lane::compute, [&] { found.payload = equilibration.encode(); });
    return found;
  }
  factors_.scaling = decode_scaling(payload.view(), layout_.n());
  if (request.task() == wire::InputPass::DEAL) {
    deal(request, nullptr);
  } else {
    scale_columns(request);
  }
  return {};
}

void TileLoader::deal(const wire::InputPass& request, Equilibration* equilibration) {
  auto orders = orders_by_group(request, plan_, layout_);
  const std::vector<int> zeros(layout_.n());
  numeric::Scaling scaling = equilibration ? numeric::Scaling{zeros, zeros} : *factors_.scaling;
  Semaphore equilibrating(1), in_flight(kRowBytesInFlight);
  Status delivered;
  Scope deliveries;
  rows_.for_each_part([&](const matrix::Part& stored) {
    const Index part = stored.index, first_row = layout_.first_row(part);
    const std::vector<Order>& of_group = orders[layout_.group_of_part()[part]];
    if (!equilibration && of_group.empty()) return;
    const Buffer bytes = rows_.read(stored);
    const Index height = layout_.rows_in_part(part);
    if (equilibration) {
      const auto permit = equilibrating.acquire();
      offload(Lane::compute, [&] {
        with_entry(plan_.attempt().dtype(), [&]<class E>(E) {
          std::ranges::copy(equilibration->add(first_row, rows_.rows_in<E>(bytes)),
                            scaling.row_exponents.begin() + first_row);
        });
      });
    }
    for (const Order& order : of_group) {
      const Index size = height * std::ssize(order.columns) * scalar_bytes(plan_.attempt());
      const auto permit = in_flight.acquire(size);
      delivered.value();
      const Buffer slice = Buffer::allocate(size);
      offload(Lane::compute, [&] {
        with_scalar(plan_.attempt(), [&]<class T>(T) {
          numeric::scaled_columns<T>(scaling, first_row, rows_.rows_in<numeric::EntryOf<T>>(bytes),
                                     order.columns, Matrix<T>(slice, height, std::ssize(order.columns)));
        });
      });
      deliveries.spawn([&, part, slice, permit] {
        wire::PartRows rows;
        rows.set_epoch(plan_.epoch());
        rows.set_part(part);
        rows.set_columns_are_scaled(!equilibration);
        assign(rows.mutable_columns(), order.blocks);
        if (const auto reply = peers_.call_and_repeat<wire::Done>(order.holder, rows, slice); !reply)
          delivered = reply.error();
      });
    }
  });
  deliveries.join();
  delivered.value();
}

void TileLoader::scale_columns(const wire::InputPass& request) {
  const auto columns = column_order(plan_.attempt(), layout_.n());
  const numeric::Scaling& scaling = *factors_.scaling;
  for_each_index(request.empty_tiles_size(), services_.directory.self().threads, [&](Index i) {
    if (plan_.holders(request.empty_tiles(i)) != peers_.self()) return;
    const lu::Tile& tile = factors_.shard.tiles.at(layout_.tile(request.empty_tiles(i)));
    validate(tile.history() == 0, "only tiles at step 0 are scaled");
    offload(Lane::compute, [&] {
      with_scalar(plan_.attempt(), [&]<class T>(T) {
        numeric::scale_columns<T>(scaling, std::span(columns).subspan(layout_.first_col(tile.id.column)),
                                  factors_.shard.matrix<T>(tile));
      });
    });
  }).value();
}

void TileLoader::receive(const wire::PartRows& rows, const Buffer& elements) {
  check(rows, factors_.shard);
  Delivery& delivery = deliveries_[{rows.part(), rows.columns_are_scaled()}];
  const auto permit = delivery.one_at_a_time.acquire();
  if (delivery.is_done) return;
  const Index first_row = layout_.first_row(rows.part());
  const Index height = layout_.rows_in_part(rows.part()), top = layout_.place_of(first_row);
  offload(Lane::compute, [&] {
    with_scalar(plan_.attempt(), [&]<class T>(T) {
      const Matrix<T> slice(elements, height, elements.size() / (height * Bytes(sizeof(T))));
      Index left = 0;
      for (const Index column : rows.columns()) {
        const lu::Tile& tile = factors_.shard.tiles.at({layout_.group_of(first_row), column});
        const Index right = left + layout_.width(column);
        validate(right <= slice.cols, "a part's rows come with all their columns");
        numeric::copy<T>(slice.col_range(left, right),
                         factors_.shard.matrix<T>(tile).row_range(top, top + height));
        left = right;
      }
    });
  });
  delivery.is_done = true;
}

}  // namespace farsolve::job
