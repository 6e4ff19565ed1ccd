#include "tests/simulation/faults/fault_budget.hpp"

namespace farsolve::simulation {
namespace {

std::set<std::string> joined(std::set<std::string> names, const FaultBudget::Nodes& nodes) {
  for (const world::Node* node : nodes) names.insert(node->name());
  return names;
}

Index sites_of(const FaultBudget::Nodes& nodes, const std::set<std::string>& except) {
  std::set<std::string> sites;
  for (const world::Node* node : nodes) {
    if (!except.contains(node->name())) sites.insert(node->site());
  }
  return std::ssize(sites);
}

}  // namespace

Index FaultBudget::workers_left() const {
  return spent_ ? 0 : std::max<Index>(0, (std::ssize(cluster_.workers()) - 1) / 2 - workers_among(damaged_));
}

bool FaultBudget::take(const Nodes& nodes, Loss loss) {
  const Names damaged = joined(damaged_, nodes), gone = loss == Loss::service ? joined(gone_, nodes) : gone_;
  if (spent_ || workers_among(damaged) - workers_among(damaged_) > workers_left() || !can_do_without(gone))
    return false;
  damaged_ = damaged;
  gone_ = gone;
  return true;
}

bool FaultBudget::take_site(const std::string& site) {
  if (take(nodes_at(site), Loss::service)) return true;
  if (spent_ || !damaged_.empty() || !can_do_without(joined({}, nodes_at(site)))) return false;
  gone_ = joined({}, nodes_at(site));
  return spent_ = true;
}

// Either site may be the one that is left out, and both still count as live.
bool FaultBudget::take_link(const std::string& site, const std::string& other) {
  for (const std::string& end : {site, other}) {
    const Names names = joined({}, nodes_at(end));
    if (!damaged_.empty() || workers_among(names) > workers_left() || !can_do_without(names)) return false;
  }
  return !std::exchange(spent_, true);
}

FaultBudget::Nodes FaultBudget::nodes_at(const std::string& site) const {
  Nodes nodes;
  for (world::Node& node : cluster_.world().nodes()) {
    if (node.site() == site) nodes.push_back(&node);
  }
  return nodes;
}

bool FaultBudget::can_do_without(const Names& gone) const {
  const Nodes &voters = cluster_.etcd().voters(), &workers = cluster_.workers();
  return 2 * (std::ssize(gone) - workers_among(gone)) < std::ssize(voters) &&
         2 * sites_of(voters, gone) > std::ssize(kSites) &&
         sites_of(workers, gone) >= std::min<Index>(2, sites_of(workers, {}));
}

Index FaultBudget::workers_among(const Names& names) const {
  return std::ranges::count_if(cluster_.workers(),
                               [&](const world::Node* worker) { return names.contains(worker->name()); });
}

}  // namespace farsolve::simulation
