#pragma once

#include <vector>

#include "matrix/manifest/stored_parts.hpp"
#include "store/store.hpp"

namespace farsolve::matrix {

// The stored manifest is the contents of a matrix's parts, end to end. It is all that a job's record names of
// them, so it never changes. The rest is read off an inventory.
struct Manifest {
  struct Entry {
    StoredPart stored;  // until it is found, its block is only its content, which names no slab
    bool is_found = false;
    std::vector<std::string> holders = {};
  };

  // Of a matrix of order n, without its patches. Waits in a fiber, and throws Failure.
  static Manifest read(store::Store& store, const pb::StoredMatrix& matrix, Index n);
  // Takes the blocks and their holders from an inventory of its bucket.
  void locate(std::vector<store::Holding> holdings);

  StoredLayout layout = StoredLayout(MatrixParts{1});
  std::vector<Entry> parts = {};
};

}  // namespace farsolve::matrix
