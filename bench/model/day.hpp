#pragma once

#include <string>
#include <vector>

#include "core/directory.hpp"
#include "solve/cost.hpp"

namespace farsolve::bench {

// Machines of one core and 4 GiB, dealt round four sites.
std::vector<Member> small_machines(Index count);

struct Arrival {
  std::string user;
  Seconds at;
  Index n;
  Index matrix;  // the number of the job that uploads it: its own, or an earlier one
};

// Every job is solved in FP32, and sent from one site.
struct Day {
  Index machines;
  solve::Hardware hardware;
  solve::Hardware believed;     // by the schedule
  double uploaded_bytes_per_s;  // for each worker, with its core to itself
  double slowdown;              // of every solve, by faults
  Seconds tick;
  std::vector<Arrival> arrivals;
};

struct Fate {
  Seconds acknowledged{}, started{}, ended{};
  bool reused_factors = false;
};

// Plays the day on an imaginary clock, with the service's own order, schedule and cost model.
std::vector<Fate> play(const Day& day);

}  // namespace farsolve::bench
