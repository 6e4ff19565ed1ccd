#pragma once

#include <cstdint>
#include <vector>

#include "core/directory.hpp"
#include "solve/cost.hpp"

namespace farsolve::bench {

// Machines of one core and 4 GiB, dealt round four sites.
std::vector<Member> small_machines(Index count);

// 30 jobs in 10 hours on 256 machines, with n uniform from 150,000 to 250,000. Each is sent from one site.
struct RealDay {
  solve::Hardware hardware;
  double uploaded_bytes_per_s;  // for each worker, with its core to itself
  double fault_slowdown;        // of every solve
  Index burst;                  // of the jobs, those that arrive at the start
  std::uint64_t seed;
};

// Plays the day with the service's own schedule and cost model. Returns the slowest job's time, from its
// first byte to its answer.
Seconds slowest_job(const RealDay& day);

}  // namespace farsolve::bench
