#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/directory.hpp"
#include "scheduler/background.hpp"
#include "scheduler/cost_model.hpp"

namespace farsolve::bench {

// Machines of one core and 4 GiB, dealt round four sites.
std::vector<Member> small_machines(Index count);

struct Arrival {
  std::string user;
  Seconds at;
  Index n;
  Index matrix;  // the number of the job that uploads it: its own, or an earlier one
  bool compresses;
  std::optional<Index> site;  // from which it is sent; without one, every machine sends its own rows
};

// Every job is solved by its first attempt.
struct Day {
  Index machines;
  double disk_bytes;  // of each
  scheduler::Hardware hardware;
  scheduler::Hardware believed;  // by the schedule
  // Of a matrix, for each worker with its core to itself: until two copies are down, and then its parity.
  double uploaded_bytes_per_s, protected_bytes_per_s;
  double senders_share;  // of an upload's processor time, that falls on the sending site's workers alone
  scheduler::Pauses pauses;
  double slowdown;  // of every solve, by crashes
  Seconds tick;
  std::vector<Arrival> arrivals;
};

struct Fate {
  Seconds uploaded{}, started{}, ended{};
  bool reused_factors = false;
};

// Plays the day on an imaginary clock, with the service's own order, schedule and cost model.
std::vector<Fate> play(const Day& day);

}  // namespace farsolve::bench
