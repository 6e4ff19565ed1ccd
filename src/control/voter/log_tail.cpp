#include "control/voter/log_tail.hpp"

#include <isa-l/crc.h>

#include <algorithm>
#include <cstring>

#include "control/etcd/sealed_file.hpp"
#include "control/voter/etcd_process.hpp"
#include "core/runtime/fiber.hpp"
#include "core/validation.hpp"
#include "farsolve/etcd_upkeep.pb.h"

namespace farsolve::control {
namespace {

using Record = pb::etcd::LogRecord;

constexpr Index kFilesRead = 2;  // the last may just have been begun

std::string_view part_of(std::string_view bytes, std::size_t offset, std::size_t size) {
  validate(offset + size <= bytes.size(), "etcd's page is whole");
  return bytes.substr(offset, size);
}

template <class Number>
Number number_at(std::string_view bytes, std::size_t offset) {
  Number number;
  std::memcpy(&number, part_of(bytes, offset, sizeof number).data(), sizeof number);
  return number;
}

// Just enough of bbolt's format to look a key up. No call of etcd or etcdctl tells how far a file has got.
class BoltFile {
 public:
  BoltFile(Disk& disk, std::string path) : disk_(disk), path_(std::move(path)) {
    // Commits take turns at the first two pages.
    const std::string first = read(0, kLeastPage);
    page_size_ = number_at<std::uint32_t>(first, 24);
    const std::string second = read(page_size_, kLeastPage);
    const bool is_first = number_at<std::uint64_t>(first, 64) > number_at<std::uint64_t>(second, 64);
    top_bucket_ = part_of(is_first ? first : second, 32, kHeader);
  }

  // Empty if the bucket lacks the key.
  std::string value(std::string_view bucket, std::string_view key) {
    return find(find(top_bucket_, bucket), key);
  }

 private:
  static constexpr std::size_t kHeader = 16, kElement = 16;  // a page's header, and a bucket's
  static constexpr Bytes kLeastPage = 4 * kKiB;
  static constexpr int kMostLevels = 4, kBranch = 1;

  std::string read(std::uint64_t offset, std::uint64_t size) {
    validate(offset < kLargestNumber && size <= kMiB, "etcd's page is within bounds");
    return std::string(disk_.read(path_, Bytes(offset), Bytes(size))->view());
  }

  std::string page(std::uint64_t id) {
    const std::uint64_t overflow = number_at<std::uint32_t>(read(id * page_size_, kHeader), 12);
    return read(id * page_size_, (overflow + 1) * page_size_);
  }

  std::string find(const std::string& bucket, std::string_view key) {
    const auto root = number_at<std::uint64_t>(bucket, 0);
    std::string node = root != 0 ? page(root) : bucket.substr(part_of(bucket, 0, kHeader).size());
    for (int level = 0; level < kMostLevels; ++level) {
      const bool is_branch = number_at<std::uint16_t>(node, 8) == kBranch;
      std::uint64_t child = 0;
      for (std::size_t i = 0; i < number_at<std::uint16_t>(node, 10); ++i) {
        // In a branch: the key's offset and size, and a page. In a leaf: flags, the same, and the value's
        // size.
        const std::size_t at = kHeader + i * kElement;
        const auto field = [&](int index) -> std::size_t {
          return number_at<std::uint32_t>(node, at + 4 * index);
        };
        if (is_branch && part_of(node, at + field(0), field(1)) <= key)
          child = number_at<std::uint64_t>(node, at + 8);
        if (!is_branch && part_of(node, at + field(1), field(2)) == key)
          return std::string(part_of(node, at + field(1) + field(2), field(3)));
      }
      if (child == 0) break;
      node = page(child);
    }
    return {};
  }

