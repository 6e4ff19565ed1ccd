// How long would a factorisation take? The real engines run here on an imaginary clock, with arithmetic and
// bytes priced instead of done, so a schedule for 256 machines can be tried on one core.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <deque>

#include "bench/lu/priced_arithmetic.hpp"
#include "lu/dense/engine.hpp"
#include "lu/dense/layout/rebalance.hpp"

namespace farsolve::bench {
namespace {

using namespace lu;

constexpr double kPauseS = 2, kPausePeriodS = 30;
constexpr double kHopInsideSiteS = 0.0005, kHopBetweenSitesS = 0.017;
constexpr Index kSites = 4, kRowsPerPart = 32;

struct Options {
  Index n = 250'000;
  Index panel_width = 1024;
  Index workers = 256;
  Index pausing = 0;
  bool expect_pauses = false;
  Bytes scalar_bytes = 4;
  double gflops = 200;
  double link_mb = 120;
  double cpu_s_per_gb = 3;
  double unevenness = 0;
  double first_site_pace = 1;
  double wander_s = 4;
  Bytes window_mb = 900;
  Index lost_workers = 0;
  Index lost_at_step = 0;
  std::uint64_t seed = 1;
};

// One direction of a worker's link. Urgent bytes overtake the others.
struct Link {
  double urgent_until = 0;
  double bulk_until = 0;

  double carry(double from, double seconds, bool urgent) {
    bulk_until = std::max(bulk_until, from) + seconds;
    return urgent ? urgent_until = std::max(urgent_until, from) + seconds : bulk_until;
  }
};

struct Machine {
  Shard shard;
  std::optional<Engine> engine;
  std::optional<double> pause_phase;
  double speed_phase = 0;
  Link out, in;
  std::function<void()> finish_task;  // while one runs
  double transfers_cpu_s = 0;         // that the running task has yet to make up for
  double arithmetic_s = 0;
  Bytes received = 0;
  Bytes sent = 0;

  double awake_at(double at) const {
    if (!pause_phase) return at;
    const double into = std::fmod(at + *pause_phase, kPausePeriodS);
    return into < kPauseS ? at + kPauseS - into + 1e-9 : at;
  }
  double after_working(double from, double seconds) const {
    const double end = awake_at(from) + seconds;
    if (!pause_phase) return end;
    const auto period = [this](double at) { return std::floor((at + *pause_phase) / kPausePeriodS); };
    return period(end) > period(from) ? end + kPauseS : end;
  }
};

class Forecast {
 public:
  explicit Forecast(const Options& options)
      : options_(options), arithmetic_(options.scalar_bytes, options.gflops * 1e9) {
    std::vector<WorkerSlot> worker_slots;
    for (Index worker = 0; worker < options.workers; ++worker)
      worker_slots.push_back({worker * kSites / options.workers});
    Grid grid(worker_slots);
    const Layout layout =
        grid.deal(options.n, options.panel_width, kRowsPerPart,
                  std::vector<std::vector<SiteId>>(ceil_div(options.n, kRowsPerPart)), options.expect_pauses);
    placement_ = grid.place(layout);
    for (WorkerSlot& worker_slot : placement_.worker_slots)
      worker_slot.pace = worker_slot.site == 0 ? options.first_site_pace : 1;
    if (options.first_site_pace < 1) placement_ = rebalance(layout, placement_, 0);
    std::mt19937_64 random(options.seed);
    std::uniform_real_distribution<double> phase(0, kPausePeriodS);
    for (WorkerId worker = 0; worker < options.workers; ++worker) {
      Machine& machine = machines_.emplace_back(Shard(layout));
      machine.speed_phase = phase(random);
      if (worker < options.pausing) machine.pause_phase = phase(random);
    }
  }

