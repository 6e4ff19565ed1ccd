#include "lu/dense/tasks/operations.hpp"

#include "lu/dense/tasks/lazy.hpp"

namespace farsolve::lu {
namespace {

// The multipliers of the updates that a tile has put off, if its group has winners to apply them to.
std::vector<Multipliers> put_off_by(const EngineState& state, const Tile& tile) {
  std::vector<Multipliers> put_off;
  if (state.rows(tile, tile.history(), tile.history() + 1).count() == 0) return put_off;
  for (Index step = tile.step; step < tile.history(); ++step)
    put_off.push_back(state.multipliers(tile, step, tile.history() + 1));
  return put_off;
}

class Retirement {
 public:
  Retirement(EngineState& state, const Run& run)
      : state_(state),
        step_(run[0]->history()),
        tiles_per_chunk_(ceil_div(kWidestRun, state.layout.panel_width())),
        swaps_(state.orders.at(run[0]->id.group).swaps(step_)),
        put_off_(put_off_by(state, *run[0])) {
    for (Tile* tile : run) {
      tile->busy = true;
      Share& share = shares_.emplace_back(Share{tile, state.rows(*tile, step_, step_ + 1)});
      for (Index i = 0; i < std::ssize(put_off_); ++i)
        share.a12.push_back(*state.inputs.pivot_rows(tile->id, tile->step + i));
    }
  }

  Index chunks() const { return ceil_div(std::ssize(shares_), tiles_per_chunk_); }

  double flops() const {
    double elements = 0;
    for (const Share& share : shares_) elements += share.rows.count() * share.rows.width;
    return 2 * elements * std::ssize(put_off_) * state_.layout.panel_width();
  }

  void compute(Index chunk) {
    for (Share& share : shares_of(chunk)) {
      state_.arithmetic.swap(share.rows, swaps_);
      for (std::size_t i = 0; i < share.a12.size(); ++i)
        state_.arithmetic.gemm(share.rows, m_.get()[i], share.a12[i], state_.multiplication);
      share.largest = state_.arithmetic.max_abs(share.rows);
    }
  }

  void send(Index chunk) {
    for (const Share& share : shares_of(chunk)) {
      share.tile->growth.include({.max_u = share.largest});
      ++share.tile->retired;
      share.tile->busy = false;
      state_.supply_share(*share.tile, step_);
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
    for (const Multipliers& m : put_off_) selected.push_back(state_.arithmetic.select(m, shares_[0].rows));
    return selected;
  }

  EngineState& state_;
  const Index step_;
  const Index tiles_per_chunk_;
  const std::span<const Index> swaps_;
  const std::vector<Multipliers> put_off_;
  Lazy<std::vector<Buffer>> m_{[this] { return select_winners(); }};
  std::vector<Share> shares_;
};

}  // namespace

// Neither the tile nor the order of its rows can change until this proposal has been merged.
Operation propose(EngineState& state, const Tile& tile) {
  const Rows live = state.rows(tile, tile.step);
  const auto ids = state.orders.at(tile.id.group).rows().subspan(live.first);
  const PieceId id{Kind::proposal, tile.step, tile.id.group};
  const auto proposal = std::make_shared<Buffer>();
  return {.name = "propose",
          .step = tile.step,
          .priority = {TaskPriority::tournament, tile.step},
          .run = [=, &state](Index) { *proposal = state.arithmetic.propose(live, ids); },
          .finish = [=, &state] { state.exchange.supply(id, *proposal); }};
}

Operation retire(EngineState& state, const Run& run, TaskPriority priority) {
  const auto retirement = std::make_shared<Retirement>(state, run);
  return {.name = "retire",
          .step = run[0]->history(),
          .priority = priority,
          .chunks = retirement->chunks(),
          .run = [retirement](Index chunk) { retirement->compute(chunk); },
          .after_chunk = [retirement](Index chunk) { retirement->send(chunk); },
          .flops = retirement->flops()};
}

Operation trsm(EngineState& state, Tile& tile, const Buffer& a11) {
  tile.busy = true;
  const Rows live = state.rows(tile, tile.step + 1);
  const Index first = state.first_stripe(live), stripes = state.layout.stripes(tile.id.group);
  const auto growths = std::make_shared<std::vector<Growth>>(stripes - first);
  const auto prepare_trsm = std::make_shared<Lazy<std::unique_ptr<Arithmetic::Trsm>>>(
      [=, &state] { return state.arithmetic.prepare_trsm(a11, live.width); });

  const auto trsm_stripe = [=, &state](Index chunk) {
    (*growths)[chunk] = prepare_trsm->get()->trsm(state.stripe_of(live, first + chunk));
  };
  const auto finish = [=, &state, &tile] {
    for (const Growth& growth : *growths)
      tile.growth.include(growth.from_column(state.layout.first_col(tile.step)));
    state.complete_step(tile);
    for (Index stripe = 0; stripe < stripes; ++stripe) state.supply_multipliers(tile, stripe);
  };
  return {.name = "multipliers",
          .step = tile.step,
          .priority = {TaskPriority::tournament, tile.step},
          .chunks = stripes - first,
          .run = trsm_stripe,
          .after_chunk = [=, &state, &tile](Index chunk) { state.supply_multipliers(tile, first + chunk); },
          .finish = finish};
}

Operation gemm(EngineState& state, const Run& run, TaskPriority priority) {
  const Tile& first = *run[0];
  const auto m = std::make_shared<Multipliers>(state.multipliers(first, first.step, first.history()));
  Rows live = state.live_rows(first);
  live.width = 0;
  std::vector<Buffer> pivot_rows;
  for (Tile* tile : run) {
    tile->busy = true;
    live.width += state.layout.width(tile->id.column);
    pivot_rows.push_back(*state.inputs.pivot_rows(tile->id, tile->step));
  }
  const auto a12 = std::make_shared<Lazy<Buffer>>([=, &state] { return state.arithmetic.join(pivot_rows); });

  const auto update_stripe = [=, &state](Index chunk) {
    const Rows stripe = state.stripe_of(live, state.first_stripe(live) + chunk);
    state.arithmetic.gemm(stripe, state.arithmetic.select(*m, stripe), a12->get(), state.multiplication);
  };
  const auto finish = [run, &state] {
    for (Tile* tile : run) state.complete_step(*tile);
  };
  return {.name = priority.tier == TaskPriority::trailing ? "update" : "look ahead",
          .step = first.step,
          .priority = priority,
          .chunks = state.layout.stripes(first.id.group) - state.first_stripe(live),
          .run = update_stripe,
          .finish = finish,
          .flops = 2.0 * live.count() * live.width * state.layout.panel_width()};
}

}  // namespace farsolve::lu
