#pragma once

#include "node/uploads/assembler.hpp"

// Asking all workers how far the matrix of an upload has got. Calls wait in a fiber, and throw Failure.
namespace farsolve::node {

struct Completion {
  Index parts_left = 0;              // about so many are still being assembled
  std::vector<Digest> digests = {};  // of all parts, once none is left
  Index assembly = 0;                // with them: see assembly_of()
};

// Tells the upload's generations apart. It is never zero.
inline Index assembly_of(const pb::Job& upload) { return 1 + Index(upload.generation() % (1 << 30)); }

// Has the parts assembled whose pieces lie on several workers, and checks that all which was sent makes one
// matrix, and that a sender has declared each part. Fails with invalid for a gap and with conflict for an
// overlap that differs, naming the rows and columns. After the deadline it begins nothing more.
Completion complete_matrix(Rpc& rpc, const Directory& directory, store::Store& store, const pb::Job& upload,
                           const MatrixParts& parts, Instant deadline = Instant::max());

// Has parts made of just these pieces, whatever else was sent, and fails likewise. Returns the digests of
// those that it has got to, which may be none.
std::map<Index, Digest> complete_of_named_pieces(Rpc& rpc, const Directory& directory, store::Store& store,
                                                 const pb::Job& upload, const MatrixParts& parts,
                                                 const std::vector<PieceRecord>& headers, Instant deadline);

// The share of the matrix that has arrived, by the workers that answer at once.
double arrived_fraction(Rpc& rpc, const Directory& directory, const UploadKey& upload);

// What one of the two copies of an upload's waiting pieces takes, by the workers that answer at once. A file
// counts as at least `least_file` bytes.
Bytes staged_bytes(Rpc& rpc, const Directory& directory, const pb::Job& upload, Bytes least_file);

// How many entries of its waiting pieces are more than their parts lack. None, if each was sent once.
Index repeated_entries(Rpc& rpc, const Directory& directory, store::Store& store, const pb::Job& upload,
                       const MatrixParts& parts);

}  // namespace farsolve::node
