#include "core/disk/posix_file.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "core/probe.hpp"
#include "core/runtime/hang_detector.hpp"

namespace farsolve {
namespace {

constexpr Bytes kBounceSize = 2 * kMiB;
constexpr Bytes kWorthItsOwnWrite = 256 * kKiB;

Code code_for(int number) {
  if (number == ENOENT || number == ENOTDIR) return Code::not_found;
  if (number == ENOSPC || number == EDQUOT || number == EFBIG) return Code::no_space;
  if (number == EIO || number == EBADMSG || number == EUCLEAN) return Code::corrupt;
  if (number == EMFILE || number == ENFILE || number == ENOMEM) return Code::unavailable;
  return Code::failed;
}

bool starts_on_a_page(std::string_view bytes) {
  return reinterpret_cast<Bytes>(bytes.data()) % kPageSize == 0;
}

}  // namespace

void throw_file_error(int number, std::string_view action, const std::filesystem::path& path) {
  throw Failure(error(code_for(number), "could not {} {}: {}", action, path.string(),
                      std::generic_category().message(number)));
}

PosixFile::PosixFile(std::filesystem::path path, int flags)
    : path_(std::move(path)), descriptor_(open(path_.c_str(), flags | O_CLOEXEC, 0600)) {
  if (descriptor_ < 0) throw_file_error(errno, "open", path_);
}

PosixFile::~PosixFile() { close(descriptor_); }

Bytes PosixFile::size() const {
  struct stat status;
  if (fstat(descriptor_, &status) != 0) throw_file_error(errno, "examine", path_);
  return status.st_size;
}

Failure PosixFile::too_short() const {
  return Failure(error(Code::corrupt, "{} is too short", path_.string()));
}

void PosixFile::check_holds(Bytes offset, Bytes size) const {
  if (offset < 0 || size < 0 || offset > this->size() - size) throw too_short();
}

Buffer PosixFile::read(Bytes offset, Bytes size) const {
  check_holds(offset, size);
  const Buffer bytes = Buffer::allocate(size);
  read_into(offset, bytes);
  return bytes;
}

void PosixFile::read_into(Bytes offset, const Buffer& bytes) const {
  for (Bytes done = 0; done < bytes.size();) {
    const Bytes count =
        TEMP_FAILURE_RETRY(pread(descriptor_, bytes.data() + done, bytes.size() - done, offset + done));
    if (count < 0) throw_file_error(errno, "read", path_);
    if (count == 0) throw too_short();
    done += count;
    HangDetector::note_progress();
  }
}

Buffer PosixFile::read_pages(Bytes offset, Bytes size) {
  check_holds(offset, size);
  const Buffer pages = Buffer::allocate(round_up(size, kPageSize));
  set_direct(true);
  const Bytes count = TEMP_FAILURE_RETRY(pread(descriptor_, pages.data(), pages.size(), offset));
  if (count < 0 && errno != EINVAL) throw_file_error(errno, "read", path_);
  if (count < 0) probe("disk.direct_read_refused");
  HangDetector::note_progress();
  set_direct(false);
  const Bytes done = std::clamp<Bytes>(count, 0, size);
  read_into(offset + done, pages.slice(done, size - done));
  return pages.slice(0, size);
}

MappedStretch PosixFile::map_to_read(Bytes offset, Bytes size) const {
  check_holds(offset, size);
  return {descriptor_, offset, size};
}

void PosixFile::read_ahead(Bytes offset, Bytes size) const {
  posix_fadvise(descriptor_, offset, size, POSIX_FADV_WILLNEED);
}

void PosixFile::write(Bytes offset, const std::vector<Buffer>& pieces) {
  for (const Buffer& piece : pieces) {
    // A hint, which spares the file system an account of each page.
    if (piece.size() >= kMiB) fallocate(descriptor_, FALLOC_FL_KEEP_SIZE, offset, piece.size());
    write_all(offset, piece.view());
    offset += piece.size();
  }
}

void PosixFile::write_pages(Bytes offset, const std::vector<Buffer>& pieces) {
  set_direct(true);
  const Buffer bounce = Buffer::allocate(kBounceSize);
  Bytes staged = 0;
  const auto append = [&](std::string_view pages) {
    write_all(offset, pages);
    offset += std::ssize(pages);
  };
  const auto flush = [&] { append(bounce.view().substr(0, std::exchange(staged, 0))); };

  for (const Buffer& piece : pieces) {
    std::string_view rest = piece.view();
    if (staged % kPageSize == 0 && starts_on_a_page(rest) && piece.size() >= kWorthItsOwnWrite) {
      const Bytes whole_pages = piece.size() / kPageSize * kPageSize;
      flush();
      append(rest.substr(0, whole_pages));
      rest.remove_prefix(whole_pages);
    }
    while (!rest.empty()) {
      const Bytes count = rest.copy(bounce.as<char>().data() + staged, kBounceSize - staged);
      rest.remove_prefix(count);
      staged += count;
      if (staged == kBounceSize) flush();
    }
  }
  std::memset(bounce.data() + staged, 0, round_up(staged, kPageSize) - staged);
  staged = round_up(staged, kPageSize);
  flush();
}

void PosixFile::write_all(Bytes offset, std::string_view bytes) {
  while (!bytes.empty()) {
    const Bytes count = TEMP_FAILURE_RETRY(pwrite(descriptor_, bytes.data(), bytes.size(), offset));
    if (count < 0 && errno == EINVAL && direct_) {
      probe("disk.direct_write_refused");
      set_direct(false);
      continue;
    }
    if (count < 0) throw_file_error(errno, "write", path_);
    bytes.remove_prefix(count);
    offset += count;
    HangDetector::note_progress();
  }
}

void PosixFile::set_direct(bool direct) {
  direct_ = fcntl(descriptor_, F_SETFL, direct ? O_DIRECT : 0) == 0 && direct;
}

void PosixFile::sync_data() {
  if (fdatasync(descriptor_) != 0) throw_file_error(errno, "sync", path_);
}

void PosixFile::sync_entries() {
  if (fsync(descriptor_) != 0) throw_file_error(errno, "sync", path_);
}

Buffer PosixFile::map(Bytes size) {
  if (const int number = posix_fallocate(descriptor_, 0, size)) throw_file_error(number, "reserve", path_);
  void* start = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor_, 0);
  if (start == MAP_FAILED) throw_file_error(errno, "map", path_);
  return {{static_cast<std::byte*>(start), [size](std::byte* bytes) { munmap(bytes, size); }}, size};
}

}  // namespace farsolve
