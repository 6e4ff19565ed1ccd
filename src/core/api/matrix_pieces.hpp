#pragma once

#include <string>
#include <vector>

#include "core/api/parts.hpp"
#include "core/buffer.hpp"

// What a sender uploads when it does not hold whole parts: pieces of them. See docs/http.md.
namespace farsolve {

// `count` rows or columns from `first` on, in runs of `run` that begin `stride` apart. The last run may be
// short.
struct StridedRange {
  Index first = 0, count = 0, run = 1, stride = 1;

  static StridedRange consecutive(Index first, Index count) { return {first, count, count, count}; }
  Index operator[](Index j) const { return first + j / run * stride + j % run; }
  // Whether there are some, each once, and all below n.
  bool fit(Index n) const;
};

// Some columns of consecutive rows of one part. These seven numbers travel as they are.
struct MatrixPiece {
  Index first_row = 0, rows = 0;
  StridedRange columns;
  Index by_columns = 0;  // 1 if its entries come column after column

  static MatrixPiece whole(const MatrixParts& parts, Index part) {
    return {parts.first_row(part), parts.rows(part), StridedRange::consecutive(0, parts.n)};
  }
  Index entries() const { return rows * columns.count; }
  Index part(const MatrixParts& parts) const { return first_row / parts.rows_per_part(); }
};

// A piece's record is the SHA-256 of the rest, the MatrixPiece, and the entries. So it can be checked alone,
// wherever it is found, and the digest tells it from any other.
class PieceRecord {
 public:
  static constexpr Bytes kDigestSize = 32, kHeaderSize = kDigestSize + sizeof(MatrixPiece);
  enum class Form { whole, header_only };

  // Makes a record of `bytes`, whose entries are in place after kHeaderSize.
  static PieceRecord seal(const MatrixPiece& piece, Buffer bytes);
  // Fills in the digests of records that have all the rest.
  static void seal_each(const std::vector<PieceRecord>& records);
  // Of records end to end. Throws Failure unless each lies inside one part. Digests are not checked.
  static std::vector<PieceRecord> split(const Buffer& records, const MatrixParts& parts,
                                        Form form = Form::whole);
  static Buffer join(const std::vector<PieceRecord>& records);
  static Bytes size_of(const MatrixPiece& piece, Dtype dtype) {
    return kHeaderSize + piece.entries() * entry_bytes(dtype);
  }

  const MatrixPiece& piece() const { return piece_; }
  const Buffer& bytes() const { return bytes_; }
  PieceRecord copy_of_header() const {
    return {piece_, Buffer::copy_of(bytes_.view().substr(0, kHeaderSize))};
  }
  std::string_view digest() const { return bytes_.view().substr(0, kDigestSize); }
  std::span<const double> numbers() const;
  bool is_intact() const;

 private:
  PieceRecord(const MatrixPiece& piece, Buffer bytes) : piece_(piece), bytes_(std::move(bytes)) {}

  MatrixPiece piece_;
  Buffer bytes_;
};

// Of the records in one request.
inline constexpr Bytes kMaxPiecesBytes = kMaxPartBytes + kPageSize;

// Fails with the row and column of the first NaN or infinity.
Status check_finite(const MatrixPiece& piece, std::span<const double> numbers, Dtype dtype);

}  // namespace farsolve
