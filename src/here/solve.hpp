#pragma once

#include "client/rows/rows_in_memory.hpp"
#include "client/upload/upload.hpp"
#include "farsolve/job.pb.h"

// A whole solve in this process: a cluster's ladder, factors, gate and verdict, with no cluster and no job.
namespace farsolve::here {

struct Machine {
  // The cores that this process may use, and the memory that is free for it.
  static Machine at_hand();

  Index threads;
  Bytes memory;
};

struct Outcome {
  // What a cluster would record of it: solved or failed, with the attempts, the accuracy and the times.
  pb::Job record;
  std::optional<client::RowsInMemory> x;  // if it is solved
  double readings = 0;                    // of the matrix's source
};

// Is told what is begun, and how much of the usual time has then passed.
using Observer = std::function<void(const std::string& activity, double fraction)>;

// Of the submission it takes the matrix, b, the scales and the solver's options. Throws Failure if those are
// invalid, if a file changes meanwhile, or if the machine has too little memory.
Outcome solve(const client::Submission& submission, Machine machine, const Observer& observer);

}  // namespace farsolve::here
