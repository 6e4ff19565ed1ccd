#include "lu/dense/stealing/steal.hpp"

namespace farsolve::lu {

void copy_for_loan(Workbench& bench, Tile& tile, std::function<void()> copy, std::function<void()> then) {
  tile.busy = true;
  const auto finish = [&tile, then = std::move(then)] {
    tile.busy = false;
    then();
  };
  bench.agenda.add({.name = "loan",
                    .step = tile.step,
                    .rank = {Rank::feed_others},
                    .run = [copy = std::move(copy)](Index) { copy(); },
                    .finish = finish});
}

void send_rows(Workbench& bench, Tile& tile, const PieceId& id, Index first_step, const Buffer& header,
               std::function<void()> then) {
  const auto piece = std::make_shared<Buffer>();
  const auto cut = [=, &bench, sent = bench.rows(tile, first_step)] {
    *piece = bench.arithmetic.cut(sent, header);
  };
  copy_for_loan(bench, tile, cut, [=, &bench] {
    bench.exchange.supply(id, *piece);
    then();
  });
}

}  // namespace farsolve::lu
