#pragma once

#include <set>
#include <string>
#include <vector>

#include "tests/simulation/cluster.hpp"

namespace farsolve::simulation {

// Keeps lasting damage within what the promises cover. Passing faults need no budget: they may be
// of any size, and the cluster owes progress only once they are over.
//
// Covered is one site, or any minority of all the workers, whichever were live when, together with
// a minority of the voters. Three sites keep a voter, and two keep a worker if two had one.
class FaultBudget {
 public:
  using Nodes = std::vector<world::Node*>;
  enum class Loss {
    data,     // the nodes come back without some of it
    service,  // they never come back
  };

  explicit FaultBudget(Cluster& cluster) : cluster_(cluster) {}

  // Each returns whether the damage is covered, and if so counts it.
  bool take(const Nodes& nodes, Loss loss);
  bool take_site(const std::string& site);
  bool take_link(const std::string& site, const std::string& other);
  // How many more workers may lose their data.
  Index workers_left() const;
  const std::set<std::string>& gone() const { return gone_; }
  const std::set<std::string>& damaged() const { return damaged_; }
  bool nothing_is_gone() const { return gone_.empty() && !spent_; }

 private:
  using Names = std::set<std::string>;

  Nodes nodes_at(const std::string& site) const;
  bool can_do_without(const Names& gone) const;
  Index workers_among(const Names& names) const;

  Cluster& cluster_;
  Names damaged_;
  Names gone_;
  bool spent_ = false;
};

}  // namespace farsolve::simulation
