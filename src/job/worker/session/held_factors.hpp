#pragma once

#include <functional>
#include <optional>
#include <string>

#include "core/runtime/memory_ledger.hpp"
#include "farsolve/solve.pb.h"
#include "numeric/scaling.hpp"

namespace farsolve::job {

// What a worker has of one attempt, by either method. It outlives epochs, and a solved job's stays for new
// load cases.
struct HeldFactors {
  HeldFactors(pb::Attempt of, std::string matrix_key)
      : attempt(std::move(of)), matrix(std::move(matrix_key)) {}
  virtual ~HeldFactors() = default;

  virtual bool complete() const = 0;
  // The worker's memory that it takes as it lies, while a job factors with it, and while one refines.
  virtual Bytes memory_at_rest() const = 0;
  virtual Bytes memory_while_factoring() const = 0;
  virtual Bytes memory_while_refining() const = 0;
  // Brings its accounts up to date.
  virtual void charge(Worth worth) = 0;
  // For a coordinator: of a job that looks for finished factors, and of a new epoch of this attempt.
  virtual void describe(pb::solving::FoundFactors& found) const = 0;
  virtual void describe(const pb::solving::Fence& fence, pb::solving::SurvivingState& surviving) = 0;

  pb::Attempt attempt;
  std::string matrix;
  std::string matrix_bucket;
  std::optional<numeric::Scaling> scaling;
  // Of the worker's memory, what other running jobs and models take now.
  std::function<Bytes()> others_bytes = [] { return Bytes(0); };
  std::shared_ptr<MemoryAccount> account;  // from when a worker has taken them
  Bytes model_bytes = 0;                   // of its own model's processes, while it is in use
  Bytes planned_bytes =
      0;  // likewise: of its tiles and those processes at their peak, beyond the fixed working memory
  bool in_use = false;     // by a session
  bool wanted = true;      // until the store drops the matrix
  bool pinned = false;     // that matrix, by some job that has used them
  bool set_aside = false;  // with its job, which will be tried again
  // Set aside, and found beside a job that had no room. They go when room is next made.
  bool in_the_way = false;
  Instant last_used;
};

}  // namespace farsolve::job
