#include "job/worker/dense/tile_loader.hpp"

#include "core/validation.hpp"
#include "job/protocol/checks.hpp"
#include "job/worker/dense/row_dealer.hpp"
#include "matrix/part_scales.hpp"
#include "matrix/survey.hpp"
#include "numeric/kernels/kernels.hpp"

namespace farsolve::job {

using numeric::Equilibration;
using numeric::Matrix;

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
  const std::vector<int> zeros(layout_.n());
  RowDealer dealer(peers_, plan_, layout_, rows_.shape(), request,
                   equilibration ? numeric::Scaling{zeros, zeros}
                                 : matrix::in_stored_order(rows_.shape(), *factors_.scaling));
  std::optional<matrix::Equilibrator> equilibrator;
  if (equilibration) equilibrator.emplace(rows_, *equilibration);
  rows_.for_each_part([&](const matrix::Part& part) {
    RowDealer::Hand hand(dealer, part.index);
    const auto between = [&] { hand.send_if_full(); };
    if (equilibrator) {
      const auto known = services_.surveys.strips().known(rows_.shape(), part);
      equilibrator->add(part, {.magnitudes = known ? &known->magnitudes : nullptr,
                               .visit = std::bind_front(&RowDealer::Hand::take, &hand),
                               .between = between});
    } else if (hand.is_wanted()) {
      rows_.scan_tiles(part, [&](const matrix::Tile& tile) { hand.take(tile, {}); }, {.between = between});
    }
    hand.send();
  });
  dealer.finish();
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
  const bool is_of_strip = rows.rows() != 0;
  const Index first_row = is_of_strip ? rows.first_row() : layout_.first_row(rows.part());
  const Index height = is_of_strip ? rows.rows() : layout_.rows_in_part(rows.part()),
              top = layout_.place_of(first_row);
  Delivery& delivery = deliveries_[{first_row, rows.single_columns().empty() ? 0 : rows.single_columns(0),
                                    rows.columns_are_scaled()}];
  const auto permit = delivery.one_at_a_time.acquire();
  if (delivery.is_done) return;
  offload(Lane::compute, [&] {
    with_scalar(plan_.attempt(), [&]<class T>(T) {
      const Matrix<T> slice(elements, height, elements.size() / (height * Bytes(sizeof(T))));
      Index left = 0;
      const auto take = [&](Index block, Index first, Index width) {
        const lu::Tile& tile = factors_.shard.tiles.at({layout_.group_of(first_row), block});
        validate(left + width <= slice.cols, "a part's rows come with all their columns");
        numeric::copy<T>(slice.col_range(left, left + width),
                         factors_.shard.matrix<T>(tile).block(top, first, height, width));
        left += width;
      };
      for (const Index block : rows.columns()) take(block, 0, layout_.width(block));
      for (const Index column : rows.single_columns())
        take(column / layout_.panel_width(), column % layout_.panel_width(), 1);
    });
  });
  delivery.is_done = true;
}

}  // namespace farsolve::job
