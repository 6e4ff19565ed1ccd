// The faults that strike the network.
#include <spdlog/spdlog.h>

#include "control/membership/generations.hpp"
#include "tests/simulation/faults/faults.hpp"

namespace farsolve::simulation {

void Faults::cut_site(Node& victim) {
  const bool lasting = rng_.happens(kChanceOfLasting) && fault_budget_.take_site(victim.site());
  cut_off("site", victim.site(), lasting);
  if (lasting) remove_if_too_many(victim.site());
}

// Without most of the workers, nothing can be stored as promised until an operator has given them up.
void Faults::remove_if_too_many(const std::string& site) {
  Nodes lost = cluster_.workers();
  std::erase_if(lost, [&](const Node* worker) { return worker->site() != site; });
  if (2 * lost.size() <= cluster_.workers().size()) return;
  sleep_for(a_while());
  note("removal", names_of(lost), true);
  control::Orders orders;
  for (const Node* gone : lost) orders.without.insert(gone->name());
  const auto give_up = [orders](node::Worker& worker) { return worker.records().recover(orders); };
  for (const Node* gone : lost) {
    cluster_.drained().insert(gone->name());
    cluster_.removed().insert(gone->name());
    const auto remove = [gone](node::Worker& worker) { return worker.members().remove(gone->name()); };
    for (;; sleep_for(Seconds(1))) {
      Node& asked = *rng_.pick(cluster_.workers());
      const Status removed = cluster_.ask(asked, remove);
      if (removed || removed.error().code == Code::not_found) break;
      // The voters have started anew meanwhile, and the rest are too few to found a generation.
      spdlog::debug("operator: {}", removed.error().message);
      if (!removed.error().message.ends_with(control::founding_pending().message)) continue;
      if (const auto recovered = cluster_.ask(asked, give_up); !recovered)
        spdlog::debug("operator: {}", recovered.error().message);
    }
  }
}

void Faults::cut_worker(Node& victim) {
  const bool lasting = rng_.happens(kChanceOfLasting) && fault_budget_.take({&victim}, Loss::service);
  rng_.happens(0.6) ? cut_off("worker", victim.name(), lasting) : cut_from_workers(victim, lasting);
}

// Its heartbeats still reach the voters, so it never counts as down.
void Faults::cut_from_workers(Node& victim, bool lasting) {
  note("worker_cut_from_workers_only", victim.name(), lasting);
  Names others;
  for (const Node* worker : cluster_.workers()) {
    if (worker != &victim) others.push_back(worker->name());
  }
  if (!others.empty()) cut({victim.name()}, others, true, lasting ? std::nullopt : std::optional(a_while()));
}

void Faults::cut_off(std::string_view what, const std::string& name, bool lasting) {
  const Index way = rng_.below(4);
  note(fmt::format("{}_{}", what, way == 0 ? "mute" : way == 1 ? "deaf" : "cut"), name, lasting);
  const auto time = lasting ? std::nullopt : std::optional(a_while());
  way == 1 ? cut({}, {name}, false, time) : cut({name}, {}, way > 1, time);
}

void Faults::cut_link(Node& victim) {
  const std::string other = another_site(victim.site());
  const bool lasting = rng_.happens(kChanceOfLasting) && fault_budget_.take_link(victim.site(), other);
  const bool both_ways = rng_.happens(0.7);
  note("link_cut", fmt::format("{} {} {}", victim.site(), both_ways ? "<->" : "->", other), lasting);
  cut({victim.site()}, {other}, both_ways, lasting ? std::nullopt : std::optional(a_while()));
}

void Faults::spoil_link(Node& victim) {
  const std::string other = another_site(victim.site());
  const bool is_lossy = rng_.happens(0.6), lasting = rng_.happens(0.5);
  note(is_lossy ? "lossy_link" : "slow_link", victim.site() + " <-> " + other, lasting);
  world_.links().shape(victim.site(), other, {is_lossy ? 0 : rng_.across(5e5, 2.5e6), is_lossy ? 0.2 : 0});
  if (lasting) return;
  sleep_for(a_while());
  world_.links().shape(victim.site(), other, {});
}

void Faults::split_in_halves(Node& victim) {
  const Names half{victim.site(), another_site(victim.site())};
  note("split_in_halves", half[0] + " " + half[1]);
  cut(half, {}, true, a_while());
}

void Faults::flap(Node& victim) {
  note("flapping", victim.site());
  const Names others = rng_.happens(0.5) ? Names{} : Names{another_site(victim.site())};
  for (Index left = rng_.from_to(2, 8); left > 0; --left) {
    cut({victim.site()}, others, true, Seconds(rng_.across(0.05, 8)));
    sleep_for(Seconds(rng_.across(0.05, 5)));
  }
}

void Faults::cut(const Names& from, const Names& to, bool both_ways, std::optional<Seconds> time) {
  const auto severed = sever({from, to, both_ways});
  if (!time) return;
  sleep_for(*time);
  heal(severed);
}

void Faults::apply(const Cut& cut) {
  cut.both_ways ? world_.partition(cut.from, cut.to) : world_.partition_one_way(cut.from, cut.to);
}

Faults::Cuts::iterator Faults::sever(const Cut& cut) {
  apply(cut);
  return cuts_.insert(cuts_.end(), cut);
}

void Faults::heal(Cuts::iterator severed) {
  spdlog::warn("the cut from [{}] to [{}] heals", fmt::join(severed->from, " "), fmt::join(severed->to, " "));
  cuts_.erase(severed);
  world_.heal();
  for (const Cut& cut : cuts_) apply(cut);
}

void Faults::reset_connections(Node&) {
  note("connection_resets", "");
  world_.conditions().reset_chance = rng_.across(0.001, 0.2);
  sleep_for(a_while());
  world_.conditions().reset_chance = 0;
}

void Faults::delay_packets(Node&) {
  note("delays", "");
  world::Conditions& conditions = world_.conditions();
  conditions.straggler_chance = rng_.across(0.005, 0.3);
  conditions.straggler_delay = Seconds(rng_.across(0.2, 8));
  sleep_for(a_while());
  conditions.straggler_chance = scenario_.conditions.straggler_chance;
  conditions.straggler_delay = scenario_.conditions.straggler_delay;
}

}  // namespace farsolve::simulation
