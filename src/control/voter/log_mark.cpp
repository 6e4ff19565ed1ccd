#include "control/voter/log_mark.hpp"

#include <algorithm>
#include <cstring>

#include "control/etcd/sealed_file.hpp"
#include "core/digest.hpp"
#include "core/validation.hpp"

namespace farsolve::control {
namespace {

constexpr char kFile[] = "log-mark";
constexpr Bytes kHeadSize = 8;
constexpr Bytes kStretch = 64 * kKiB;

// A record begins with its length in seven bytes, and that of its padding in an eighth. 0 at the end of the
// log.
Bytes size_of_record(std::string_view head) {
  std::uint64_t word = 0;
  std::memcpy(&word, head.data(), kHeadSize);
  return word == 0 ? 0 : kHeadSize + Bytes(word << 8 >> 8) + Bytes(word >> 56 & 7);
}

}  // namespace

LogMark::LogMark(Disk& disk, std::string folder) : disk_(disk), folder_(std::move(folder)) {
  const auto saved = load_sealed(disk_, kFile);
  if (!saved || !parse_bounded(saved.value(), mark_)) mark_.Clear();
}

// Their names count up.
std::vector<Disk::Entry> LogMark::files() {
  std::vector<Disk::Entry> files = disk_.list(folder_).value();
  std::erase_if(files, [](const Disk::Entry& file) { return !file.name.ends_with(".wal"); });
  return files;
}

bool LogMark::log_is_whole() {
  const std::vector<Disk::Entry> log = files();
  if (log.empty()) return false;
  if (mark_.file() < log.front().name) return true;  // there is no mark, or etcd has retired its file
  const auto record = disk_.read(folder_ + "/" + mark_.file(), mark_.offset(), mark_.size());
  // Any other failure may pass, and etcd will meet it too if it does not.
  if (!record) return record.error().code != Code::not_found && record.error().code != Code::corrupt;
  return checksum(record->view()) == mark_.checksum();
}

// Only a record that another follows is sure to be complete, and only once synced to outlast a power loss.
void LogMark::advance() {
  const std::vector<Disk::Entry> log = files();
  if (log.empty()) return;
  const Disk::Entry& file = log.back();
  const std::string path = folder_ + "/" + file.name;
  const Bytes marked_to = file.name == mark_.file() ? mark_.offset() + mark_.size() : 0;

  Bytes complete = -1, last = -1, stretch_at = 0;
  Buffer stretch;
  for (Bytes next = marked_to; next + kHeadSize <= file.size;) {
    if (next + kHeadSize > stretch_at + stretch.size())
      stretch = disk_.read(path, stretch_at = next, std::min(kStretch, file.size - next)).value();
    const Bytes size = size_of_record(stretch.view().substr(next - stretch_at));
    if (size == 0) break;
    complete = std::exchange(last, next);
    next += size;
  }
  if (complete < 0) return;

  pb::LogMark mark;
  mark.set_file(file.name);
  mark.set_offset(complete);
  mark.set_size(last - complete);
  mark.set_checksum(checksum(disk_.read(path, mark.offset(), mark.size())->view()));
  disk_.sync(path).value();
  save_sealed(disk_, kFile, mark.SerializeAsString()).value();
  mark_ = mark;
}

void LogMark::forget() {
  disk_.remove(kFile).value();
  mark_.Clear();
}

}  // namespace farsolve::control
