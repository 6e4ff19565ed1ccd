#include "store/local/segment.hpp"

#include <cinttypes>
#include <cstdio>
#include <cstring>

#include "core/data_format.hpp"
#include "core/probe.hpp"
#include "core/validation.hpp"
#include "store/coding/checks.hpp"

namespace farsolve::store {
namespace {

struct FramePrefix {
  std::uint64_t checksum;  // of the rest of the frame
  Bytes length;            // of the message
};
constexpr Bytes kPrefixSize = sizeof(FramePrefix);
constexpr Bytes kChecksumSize = sizeof(FramePrefix::checksum);

Bytes header_size(Bytes frame_size, Bytes piece_size) {
  return piece_size >= kLargePiece ? kPageSize : frame_size;
}

bool is_sound_index(const pb::StoreSegmentIndex& index) {
  const auto is_sound_record = [](const auto& record) {
    return record.offset() >= 0 && is_sound(record.piece());
  };
  return index.covered() >= 0 && std::ranges::all_of(index.records(), is_sound_record);
}

// Returns how far the index covers the segment.
Bytes read_index(Disk& disk, const SegmentName& segment, Bytes index_size, std::vector<Record>& records) {
  if (index_size <= 0) return 0;
  const auto bytes = disk.read(segment.index_path(), 0, index_size);
  pb::StoreSegmentIndex index;
  if (!bytes || !unframe(bytes->view(), segment.nonce, index) || !is_sound_index(index)) {
    probe("store.index_damaged");
    return 0;
  }
  for (const auto& record : index.records())
    records.push_back({from_message(record.piece()), record.offset()});
  return index.covered();
}

void scan(Disk& disk, const SegmentName& segment, Bytes start, Bytes size, std::vector<Record>& records) {
  while (start < size) {
    const Buffer page = disk.read(segment.data_path(), start, std::min(kPageSize, size - start)).value();
    pb::StorePiece header;
    const auto frame_size = unframe(page.view(), segment.nonce + start, header);
    if (!frame_size || !is_sound(header)) {
      start += kPageSize;
      continue;
    }
    const Record record{from_message(header), start + header_size(*frame_size, header.size())};
    const Bytes end = record.offset + header.size();
    if (end <= size &&
        is_intact(record.piece.label, disk.read(segment.data_path(), record.offset, header.size()).value())) {
      records.push_back(record);
    } else {
      probe("store.torn_record_skipped");
    }
    start = round_up(end, kPageSize);
  }
}

}  // namespace

std::string frame(const google::protobuf::Message& message, std::uint64_t seed) {
  std::string bytes = std::string(kPrefixSize, '\0') + stamped({});
  message.AppendToString(&bytes);
  FramePrefix prefix{0, Bytes(bytes.size()) - kPrefixSize};
  std::memcpy(bytes.data(), &prefix, kPrefixSize);
  prefix.checksum = checksum(std::string_view(bytes).substr(kChecksumSize), seed);
  std::memcpy(bytes.data(), &prefix, kPrefixSize);
  return bytes;
}

std::optional<Bytes> unframe(std::string_view bytes, std::uint64_t seed, google::protobuf::Message& message) {
  FramePrefix prefix{};
  if (Bytes(bytes.size()) < kPrefixSize) return std::nullopt;
  std::memcpy(&prefix, bytes.data(), kPrefixSize);
  if (prefix.length <= 0 || prefix.length > Bytes(bytes.size()) - kPrefixSize) return std::nullopt;
  const Bytes size = kPrefixSize + prefix.length;
  if (checksum(bytes.substr(kChecksumSize, size - kChecksumSize), seed) != prefix.checksum)
    return std::nullopt;
  const std::string_view body = unstamped(bytes.substr(kPrefixSize, prefix.length), "A record").value();
  if (!parse_bounded(body, message)) return std::nullopt;
  return size;
}

std::optional<SegmentName> SegmentName::parse(const std::string& file) {
  SegmentName name;
  const int fields = std::sscanf(file.c_str(), "%12" SCNd64 "-%16" SCNx64, &name.sequence, &name.nonce);
  return fields == 2 ? std::optional(name) : std::nullopt;
}

std::string SegmentName::data_path() const {
  return fmt::format("{}/{:012}-{:016x}.segment", kStoreFolder, sequence, nonce);
}

std::string SegmentName::index_path() const {
  return fmt::format("{}/{:012}-{:016x}.index", kStoreFolder, sequence, nonce);
}

void Extent::append(const SegmentName& segment, const LoadedPiece& loaded) {
  std::string header = frame(to_message(loaded.piece), segment.nonce + end);
  require(Bytes(header.size()) <= kPageSize, "a record's header fits a page");
  header.resize(header_size(Bytes(header.size()), loaded.bytes.size()));
  const Bytes offset = end + Bytes(header.size());
  end = round_up(offset + loaded.bytes.size(), kPageSize);
  const std::string padding(end - offset - loaded.bytes.size(), '\0');
  for (const Buffer& buffer : {Buffer::copy_of(header), loaded.bytes, Buffer::copy_of(padding)}) {
    if (!buffer.empty()) buffers.push_back(buffer);
  }
  records.push_back({loaded.piece, offset});
}

Status write_index(Disk& disk, const SegmentName& segment, Bytes covered,
                   const std::vector<Record>& records) {
  pb::StoreSegmentIndex index;
  index.set_covered(covered);
  for (const Record& record : records) {
    auto& entry = *index.add_records();
    *entry.mutable_piece() = to_message(record.piece);
    entry.set_offset(record.offset);
  }
  return disk.write(segment.index_path(), 0, {Buffer::copy_of(frame(index, segment.nonce))}, Reuse::soon);
}

Result<SegmentContents> read_segment(Disk& disk, const SegmentName& segment, Bytes size, Bytes index_size) {
  return capture([&] {
    if (size < 0) throw Failure(error(Code::failed, "its size cannot be found out"));
    SegmentContents contents;
    const Bytes covered = read_index(disk, segment, index_size, contents.records);
    std::erase_if(contents.records,
                  [&](const Record& record) { return record.offset + record.piece.label.size > size; });
    contents.index_is_stale = covered != size;
    if (covered < size) {
      probe("store.segment_scanned");
      // After a mere crash the tail may be only in the page cache, and we are about to vouch for it.
      disk.sync(segment.data_path()).value();
      scan(disk, segment, round_up(covered, kPageSize), size, contents.records);
    }
    return contents;
  });
}

}  // namespace farsolve::store
