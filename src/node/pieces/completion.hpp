#pragma once

#include <map>
#include <set>

#include "node/pieces/strip_census.hpp"

// Asking all workers how far the matrix of an upload has got. Calls wait in a fiber, and throw Failure.
namespace farsolve::node {

struct Completion {
  Index parts_left = 0;                   // about so many are still being assembled
  std::vector<Digest> digests = {};       // of all parts, once none is left
  std::optional<pb::Coding> coding = {};  // if those are slabs
};

// Has the parts assembled whose pieces lie on several workers, and checks that all which was sent makes one
// matrix. Fails with invalid for a gap and with conflict for an overlap that differs, naming the rows and
// columns. After the deadline it begins nothing more. With a `cut`, its slabs count too.
Completion complete_matrix(Rpc& rpc, const Directory& directory, store::Store& store, const pb::Job& job,
                           const UploadKey& upload, Instant deadline = Instant::max(),
                           const std::optional<SharedCut>& cut = {});

struct Arrivals {
  double raw_fraction = 0;                 // of the matrix
  std::map<Index, Bytes> slab_sizes = {};  // by their numbers
  std::set<std::string> answered = {};
  Index asked = 0;
};
// What has arrived, by the workers that answer at once.
Arrivals ask_arrivals(Rpc& rpc, const Directory& directory, const UploadKey& upload);

// What one of the two copies of an upload's waiting pieces takes, by the workers that answer at once. A file
// counts as at least `least_file` bytes.
Bytes staged_bytes(Rpc& rpc, const Directory& directory, const std::string& job_id, std::uint64_t upload,
                   Bytes least_file);

}  // namespace farsolve::node
