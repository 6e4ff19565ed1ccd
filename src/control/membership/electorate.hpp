#pragma once

#include <set>
#include <string>

#include "control/membership/worker_registry.hpp"

namespace farsolve::control {

using Names = std::set<std::string>;

// Which sets of workers are enough. Every set that can found meets every other that can found or confirm.
// An earlier roster may lack the newcomers, and a later one may count them. So a set must be enough both with
// them and without, and they stop joining only once a roster that has them is confirmed.
class Electorate {
 public:
  explicit Electorate(const Roster& roster);

  // A majority, or exactly half if those are all but one site of three or more.
  bool can_found(const Names& some) const;
  // More than a covered fault can take: no minority, and not one site of several. Otherwise says why not.
  Status check_can_confirm(const Names& some) const;
  // From a set that can found.
  Index most_absent() const;
  Names all_but(const Names& some) const;

 private:
  using Sites = std::map<std::string, std::string>;  // by worker

  Sites all_, settled_;
};

}  // namespace farsolve::control
