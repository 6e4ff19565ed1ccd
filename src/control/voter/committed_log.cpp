#include "control/voter/committed_log.hpp"

#include <isa-l/crc.h>

#include <algorithm>
#include <cstring>

#include "core/digest.hpp"

namespace farsolve::control {
namespace {

using Record = pb::LogRecord;

constexpr Bytes kHeadSize = 8;
constexpr Bytes kStretch = 64 * kKiB;
// Whoever is further behind than this is sent a snapshot by etcd, whatever its own log holds.
constexpr std::size_t kMostEntries = 100'000;
constexpr Index kFilesRead = 2;  // the last may just have been begun

std::uint32_t crc32c(std::string& bytes, std::uint32_t before) {
  return ~crc32_iscsi(reinterpret_cast<unsigned char*>(bytes.data()), int(bytes.size()), ~before);
}

}  // namespace

void CommittedLog::read_on() {
  const auto turn = turn_.acquire();
  std::vector<Disk::Entry> files = disk_.list(folder_).value();  // their names count up
  std::erase_if(files, [](const Disk::Entry& file) { return !file.name.ends_with(".wal"); });
  if (std::ssize(files) > kFilesRead) files.erase(files.begin(), files.end() - kFilesRead);
  if (std::ranges::count(files, read_.file, &Disk::Entry::name) == 0) read_ = Progress();
  for (const Disk::Entry& file : files) {
    if (file.name > read_.file) read_.file = file.name, read_.offset = 0;
    if (file.name == read_.file) read_file(file);
  }
}

// A record begins with its length in seven bytes, and that of its padding in an eighth.
void CommittedLog::read_file(const Disk::Entry& file) {
  Buffer stretch;
  Bytes stretch_at = 0;
  const auto next = [&](Bytes size) {
    if (read_.offset + size > stretch_at + stretch.size()) {
      stretch_at = read_.offset;
      const Bytes wanted = std::min(std::max(size, kStretch), file.size - stretch_at);
      stretch = disk_.read(folder_ + "/" + file.name, stretch_at, wanted).value();
    }
    return stretch.view().substr(read_.offset - stretch_at, size);
  };
  while (read_.offset + kHeadSize <= file.size) {
    std::uint64_t head = 0;
    std::memcpy(&head, next(kHeadSize).data(), kHeadSize);
    const Bytes size = kHeadSize + Bytes(head << 8 >> 8);
    if (head == 0 || size > file.size - read_.offset || !take(next(size).substr(kHeadSize))) return;
    read_.offset += size + Bytes(head >> 56 & 7);
  }
}

bool CommittedLog::take(std::string_view bytes) {
  Record record;
  if (!record.ParseFromArray(bytes.data(), int(bytes.size()))) return false;
  if (record.type() == Record::CRC && read_.offset == 0) {
    if (record.crc() != read_.crc) read_.entries.clear();  // the end of the file before was not read
    read_.crc = record.crc();
  }
  if (crc32c(*record.mutable_data(), read_.crc) != record.crc()) return false;
  if (record.type() == Record::ENTRY) {
    Record::Entry entry;
    if (!entry.ParseFromString(record.data())) return false;
    take_entry(entry);
  } else if (record.type() == Record::STATE) {
    Record::State state;
    if (!state.ParseFromString(record.data())) return false;
    read_.commit = state.commit();
  } else if (record.type() == Record::SNAPSHOT) {
    Record::Snapshot snapshot;
    if (!snapshot.ParseFromString(record.data())) return false;
    // One from the leader takes the place of the log, whose last entries may never have been committed.
    const Entry* const own = find(snapshot.index());
    if (snapshot.index() >= read_.first && (!own || own->term != snapshot.term())) read_.entries.clear();
  }
  read_.crc = record.crc();
  return true;
}

// It overwrites the entries from its index on.
void CommittedLog::take_entry(const Record::Entry& entry) {
  auto& entries = read_.entries;
  if (entry.index() < read_.first || entry.index() > read_.first + entries.size())
    read_.first = entry.index();
  entries.resize(entry.index() - read_.first);
  // Each founder writes the first changes of members for itself.
  entries.push_back({entry.term(), entry.type() == 0 ? checksum(entry.data()) : 0});
  if (entries.size() > kMostEntries) entries.pop_front(), ++read_.first;
}

const CommittedLog::Entry* CommittedLog::find(std::uint64_t index) const {
  const bool is_held = index >= read_.first && index - read_.first < read_.entries.size();
  return is_held ? &read_.entries[index - read_.first] : nullptr;
}

pb::CommittedEntry CommittedLog::nearest_to(std::uint64_t index) const {
  pb::CommittedEntry nearest;
  index = std::min({std::max(index, read_.first), read_.commit, read_.first + read_.entries.size() - 1});
  if (const Entry* const entry = find(index)) {
    nearest.set_index(index);
    nearest.set_term(entry->term);
    nearest.set_checksum(entry->checksum);
  }
  return nearest;
}

// Within one history an index has one entry, and the terms never fall.
bool CommittedLog::contradicts(const pb::CommittedEntry& other) const {
  const pb::CommittedEntry own = nearest_to(other.index());
  if (own.index() == 0 || other.index() == 0) return false;
  if (own.index() == other.index()) return own.term() != other.term() || own.checksum() != other.checksum();
  return own.index() < other.index() ? own.term() > other.term() : own.term() < other.term();
}

void CommittedLog::forget() {
  const auto turn = turn_.acquire();
  read_ = Progress();
}

}  // namespace farsolve::control
