#include "core/disk/folder_disk.hpp"

#include <fcntl.h>

#include <algorithm>
#include <chrono>

#include "core/disk/disk_accounting.hpp"
#include "core/probe.hpp"
#include "core/runtime/fiber.hpp"
#include "core/validation.hpp"

namespace farsolve {
namespace {

namespace fs = std::filesystem;

// Less is cheaper to copy than to map, and not worth a place in the cache to keep out.
constexpr Bytes kLargeStretch = kMiB;
// The page cache is sampled so often in a stretch that is to be read, and in the rest of its set.
constexpr Bytes kFineStep = 512 * kKiB, kCoarseStep = 8 * kMiB;
// Beside a read that takes so long, the processor's cache saves nothing, and it is the calls that count.
constexpr std::chrono::milliseconds kSlowRead{250};
constexpr Bytes kReadFromSlowDisk = 8 * kMiB;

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

Bytes cached_of(const std::vector<fs::path>& files) {
  Bytes cached = 0;
  for (const fs::path& file : files) {
    std::ignore = capture([&] {  // it may have been removed
      const PosixFile open(file, O_RDONLY);
      cached += open.map_to_read(0, open.size()).cached(kCoarseStep);
    });
  }
  return cached;
}

}  // namespace

FolderDisk::FolderDisk(const fs::path& root, Bytes quota, std::function<Bytes()> cache_size)
    : root_(throwing_failures([&] { return durable_folder(root); })),
      accounting_(throwing_failures([&] { return std::make_shared<DiskAccounting>(root_, quota); })),
      cache_size_(std::move(cache_size)) {}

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

    make_folders_above(file);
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
  sync_folder(file.parent_path());
  const std::lock_guard lock(folders_mutex_);
  for (fs::path folder = file.parent_path(); folder != root_; folder = folder.parent_path()) {
    if (!durable_folders_.contains(folder))
      sync_folder(folder.parent_path()), durable_folders_.insert(folder);
  }
  syncs->name_is_durable = true;
}

void FolderDisk::make_folders_above(const fs::path& file) {
  if (fs::is_directory(file.parent_path())) return;
  const std::lock_guard lock(folders_mutex_);
  durable_folders_.clear();
  fs::create_directories(file.parent_path());
}

Status FolderDisk::sync(const std::string& path) {
  return on_io_lane([&] {
    const fs::path file = locate(path);
    sync_data(file);
    sync_name(file);
  });
}

void FolderDisk::add_to_set(const std::string& path, const std::string& set) {
  accounting_->add_to_set(locate(path), set);
}

// The kernel evicts what was used longest ago, and in a repeated scan that is what comes next.
FolderDisk::Way FolderDisk::way_to_read(const PosixFile& open, const fs::path& file, Bytes offset,
                                        Bytes size) const {
  if (size < kLargeStretch || offset % kPageSize != 0 || !accounting_->is_in_a_set(file)) return Way::copied;
  const Bytes missing = size - open.map_to_read(offset, size).cached(kFineStep);
  if (missing == 0) return Way::mapped;
  if (cached_of(accounting_->set_of(file)) + missing <= cache_size_())
    return 2 * missing <= size ? Way::mapped : Way::copied;
  probe("disk.read_past_the_cache");
  return Way::past_the_cache;
}

Result<Buffer> FolderDisk::read(const std::string& path, Bytes offset, Bytes size) {
  return on_io_lane([&] {
    const fs::path file = locate(path);
    PosixFile open(file, O_RDONLY);
    return way_to_read(open, file, offset, size) == Way::past_the_cache ? open.read_pages(offset, size)
                                                                        : open.read(offset, size);
  });
}

Status FolderDisk::scan(const std::string& path, Bytes offset, Bytes size, Bytes stride,
                        const Scanner& scanner) {
  return on_io_lane([&] {
    const fs::path file = locate(path);
    PosixFile open(file, O_RDONLY);
    const auto show = [&](const Buffer& bytes) {
      for (Bytes done = 0; done < size; done += stride)
        scanner(done, bytes.slice(done, std::min(stride, size - done)));
    };
    const Way way = way_to_read(open, file, offset, size);
    if (way == Way::past_the_cache) return show(open.read_pages(offset, size));
    if (way == Way::mapped && maps_) {
      if (!open.map_to_read(offset, size).show(show)) throw_file_error(EIO, "read", file);
      return;
    }
    if (way == Way::copied) open.read_ahead(offset, size);
    scan_copies(open, offset, size, stride, scanner);
  });
}

void FolderDisk::scan_copies(PosixFile& file, Bytes offset, Bytes size, Bytes stride,
                             const Scanner& scanner) {
  Buffer memory;
  for (Bytes done = 0; done < size;) {
    const Bytes length =
        std::min(last_read_was_slow_ ? round_up(kReadFromSlowDisk, stride) : stride, size - done);
    if (memory.size() < length) memory = Buffer::allocate(length);
    const auto began = std::chrono::steady_clock::now();
    file.read_into(offset + done, memory.slice(0, length));
    last_read_was_slow_ = std::chrono::steady_clock::now() - began > kSlowRead;
    for (Bytes at = 0; at < length; at += stride)
      scanner(done + at, memory.slice(at, std::min(stride, length - at)));
    done += length;
  }
}

Status FolderDisk::read_ahead(const std::string& path, Bytes offset, Bytes size) {
  bool is_wanted = false;
  const Status seen = on_io_lane([&] {
    const fs::path file = locate(path);
    is_wanted = way_to_read(PosixFile(file, O_RDONLY), file, offset, size) != Way::past_the_cache;
  });
  return is_wanted ? scan(path, offset, size, kMiB, [](Bytes, const Buffer&) {}) : seen;
}

Status FolderDisk::rename(const std::string& from, const std::string& to) {
  return on_io_lane([&] {
    const fs::path source = locate(from), target = locate(to);
    sync_data(source);
    make_folders_above(target);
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
