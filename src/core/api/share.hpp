#pragma once

#include <map>

#include "core/api/matrix_pieces.hpp"
#include "farsolve/upload.pb.h"

// How a sender says which numbers it has sent of a matrix. No list in it nests, and none is longer than a
// commit's list of parts, so any share of a matrix that can be committed fits the limits on a request.
namespace farsolve {

// In one request. Comparing them with a matrix takes the reading of their parts.
inline constexpr Index kMostPiecesInShare = 8192, kMostCutPartsInShare = 16;

// Of headers end to end, each once.
std::map<Index, std::vector<PieceRecord>> pieces_by_part(std::string_view headers, const MatrixParts& parts);

// The bodies of requests: one, and more if there are many pieces. The digests of `whole` parts are in hex.
std::vector<std::string> share_documents(const std::string& run, const MatrixParts& parts,
                                         const std::map<Index, std::string>& whole = {},
                                         std::string_view piece_headers = {});

// Throws Failure unless the share can be one of this matrix, and fits one request.
void check_share(const pb::Share& share, const MatrixParts& parts);

}  // namespace farsolve
