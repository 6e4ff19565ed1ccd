#pragma once

#include <deque>
#include <numeric>
#include <random>
#include <set>

#include "lu/dense/engine.hpp"
#include "lu/dense/triangular/substitution.hpp"
#include "tests/unit/examples/dense.hpp"

namespace farsolve::lu {

// Several engines on one table. Messages and tasks happen in a random order.
class Table {
 public:
  // A worker's window is one to three times so many bytes for each element of a panel.
  static constexpr Index kWideWindow = 16;

  Table(const examples::Dense& a, Index d, const std::vector<Index>& site_sizes, std::uint64_t seed,
        Index window = kWideWindow)
      : a_(a), window_(window), random_(seed) {
    for (SiteId site = 0; site < std::ssize(site_sizes); ++site)
      worker_slots.insert(worker_slots.end(), site_sizes[site], {site});
    Grid grid(worker_slots);
    const Index rows_per_part = std::max<Index>(1, a.n / 64);
    const Layout layout =
        grid.deal(a.n, d, rows_per_part, std::vector<std::vector<SiteId>>(ceil_div(a.n, rows_per_part)));
    for (std::size_t worker = 0; worker < worker_slots.size(); ++worker) shards.emplace_back(layout);
    begin(grid.place(layout), PanelLog(layout));
  }

  const Layout& layout() const { return shards[0].layout; }
  const PanelLog& log() const {
    return std::ranges::max_element(shards, {}, [](const Shard& shard) { return shard.log.steps(); })->log;
  }

