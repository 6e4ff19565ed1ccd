#include "tests/simulation/run.hpp"

#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "core/runtime/log.hpp"
#include "tests/simulation/auditors/acknowledgement_auditor.hpp"
#include "tests/simulation/auditors/auditor.hpp"
#include "tests/simulation/auditors/loss_auditor.hpp"
#include "tests/simulation/auditors/matrix_auditor.hpp"
#include "tests/simulation/clients.hpp"
#include "tests/simulation/expect.hpp"
#include "tests/simulation/faults/faults.hpp"

namespace farsolve::simulation {
namespace {

constexpr Seconds kTimeToJoin{60};
// From the end of the last passing fault until every client is done.
constexpr Seconds kTimeToFinish{600};
// Some runs idle for long enough that collection, repair and scrubbing get their turn.
constexpr Seconds kLongIdle{330};
constexpr Seed kOneRunIdlesIn = 50;

// The virtual time, and the node whose fiber is running.
class Whereabouts final : public spdlog::custom_flag_formatter {
 public:
  explicit Whereabouts(world::World& world) : world_(world) {}

  void format(const spdlog::details::log_msg&, const std::tm&, spdlog::memory_buf_t& out) override {
    std::string_view name;
    for (world::Node& node : world_.nodes()) {
      if (in_fiber() && &node.runtime() == &this_runtime()) name = node.name();
    }
    fmt::format_to(std::back_inserter(out), "{:8.3f} {:9} {}", world_.now().time_since_epoch().count(), name,
                   log_subject());
  }
  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<Whereabouts>(world_);
  }

 private:
  world::World& world_;
};

void log_in_virtual_time(world::World& world) {
  spdlog::set_default_logger(spdlog::stderr_logger_st("simulation"));
  auto formatter = std::make_unique<spdlog::pattern_formatter>();
  formatter->add_flag<Whereabouts>('*', std::ref(world)).set_pattern("%*%v");
  spdlog::set_formatter(std::move(formatter));
  spdlog::set_level(spdlog::level::debug);
}

// Whatever the faults have left on the disks, nothing that must exist is missing.
void expect_all_clear(Cluster& cluster) {
  const auto ask = [](node::Worker& worker) { return Result(worker.required_data().protection()); };
  for (const Instant start = now();; sleep_for(Seconds(1))) {
    const auto shown = cluster.ask(*cluster.workers().front(), ask);
    if (shown && shown->complete && shown->unreadable == 0) return probe("audit.all_clear");
    expect(now() - start < kTimeToFinish, "protection still shows {} unreadable blocks, or is still counting",
           shown ? shown->unreadable : 0);
  }
}

void play(Cluster& cluster, const Scenario& scenario, Faults& faults, const FaultBudget& fault_budget,
          const Auditor& auditor) {
  expect(world::eventually([&] { return cluster.all_know_each_other(); }, kTimeToJoin),
         "the workers did not find each other");
  std::map<std::string, world::Drive::Snapshot> old_disks;
  for (world::Node* worker : cluster.workers()) old_disks[worker->name()] = worker->drive().snapshot();
  Clients clients(cluster, scenario, auditor);
  const auto keep_time = [&] {
    sleep_for(kTimeToFinish);
    expect(false, "the clients still wait, {} s after the last fault:{}", kTimeToFinish.count(),
           clients.unfinished());
  };
  Scope client_tasks;
  client_tasks.spawn([&] { clients.run(); });
  faults.run();
  spdlog::info("the passing faults are over");
  const Instant calm_since = now();
  race({[&] { client_tasks.join(); }, keep_time}).value();
  for (const int seconds : {60, 120, 240}) {
    if (now() - calm_since > Seconds(seconds)) probe(fmt::format("client.waited_over_{}_s_of_calm", seconds));
  }
  if (scenario.strikes_twice) faults.strike_twice(old_disks);
  if (scenario.world_seed % kOneRunIdlesIn == 0) sleep_for(kLongIdle);
  race({[&] { clients.look_again(); }, keep_time}).value();
  // The job went on in the end, but only because its time for making no progress ran out.
  expect(!scenario.low_rank || !probe_counts().contains("solve.job_stalled"), "a job stalled");
  // A job mends what a failed proof shows, which would hide its cause.
  for (const auto& [path, count] : probe_counts())
    expect(!path.starts_with("proof.found"), "a product failed its proof: {}", path);
  if (fault_budget.nothing_is_gone()) expect_all_clear(cluster);
  expect_matrices_to_agree(cluster);
}

}  // namespace

std::uint64_t run(const Scenario& scenario, bool with_log) {
  Cluster cluster(scenario);
  with_log ? log_in_virtual_time(cluster.world()) : spdlog::set_level(spdlog::level::off);
  spdlog::info("{}", scenario.describe());

  Auditor auditor(cluster, scenario);
  FaultBudget fault_budget(cluster);
  Faults faults(cluster, scenario, fault_budget);
  cluster.on_event([&](const Event& event) { faults.on_event(event), auditor.on_event(event); });
  AcknowledgementAuditor acknowledgements(cluster, scenario, fault_budget);
  LossAuditor losses(cluster, scenario, fault_budget);
  cluster.etcd().on_write([&](const Address& writer, const control::Entry& entry) {
    auditor.on_write(writer, entry);
    losses.on_write(writer, entry);
    if (scenario.defers_parity) acknowledgements.on_write(writer, entry);
  });
  cluster.world().run([&] {
    race({[&] { play(cluster, scenario, faults, fault_budget, auditor); }, [&] { auditor.watch_workers(); },
          [&] { acknowledgements.watch_copies(); }, [&] { losses.watch(); }})
        .value();
    cluster.world().shut_down();
  });
  cluster.on_event({});
  cluster.etcd().on_write({});
  return cluster.trace();
}

}  // namespace farsolve::simulation
