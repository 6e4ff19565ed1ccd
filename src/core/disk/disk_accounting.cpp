#include "core/disk/disk_accounting.hpp"

#include <algorithm>

namespace farsolve {
namespace {

constexpr std::size_t kMostHeld = 256;

bool at_or_under(std::string_view path, std::string_view root) {
  return path.starts_with(root) && (path.size() == root.size() || path[root.size()] == '/');
}

}  // namespace

DiskAccounting::DiskAccounting(const Path& root, Bytes quota) : quota_(quota) {
  if (quota == 0) return;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(root)) {
    if (entry.is_regular_file()) used_ += records_[entry.path()].size = Bytes(entry.file_size());
  }
}

Bytes DiskAccounting::used() const {
  const std::lock_guard lock(mutex_);
  return used_;
}

void DiskAccounting::charge(Bytes size) {
  if (quota_ > 0 && size > quota_ - used_) {
    throw Failure(
        error(Code::no_space, "this node has used its {} MiB of disk; raise disk_mb", quota_ / kMiB));
  }
  used_ += size;
}

void DiskAccounting::grow(const Path& file, Bytes size) {
  const std::lock_guard lock(mutex_);
  const auto found = records_.find(file);
  const Bytes growth = size - (found == records_.end() ? 0 : found->second.size);
  if (growth <= 0) return;
  charge(growth);
  records_[file].size = size;
}

void DiskAccounting::reserve(Bytes size) {
  const std::lock_guard lock(mutex_);
  charge(size);
}

void DiskAccounting::release(Bytes size) {
  const std::lock_guard lock(mutex_);
  used_ -= size;
}

void DiskAccounting::move(const Path& from, const Path& to) {
  let_go(to);
  const std::lock_guard lock(mutex_);
  const auto moved = records_.extract(from);
  used_ -= records_[to].size;
  records_[to] = {moved ? moved.mapped().size : 0};
}

void DiskAccounting::forget(const Path& file_or_folder) {
  let_go(file_or_folder);
  const std::string& root = file_or_folder.native();
  const std::lock_guard lock(mutex_);
  for (auto at = records_.lower_bound(root); at != records_.end() && at->first.starts_with(root);) {
    const auto record = at++;
    if (at_or_under(record->first, root)) used_ -= records_.extract(record).mapped().size;
  }
}

std::shared_ptr<DiskAccounting::Syncs> DiskAccounting::syncs(const Path& file) {
  const std::lock_guard lock(mutex_);
  return records_[file].syncs;
}

void DiskAccounting::add_to_set(const Path& file, const std::string& set) {
  const std::lock_guard lock(mutex_);
  records_[file].set = set;
}

bool DiskAccounting::is_in_a_set(const Path& file) const {
  const std::lock_guard lock(mutex_);
  const auto found = records_.find(file);
  return found != records_.end() && !found->second.set.empty();
}

std::vector<DiskAccounting::Path> DiskAccounting::set_of(const Path& file) const {
  const std::lock_guard lock(mutex_);
  const auto own = records_.find(file);
  std::vector<Path> files;
  for (const auto& [path, record] : records_) {
    if (own != records_.end() && record.set == own->second.set) files.push_back(path);
  }
  return files;
}

void DiskAccounting::hold(const Path& file, std::shared_ptr<PosixFile> open) {
  const std::lock_guard lock(mutex_);
  if (std::ranges::any_of(held_, [&](const auto& held) { return held.first == file.native(); })) return;
  held_.emplace_back(file, std::move(open));
  if (held_.size() > kMostHeld) held_.pop_front();
}

void DiskAccounting::let_go(const Path& file_or_folder) {
  // Closed after the lock is released: the last close of a removed file frees its blocks, which is slow.
  std::vector<std::shared_ptr<PosixFile>> closing;
  const std::lock_guard lock(mutex_);
  for (auto& [path, open] : held_) {
    if (at_or_under(path, file_or_folder.native())) closing.push_back(std::move(open));
  }
  std::erase_if(held_, [](const auto& held) { return held.second == nullptr; });
}

}  // namespace farsolve