  Disk& disk_;
  const std::string path_;
  std::uint64_t page_size_;
  std::string top_bucket_;
};

std::uint32_t crc32c(std::string& bytes, std::uint32_t before) {
  return ~crc32_iscsi(reinterpret_cast<unsigned char*>(bytes.data()), int(bytes.size()), ~before);
}

// A record begins with its length in seven bytes, and that of its padding in an eighth.
void for_each_entry(std::string_view file, const std::function<void(Record::Entry&)>& take) {
  std::uint32_t crc = 0;
  for (std::size_t at = 0; at + 8 <= file.size();) {
    const auto head = number_at<std::uint64_t>(file, at);
    const std::string_view bytes = file.substr(at + 8, head << 8 >> 8);
    Record record;
    if (head == 0 || !record.ParseFromArray(bytes.data(), int(bytes.size()))) return;
    crc = at == 0 && record.type() == Record::CRC ? record.crc() : crc32c(*record.mutable_data(), crc);
    if (crc != record.crc()) return;
    if (Record::Entry entry; record.type() == Record::ENTRY && entry.ParseFromString(record.data()))
      take(entry);
    at += 8 + bytes.size() + (head >> 56 & 7);
  }
}

// The index of the last entry of the log that the database has.
std::uint64_t applied_index(Disk& disk, const std::string& member_folder) {
  const std::string applied =
      BoltFile(disk, member_folder + "/" + kEtcdDatabase).value("meta", "consistent_index");
  return applied.empty() ? 0 : be64toh(number_at<std::uint64_t>(applied, 0));
}

void for_each_put(const Record::Entry& entry, const std::function<void(const pb::etcd::Put&)>& take) {
  constexpr int kPlainPut = 4;  // the field of one by itself, as etcdctl sends it
  Record::Request request;
  if (entry.type() != 0 || !request.ParseFromString(entry.request()) || !request.has_header()) return;
  pb::etcd::Txn transaction;
  validate(transaction.ParseFromString(request.txn()), "etcd logs transactions");
  for (const auto* operations : {&transaction.if_held(), &transaction.otherwise()}) {
    for (const pb::etcd::Operation& operation : *operations) {
      if (operation.has_put()) take(operation.put());
    }
  }
  const auto& others = request.GetReflection()->GetUnknownFields(request);
  for (int i = 0; i < others.field_count(); ++i) {
    pb::etcd::Put put;
    if (others.field(i).number() == kPlainPut && put.ParseFromString(others.field(i).length_delimited()))
      take(put);
  }
}

std::string saved_tail_in(const std::string& member_folder) { return member_folder + "/log-tail"; }

std::optional<std::vector<pb::etcd::Txn>> load_saved_tail(Disk& disk, const std::string& member_folder) {
  const auto bytes = load_sealed(disk, saved_tail_in(member_folder));
  pb::etcd::SavedTail saved;
  // An earlier release may have replayed the log, and left this file behind.
  if (!bytes || !saved.ParseFromString(bytes.value()) ||
      saved.applied_index() != applied_index(disk, member_folder))
    return std::nullopt;
  std::vector<pb::etcd::Txn> tail;
  for (const std::string& each : saved.txns())
    validate(tail.emplace_back().ParseFromString(each), "etcd logs transactions");
  return tail;
}

}  // namespace

std::vector<Disk::Entry> log_files(Disk& disk, const std::string& member_folder) {
  std::vector<Disk::Entry> files = disk.list(member_folder + "/" + kEtcdLog).value();  // their names count up
  std::erase_if(files,
                [](const Disk::Entry& file) { return !file.name.ends_with(".wal") || file.size <= 0; });
  return files;
}

bool for_each_logged_put(Disk& disk, const std::string& member_folder, const std::string& first_file,
                         const std::function<void(const pb::etcd::Put&)>& take) {
  const std::vector<Disk::Entry> files = log_files(disk, member_folder);
  std::optional<std::uint64_t> last;
  bool has_gap = false;
  for (auto file = std::ranges::find(files, first_file, &Disk::Entry::name); file != files.end(); ++file) {
    const Buffer bytes = disk.read(member_folder + "/" + kEtcdLog + "/" + file->name, 0, file->size).value();
    offload(Lane::io, [&] {
      for_each_entry(bytes.view(), [&](Record::Entry& entry) {
        has_gap |= last && entry.index() > *last + 1;
        last = entry.index();
        for_each_put(entry, take);
      });
    });
    if (!last || has_gap) return false;
  }
  return last && *last >= applied_index(disk, member_folder);
}

std::vector<pb::etcd::Txn> log_tail(Disk& disk, const std::string& member_folder) {
  if (const auto saved = load_saved_tail(disk, member_folder)) return *saved;
  const std::string log = member_folder + "/" + kEtcdLog;
  std::vector<Disk::Entry> files = log_files(disk, member_folder);
  if (files.empty()) return {};
  if (std::ssize(files) > kFilesRead) files.erase(files.begin(), files.end() - kFilesRead);

  const std::uint64_t first = 1 + applied_index(disk, member_folder);
  std::vector<Record::Entry> entries;
  for (const Disk::Entry& file : files) {
    // An entry overwrites those from its index on.
    for_each_entry(disk.read(log + "/" + file.name, 0, file.size)->view(), [&](Record::Entry& entry) {
      if (entry.index() < first) return entries.clear();
      if (entry.index() - first > entries.size()) return;
      entries.resize(entry.index() - first);
      entries.push_back(std::move(entry));
    });
  }

  std::vector<pb::etcd::Txn> tail;
  for (const Record::Entry& entry : entries) {
    Record::Request request;
    if (entry.type() != 0 || !request.ParseFromString(entry.request()) || !request.has_header()) continue;
    if (request.has_txn())
      validate(tail.emplace_back().ParseFromString(request.txn()), "etcd logs transactions");
  }
  return tail;
}

void save_log_tail(Disk& disk, const std::string& member_folder) {
  pb::etcd::SavedTail saved;
  saved.set_applied_index(applied_index(disk, member_folder));
  for (const pb::etcd::Txn& each : log_tail(disk, member_folder)) saved.add_txns(each.SerializeAsString());
  if (!saved.txns().empty())
    save_sealed(disk, saved_tail_in(member_folder), saved.SerializeAsString()).value();
}

void remove_log(Disk& disk, const std::string& member_folder) {
  disk.remove(member_folder + "/" + kEtcdLog).value();
  disk.remove(saved_tail_in(member_folder)).value();
}

}  // namespace farsolve::control
