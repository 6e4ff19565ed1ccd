#pragma once

#include "client/rows/rows_in_memory.hpp"
#include "client/upload/upload.hpp"
#include "core/api/held.hpp"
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

// The rounding of the forms that A and b had before they were copied, which their files do not show.
struct Origins {
  double matrix_rounding = 0, rhs_rounding = 0;
  // As for a load case, a statement that the entries are exact was made before this b, and not of it.
  bool rhs_came_later = false;
};

// Is told what is begun, and how much of the usual time has then passed.
using Observer = std::function<void(const std::string& activity, double fraction)>;

// Of the submission it takes the matrix, b, the scales and the solver's options. Throws Failure if those are
// invalid, if a file changes meanwhile, or if the machine has too little memory.
Outcome solve(const client::Submission& submission, Origins origins, Machine machine,
              const Observer& observer);

// The same for one b after another. It factors for the first, and again only if those factors fall short.
class KeptFactors {
 public:
  class Solver;

  // It ignores the submission's b and transposition. The matrix and the scales must outlive it.
  KeptFactors(client::Submission submission, double matrix_rounding, Machine machine);
  ~KeptFactors();

  // Every pass compares A's rows with their first reading, so this throws Failure once they have changed.
  Outcome solve(const client::RowSource& b, double rhs_rounding, Trans trans);

 private:
  const client::Submission given_;
  const double matrix_rounding_;
  const Machine machine_;
  const std::shared_ptr<void> idle_buffers_;
  client::Submission factored_;  // whose b is gone
  std::unique_ptr<Solver> solver_;
};

struct Guess {
  Seconds time;
  bool must_compress;
};
// Rather too long than too short. Nothing if the factors will not fit.
std::optional<Guess> guess_time(Index n, Dtype dtype, bool is_dense, Machine machine);

}  // namespace farsolve::here
