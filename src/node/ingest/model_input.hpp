#pragma once

#include "core/config.hpp"
#include "core/directory.hpp"
#include "core/runtime/rpc.hpp"
#include "farsolve/model.pb.h"

// What a commit finds out about a model, by having workers run it. Calls wait in a fiber, and throw Failure.
namespace farsolve::node {

class ModelInput {
 public:
  // Tries it on each kind of processor. Unless the program is at fault, this fails if the workers on which it
  // gives the same bits would not outlive the loss of a site, or of any minority.
  ModelInput(Rpc& rpc, const Directory& directory, const Settings& settings, pb::ComputedMatrix model,
             bool needs_rhs);

  // If it has a fault, the job must fail.
  const pb::ModelTrial& trial() const { return trial_; }
  // With what the trial has found.
  const pb::ComputedMatrix& model() const { return model_; }
  // These rows of the model's own b, from as many workers as are worth starting. Empty after a fault.
  Buffer compute_rhs(Index first_row, Index end_row);

 private:
  Result<pb::ModelTrial> try_on(std::vector<Member> workers) const;
  std::vector<Member> live_from_self(std::vector<Member> workers) const;

  Rpc& rpc_;
  const Directory& directory_;
  const Seconds timeout_;
  const bool needs_rhs_;
  pb::ComputedMatrix model_;
  pb::ModelTrial trial_;
  std::vector<Member> fit_;
};

}  // namespace farsolve::node
