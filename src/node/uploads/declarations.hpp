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

// Returns once it outlives any minority. A worker declares the parts that it has `assembled` of pieces.
void declare(store::Store& store, const UploadKey& upload, const Declaration& declaration,
             bool assembled = false);

struct DeclaredPart {
  std::set<Digest> digests;  // of many, only two
  bool is_finished = false;  // senders have declared all of its entries
  bool has_pieces = false, is_assembled = false;

  bool has(const Digest& digest) const { return is_finished && digests.contains(digest); }
  bool operator==(const DeclaredPart&) const = default;
};
using Declared = std::vector<DeclaredPart>;
Declared read_declarations(store::Store& store, const UploadKey& upload);

}  // namespace farsolve::node
