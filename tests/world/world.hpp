#pragma once

#include <deque>
#include <functional>
#include <string>

#include "tests/world/node.hpp"

namespace farsolve::world {

// A whole cluster in one thread, in virtual time. The same seed gives the same run.
//
//   World world(seed);
//   Node& a = world.add_node("a", "east");
//   a.boot([&] { Service service(a.rpc(), a.disk()); sleep_forever(); });
//   world.run([&] { a.run([&] { ... }); a.lose_power(); a.restart(); ... });
//
// Whatever owns a Scope is made and destroyed inside a fiber: in a boot() or a run().
class World {
 public:
  using Names = Links::Names;  // of sites or nodes

  explicit World(std::uint64_t seed = 1, Conditions conditions = {});
  World(const World&) = delete;
  ~World();  // crashes every node and lets it unwind

  Node& add_node(const std::string& name, const std::string& site);
  Node& node(const std::string& name);
  std::deque<Node>& nodes() { return nodes_; }

  // Runs `body` in a fiber that belongs to no node, and everything else meanwhile. Rethrows what it
  // throws. Throws std::runtime_error on a deadlock, or when `limit` of virtual time has passed.
  void run(const std::function<void()>& body, Seconds limit = Seconds(3600));
  // From a fiber: crashes every node and waits until all have unwound.
  void shut_down();

  // Partitions add up until heal(). Without `others`, the other side is everyone else.
  void partition(const Names& side, const Names& others = {});
  void partition_one_way(const Names& from, const Names& to) { links_.block(from, to); }
  void heal() { links_.heal(); }

  Instant now() const { return timeline_.now(); }
  Runtime& runtime() { return runtime_; }  // run()'s, which no fault touches
  Timeline& timeline() { return timeline_; }
  Links& links() { return links_; }
  Conditions& conditions() { return conditions_; }

 private:
  // Returns why it gave up, or nothing.
  std::string step_until(const std::function<bool()>& done, Seconds limit);

  const std::uint64_t seed_;
  Conditions conditions_;
  Timeline timeline_{seed_};
  Links links_{timeline_, conditions_};
  SimulatedRuntime runtime_{timeline_, conditions_};
  std::deque<Node> nodes_;
};

// From a fiber: checks `condition` every few virtual milliseconds. Returns whether it came true in time.
bool eventually(const std::function<bool()>& condition, Seconds timeout = Seconds(600));

}  // namespace farsolve::world
