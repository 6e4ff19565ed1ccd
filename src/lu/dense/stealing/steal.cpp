#include "lu/dense/stealing/steal.hpp"

namespace farsolve::lu {

void copy_for_steal(EngineState& state, Tile& tile, std::function<void()> copy, std::function<void()> then) {
  tile.busy = true;
  const auto finish = [&tile, then = std::move(then)] {
    tile.busy = false;
    then();
  };
  state.ready_queue.add({.name = "steal",
                         .step = tile.step,
                         .priority = {TaskPriority::feed_others},
                         .run = [copy = std::move(copy)](Index) { copy(); },
                         .finish = finish});
}

void send_rows(EngineState& state, Tile& tile, const PieceId& id, Index first_step, const Buffer& header,
               std::function<void()> then) {
  const auto piece = std::make_shared<Buffer>();
  const auto cut = [=, &state, sent = state.rows(tile, first_step)] {
    *piece = state.arithmetic.cut(sent, header);
  };
  copy_for_steal(state, tile, cut, [=, &state] {
    state.exchange.supply(id, *piece);
    then();
  });
}

}  // namespace farsolve::lu
