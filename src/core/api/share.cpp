#include "core/api/share.hpp"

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
  // Not by the JSON library, which ends the process if it lacks memory. A run's name needs no escaping.
  const std::string head =
      fmt::format(R"({{"run":"{}","n":{},"dtype":"{}")", run, parts.n, name_of(parts.dtype));
  std::vector<std::vector<std::string>> batches(1);
  Index cut_parts = 0;  // in the last
  for (const auto& [part, headers] : pieces_by_part(piece_headers, parts)) {
    ++cut_parts;
    for (const PieceRecord& header : headers) {
      if (std::ssize(batches.back()) == kMostPiecesInShare || cut_parts > kMostCutPartsInShare)
        batches.emplace_back(), cut_parts = 1;
      batches.back().push_back(fmt::format(R"("{}")", to_hex(header.bytes().view())));
    }
  }
  std::vector<Index> numbers;
  std::string digests;
  for (const auto& [part, digest] : whole) numbers.push_back(part), digests += from_hex(digest).value();
  std::string of_whole =
      fmt::format(R"(,"parts":[{}],"sha256":"{}")", fmt::join(numbers, ","), to_hex(sha256(digests)));
  std::vector<std::string> bodies;
  for (const auto& batch : batches)
    bodies.push_back(fmt::format(R"({}{},"piece_headers":[{}]}})", head, std::exchange(of_whole, {}),
                                 fmt::join(batch, ",")));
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
