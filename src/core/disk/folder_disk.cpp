#include "core/disk/folder_disk.hpp"

#include <fcntl.h>

#include <algorithm>

#include "core/disk/disk_accounting.hpp"
#include "core/probe.hpp"
#include "core/runtime/fiber.hpp"
#include "core/validation.hpp"

namespace farsolve {
namespace {

namespace fs = std::filesystem;

template <class Action>
auto throwing_failures(Action action) {
  try {
    return action();
  } catch (const fs::filesystem_error& problem) {
    throw_file_error(problem.code().value(), "use", problem.path1());
  }
}

template <class Action>
auto on_io_lane(Action action) {
  std::optional<Result<decltype(action())>> outcome;
  offload(Lane::io, [&] { outcome.emplace(capture([&] { return throwing_failures(action); })); });
  return std::move(*outcome);
}

void sync_folder(const fs::path& folder) { PosixFile(folder, O_RDONLY | O_DIRECTORY).sync_entries(); }

fs::path durable_folder(const fs::path& path) {
  fs::create_directories(path);
  const fs::path folder = fs::canonical(path);
  // An earlier process may have made these and died before syncing them. Those that we may not open
  // are not ours.
  for (fs::path above = folder; above.has_relative_path();) {
    if (!capture([&] { sync_folder(above = above.parent_path()); })) break;
  }
  return folder;
}

}  // namespace

FolderDisk::FolderDisk(const fs::path& root, Bytes quota)
    : root_(throwing_failures([&] { return durable_folder(root); })),
      accounting_(throwing_failures([&] { return std::make_shared<DiskAccounting>(root_, quota); })) {}

FolderDisk::~FolderDisk() = default;

fs::path FolderDisk::locate(const std::string& path) const {
  fs::path located = root_;
  for (const fs::path& step : fs::path(path)) {
    if (step == ".." || step.is_absolute() || path.find('\0') != std::string::npos) {
      throw Failure(error(Code::invalid, "'{}' is outside the data folder", path));
    }
    if (!step.empty() && step != ".") located /= step;
  }
  return located;
}

Status FolderDisk::write(const std::string& path, Bytes offset, std::vector<Buffer> pieces, Reuse reuse) {
  return on_io_lane([&] {
    const fs::path file = locate(path);
    const bool whole_pages = reuse == Reuse::rarely && offset % kPageSize == 0;
    Bytes size = 0;
    for (const Buffer& piece : pieces) size += piece.size();
    if (size > 0) accounting_->grow(file, offset + (whole_pages ? round_up(size, kPageSize) : size));

    fs::create_directories(file.parent_path());
    const auto open = std::make_shared<PosixFile>(file, O_WRONLY | O_CREAT);
    if (open->size() == 0) accounting_->syncs(file)->name_is_durable = false;
    whole_pages ? open->write_pages(offset, pieces) : open->write(offset, pieces);
    accounting_->hold(file, open);
  });
}

void FolderDisk::sync_data(const fs::path& file) {
  PosixFile open(file, O_WRONLY);
  accounting_->let_go(file);
  const auto syncs = accounting_->syncs(file);
  const std::lock_guard turn(syncs->turn);
  if (!syncs->failure) {
    const Status status = capture([&] { open.sync_data(); });
    if (status) return;
    probe("disk.sync_failed");
    syncs->failure = status.error();
  }
  throw Failure(*syncs->failure);
}

void FolderDisk::sync_name(const fs::path& file) {
  const auto syncs = accounting_->syncs(file);
  if (syncs->name_is_durable) return;
  for (fs::path folder = file; folder != root_;) sync_folder(folder = folder.parent_path());
  syncs->name_is_durable = true;
}

Status FolderDisk::sync(const std::string& path) {
  return on_io_lane([&] {
    const fs::path file = locate(path);
    sync_data(file);
    sync_name(file);
  });
}

Result<Buffer> FolderDisk::read(const std::string& path, Bytes offset, Bytes size) {
  return on_io_lane([&] { return PosixFile(locate(path), O_RDONLY).read(offset, size); });
}

Status FolderDisk::scan(const std::string& path, Bytes offset, Bytes size, Bytes stride,
                        const Scanner& scanner) {
  return on_io_lane([&] {
    const PosixFile file(locate(path), O_RDONLY);
    file.read_ahead(offset, size);
    const Buffer memory = Buffer::allocate(std::min(size, stride));
    for (Bytes done = 0; done < size; done += stride) {
      const Buffer stretch = memory.slice(0, std::min(stride, size - done));
      file.read_into(offset + done, stretch);
      scanner(done, stretch);
    }
  });
}

Status FolderDisk::rename(const std::string& from, const std::string& to) {
  return on_io_lane([&] {
    const fs::path source = locate(from), target = locate(to);
    sync_data(source);
    fs::create_directories(target.parent_path());
    fs::rename(source, target);
    accounting_->move(source, target);
    sync_name(target);
    if (source.parent_path() != target.parent_path()) sync_folder(source.parent_path());
  });
}

Status FolderDisk::remove(const std::string& path) {
  return on_io_lane([&] {
    const fs::path target = locate(path);
    if (target == root_) throw Failure(error(Code::invalid, "the data folder itself cannot be removed"));
    std::error_code problem;
    // Another call may be removing some of the same files.
    do {
      fs::remove_all(target, problem);
    } while (problem == std::errc::no_such_file_or_directory && fs::exists(target));
    if (problem && fs::exists(target)) throw_file_error(problem.value(), "remove", target);
    accounting_->forget(target);
    const Status synced = capture([&] { sync_folder(target.parent_path()); });
    if (!synced && synced.error().code != Code::not_found) synced.value();
  });
}

Result<std::vector<Disk::Entry>> FolderDisk::list(const std::string& folder) {
  return on_io_lane([&] {
    std::vector<Entry> entries;
    std::error_code problem;
    fs::directory_iterator children(locate(folder), problem);
    if (problem == std::errc::no_such_file_or_directory || problem == std::errc::not_a_directory)
      return entries;
    if (problem) throw_file_error(problem.value(), "list", locate(folder));
    for (const fs::directory_entry& child : children) {
      const Bytes size = child.is_directory(problem) ? 0 : Bytes(child.file_size(problem));
      if (problem == std::errc::no_such_file_or_directory) continue;  // removed meanwhile
      entries.push_back({child.path().filename(), problem ? -1 : size});
    }
    std::ranges::sort(entries, {}, &Entry::name);
    return entries;
  });
}

Disk::Space FolderDisk::space() {
  std::error_code problem;
  const fs::space_info system = fs::space(root_, problem);
  if (problem) return {0, 0};
  // Some virtual file systems claim exabytes.
  const auto bounded = [](std::uintmax_t size) {
    return Bytes(std::min<std::uintmax_t>(size, kLargestNumber));
  };
  const Space whole{bounded(system.capacity), bounded(system.available)};
  const Bytes quota = accounting_->quota();
  if (quota == 0) return whole;
  return {std::min(quota, whole.total), std::clamp<Bytes>(quota - accounting_->used(), 0, whole.free)};
}

Result<Buffer> FolderDisk::spill_area(Bytes size) {
  if (size == 0) return Buffer();
  const fs::path file = root_ / fmt::format("spill.{:x}", this_runtime().random());
  return on_io_lane([&] {
    accounting_->reserve(size);
    const std::shared_ptr<void> reservation(
        nullptr, [accounting = accounting_, size](void*) { accounting->release(size); });
    PosixFile open(file, O_RDWR | O_CREAT | O_EXCL);
    fs::remove(file);
    const auto owner =
        std::make_shared<std::pair<std::shared_ptr<void>, Buffer>>(reservation, open.map(size));
    return Buffer({owner, owner->second.data()}, size);
  });
}

}  // namespace farsolve
