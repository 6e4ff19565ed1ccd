#pragma once

#include <map>
#include <string>
#include <vector>

#include "tests/simulation/dice.hpp"

namespace farsolve::simulation {

// Runs of many seeds, each in a process of its own, on all the cores that this process may use.
struct Campaign {
  struct Findings {
    std::map<Seed, std::string> failures;        // the end of what the process said
    std::map<Seed, std::uint64_t> traces;        // of the others
    std::map<std::string, Index> passes;         // through each probe
    std::map<std::string, Index> seeds_passing;  // at least once
  };

  Findings run() const;

  Seed first = 1;
  Seed last = 1;
  Index workers = 0;  // zero lets each seed choose
  bool with_log = false;
};

}  // namespace farsolve::simulation
