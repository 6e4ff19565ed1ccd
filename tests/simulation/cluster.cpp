#include "tests/simulation/cluster.hpp"

#include <boost/endian/conversion.hpp>

#include "job/protocol/wire.hpp"
#include "lu/dense/exchange/piece.hpp"
#include "tests/simulation/expect.hpp"
#include "tests/world/second_copies.hpp"

namespace farsolve::simulation {
namespace {

constexpr Seconds kClientTimeout{30};

bool is_decision(std::uint64_t type, const Packet& packet) {
  if (type != Event::kind_of<job::wire::Piece>()) return false;
  job::wire::Piece piece;
  return piece.ParseFromString(packet.header.substr(kEnvelopeSize)) &&
         lu::Kind(piece.name().kind()) == lu::Kind::decision;
}

}  // namespace

Cluster::Cluster(const Scenario& scenario)
    : started_(std::ssize(scenario.machines) - scenario.newcomers),
      world_(scenario.world_seed, scenario.conditions),
      etcd_(world_, kSites) {
  etcd_.supervise();
  Settings settings = scenario.settings;
  settings.founding_workers = started_ / 2 + 1;
  for (const Machine& spec : scenario.machines) {
    world::Node& machine = *workers_.emplace_back(&world_.add_node(spec.name, spec.site));
    machine.set_slowdown(spec.slowdown);
    machine.boot([this, &machine, spec, settings] { run_worker(machine, spec, settings); });
  }
  world_.links().set_filter([this, puts_off = world::PutsOffSecondCopies(), lags = scenario.puts_off_copies](
                                const Address& from, const Address& to, Packet& packet) mutable {
    if (lags) puts_off(from, to, packet);
    observe(from, to, packet);
    return true;
  });
}

void Cluster::run_worker(world::Node& machine, const Machine& spec, Settings settings) {
  while (std::ranges::find(workers_, &machine) >= workers_.begin() + started_) sleep_for(Seconds(0.1));
  NodeConfig config = etcd_.config_for(machine);
  config.settings = settings;
  config.settings.threads = spec.threads;
  const auto key_value = etcd_.connect(machine);
  matrix::TabulatedLauncher launcher;
  launcher.ns_per_entry = spec.ns_per_entry;
  launcher.meddle = [&spec, requests = Index(0)](matrix::Indices, std::span<double>) mutable {
    if (spec.kills_model_every > 0 && ++requests % spec.kills_model_every == 0)
      throw matrix::ModelFailure(pb::ModelFault::MACHINE, "the model was killed");
  };
  const Status ended = capture([&] {
    wait_until_disk_works(machine.disk());
    node::Worker worker({machine.runtime(), machine.disk(), machine.rpc(), *key_value,
                         spec.runs_models ? &launcher : nullptr, machine.router()},
                        config, spec.memory);
    Scope requests;
    processes_[spec.name] = {&worker, &requests};
    const std::shared_ptr<void> listed(nullptr, [&](void*) { processes_.erase(spec.name); });
    worker.wait_until_disk_is_dead();
    worker.leave();
    machine.restart();  // for the sake of its connections, which a real worker closes
  });
  if (!ended && machine.drive().errors().any()) machine.restart();
  throw_if_cancelled();
  expect(false, "{} cannot start: {}", spec.name, ended.error().message);
}

node::Worker* Cluster::process(const world::Node& machine) const {
  const auto found = processes_.find(machine.name());
  return machine.up() && found != processes_.end() ? found->second.worker : nullptr;
}

bool Cluster::all_know_each_other() const {
  return std::ranges::all_of(
      workers_.begin(), workers_.begin() + started_, [this](const world::Node* machine) {
        node::Worker* worker = process(*machine);
        return worker && worker->members().quorum().check() &&
               std::ranges::count(worker->members().workers(), true, &Member::live) == started_;
      });
}

void Cluster::run_request(const world::Node& machine, std::function<void(node::Worker&)> body) {
  if (!process(machine)) return;
  struct Call {
    bool ended = false;
    Signal changed;
  };
  const auto call = std::make_shared<Call>();
  // Dropped with the fiber's captures, even if a crash keeps it from starting.
  std::shared_ptr<void> end_notice(nullptr, [call](void*) {
    call->ended = true;
    call->changed.notify();
  });
  const Process& at = processes_.at(machine.name());
  at.requests->spawn([worker = at.worker, body, notice = std::move(end_notice)] { body(*worker); });
  call->changed.wait_for(kClientTimeout, [&] { return call->ended; });
}

void Cluster::announce(const Event& event) const {
  if (listener_) listener_(event);
}

void Cluster::observe(const Address& from, const Address& to, Packet& packet) {
  const auto time = std::bit_cast<std::uint64_t>(world_.now().time_since_epoch().count());
  trace_ = checksum(packet.payload.view(), checksum(packet.header, checksum(to, trace_ ^ time)));
  const auto* header = reinterpret_cast<const unsigned char*>(packet.header.data());
  const std::uint64_t type = boost::endian::load_little_u64(header + 1);
  announce({type, from, to, &packet});
  if (is_decision(type, packet) && world_.node(from).site() != world_.node(to).site())
    announce({Event::kind_of(Event::kDecisionLeavesSite), from, from});
}

}  // namespace farsolve::simulation
