#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "node/worker/worker.hpp"
#include "tests/simulation/scenario.hpp"
#include "tests/world/simulated_etcd.hpp"

namespace farsolve::simulation {

// Rpc's envelope is a byte, the message's type and the call's id.
inline constexpr std::size_t kEnvelopeSize = 17;

// Something that happens, at which a fault can be aimed: mostly, a message of some type is sent.
struct Event {
  std::uint64_t kind;
  const std::string& from;
  const std::string& to;
  Packet* packet = nullptr;                 // not yet under way
  mutable bool packet_was_altered = false;  // by a fault

  // Of one of the names below, or of a message type.
  static std::uint64_t kind_of(std::string_view name) { return checksum(name); }
  template <class Message>
  static std::uint64_t kind_of() {
    return message_kind<Message>();
  }
  static constexpr std::string_view kAcknowledgement = "acknowledgement";
  static constexpr std::string_view kBinding = "binding";  // of a provisional job
  static constexpr std::string_view kEarlyResult = "early result";
  static constexpr std::string_view kPublication = "publication";
  static constexpr std::string_view kProduct = "product";
  static constexpr std::string_view kDecisionLeavesSite = "decision";
};

// Real workers on simulated machines.
class Cluster {
 public:
  explicit Cluster(const Scenario& scenario);

  world::World& world() { return world_; }
  world::SimulatedEtcd& etcd() { return etcd_; }
  const std::vector<world::Node*>& workers() const { return workers_; }
  // Null while the machine has no process.
  node::Worker* process(const world::Node& machine) const;
  // Of those that have been started.
  bool all_know_each_other() const;
  void start_newcomers() { started_ = std::ssize(workers_); }
  Index etcd_rebuilds() const { return etcd_.clusters() - 1; }
  // The workers that an operator has asked to drain, or has removed.
  std::set<std::string>& drained() { return drained_; }
  std::set<std::string>& removed() { return removed_; }

  // A client's request. The worker carries on with it after the client has given up, so `request` owns
  // what it uses.
  template <class Request>
  auto ask(const world::Node& machine, Request request) -> decltype(request(std::declval<node::Worker&>()));

  void announce(const Event& event) const;
  void on_event(std::function<void(const Event&)> listener) { listener_ = std::move(listener); }
  // Sums up every packet so far, with its time.
  std::uint64_t trace() const { return trace_; }

 private:
  struct Process {
    node::Worker* worker;
    Scope* requests;
  };

  void run_worker(world::Node& machine, const Machine& spec, Settings settings);
  void observe(const Address& from, const Address& to, Packet& packet);
  // Returns when `body` has ended or died with its process, or when the client has timed out.
  void run_request(const world::Node& machine, std::function<void(node::Worker&)> body);

  std::map<std::string, Process> processes_;
  std::function<void(const Event&)> listener_;
  std::uint64_t trace_ = 0;
  Index started_;  // the first so many workers
  std::set<std::string> drained_, removed_;
  world::World world_;
  world::SimulatedEtcd etcd_;
  std::vector<world::Node*> workers_;
};

template <class Request>
auto Cluster::ask(const world::Node& machine, Request request)
    -> decltype(request(std::declval<node::Worker&>())) {
  using Reply = decltype(request(std::declval<node::Worker&>()));
  const auto reply = std::make_shared<Reply>(error(Code::unavailable, "{} did not answer", machine.name()));
  run_request(machine, [=, &machine](node::Worker& worker) {
    Reply answer = request(worker);
    if (machine.up()) *reply = std::move(answer);
  });
  return *reply;
}

}  // namespace farsolve::simulation
