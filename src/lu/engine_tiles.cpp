// The engine's dealings with tiles: which operation each one needs next, and in what order they run.
#include <mutex>

#include "lu/engine.hpp"

namespace farsolve::lu {
namespace {

// A chunk takes some 20 ms: long enough to run at full speed, short enough for a panel to wait behind.
constexpr double kChunkFlops = 1.2e9;
constexpr Index kLeastChunkRows = 768;
// Neighbouring tiles are updated by one product, which then packs the multipliers only once.
constexpr Index kWidestRun = 2048;

class Chunks {
 public:
  Chunks(Rows rows, Index depth) : rows_(rows) {
    const Index most = std::max<Index>(kLeastChunkRows, kChunkFlops / (2.0 * depth * rows.width));
    constexpr Index kKernelRows = 48;
    size_ = ceil_div(ceil_div(rows.count(), ceil_div(rows.count(), most)), kKernelRows) * kKernelRows;
  }

  Index count() const { return ceil_div(rows_.count(), size_); }
  Rows operator[](Index chunk) const {
    Rows part = rows_;
    part.first += chunk * size_;
    part.end = std::min(part.end, part.first + size_);
    return part;
  }

 private:
  Rows rows_;
  Index size_;
};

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
    } else if (const Buffer* piece = is_panel ? input(inputs_of(id, tile.step)[0]) : nullptr) {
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

// M = A21·A11⁻¹
void Engine::divide(Tile& tile, const Buffer& a11) {
  tile.busy = true;
  const Rows live = rows(tile, tile.step + 1);
  const Chunks chunks(live, live.width);
  const Buffer piece = Buffer::allocate(live.count() * live.width * arithmetic_.scalar_bytes());
  const auto growths = std::make_shared<std::vector<Growth>>(chunks.count());
  const auto divider = std::make_shared<Lazy<std::unique_ptr<Arithmetic::Divider>>>(
      [this, a11, live] { return arithmetic_.divider(a11, live.width); });

  const auto run = [=](Index chunk) {
    (*growths)[chunk] = divider->get()->divide(chunks[chunk], live, piece);
  };
  const auto finish = [this, &tile, growths, piece] {
    for (const Growth& growth : *growths) tile.growth.include(growth);
    complete_step(tile);
    exchange_.supply({Kind::multipliers, tile.id.column, tile.id.group}, piece);
  };
  agenda_.add({"multipliers", tile.step, {Rank::tournament, tile.step}, chunks.count(), run, finish});
}

// A22 −= M·A12
void Engine::update(Run run) {
  const Tile& first = *run[0];
  Rows live = rows(first, first.step + 1);
  live.width = 0;
  std::vector<Buffer> pivot_rows;
  for (Tile* tile : run) {
    tile->busy = true;
    live.width += layout_.width(tile->id.column);
    pivot_rows.push_back(*input(inputs_of(tile->id, tile->step)[1]));
  }
  const Buffer multipliers = *input(inputs_of(first.id, first.step)[0]);
  const auto a12 = std::make_shared<Lazy<Buffer>>([pivot_rows] { return concatenate(pivot_rows); });
  const Chunks chunks(live, layout_.width(first.step));

  const auto multiply = [=, this](Index chunk) {
    arithmetic_.update(chunks[chunk], live, multipliers, a12->get(), multiplication_);
  };
  const auto finish = [this, run] {
    for (Tile* tile : run) complete_step(*tile);
  };
  const Rank rank = update_rank(first);
  const bool trailing = rank.tier == Rank::trailing;
  const double flops = trailing ? 2.0 * live.count() * live.width * layout_.width(first.step) : 0;
  agenda_.add(
      {trailing ? "update" : "look ahead", first.step, rank, chunks.count(), multiply, finish, flops});
}

bool Engine::can_update(const Tile& tile) const {
  if (tile.busy || !tile.retired || tile.step >= tile.id.column) return false;
  return rows(tile, tile.step + 1).count() > 0 &&
         std::ranges::all_of(inputs_of(tile.id, tile.step), [this](const PieceId& id) { return input(id); });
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
    const bool adjoins =
        next.id.group == last.id.group && next.elements.data() == last.elements.data() + last.elements.size();
    if (!adjoins || next.step != last.step || !can_update(next)) break;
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
