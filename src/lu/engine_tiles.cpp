// The engine's dealings with tiles: which operation each one needs next, and in what order they run.
#include <mutex>

#include "lu/engine.hpp"

namespace farsolve::lu {
namespace {

// Neighbouring tiles are updated by one product, which then packs the multipliers only once.
constexpr Index kWidestRun = 1024;

// A value that the first chunk to need it computes for all.
template <class T>
class Lazy {
 public:
  explicit Lazy(std::function<T()> compute) : compute_(std::move(compute)) {}
  const T& get() {
    std::call_once(once_, [this] { value_ = compute_(); });
    return value_;
  }

 private:
  std::function<T()> compute_;
  std::once_flag once_;
  T value_;
};

}  // namespace

// The rows that steps [first_step, end_step) retired; without an end, all from first_step on.
Rows Engine::rows(const Tile& tile, Index first_step, std::optional<Index> end_step) const {
  const RowOrder& order = orders_.at(tile.id.group);
  return {tile.elements.data(), order.height(), layout_.width(tile.id.column), order.first_live(first_step),
          end_step ? order.first_live(*end_step) : order.height()};
}

Rows Engine::stripe_of(Rows rows, Index stripe) const {
  const Index end = rows.end;
  rows.end = std::clamp((stripe + 1) * layout_.stripe_height(), rows.first, end);
  rows.first = std::clamp(stripe * layout_.stripe_height(), rows.first, end);
  return rows;
}

// Updates start as late as possible, in next_task(), so that they can be joined. The rest start at once.
void Engine::start_short_operations() {
  Run near, far;
  for (auto& [id, tile] : shard_.tiles) {
    if (tile.busy || tile.finished()) continue;
    if (tile.retired && rows(tile, tile.step + 1).count() == 0) complete_step(tile);
    if (tile.finished()) continue;

    const bool is_panel = tile.step == id.column;
    if (tile.step == shard_.log.steps()) {
      if (is_panel && proposed_.insert(id).second) propose(tile);
    } else if (!tile.retired) {
      (near_panel(id.column, tile.step) ? near : far).push_back(&tile);
    } else if (const Buffer* piece = is_panel ? input(pivots_for(id, tile.step)) : nullptr) {
      divide(tile, tile.step < adopted_steps_ ? *piece : rows_of_decision(*piece, layout_.width(id.column)));
    }
  }
  if (!near.empty()) retire(near, {Rank::tournament});
  if (!far.empty()) retire(far, {Rank::feed_others});
}

void Engine::propose(Tile& tile) {
  const Rows live = rows(tile, tile.step);
  const auto ids = orders_.at(tile.id.group).rows().subspan(live.first);
  const PieceId id{Kind::proposal, tile.step, tile.id.group};
  const auto proposal = std::make_shared<Buffer>();
  // Neither the tile nor the order of its rows can change until this proposal has been merged.
  agenda_.add({.name = "propose",
               .step = tile.step,
               .rank = {Rank::tournament, tile.step},
               .run = [this, live, ids, proposal](Index) { *proposal = arithmetic_.propose(live, ids); },
               .finish = [this, id, proposal] { exchange_.supply(id, *proposal); }});
}

void Engine::retire(Run tiles, Rank rank) {
  struct Retirement {
    Rows top;
    std::span<const Index> swaps;
    double largest = 0;
  };
  const auto work = std::make_shared<std::vector<Retirement>>();
  for (Tile* tile : tiles) {
    tile->busy = true;
    work->push_back({rows(*tile, tile->step, tile->step + 1), orders_.at(tile->id.group).swaps(tile->step)});
  }
  const auto run = [this, work](Index) {
    for (Retirement& one : *work) one.largest = arithmetic_.retire(one.top, one.swaps);
  };
  const auto finish = [this, work, tiles] {
    for (Index i = 0; i < std::ssize(tiles); ++i) {
      Tile& tile = *tiles[i];
      tile.growth.include({.max_u = (*work)[i].largest});
      tile.retired = true;
      tile.busy = false;
      supply_share(tile, tile.step);
    }
  };
  agenda_.add({.name = "retire", .step = tiles[0]->step, .rank = rank, .run = run, .finish = finish});
}

// M = A21·A11⁻¹. Each stripe is sent on as soon as it is done.
void Engine::divide(Tile& tile, const Buffer& a11) {
  tile.busy = true;
  const Rows live = rows(tile, tile.step + 1);
  const Index first = first_stripe(live), stripes = layout_.stripes(tile.id.group);
  const auto growths = std::make_shared<std::vector<Growth>>(stripes - first);
  const auto divider = std::make_shared<Lazy<std::unique_ptr<Arithmetic::Divider>>>(
      [this, a11, live] { return arithmetic_.divider(a11, live.width); });

  const auto run = [=, this](Index chunk) {
    (*growths)[chunk] = divider->get()->divide(stripe_of(live, first + chunk));
  };
  const auto send = [this, &tile, first](Index chunk) { supply_multipliers(tile, first + chunk); };
  const auto finish = [this, &tile, growths, stripes] {
    for (const Growth& growth : *growths) tile.growth.include(growth);
    complete_step(tile);
    for (Index stripe = 0; stripe < stripes; ++stripe) supply_multipliers(tile, stripe);
  };
  agenda_.add({"multipliers", tile.step, {Rank::tournament, tile.step}, stripes - first, run, finish, send});
}

// A22 −= M·A12
void Engine::update(Run run) {
  const Tile& first = *run[0];
  Rows live = rows(first, first.step + 1);
  live.width = 0;
  std::vector<Buffer> pivot_rows, multipliers;
  for (Tile* tile : run) {
    tile->busy = true;
    live.width += layout_.width(tile->id.column);
    pivot_rows.push_back(*input(pivots_for(tile->id, tile->step)));
  }
  for (Index stripe = first_stripe(live); stripe < layout_.stripes(first.id.group); ++stripe) {
    multipliers.push_back(*input({Kind::multipliers, first.step, first.id.group, stripe}));
  }
  const auto a12 = std::make_shared<Lazy<Buffer>>([pivot_rows] { return concatenate(pivot_rows); });

  const auto multiply = [=, this](Index chunk) {
    arithmetic_.update(stripe_of(live, first_stripe(live) + chunk), multipliers[chunk], a12->get(),
                       multiplication_);
  };
  const auto finish = [this, run] {
    for (Tile* tile : run) complete_step(*tile);
  };
  const Rank rank = update_rank(first);
  const bool trailing = rank.tier == Rank::trailing;
  const double flops = trailing ? 2.0 * live.count() * live.width * layout_.width(first.step) : 0;
  agenda_.add({trailing ? "update" : "look ahead",
               first.step,
               rank,
               std::ssize(multipliers),
               multiply,
               finish,
               {},
               flops});
}

bool Engine::can_update(const Tile& tile) const {
  if (tile.busy || !tile.retired || tile.step >= tile.id.column || !input(pivots_for(tile.id, tile.step)))
    return false;
  const Rows live = rows(tile, tile.step + 1);
  for (Index stripe = layout_.stripes(tile.id.group) - 1; stripe >= first_stripe(live); --stripe) {
    if (!input({Kind::multipliers, tile.step, tile.id.group, stripe})) return false;
  }
  return live.count() > 0;
}

Rank Engine::update_rank(const Tile& tile) const {
  if (near_panel(tile.id.column, tile.step)) return {Rank::next_panels, tile.id.column};
  return {Rank::trailing, tile.step, tile.id.column};
}

Engine::Run Engine::best_run() {
  auto best = shard_.tiles.end();
  for (auto at = shard_.tiles.begin(); at != shard_.tiles.end(); ++at) {
    const bool better = best == shard_.tiles.end() || update_rank(at->second) < update_rank(best->second);
    if (better && can_update(at->second)) best = at;
  }
  if (best == shard_.tiles.end()) return {};

  Run run{&best->second};
  if (update_rank(best->second).tier != Rank::trailing) return run;
  while (++best != shard_.tiles.end() && std::ssize(run) * layout_.panel_width() < kWidestRun) {
    const Tile &last = *run.back(), &next = best->second;
    if (next.id.group != last.id.group) break;
    // Tiles that came in a later epoch lie elsewhere in memory, and form runs of their own.
    if (next.elements.data() != last.elements.data() + last.elements.size()) continue;
    if (next.step != last.step || !can_update(next)) break;
    run.push_back(&best->second);
  }
  return run;
}

std::optional<Task> Engine::next_task() {
  if (Run run = best_run(); !run.empty()) {
    const auto started = agenda_.first_rank();
    if (!started || update_rank(*run[0]) < *started) update(std::move(run));
  }
  return agenda_.take();
}

}  // namespace farsolve::lu