  // Returns false if the engines are stuck.
  bool run_until(const std::function<bool()>& condition) {
    for (Index retries = 0; !condition();) {
      if (happen()) continue;
      if (loss == 0 || ++retries > 10'000) return false;
      for (WorkerId worker = 0; worker < std::ssize(engines_); ++worker) {
        engines_[worker].ask_again(std::nullopt);
        turn(worker);
      }
    }
    return true;
  }
  bool finish() {
    return run_until([this] { return std::ranges::all_of(engines_, &Engine::finished); });
  }

  bool halted() const {
    return std::ranges::any_of(engines_, [](const Engine& engine) { return !engine.status(); });
  }

  // Stops the epoch as a fence would, empties these workers, and starts the next without them.
  void lose(const std::vector<WorkerId>& lost) {
    messages_.clear();
    for (auto& [worker, task] : std::exchange(tasks_, {})) task.work(), task.done();
    for (Engine& engine : engines_) {
      while (const auto task = engine.next_started_task()) task->work(), task->done();
    }
    const Layout cut = layout();
    for (const WorkerId worker : lost) shards[worker] = Shard(cut), worker_slots[worker].threads = 0;
    std::vector<TileCopy> tile_copies(cut.tiles());
    for (WorkerId worker = 0; worker < std::ssize(shards); ++worker) {
      for (const auto& [id, tile] : shards[worker].tiles) tile_copies[cut.number(id)] = {worker, tile.step};
    }
    begin(replace_lost(cut, worker_slots, tile_copies, log().steps()), PanelLog(log()));
  }

  // The finished factors, with the rows in the order in which they won.
  numeric::Matrix<double> factors() const {
    const numeric::Matrix<double> whole(a_.n, a_.n);
    for (const Shard& shard : shards) {
      for (const auto& [id, tile] : shard.tiles) {
        const auto patch = patch_of<double>(shard, id, {0, layout().steps(), 0, a_.n});
        for (Index j = 0; j < patch.values.cols; ++j) {
          for (Index i = 0; i < patch.values.rows; ++i)
            whole(patch.rows[i], layout().first_col(id.column) + j) = patch.values(i, j);
        }
      }
    }
    return whole;
  }

  std::vector<WorkerSlot> worker_slots;
  std::deque<Shard> shards;
  std::set<WorkerId> slow;                // most of whose turns to finish a task pass unused
  double loss = 0;                        // the chance that a message is dropped
  std::function<void(Delivery&)> tamper;  // sees each piece that is sent
  std::map<WorkerId, double> flops;
  std::map<Kind, Bytes> wan_bytes;
  std::map<std::pair<WorkerId, PieceId>, std::set<WorkerId>> receivers;  // by sender
  std::map<std::string, Index> tasks_launched;                           // by name

 private:
  static constexpr std::uint64_t kSlowdown = 8;

  void begin(const Placement& placement, const PanelLog& adopted) {
    engines_.clear();
    for (WorkerId worker = 0; worker < std::ssize(shards); ++worker) {
      shards[worker].log = adopted;
      load(worker, placement);
      engines_.emplace_back(shards[worker], placement, worker, Arithmetic::of<double>(),
                            (1 + worker % 3) * a_.n * layout().panel_width() * window_);
    }
    for (WorkerId worker = 0; worker < std::ssize(shards); ++worker) turn(worker);
  }

  void load(WorkerId worker, const Placement& placement) {
    Shard& shard = shards[worker];
    Buffer memory = Buffer::allocate(a_.n * a_.n * Bytes(sizeof(double)));
    for (Index number = 0; number < layout().tiles(); ++number) {
      const TileId id = layout().tile(number);
      if (placement.holders[number] != worker || shard.tiles.contains(id)) continue;
      const Bytes size = layout().elements(id) * Bytes(sizeof(double));
      const auto tile = shard.matrix<double>(shard.tiles[id] = {.id = id, .elements = memory.slice(0, size)});
      memory = memory.slice(size, memory.size() - size);
      const auto rows = layout().rows_of(id.group);
      for (Index j = 0; j < tile.cols; ++j) {
        for (Index i = 0; i < tile.rows; ++i) tile(i, j) = a_(rows[i], layout().first_col(id.column) + j);
      }
    }
  }

  void turn(WorkerId worker) {
    const Outbox outbox = engines_[worker].advance();
    for (const auto& [to, ids] : outbox.wants) {
      for (const PieceId& id : ids)
        messages_.push_back({to, [=](Engine& engine) { engine.on_want(id, worker); }});
    }
    for (Delivery sent : outbox.deliveries) {
      if (tamper) tamper(sent);
      if (worker_slots[sent.to].site != worker_slots[worker].site)
        wan_bytes[sent.id.kind] += sent.bytes.size();
      receivers[{worker, sent.id}].insert(sent.to);
      messages_.push_back({sent.to, [sent](Engine& engine) { engine.on_piece(sent.id, sent.bytes); }});
    }
    const Index threads = 1 + worker % 2;
    while (std::ranges::count(tasks_, worker, &std::pair<WorkerId, Task>::first) < threads) {
      auto task = engines_[worker].next_task();
      if (!task) break;
      ++tasks_launched[task->name];
      tasks_.emplace_back(worker, std::move(*task));
    }
  }

  template <class T>
  T draw(std::vector<T>& from) {
    std::swap(from[random_() % from.size()], from.back());
    T drawn = std::move(from.back());
    from.pop_back();
    return drawn;
  }

  bool happen() {
    if (messages_.empty() && tasks_.empty()) return false;
    if (random_() % (messages_.size() + tasks_.size()) < tasks_.size()) {
      const auto [worker, task] = draw(tasks_);
      if (slow.contains(worker) && random_() % kSlowdown != 0) return tasks_.emplace_back(worker, task), true;
      flops[worker] += task.flops;
      task.work(), task.done(), turn(worker);
    } else if (const auto [to, deliver] = draw(messages_); !std::bernoulli_distribution(loss)(random_)) {
      deliver(engines_[to]), turn(to);
    }
    return true;
  }

  const examples::Dense& a_;
  const Index window_;
  std::mt19937_64 random_;
  std::deque<Engine> engines_;
  std::vector<std::pair<WorkerId, std::function<void(Engine&)>>> messages_;
  std::vector<std::pair<WorkerId, Task>> tasks_;
};

}  // namespace farsolve::lu
