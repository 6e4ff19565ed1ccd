#pragma once

#include <map>

#include "core/api/matrix_pieces.hpp"

namespace farsolve {

// What a sender says that it has sent of a matrix, once it has finished. See docs/layouts.md.
struct Declaration {
  std::map<Index, Digest> digests = {};                        // of whole parts
  std::map<Index, Index> piece_entries = {};                   // by part
  Digest pieces_digest = Digest(PieceRecord::kDigestSize, 0);  // the exclusive or of theirs

  bool empty() const { return digests.empty() && piece_entries.empty(); }
  void add(const PieceRecord& record, const MatrixParts& parts) {
    piece_entries[record.piece().part(parts)] += record.piece().entries();
    for (std::size_t i = 0; i < pieces_digest.size(); ++i) pieces_digest[i] ^= record.digest()[i];
  }
};

}  // namespace farsolve
