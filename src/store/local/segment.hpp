#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/disk/disk.hpp"
#include "store/coding/piece.hpp"

// The store's files. A segment is an append-only row of records, each starting on a page:
//
//   | frame: checksum, length, stamp, StorePiece | the piece's bytes | zeros up to the next page |
//
// Beside it lies an index, one frame that lists the records so that opening need not read them. The
// index is never fsynced: whatever it fails to cover is scanned.
namespace farsolve::store {

inline constexpr char kStoreFolder[] = "store";
// Such pieces start on a page of their own, which lets the disk move them without a copy. Part of the format.
inline constexpr Bytes kLargePiece = kMiB;

std::string frame(const google::protobuf::Message& message, std::uint64_t seed);
// The size of the frame at the start of `bytes`, if there is a sound one. Throws Failure if it is too new.
std::optional<Bytes> unframe(std::string_view bytes, std::uint64_t seed, google::protobuf::Message& message);

struct SegmentName {
  Index sequence = 0;       // orders a worker's segments by age, without a clock
  std::uint64_t nonce = 0;  // seeds the frames' checksums, so that no piece's bytes can pass for a record

  static std::optional<SegmentName> parse(const std::string& file);
  std::string data_path() const;
  std::string index_path() const;
  auto operator<=>(const SegmentName&) const = default;
};

struct Record {
  Piece piece;
  Bytes offset = 0;  // of the piece's bytes
};

// Records laid out for one write.
struct Extent {
  Bytes end = 0;
  std::vector<Buffer> buffers;
  std::vector<Record> records;

  void append(const SegmentName& segment, const LoadedPiece& loaded);
};

Status write_index(Disk& disk, const SegmentName& segment, Bytes covered, const std::vector<Record>& records);

struct SegmentContents {
  std::vector<Record> records;  // all durable
  bool index_is_stale = false;
};

// Skips torn and damaged records. Fails only if the disk does, or the format is too new.
Result<SegmentContents> read_segment(Disk& disk, const SegmentName& segment, Bytes size, Bytes index_size);

}  // namespace farsolve::store
