#pragma once

#include <string>
#include <vector>

#include "core/directory.hpp"
#include "store/store.hpp"

namespace farsolve::job {

// What the workers that answer cannot read of an acknowledged job's input.
struct MissingInput {
  bool manifest = false;  // without which the parts of A are not known
  std::vector<Index> matrix_parts;
  std::vector<Index> rhs_parts;
  std::vector<Index> patches = {};  // by their depths

  bool any() const { return manifest || !matrix_parts.empty() || !rhs_parts.empty() || !patches.empty(); }
};

// Asks every worker. Throws Failure.
MissingInput find_missing_input(store::Store& store, const pb::Job& job);

// The reason of a job that is paused for it: what is missing, and how to bring it back.
std::string reason_for(const MissingInput& missing, const pb::Job& job, const Directory& directory,
                       bool was_false = false);
// For a committed job on a patched matrix. Its id stands for the patches, so it cannot take the whole matrix.
std::string remedy_for_lost_base(const pb::Job& job);

}  // namespace farsolve::job