  void run() {
    begin_epoch(PanelLog(machines_[0].shard.layout));
    if (options_.lost_workers > 0) replay();
    std::string tenths;
    for (Index tenth = 1; !events_.empty();) {
      happen();
      const Shard& shard = machines_.back().shard;
      if (10 * shard.log.steps() >= tenth * shard.layout.steps()) {
        ++tenth;
        tenths += fmt::format(" {:.0f}", now_);
      }
    }
    double arithmetic_s = 0, received = 0;
    for (const Machine& machine : machines_) {
      require(machine.engine->finished(), "the engines finish");
      arithmetic_s += machine.arithmetic_s / options_.workers;
      received += double(machine.received) / options_.workers;
    }
    fmt::print("{:.1f} s; a worker computes for {:.1f} s and receives {:.2f} GB; tenths of the steps at{}\n",
               now_, arithmetic_s, received / 1e9, tenths);
  }

 private:
  void happen() {
    const auto event = events_.extract(events_.begin());
    now_ = event.key();
    event.mapped()();
  }

  void begin_epoch(const PanelLog& log) {
    for (WorkerId worker = 0; worker < options_.workers; ++worker) {
      Machine& machine = machines_[worker];
      machine.shard.log = log;
      give_tiles(machine.shard, worker);
      machine.engine.emplace(machine.shard, placement_, worker, arithmetic_, options_.window_mb * kMiB);
    }
    for (WorkerId worker = 0; worker < options_.workers; ++worker) turn(worker);
  }

  // Noticing the fault and reading the input take no time here.
  void replay() {
    const PanelLog& seen = machines_.back().shard.log;
    while (seen.steps() < options_.lost_at_step) happen();
    const PanelLog log = stop_epoch();
    const Layout layout = machines_[0].shard.layout;
    std::vector<WorkerSlot> worker_slots = placement_.worker_slots;
    std::vector<TileCopy> tile_copies(layout.tiles());
    for (WorkerId worker = 0; worker < options_.workers; ++worker) {
      Machine& machine = machines_[worker];
      if (worker < options_.lost_workers) machine.shard.tiles.clear(), worker_slots[worker].threads = 0;
      for (const auto& [id, tile] : machine.shard.tiles) tile_copies[layout.number(id)] = {worker, tile.step};
      worker_slots[worker].flops_per_element =
          options_.gflops * options_.scalar_bytes * options_.cpu_s_per_gb;
      machine.sent = 0;
    }
    placement_ = replace_lost(layout, worker_slots, tile_copies, log.steps());
    const double fault_s = now_;
    begin_epoch(log);
    while (seen.steps() <= log.steps() + 1) happen();
    Bytes most = 0, all = 0;
    for (const Machine& machine : machines_) most = std::max(most, machine.sent), all += machine.sent;
    fmt::print(
        "fault at {:.0f} s; replay {:.0f} s, in which a worker sends {:.2f} GB, and the busiest {:.2f}\n",
        fault_s, now_ - fault_s, all / 1e9 / (options_.workers - options_.lost_workers), most / 1e9);
  }

  // Returns the longest log.
  PanelLog stop_epoch() {
    events_.clear();
    for (Machine& machine : machines_) {
      if (machine.finish_task) std::exchange(machine.finish_task, {})();
      while (const auto task = machine.engine->next_started_task()) task->work(), task->done();
      machine.out = machine.in = {};
    }
    arithmetic_.take_seconds();
    return std::ranges::max_element(machines_, {}, [](const Machine& each) { return each.shard.log.steps(); })
        ->shard.log;
  }

  void give_tiles(Shard& shard, WorkerId worker) const {
    const Layout& layout = shard.layout;
    const Buffer memory = PricedArithmetic::hollow(layout.n() * layout.n() * options_.scalar_bytes);
    for (Index number = 0, offset = 0; number < layout.tiles(); ++number) {
      const TileId id = layout.tile(number);
      if (placement_.holders[number] != worker || shard.tiles.contains(id)) continue;
      shard.tiles[id] = {id, memory.slice(offset, layout.elements(id) * options_.scalar_bytes)};
      offset += shard.tiles[id].elements.size();
    }
  }

  void at(double time, WorkerId worker, std::function<void()> action) {
    events_.emplace(machines_[worker].awake_at(time), std::move(action));
  }

