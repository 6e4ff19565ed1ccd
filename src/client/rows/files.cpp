#include "client/rows/files.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <random>

namespace farsolve::client {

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
  if (descriptor_ < 0)
    throw Failure(error(Code::invalid, "cannot read {}: {}", name(), std::strerror(errno)));
  struct stat status = {};
  if (::fstat(descriptor_, &status) != 0 || !S_ISREG(status.st_mode)) {
    ::close(descriptor_);
    throw Failure(error(Code::invalid, "cannot read {}: it is not a regular file", name()));
  }
  size_ = status.st_size;
}

InputFile::~InputFile() { ::close(descriptor_); }

void InputFile::read(Bytes offset, Bytes size, void* out) const {
  const Bytes got = read_fully(descriptor_, offset, size, out);
  if (got < 0) throw Failure(error(Code::invalid, "cannot read {}: {}", name(), std::strerror(errno)));
  if (got < size) refuse(*this, "is truncated at byte {}", offset + got);
}

OutputFile::OutputFile(std::filesystem::path path) : path_(std::move(path)) {
  if (path_.empty() || (exists(path_) && !is_regular_file(path_))) {
    throw Failure(error(Code::invalid, "cannot write '{}': it is not a regular file", path_.string()));
  }
  const auto folder = absolute(path_).parent_path();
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
  check(::rename(named_draft().c_str(), path_.c_str()) == 0);
  draft_has_name_ = false;
}

void OutputFile::check(bool succeeded) const {
  if (succeeded) return;
  throw Failure(error(Code::invalid, "cannot write {}: {}", path_.string(), std::strerror(errno)));
}

}  // namespace farsolve::client
