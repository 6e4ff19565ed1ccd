#include "lu/dense/tasks/operations.hpp"

#include "lu/dense/tasks/lazy.hpp"

namespace farsolve::lu {
namespace {

// The multipliers of the updates that a tile has put off, if its group has winners to apply them to.
std::vector<Multipliers> put_off_by(const Workbench& bench, const Tile& tile) {
  std::vector<Multipliers> put_off;
  if (bench.rows(tile, tile.history(), tile.history() + 1).count() == 0) return put_off;
  for (Index step = tile.step; step < tile.history(); ++step)
    put_off.push_back(bench.multipliers(tile, step, tile.history() + 1));
  return put_off;
}

class Retirement {
 public:
  Retirement(Workbench& bench, const Run& run)
      : bench_(bench),
        step_(run[0]->history()),
        tiles_per_chunk_(ceil_div(kWidestRun, bench.layout.panel_width())),
        swaps_(bench.orders.at(run[0]->id.group).swaps(step_)),
        put_off_(put_off_by(bench, *run[0])) {
    for (Tile* tile : run) {
      tile->busy = true;
      Share& share = shares_.emplace_back(Share{tile, bench.rows(*tile, step_, step_ + 1)});
      for (Index i = 0; i < std::ssize(put_off_); ++i)
        share.a12.push_back(*bench.inputs.pivot_rows(tile->id, tile->step + i));
    }
  }

  Index chunks() const { return ceil_div(std::ssize(shares_), tiles_per_chunk_); }

  double flops() const {
    double elements = 0;
    for (const Share& share : shares_) elements += share.rows.count() * share.rows.width;
    return 2 * elements * std::ssize(put_off_) * bench_.layout.panel_width();
  }

  void compute(Index chunk) {
    for (Share& share : shares_of(chunk)) {
      bench_.arithmetic.swap(share.rows, swaps_);
      for (std::size_t i = 0; i < share.a12.size(); ++i)
        bench_.arithmetic.update(share.rows, m_.get()[i], share.a12[i], bench_.multiplication);
      share.largest = bench_.arithmetic.max_abs(share.rows);
    }
  }

  void send(Index chunk) {
    for (const Share& share : shares_of(chunk)) {
      share.tile->growth.include({.max_u = share.largest});
      ++share.tile->retired;
      share.tile->busy = false;
      bench_.supply_share(*share.tile, step_);
    }
  }

 private:
  // The winners' rows of one tile.
  struct Share {
    Tile* tile;
    Rows rows;
    std::vector<Buffer> a12;  // of each update that was put off
    double largest = 0;
  };

  std::span<Share> shares_of(Index chunk) {
    const auto rest = std::span(shares_).subspan(chunk * tiles_per_chunk_);
    return rest.first(std::min(tiles_per_chunk_, std::ssize(rest)));
  }

  std::vector<Buffer> select_winners() const {
    std::vector<Buffer> selected;
    for (const Multipliers& m : put_off_) selected.push_back(bench_.arithmetic.select(m, shares_[0].rows));
    return selected;
  }

  Workbench& bench_;
  const Index step_;
  const Index tiles_per_chunk_;
  const std::span<const Index> swaps_;
  const std::vector<Multipliers> put_off_;
  Lazy<std::vector<Buffer>> m_{[this] { return select_winners(); }};
  std::vector<Share> shares_;
};

}  // namespace

// Neither the tile nor the order of its rows can change until this proposal has been merged.
Operation propose(Workbench& bench, const Tile& tile) {
  const Rows live = bench.rows(tile, tile.step);
  const auto ids = bench.orders.at(tile.id.group).rows().subspan(live.first);
  const PieceId id{Kind::proposal, tile.step, tile.id.group};
  const auto proposal = std::make_shared<Buffer>();
  return {.name = "propose",
          .step = tile.step,
          .rank = {Rank::tournament, tile.step},
          .run = [=, &bench](Index) { *proposal = bench.arithmetic.propose(live, ids); },
          .finish = [=, &bench] { bench.exchange.supply(id, *proposal); }};
}

Operation retire(Workbench& bench, const Run& run, Rank rank) {
  const auto retirement = std::make_shared<Retirement>(bench, run);
  return {.name = "retire",
          .step = run[0]->history(),
          .rank = rank,
          .chunks = retirement->chunks(),
          .run = [retirement](Index chunk) { retirement->compute(chunk); },
          .after_chunk = [retirement](Index chunk) { retirement->send(chunk); },
          .flops = retirement->flops()};
}

Operation divide(Workbench& bench, Tile& tile, const Buffer& a11) {
  tile.busy = true;
  const Rows live = bench.rows(tile, tile.step + 1);
  const Index first = bench.first_stripe(live), stripes = bench.layout.stripes(tile.id.group);
  const auto growths = std::make_shared<std::vector<Growth>>(stripes - first);
  const auto divider = std::make_shared<Lazy<std::unique_ptr<Arithmetic::Divider>>>(
      [=, &bench] { return bench.arithmetic.divider(a11, live.width); });

  const auto divide_stripe = [=, &bench](Index chunk) {
    (*growths)[chunk] = divider->get()->divide(bench.stripe_of(live, first + chunk));
  };
  const auto finish = [=, &bench, &tile] {
    for (const Growth& growth : *growths) tile.growth.include(growth);
    bench.complete_step(tile);
    for (Index stripe = 0; stripe < stripes; ++stripe) bench.supply_multipliers(tile, stripe);
  };
  return {.name = "multipliers",
          .step = tile.step,
          .rank = {Rank::tournament, tile.step},
          .chunks = stripes - first,
          .run = divide_stripe,
          .after_chunk = [=, &bench, &tile](Index chunk) { bench.supply_multipliers(tile, first + chunk); },
          .finish = finish};
}

Operation update(Workbench& bench, const Run& run, Rank rank) {
  const Tile& first = *run[0];
  const auto m = std::make_shared<Multipliers>(bench.multipliers(first, first.step, first.history()));
  Rows live = bench.live_rows(first);
  live.width = 0;
  std::vector<Buffer> pivot_rows;
  for (Tile* tile : run) {
    tile->busy = true;
    live.width += bench.layout.width(tile->id.column);
    pivot_rows.push_back(*bench.inputs.pivot_rows(tile->id, tile->step));
  }
  const auto a12 = std::make_shared<Lazy<Buffer>>([=, &bench] { return bench.arithmetic.join(pivot_rows); });

  const auto update_stripe = [=, &bench](Index chunk) {
    const Rows stripe = bench.stripe_of(live, bench.first_stripe(live) + chunk);
    bench.arithmetic.update(stripe, bench.arithmetic.select(*m, stripe), a12->get(), bench.multiplication);
  };
  const auto finish = [run, &bench] {
    for (Tile* tile : run) bench.complete_step(*tile);
  };
  return {.name = rank.tier == Rank::trailing ? "update" : "look ahead",
          .step = first.step,
          .rank = rank,
          .chunks = bench.layout.stripes(first.id.group) - bench.first_stripe(live),
          .run = update_stripe,
          .finish = finish,
          .flops = 2.0 * live.count() * live.width * bench.layout.panel_width()};
}

}  // namespace farsolve::lu
