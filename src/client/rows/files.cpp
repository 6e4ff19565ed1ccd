#include "client/rows/files.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <random>
#include <thread>

namespace farsolve::client {
namespace {

constexpr int kMostLinks = 40;
// A file's times move in steps: of the kernel's tick, or where they have no fractions, of a second.
constexpr Seconds kFineStep{0.05}, kCoarseStep{2};
// After a shorter read, the next ones may need the same pages.
constexpr Bytes kLongRead = 256 * kKiB;
// Linux may cut a longer hint short.
constexpr Bytes kReadAhead = 128 * kKiB;

FileStamp stamp_of(const struct stat& status) {
  return {std::int64_t(status.st_dev), std::int64_t(status.st_ino), status.st_size,
          status.st_mtim.tv_sec,       status.st_mtim.tv_nsec,      status.st_ctim.tv_sec,
          status.st_ctim.tv_nsec};
}

// The last may lead to a file that does not exist yet.
std::filesystem::path following_links(std::filesystem::path path) {
  for (int links = 0; links < kMostLinks && is_symlink(path); ++links)
    path = path.parent_path() / read_symlink(path);
  return path;
}

}  // namespace

FileStamp stamp_of(int descriptor) {
  struct stat status = {};
  return ::fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode) ? stamp_of(status) : FileStamp{};
}

void refuse_as_changed(const std::string& name) {
  throw Failure(error(Code::invalid,
                      "{} changed while it was read; repeat the command once nothing writes to it", name));
}

Bytes read_fully(int descriptor, Bytes offset, Bytes size, void* out) {
  Bytes done = 0;
  for (Bytes got = 1; got > 0 && done < size; done += got) {
    got = ::pread(descriptor, static_cast<char*>(out) + done, size - done, offset + done);
    if (got < 0) return -1;
  }
  return done;
}

bool write_fully(int descriptor, Bytes offset, std::string_view bytes) {
  while (!bytes.empty()) {
    const Bytes written = ::pwrite(descriptor, bytes.data(), bytes.size(), offset);
    if (written <= 0) return false;
    offset += written;
    bytes.remove_prefix(written);
  }
  return true;
}

InputFile::InputFile(std::filesystem::path path)
    : path_(std::move(path)), descriptor_(::open(path_.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK)) {
  constexpr std::string_view kOfPipes =
      "a pipe gives its numbers only once; save them to a file, or send A's rows with `farsolve upload`";
  if (descriptor_ < 0)
    throw Failure(
        error(Code::invalid, "cannot read {}: {}", name(), path_ == "-" ? kOfPipes : std::strerror(errno)));
  struct stat status = {};
  if (::fstat(descriptor_, &status) != 0 || !S_ISREG(status.st_mode)) {
    ::close(descriptor_);
    throw Failure(error(Code::invalid, "cannot read {}: it is not a regular file{}{}", name(),
                        S_ISFIFO(status.st_mode) ? ", and " : "", S_ISFIFO(status.st_mode) ? kOfPipes : ""));
  }
  size_ = status.st_size;
  stamp_ = stamp_of(status);
  passes_through_ = size_ / ::sysconf(_SC_PAGESIZE) > ::sysconf(_SC_PHYS_PAGES);
}

InputFile::~InputFile() { ::close(descriptor_); }

void InputFile::read(Bytes offset, Bytes size, void* out) const {
  const Bytes got = read_fully(descriptor_, offset, size, out);
  if (got < 0) throw Failure(error(Code::invalid, "cannot read {}: {}", name(), std::strerror(errno)));
  if (got < size) refuse(*this, "is truncated at byte {}", offset + got);
  if (passes_through_ && size >= kLongRead) ::posix_fadvise(descriptor_, offset, size, POSIX_FADV_DONTNEED);
}

void InputFile::expect(Bytes offset, Bytes size) const {
  for (Bytes done = 0; done < size; done += kReadAhead)
    ::posix_fadvise(descriptor_, offset + done, std::min(kReadAhead, size - done), POSIX_FADV_WILLNEED);
}

bool InputFile::has_changed() const {
  struct stat named = {};
  return stamp_of(descriptor_) != stamp_ || ::stat(path_.c_str(), &named) != 0 || stamp_of(named) != stamp_;
}

// On these file systems, the first write through a new mapping sets the times, as any other write does.
bool InputFile::times_tell_all() const {
  constexpr std::array<std::uint32_t, 3> kLocal = {EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC};
  struct statfs disk = {};
  if (::fstatfs(descriptor_, &disk) != 0 || std::ranges::count(kLocal, std::uint32_t(disk.f_type)) == 0)
    return false;
  return until_times_move() == Seconds(0) && has_no_writer();
}

// A mapped page that has been written back is write-protected again, and the next fault sets the times.
void InputFile::make_mapped_writes_show() const {
  if (has_no_writer()) return;
  std::this_thread::sleep_for(until_times_move());
  std::ignore = ::fdatasync(descriptor_);
}