  void turn(WorkerId worker) {
    Machine& machine = machines_[worker];
    const Outbox outbox = machine.engine->advance();
    for (const auto& [to, ids] : outbox.wants) {
      send(worker, to, 0, true, [worker, ids](Engine& engine) {
        for (const PieceId& id : ids) engine.on_want(id, worker);
      });
    }
    for (const auto& [to, id, bytes] : outbox.deliveries) {
      send(worker, to, bytes.size(), machine.engine->urgent(id),
           [id, bytes](Engine& engine) { engine.on_piece(id, bytes); });
    }
    if (machine.finish_task) return;
    const auto task = machine.engine->next_task();
    if (!task) return;
    task->work();
    // Each worker's speed wanders, as it does on a shared host.
    const double seconds =
        arithmetic_.take_seconds() / placement_.worker_slots[worker].pace *
        (1 + options_.unevenness * std::sin(now_ / options_.wander_s + machine.speed_phase));
    machine.finish_task = task->done;
    machine.arithmetic_s += seconds;
    work(worker, seconds);
  }

  void work(WorkerId worker, double seconds) {
    at(machines_[worker].after_working(now_, seconds), worker, [=, this] {
      Machine& machine = machines_[worker];
      if (machine.transfers_cpu_s > 0) return work(worker, std::exchange(machine.transfers_cpu_s, 0));
      std::exchange(machine.finish_task, {})();
      turn(worker);
    });
  }

  void send(WorkerId from, WorkerId to, Bytes size, bool urgent, std::function<void(Engine&)> deliver) {
    const double seconds = size / (options_.link_mb * 1e6);
    const double sent = machines_[from].awake_at(machines_[from].out.carry(now_, seconds, urgent));
    const double hop = placement_.worker_slots[from].site == placement_.worker_slots[to].site
                           ? kHopInsideSiteS
                           : kHopBetweenSitesS;
    at(sent - seconds + hop, to, [=, this] {
      at(machines_[to].in.carry(now_, seconds, urgent), to, [=, this] {
        for (const WorkerId end : {from, to}) {
          if (machines_[end].finish_task)
            machines_[end].transfers_cpu_s += size * options_.cpu_s_per_gb / 1e9;
        }
        machines_[from].sent += size;
        machines_[to].received += size;
        deliver(*machines_[to].engine);
        turn(to);
      });
    });
  }

  const Options options_;
  PricedArithmetic arithmetic_;
  Placement placement_;
  std::deque<Machine> machines_;
  std::multimap<double, std::function<void()>> events_;
  double now_ = 0;
};

}  // namespace
}  // namespace farsolve::bench

int main(int count, char** words) {
  farsolve::bench::Options options;
  CLI::App app("Forecasts the seconds of a factorisation in four sites.");
  app.option_defaults()->always_capture_default();
  app.add_option("-n", options.n);
  app.add_option("-d,--panel-width", options.panel_width);
  app.add_option("--workers", options.workers);
  app.add_option("--pausing", options.pausing, "so many workers pause for 2 s in every 30");
  app.add_flag("--expect-pauses", options.expect_pauses, "lay the tiles out for pauses");
  app.add_option("--scalar-bytes", options.scalar_bytes);
  app.add_option("--gflops", options.gflops, "of one worker's large products");
  app.add_option("--link-mb", options.link_mb, "a second, each way, for each worker");
  app.add_option("--cpu-s-per-gb", options.cpu_s_per_gb, "sent or received");
  app.add_option("--unevenness", options.unevenness, "by which part the speeds wander");
  app.add_option("--wander-s", options.wander_s, "a sixth of the time in which they do");
  app.add_option("--first-site-pace", options.first_site_pace, "tiles have been moved to suit it");
  app.add_option("--window-mb", options.window_mb);
  app.add_option("--lost-workers", options.lost_workers, "the first ones; a quarter is a site");
  app.add_option("--lost-at-step", options.lost_at_step);
  app.add_option("--seed", options.seed);
  CLI11_PARSE(app, count, words);
  farsolve::bench::Forecast(options).run();
}
