#pragma once

#include <string_view>

#include "farsolve/job.pb.h"

// How an attempt stands, and what is to blame if it gave no answer.
namespace farsolve::scheduler {

enum class Cause {
  matrix,     // the next rung follows, or the verdict
  resources,  // the attempt waits for them, and goes on. Nothing is recorded
  fault,      // the same rung follows
};

enum class Outcome {
  running,
  solved,

  singular,
  undetermined,
  growth,
  inaccurate,
  ill_conditioned,
  too_rough,
  too_soft,
  penalties,
  scattered,
  incompressible,
  out_of_memory,  // of the whole cluster, with no other job on it
  model_failed,

  crowded,           // by other jobs
  confined,          // to fewer workers than its factors need
  short_of_workers,  // some are away, or were when its shares were dealt

  checkpoint_lost,
  diverged,
};

// Of a failure.
Cause cause_of(Outcome outcome);
// As it is stored and reported.
std::string_view name_of(Outcome outcome);

// A word that this release does not know counts as `inaccurate`.
Outcome outcome_of(const pb::Attempt& attempt);
inline bool is_running(const pb::Attempt& attempt) { return outcome_of(attempt) == Outcome::running; }
// Resources never end an attempt.
void set_outcome(pb::Attempt& attempt, Outcome outcome);

}  // namespace farsolve::scheduler
