#pragma once

#include <map>
#include <set>
#include <string>

#include "tests/simulation/scenario.hpp"

namespace farsolve::simulation {

// Runs of many seeds, each in a process of its own, on all the cores that this process may use.
struct Campaign {
  struct Path {
    Index passes = 0;
    std::set<Seed> seeds;
  };
  struct Findings {
    std::set<Seed> failures;
    std::map<Seed, std::uint64_t> traces;  // of the others
    std::map<std::string, Path> paths;     // by the name of the probe
  };

  Findings run() const;

  Seed first = 1;
  Seed last = 1;
  Index workers = 0;  // zero lets each seed choose
  bool with_log = false;
  Scenario (*draw)(Seed, Index workers) = Scenario::draw;
};

}  // namespace farsolve::simulation
