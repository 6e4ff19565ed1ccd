#include "core/api/share.hpp"

#include <nlohmann/json.hpp>

#include "core/validation.hpp"

namespace farsolve {

std::map<Index, std::vector<PieceRecord>> pieces_by_part(std::string_view headers, const MatrixParts& parts) {
  std::map<Index, std::vector<PieceRecord>> pieces;
  for (PieceRecord& header :
       PieceRecord::split(Buffer::copy_of(headers), parts, PieceRecord::Form::header_only))
    pieces[header.piece().part(parts)].push_back(std::move(header));
  for (auto& [part, its] : pieces) {
    std::ranges::sort(its, {}, &PieceRecord::digest);
    its.erase(std::ranges::unique(its, {}, &PieceRecord::digest).begin(), its.end());
  }
  return pieces;
}

std::vector<std::string> share_documents(const std::string& run, const MatrixParts& parts,
                                         const std::map<Index, std::string>& whole,
                                         std::string_view piece_headers) {
  const nlohmann::json empty = {{"run", run}, {"n", parts.n}, {"dtype", name_of(parts.dtype)}};
  std::vector<nlohmann::json> documents(1, empty);
  RunningDigest all;
  for (const auto& [part, digest] : whole)
    documents[0]["parts"].push_back(part), all.add(from_hex(digest).value());
  if (!whole.empty()) documents[0]["sha256"] = to_hex(all.finish());
  Index cut_parts = 0, pieces = 0;  // in the last document
  for (const auto& [part, headers] : pieces_by_part(piece_headers, parts)) {
    ++cut_parts;
    for (const PieceRecord& header : headers) {
      if (++pieces > kMostPiecesInShare || cut_parts > kMostCutPartsInShare)
        documents.push_back(empty), cut_parts = pieces = 1;
      documents.back()["piece_headers"].push_back(to_hex(header.bytes().view()));
    }
  }
  std::vector<std::string> bodies;
  for (const nlohmann::json& document : documents) bodies.push_back(document.dump());
  return bodies;
}

void check_share(const pb::Share& share, const MatrixParts& parts) {
  if (parts.n < 1 || parts.n > kMaxOrder) throw Failure(error(Code::invalid, "n is 1 to {}", kMaxOrder));
  if (!all_between(share.parts(), 0, parts.count()))
    throw Failure(error(Code::invalid, "parts are numbered 0 to {}", parts.count() - 1));
  if (std::ssize(share.piece_headers()) > kMostPiecesInShare * PieceRecord::kHeaderSize ||
      std::ssize(pieces_by_part(share.piece_headers(), parts)) > kMostCutPartsInShare) {
    throw Failure(error(Code::invalid, "one request may name {} pieces, of {} parts", kMostPiecesInShare,
                        kMostCutPartsInShare));
  }
}

}  // namespace farsolve
