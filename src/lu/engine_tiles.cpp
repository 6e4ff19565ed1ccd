// The engine's dealings with tiles: which operation each one needs next, and in what order they run.
#include <mutex>

#include "lu/engine.hpp"

namespace farsolve::lu {
namespace {

// Neighbouring tiles are updated by one product, which then packs the multipliers only once.
constexpr Index kWidestRun = 2048;
constexpr Index kPanelsAhead = 3;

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

void Engine::activate(Tile& tile) {
  active_.insert(std::ranges::lower_bound(active_, tile.id, {}, &Tile::id), &tile);
  ask_inputs(tile.id, tile.step, end_step(tile));
}

// Where this worker's part in the tile ends.
Index Engine::end_step(const Tile& tile) const {
  const auto guest = guests_.find(tile.id);
  return guest == guests_.end() ? tile.id.column + 1 : guest->second.end;
}

// A tile that lags far must begin to catch up sooner.
bool Engine::near_panel(const Tile& tile) {
  return tile.id.column - tile.history() < kPanelsAhead + tile.retired / 2;
}

// Updates start as late as possible, in next_task(), so that they can be joined. The rest start at once,
// except that far tiles wait for the retirement before theirs, to be joined too.
void Engine::start_short_operations() {
  std::map<std::tuple<bool, Index, Index, Index>, Run> alike;
  for (Tile* each : active_) {
    Tile& tile = *each;
    const TileId id = tile.id;
    if (tile.busy) continue;
    while (tile.retired > 0 && rows(tile, tile.history()).count() == 0) complete_step(tile);
    if (tile.finished()) continue;

    const bool is_panel = tile.step == id.column;
    if (can_retire(tile)) {
      alike[{near_panel(tile), id.group, tile.step, tile.retired}].push_back(&tile);
    } else if (is_panel && tile.step == shard_.log.steps()) {
      if (proposed_.insert(id).second) propose(tile);
    } else if (const Buffer* piece = is_panel ? input(pivots_for(id, tile.step)) : nullptr) {
      divide(tile, tile.step < adopted_steps_ ? *piece : rows_of_decision(*piece, layout_.width(id.column)));
    }
  }
  for (auto& [likeness, tiles] : alike) retire(std::move(tiles));
  std::erase_if(active_, [](const Tile* tile) { return tile->finished(); });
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

bool Engine::can_retire(const Tile& tile) const {
  if (tile.history() == shard_.log.steps() || tile.history() == end_step(tile)) return false;
  if (tile.retired == Tile::kMostRetired || (far_retirements_ > 0 && !near_panel(tile))) return false;
  return ready_steps(tile) == tile.retired;
}

// Swaps the next winners to the top, and applies to them alone the steps that the tiles have put off.
void Engine::retire(Run tiles) {
  const Tile& first = *tiles[0];
  const Index step = first.history();
  const bool near = near_panel(first);
  const auto swaps = orders_.at(first.id.group).swaps(step);
  const Index end_step = swaps.empty() ? first.step : step;
  std::vector<Multipliers> put_off;
  for (Index earlier = first.step; earlier < end_step; ++earlier)
    put_off.push_back(multipliers_for(first, earlier, step + 1));
  const auto m =
      std::make_shared<Lazy<std::vector<Buffer>>>([this, put_off, top = rows(first, step, step + 1)] {
        std::vector<Buffer> selected;
        for (const Multipliers& each : put_off) selected.push_back(arithmetic_.select(each, top));
        return selected;
      });

  struct Retirement {
    Tile* tile;
    Rows top;
    std::vector<Buffer> a12;
    double largest = 0;
  };
  const auto work = std::make_shared<std::vector<Retirement>>();
  double flops = 0;
  for (Tile* tile : tiles) {
    tile->busy = true;
    Retirement& one = work->emplace_back(Retirement{tile, rows(*tile, step, step + 1)});
    for (Index earlier = tile->step; earlier < end_step; ++earlier)
      one.a12.push_back(*input(pivots_for(tile->id, earlier)));
    flops += 2.0 * one.top.count() * one.top.width * std::ssize(one.a12) * layout_.panel_width();
  }
  const Index per_chunk = ceil_div(kWidestRun, layout_.panel_width());
  const auto of = [work, per_chunk](Index chunk) {
    const auto rest = std::span(*work).subspan(chunk * per_chunk);
    return rest.first(std::min(per_chunk, std::ssize(rest)));
  };
  const auto run = [=, this](Index chunk) {
    for (Retirement& one : of(chunk)) {
      arithmetic_.swap(one.top, swaps);
      for (std::size_t i = 0; i < one.a12.size(); ++i)
        arithmetic_.update(one.top, m->get()[i], one.a12[i], multiplication_);
      one.largest = arithmetic_.max_abs(one.top);
    }
  };
  const auto share = [=, this](Index chunk) {
    for (const Retirement& one : of(chunk)) {
      one.tile->growth.include({.max_u = one.largest});
      ++one.tile->retired;
      one.tile->busy = false;
      supply_share(*one.tile, step);
    }
  };
  far_retirements_ += !near;
  agenda_.add({"retire",
               step,
               {near ? Rank::tournament : Rank::feed_others},
               ceil_div(std::ssize(tiles), per_chunk),
               run,
               [this, near] { far_retirements_ -= !near; },
               share,
               flops});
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
  Rows live = rows(first, first.history());
  live.width = 0;
  std::vector<Buffer> pivot_rows;
  for (Tile* tile : run) {
    tile->busy = true;
    live.width += layout_.width(tile->id.column);
    pivot_rows.push_back(*input(pivots_for(tile->id, tile->step)));
  }
  const auto a12 =
      std::make_shared<Lazy<Buffer>>([this, pivot_rows] { return arithmetic_.join(pivot_rows); });

  const auto multiply = [=, this, m = multipliers_for(first, first.step, first.history())](Index chunk) {
    const Rows stripe = stripe_of(live, first_stripe(live) + chunk);
    arithmetic_.update(stripe, arithmetic_.select(m, stripe), a12->get(), multiplication_);
  };
  const auto finish = [this, run] {
    for (Tile* tile : run) complete_step(*tile);
  };
  const Rank rank = update_rank(first);
  const Index stripes = layout_.stripes(first.id.group) - first_stripe(live);
  const double flops = 2.0 * live.count() * live.width * layout_.panel_width();
  agenda_.add({rank.tier == Rank::trailing ? "update" : "look ahead",
               first.step,
               rank,
               stripes,
               multiply,
               finish,
               {},
               flops});
}

// How many updates the tile could have now, one after another.
Index Engine::ready_steps(const Tile& tile) const {
  const Index end = std::min(tile.history(), tile.id.column);
  Index step = tile.step;
  while (step < end && has_inputs(tile, step)) ++step;
  return step - tile.step;
}

bool Engine::can_update(const Tile& tile) const {
  return !tile.busy && tile.retired > 0 && tile.step < tile.id.column &&
         rows(tile, tile.history()).count() > 0 && has_inputs(tile, tile.step);
}

Rank Engine::update_rank(const Tile& tile) const {
  if (near_panel(tile)) return {Rank::next_panels, tile.id.column};
  return {Rank::trailing, tile.step, tile.id.column};
}

Engine::Run Engine::best_run() {
  auto best = active_.end();
  for (auto at = active_.begin(); at != active_.end(); ++at) {
    const bool better = best == active_.end() || update_rank(**at) < update_rank(**best);
    if (better && can_update(**at)) best = at;
  }
  if (best == active_.end()) return {};

  Run run{*best};
  if (update_rank(**best).tier != Rank::trailing) return run;
  while (++best != active_.end() && std::ssize(run) * layout_.panel_width() < kWidestRun) {
    const Tile &last = *run.back(), &next = **best;
    if (next.id.group != last.id.group) break;
    // Tiles that came in a later epoch lie elsewhere in memory, and form runs of their own.
    if (next.elements.data() != last.elements.data() + last.elements.size()) continue;
    if (next.step != last.step || next.retired != last.retired || !can_update(next)) break;
    run.push_back(*best);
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
