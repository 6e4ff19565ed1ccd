#pragma once

#include <array>
#include <limits>
#include <optional>

#include "core/api/dtype.hpp"
#include "farsolve/job.pb.h"

// How long a healthy attempt takes. It chooses a job's workers, grid and d, and estimates starts; no answer
// depends on it. On a P x Q grid of W workers in S sites, a factorisation lasts the cube root of the sum of
// the cubes of:
//
//   the busiest worker's time    2/3 n^3 / W flops, its panels, and the processor time of its transfers
//   its transfers                n^2 / 2 * (1/P + 1/Q) numbers, less its own
//   one link's                   n^2 / 2S numbers
//   the n/d steps' paths         a slice's update and factors, two merges, three hops, the multipliers
//
// If A is complex, a flop counts four times and a number twice. Loading and refinement are added.
namespace farsolve::scheduler {

// Of one thread's matrix products, in flops a second.
struct Speed {
  double fp64 = 50e9;
  double fp32 = 100e9;
};

// What is known of a cluster. The defaults stand until something has been measured.
struct Hardware {
  // Each correction multiplies one kind of time. They are learnt from finished jobs.
  // The last three are the phases of the low-rank method.
  enum Term { arithmetic, transfers, links, steps, loading, refining, compressing, ring, passes, kTerms };

  Speed speed = {};
  double worker_bytes_per_s = 250e6;  // each way
  double link_bytes_per_s = 250e6;    // from one site to another
  Seconds round_trip{0.032};          // between sites
  Index workers = 1;                  // that store the input
  Index sites = 1;
  Bytes memory = std::numeric_limits<Bytes>::max();  // of a worker
  std::array<double, kTerms> corrections{1, 1, 1, 1, 1, 1, 1, 1, 1};
};

// What the commit has measured of a model's program.
struct ModelCost {
  double ns_per_entry = 0;
  bool has_points = false;
  Bytes memory = 0;  // on a worker with one thread
};

std::optional<ModelCost> model_cost_of(const pb::Job& job);
// On one worker. Zero for the empty message of a matrix that is not computed.
Bytes memory_of(const pb::ComputedMatrix& model, Index threads);

struct Problem {
  Index n = 1;
  pb::Precision precision = pb::FP64;
  Dtype dtype = pb::FLOAT64;  // of the matrix
  pb::Method method = pb::DENSE;
  std::optional<ModelCost> model = {};  // if the matrix is computed
  bool is_kept_at_one_site = false;     // nearly all of its rows
  bool is_coded = false;
};

// The workers that hold the tiles or compress them, and how the matrix is cut among them.
struct Team {
  Index workers = 1;
  double threads = 1;  // of each
  Index sites = 1;
  Index groups = 0;       // of rows; zero is left to arrange()
  Index panel_width = 0;  // likewise
};

struct Cost {
  Seconds total() const { return loading + factoring + refining; }

  Seconds loading;
  Seconds factoring;
  Seconds refining;
  Seconds busy{};  // of the total, on each holder's threads. Another job can use the rest.
};

// What a running job allows for one batch of refinement, in its estimate of the time that it has left.
inline constexpr Seconds kUsualRefinement{3};

// Over the stored input, usually.
constexpr double refinement_passes(pb::Precision precision) { return precision == pb::FP64 ? 3 : 5; }

// Activities overlap, but not perfectly: two of equal length take 1.26 times as long as one.
Seconds overlapped(std::initializer_list<Seconds> activities);

// One pass over a computed matrix, which only the team evaluates.
Seconds computed_pass(const Problem& problem, const Team& team);

Cost cost_of(const Problem& problem, const Team& team, const Hardware& hardware);

// The size of a solved job's Team, in a cluster of so many workers. Zero if its record does not tell.
Index holders_of(const pb::Job& job, Index workers);

// Whether a solved job's time is worth learning from. Among many workers, few jobs see no fault.
bool lost_little_to_faults(const pb::Job& job);

// On its busiest worker, with room for whichever rung of the same method follows.
Bytes memory_of(const Problem& problem, Index workers);

// The arithmetic that a worker could have done instead of receiving one element and passing it on.
double flops_per_element(const Hardware& hardware, Dtype dtype);

// The healthy time that a dense job would give to be rid of its steps, in any of which a worker may pause.
Seconds pause_allowance(Index n, Index groups, Index panel_width);

// Fills in the fastest grid and panel width whose panels fit a worker's memory.
Team arrange(const Problem& problem, Team team, const Hardware& hardware);

// Moves the corrections by the least that would explain `weight` of the error in each phase.
void learn(Hardware& hardware, const Problem& problem, const Team& team, const Cost& measured, double weight);

}  // namespace farsolve::scheduler
