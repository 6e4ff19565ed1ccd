#include "core/disk/disk_monitor.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>

#include "core/probe.hpp"

namespace farsolve {
namespace {

constexpr char kFolder[] = "health";
constexpr char kFile[] = "health/page";
constexpr std::string_view kControl = "control/";
constexpr Seconds kTestEvery{10};
constexpr Seconds kLeastBetweenTests{1};
// So many failed tests within so long are a dead disk.
constexpr std::size_t kFatalFailures = 3;
constexpr Seconds kFailuresCountFor{60};
constexpr Seconds kComplainEvery{60};

bool is_draft(const std::string& path) { return path.find('.') != std::string::npos; }

// The others speak of one file, of room, or of the process.
bool may_be_the_disks(const Error& problem) {
  return problem.code == Code::corrupt || problem.code == Code::failed;
}

Status test_disk(Disk& disk) {
  if (const Status tried = try_disk(disk); !tried) return tried;
  const Status synced = disk.sync(kFile);
  if (synced) return {};
  std::ignore = disk.remove(kFile);  // or its syncs would fail for ever
  return may_be_the_disks(synced.error()) ? synced : Status();
}

}  // namespace

Status try_disk(Disk& disk) {
  const Status written = disk.write(kFile, 0, {Buffer::copy_of(std::string(kPageSize, 't'))}, Reuse::rarely);
  if (!written && written.error().code != Code::no_space) return written;
  return capture([&] {
    if (written || std::ranges::count(disk.list(kFolder).value(), kPageSize, &Disk::Entry::size) > 0)
      disk.read(kFile, 0, kPageSize).value();
  });
}

void wait_until_disk_works(Disk& disk) {
  for (Instant next_complaint = now();; sleep_for(kLeastBetweenTests)) {
    const Status works = test_disk(disk);
    if (works) return;
    if (now() < next_complaint) continue;
    spdlog::error("This worker stays out of the cluster until its disk works: {}", works.error().message);
    next_complaint = now() + kComplainEvery;
  }
}

void DiskMonitor::learn_control_files() {
  const auto turn = replacing_.acquire();
  const auto files = disk_.list("control");
  if (!files) return;
  for (const Entry& file : files.value()) {
    const std::string path = std::string(kControl) + file.name;
    if (is_draft(path) || file.size <= 0 || control_files_.contains(path)) continue;
    if (const auto bytes = disk_.read(path, 0, file.size)) control_files_[path] = bytes.value();
  }
}

void DiskMonitor::restore_control_files() {
  std::vector<std::string> paths;
  for (const auto& [path, bytes] : control_files_) {
    if (!is_draft(path)) paths.push_back(path);
  }
  for (const std::string& path : paths) {
    const auto is_intact = [&] {
      if (!control_files_.contains(path)) return true;
      const Buffer latest = control_files_.at(path);
      const auto found = disk_.read(path, 0, latest.size());
      return found && found->view() == latest.view();
    };
    if (is_intact()) continue;
    const auto turn = replacing_.acquire();
    if (is_intact()) continue;  // its owner was replacing it
    const std::string draft = path + ".again";
    if (disk_.write(draft, 0, {control_files_.at(path)}, Reuse::soon) && disk_.rename(draft, path)) {
      spdlog::warn("{} was lost or damaged, and has been written again", path);
    } else {
      std::ignore = disk_.remove(draft);
    }
  }
}

Error DiskMonitor::wait_until_dead() {
  learn_control_files();
  for (std::deque<Instant> failures;; sleep_for(kLeastBetweenTests)) {
    erred_.wait_for(kTestEvery, [&] { return suspect_; });
    suspect_ = false;
    Status verdict = test_disk(disk_);
    if (verdict) restore_control_files();
    if (const auto change = std::exchange(failed_change_, {})) verdict = *change;
    if (verdict || verdict.error().code == Code::unavailable) continue;
    suspect_ = true;
    failures.push_back(now());
    while (now() - failures.front() > kFailuresCountFor) failures.pop_front();
    if (failures.size() < kFatalFailures) continue;
    probe("disk.found_dead");
    return verdict.error();
  }
}

template <class T>
Result<T> DiskMonitor::noted(Call call, Result<T> outcome) {
  if (outcome || !may_be_the_disks(outcome.error())) return outcome;
  if (call == Call::change) failed_change_ = outcome.error();
  suspect_ = true;
  erred_.notify();
  return outcome;
}

Status DiskMonitor::write(const std::string& path, Bytes offset, std::vector<Buffer> pieces, Reuse reuse) {
  if (path.starts_with(kControl) && offset == 0 && pieces.size() == 1) control_files_[path] = pieces.front();
  Bytes size = 0;
  for (const Buffer& piece : pieces) size += piece.size();
  const auto timed = gauge_.note(DiskGauge::Call::write, size);
  return noted(Call::change, disk_.write(path, offset, std::move(pieces), reuse));
}

Status DiskMonitor::sync(const std::string& path) {
  const auto timed = gauge_.note(DiskGauge::Call::sync, 0);
  return noted(Call::change, disk_.sync(path));
}

Result<Buffer> DiskMonitor::read(const std::string& path, Bytes offset, Bytes size) {
  const auto timed = gauge_.note(DiskGauge::Call::read, size);
  return noted(Call::read, disk_.read(path, offset, size));
}

Status DiskMonitor::scan(const std::string& path, Bytes offset, Bytes size, Bytes stride,
                         const Scanner& scanner) {
  const auto timed = gauge_.note(DiskGauge::Call::read, size);
  return noted(Call::read, disk_.scan(path, offset, size, stride, scanner));
}

Status DiskMonitor::rename(const std::string& from, const std::string& to) {
  Semaphore::Permit turn;
  if (to.starts_with(kControl)) {
    turn = replacing_.acquire();
    // Even if this call fails, which it may do after the renaming.
    control_files_.erase(to);
    if (const auto moved = control_files_.extract(from)) control_files_[to] = moved.mapped();
  }
  return noted(Call::change, disk_.rename(from, to));
}

Status DiskMonitor::remove(const std::string& path) { return noted(Call::change, disk_.remove(path)); }

Result<std::vector<Disk::Entry>> DiskMonitor::list(const std::string& folder) {
  return noted(Call::read, disk_.list(folder));
}

Result<Buffer> DiskMonitor::spill_area(Bytes size) { return noted(Call::change, disk_.spill_area(size)); }

}  // namespace farsolve
