#include "tests/world/world.hpp"

#include <algorithm>

namespace farsolve::world {
namespace {

constexpr Seconds kTimeToUnwind{3600};
constexpr Index kMostEventsInAnInstant = 10'000'000;

}  // namespace

World::World(std::uint64_t seed, Conditions conditions) : seed_(seed), conditions_(conditions) {}

World::~World() {
  for (Node& node : nodes_) node.crash();
  const std::string problem =
      step_until([this] { return std::ranges::all_of(nodes_, &Node::idle); }, kTimeToUnwind);
  require(problem.empty(), "crashed nodes unwind, but " + problem);
  timeline_.clear();
}

Node& World::add_node(const std::string& name, const std::string& site) {
  require(std::ranges::find(nodes_, name, &Node::name) == nodes_.end(), "nodes have distinct names");
  return nodes_.emplace_back(name, site, timeline_, conditions_, links_);
}

Node& World::node(const std::string& name) {
  const auto found = std::ranges::find(nodes_, name, &Node::name);
  require(found != nodes_.end(), "there is a node named " + name);
  return *found;
}

void World::run(const std::function<void()>& body, Seconds limit) {
  std::exception_ptr thrown;
  Scope scope(runtime_);
  scope.spawn([&] {
    try {
      body();
    } catch (const std::exception&) {
      thrown = std::current_exception();
    }
  });
  const auto ended = [&] { return scope.size() == 0; };
  const std::string problem = step_until(ended, limit);
  if (!problem.empty()) {
    scope.cancel();
    for (Node& node : nodes_) node.crash();
    require(step_until(ended, kTimeToUnwind).empty(), "a cancelled test unwinds, after " + problem);
    throw std::runtime_error(problem);
  }
  if (thrown) std::rethrow_exception(thrown);
}

void World::shut_down() {
  const Shield shield;
  for (Node& node : nodes_) node.crash();
  for (Node& node : nodes_) node.wait_until_idle();
}

void World::partition(const Names& side, const Names& others) {
  links_.block(side, others);
  links_.block(others, side);
}

std::string World::step_until(const std::function<bool()>& done, Seconds limit) {
  const Instant deadline = now() + limit;
  const auto at_this_point = [this](std::string_view what) {
    return fmt::format("{} at {:.3f} s of seed {}", what, now().time_since_epoch().count(), seed_);
  };
  while (!done()) {
    if (now() > deadline) return at_this_point("the time limit passed");
    if (!timeline_.step()) return at_this_point("every fiber was deadlocked");
    if (timeline_.events_this_instant() == kMostEventsInAnInstant) return at_this_point("time stood still");
  }
  return "";
}

bool eventually(const std::function<bool()>& condition, Seconds timeout) {
  for (const Instant deadline = now() + timeout; !condition(); sleep_for(Seconds(0.005))) {
    if (now() >= deadline) return false;
  }
  return true;
}

}  // namespace farsolve::world
