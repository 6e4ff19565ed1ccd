#include "core/api/matrix_pieces.hpp"

#include <cstring>

#include "core/digest.hpp"
#include "core/digest_lanes.hpp"

namespace farsolve {
namespace {

bool is_between(Index number, Index least, Index most) { return least <= number && number <= most; }

bool lies_in_one_part(const MatrixPiece& piece, const MatrixParts& parts) {
  return is_between(piece.first_row, 0, parts.n - 1) &&
         is_between(piece.rows, 1, parts.first_row(piece.part(parts) + 1) - piece.first_row) &&
         piece.columns.fit(parts.n) && is_between(piece.by_columns, 0, 1);
}

}  // namespace

bool StridedRange::fit(Index n) const {
  constexpr Index kLongestStride = kMaxOrder * kMaxOrder / 2;  // so that nothing overflows
  return is_between(first, 0, n) && is_between(count, 1, n) && run >= 1 &&
         is_between(stride, run, kLongestStride) && (*this)[count - 1] < n;
}

PieceRecord PieceRecord::seal(const MatrixPiece& piece, Buffer bytes) {
  std::memcpy(bytes.data() + kDigestSize, &piece, sizeof piece);
  std::memcpy(bytes.data(), sha256(bytes.view().substr(kDigestSize)).data(), kDigestSize);
  return {piece, std::move(bytes)};
}

void PieceRecord::seal_each(const std::vector<PieceRecord>& records) {
  std::vector<std::string_view> contents;
  for (const PieceRecord& record : records) contents.push_back(record.bytes_.view().substr(kDigestSize));
  for (auto record = records.begin(); const Digest& digest : sha256_of_each(contents))
    std::memcpy(record++->bytes_.data(), digest.data(), kDigestSize);
}

std::vector<PieceRecord> PieceRecord::split(const Buffer& records, const MatrixParts& parts, Form form) {
  std::vector<PieceRecord> found;
  const auto refuse = [&](std::string_view why) {
    throw Failure(error(Code::invalid, "piece {} {}", found.size(), why));
  };
  for (Bytes at = 0; at < records.size(); at += found.back().bytes().size()) {
    MatrixPiece piece;
    if (records.size() - at < kHeaderSize) refuse("is cut short");
    std::memcpy(static_cast<void*>(&piece), records.data() + at + kDigestSize, sizeof piece);
    if (!lies_in_one_part(piece, parts)) refuse("does not lie inside one part of the matrix");
    const Bytes size = form == Form::whole ? size_of(piece, parts.dtype) : kHeaderSize;
    if (records.size() - at < size) refuse("is cut short");
    found.push_back({piece, records.slice(at, size)});
  }
  return found;
}

Buffer PieceRecord::join(const std::vector<PieceRecord>& records) {
  std::vector<Buffer> bytes;
  for (const PieceRecord& record : records) bytes.push_back(record.bytes());
  return concatenate(bytes);
}

std::span<const double> PieceRecord::numbers() const {
  return bytes_.as<const double>().subspan(kHeaderSize / kNumberBytes);
}

bool PieceRecord::is_intact() const { return sha256(bytes_.view().substr(kDigestSize)) == digest(); }

Status check_finite(const MatrixPiece& piece, std::span<const double> numbers, Dtype dtype) {
  const std::optional<Index> bad = first_not_finite(numbers);
  if (!bad) return {};
  const Index entry = *bad / numbers_per_entry(dtype);
  const Index i = piece.by_columns ? entry % piece.rows : entry / piece.columns.count;
  const Index j = piece.by_columns ? entry / piece.rows : entry % piece.columns.count;
  return not_finite("A", numbers[*bad], piece.first_row + i, piece.columns[j]);
}

}  // namespace farsolve
