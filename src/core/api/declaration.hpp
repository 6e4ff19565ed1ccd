#pragma once

#include <map>

#include "core/api/matrix_pieces.hpp"

namespace farsolve {

// What a sender says that it has sent of a matrix, once it has finished. See docs/layouts.md.
struct Declaration {
  std::map<Index, Digest> digests = {};  // of whole parts
  std::string piece_headers = {};        // end to end

  bool empty() const { return digests.empty() && piece_headers.empty(); }
  void add(const PieceRecord& record) {
    piece_headers += record.bytes().view().substr(0, record.kHeaderSize);
  }
  // Throws Failure unless each lies inside one part.
  std::vector<PieceRecord> pieces(const MatrixParts& parts) const {
    return PieceRecord::split(Buffer::copy_of(piece_headers), parts, PieceRecord::Form::header_only);
  }
};

}  // namespace farsolve