Seconds InputFile::until_times_move() const {
  const auto [seconds, nanoseconds] = std::pair(stamp_[5], stamp_[6]);
  const Seconds age = std::chrono::system_clock::now().time_since_epoch() - std::chrono::seconds(seconds) -
                      std::chrono::nanoseconds(nanoseconds);
  const Seconds step = nanoseconds == 0 ? kCoarseStep : kFineStep;
  return std::clamp(step - age, Seconds(0), step);
}

bool InputFile::has_no_writer() const {
  // The kernel grants a lease only if there is no writer. One that comes meanwhile raises a signal, and this
  // one is ignored by default.
  return ::fcntl(descriptor_, F_SETSIG, SIGURG) == 0 && ::fcntl(descriptor_, F_SETLEASE, F_RDLCK) == 0 &&
         ::fcntl(descriptor_, F_SETLEASE, F_UNLCK) == 0;
}

OutputFile::OutputFile(std::filesystem::path path, CheckReplaceable check_replaceable)
    : path_(std::move(path)), check_replaceable_(std::move(check_replaceable)) {
  open_replaceable(kMostLooks);
  target_ = following_links(absolute(path_));
  const auto folder = target_.parent_path();
  draft_ = folder / fmt::format(".farsolve-{:08x}.part", std::random_device()());
  // A file without a name leaves nothing behind if we are killed, but not every file system has them.
  descriptor_ = ::open(folder.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0666);
  if (descriptor_ >= 0) return;
  descriptor_ = ::open(draft_.c_str(), O_CREAT | O_EXCL | O_WRONLY | O_CLOEXEC, 0666);
  check(descriptor_ >= 0);
  draft_has_name_ = true;
}

OutputFile::~OutputFile() {
  ::close(descriptor_);
  if (draft_has_name_) ::unlink(draft_.c_str());
}

void OutputFile::write(Bytes offset, std::string_view bytes) const {
  check(write_fully(descriptor_, offset, bytes));
}

std::filesystem::path OutputFile::named_draft() {
  if (!draft_has_name_) {
    const auto handle = fmt::format("/proc/self/fd/{}", descriptor_);
    check(::linkat(AT_FDCWD, handle.c_str(), AT_FDCWD, draft_.c_str(), AT_SYMLINK_FOLLOW) == 0);
    draft_has_name_ = true;
  }
  return draft_;
}

void OutputFile::publish() {
  check(::fdatasync(descriptor_) == 0);
  for (int tries = 0; tries < kMostLooks; ++tries) {
    if (take_name()) return;
  }
  throw Failure(error(Code::invalid, "cannot write {}: another program keeps changing it", name()));
}

// Returns nothing if the name is free. The kernel follows the links here, and refuses those that it
// distrusts.
std::unique_ptr<InputFile> OutputFile::open_replaceable(int looks_left) const {
  struct stat status = {};
  if (!path_.empty() && ::stat(path_.c_str(), &status) != 0) return check(errno == ENOENT), nullptr;
  if (!S_ISREG(status.st_mode))
    throw Failure(error(Code::invalid, "cannot write '{}': it is not a regular file", name()));
  auto present = std::make_unique<InputFile>(path_);
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) {
    if (stamp_of(stream) == stamp_of(status))
      refuse(*present, "gets what this command prints; choose another name");
  }
  const Status replaceable = capture([&] { check_replaceable_(*present); });
  // Another command may just have replaced it, which the HDF5 library takes for an error.
  if (!replaceable && present->has_changed() && looks_left > 1)
    return present.reset(), open_replaceable(looks_left - 1);
  replaceable.value();
  return present;
}

// Returns false if what has the name has changed since it was looked at.
bool OutputFile::take_name() {
  const auto present = open_replaceable(kMostLooks);
  if (following_links(absolute(path_)) != target_)
    throw Failure(error(Code::invalid, "cannot write {}: a link of that name has changed", name()));
  if (before_naming_) before_naming_();
  const std::filesystem::path draft = named_draft();
  if (present) {
    if (present->has_changed()) return false;
    check(::rename(draft.c_str(), target_.c_str()) == 0);
  } else if (::renameat2(AT_FDCWD, draft.c_str(), AT_FDCWD, target_.c_str(), RENAME_NOREPLACE) != 0) {
    // Some file systems cannot do that, but have hard links. Some have neither.
    if (errno != EEXIST && ::link(draft.c_str(), target_.c_str()) == 0) return true;
    if (errno == EEXIST) return false;
    check(::rename(draft.c_str(), target_.c_str()) == 0);
  }
  draft_has_name_ = false;
  return true;
}

void OutputFile::check(bool succeeded) const {
  if (succeeded) return;
  throw Failure(error(Code::invalid, "cannot write {}: {}", path_.string(), std::strerror(errno)));
}

}  // namespace farsolve::client
