#pragma once

#include <set>

#include "core/api/declaration.hpp"
#include "node/uploads/staged_pieces.hpp"
#include "store/store.hpp"

// Which numbers an upload's senders mean. A stored part may be anybody's, so a commit that names no digests
// takes only those that have been declared. Declarations are blocks with full protection: they outlive the
// parts that they speak of. Calls wait in a fiber, and throw Failure.
namespace farsolve::node {

inline constexpr char kDeclarationsKind[] = "declared";

// Returns once it outlives any minority.
void declare(store::Store& store, const UploadKey& upload, const Declaration& declaration);
// A worker's word that these pieces agree with the part, and whether it was made of them alone.
void declare_assembled(store::Store& store, const UploadKey& upload, Index part, const Digest& digest,
                       const std::vector<PieceRecord>& headers, bool made_of_them);

struct DeclaredPart {
  std::set<Digest> digests;  // of many, only two
  bool is_finished = false;  // senders have declared each of its entries
  // The headers of declared pieces that no worker has found to agree with the part. They may be lost.
  std::vector<PieceRecord> uncompared;

  bool has(const Digest& digest) const { return is_finished && digests.contains(digest); }
  bool operator==(const DeclaredPart& other) const {
    return digests == other.digests && is_finished == other.is_finished;
  }
};
using Declared = std::vector<DeclaredPart>;
Declared read_declarations(store::Store& store, const UploadKey& upload, store::Pin pin = store::Pin::yes);

// Of the bytes of the whole part in which it lies. It does not wait.
PieceRecord cut_out(const MatrixPiece& piece, const MatrixParts& parts, const Buffer& part);
// Whether the pieces with these headers have the numbers of the stored part.
Result<bool> agree_with_part(store::Store& store, const MatrixParts& parts, const store::BlockId& part,
                             const std::vector<PieceRecord>& headers);

}  // namespace farsolve::node
