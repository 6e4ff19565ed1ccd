#pragma once

#include <list>
#include <optional>

#include "core/directory.hpp"
#include "core/runtime/rpc.hpp"
#include "matrix/manifest/proof_bucket.hpp"
#include "store/store.hpp"

// A manifest names slabs by their Sums, which their owner can forge. So before a coded matrix is
// acknowledged, its *proof* is stored: the SHA-256 of each slab's decoded entries, and a copy of the cut. It
// stays when the matrix is evicted, until the job is deleted and no other keeps the matrix, and backups carry
// it. A slab that is sent again may be in any coding, but must have those entries. Calls wait in a fiber, and
// throw Failure.
namespace farsolve::node {

using matrix::proof_bucket;

// For a matrix of order n whose manifest is stored. Fails with invalid if a slab is not of its cut, or is
// stored with two sets of entries. A large one gets none if a holder knows no proofs.
// The forms of each slab are then known to agree, so it sheds the spare ones.
void store_proof(Rpc& rpc, const Directory& directory, store::Store& store, const pb::StoredMatrix& matrix,
                 Index n);

bool has_proof(store::Store& store, const pb::StoredMatrix& matrix);

// Has the holders check every slab that can be found, and returns those that they have set aside: see
// false_parts.hpp.
std::vector<store::BlockId> sift_slabs(Rpc& rpc, const Directory& directory, store::Store& store,
                                       const pb::StoredMatrix& matrix, Index n);

// Remembers the last that it has read.
class KnownProofs {
 public:
  KnownProofs(store::Store& store, const Directory& directory) : store_(store), directory_(directory) {}

  // Whether the slab has these entries, if the matrix has a proof.
  std::optional<bool> has(const pb::StoredMatrix& matrix, Index slab, const Digest& entries);

 private:
  struct Known {
    std::string bucket;
    Digest manifest;
    std::vector<Buffer> listings = {};  // more than one only if an earlier commit had forged Sums
    Instant read_at = {};
  };
  Known read(const pb::StoredMatrix& matrix);

  store::Store& store_;
  const Directory& directory_;
  Semaphore reading_{1};
  std::list<Known> known_;  // the latest first
};

}  // namespace farsolve::node
