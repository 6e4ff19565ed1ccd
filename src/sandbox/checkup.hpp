#pragma once

#include "sandbox/model_process.hpp"

namespace farsolve::sandbox {

// What a model that has passed was found to be.
struct Checkup {
  Description description;
  Index entries_compared = 0;
  Index distinct_points = 0;
  Seconds to_open{};  // these three are CPU time
  double ns_per_entry = 0;
  double ns_of_sandbox = 0;  // which the caller spends on an entry beside that
  Bytes memory = 0;
  std::string output;
};

// Looks in a sample of the entries for all that would fail a job, and fails as a ModelProcess does.
Result<Checkup> check_model(const ModelFiles& files, double parameter, const Limits& limits = {});

}  // namespace farsolve::sandbox
