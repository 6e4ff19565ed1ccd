#include "client/formats/scratch.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

namespace farsolve::client {
namespace {

// Not /tmp, which is often in memory.
std::string scratch_folder() {
  const char* chosen = std::getenv("TMPDIR");
  return chosen && *chosen ? chosen : "/var/tmp";
}

}  // namespace

Scratch::Scratch(std::string name, Bytes size) : name_(std::move(name)), size_(size) {
  if (size <= kMostInMemory) {
    memory_ = Buffer::allocate(size);
    return;
  }
  std::string path = scratch_folder() + "/farsolve-XXXXXX";
  descriptor_ = ::mkostemp(path.data(), O_CLOEXEC);
  if (descriptor_ < 0) fail(errno);
  ::unlink(path.c_str());
  // Where the file system can, a lack of room shows now, and not after hours.
  if (::fallocate(descriptor_, 0, 0, size) == 0 || errno == EOPNOTSUPP) return;
  const int cause = errno;
  ::close(descriptor_);
  fail(cause);
}

Scratch::~Scratch() {
  if (descriptor_ >= 0) ::close(descriptor_);
}

void Scratch::read(Bytes offset, Bytes size, void* out) const {
  require(offset >= 0 && size <= size_ - offset, "a read lies within its scratch space");
  if (descriptor_ < 0) {
    std::copy_n(memory_.as<char>().data() + offset, size, static_cast<char*>(out));
  } else if (read_fully(descriptor_, offset, size, out) != size) {
    fail(errno);
  }
}

void Scratch::write(Bytes offset, std::string_view bytes) const {
  if (std::ssize(bytes) > size_ - offset) fail(EFBIG);
  if (descriptor_ < 0) {
    std::ranges::copy(bytes, memory_.as<char>().data() + offset);
  } else if (!write_fully(descriptor_, offset, bytes)) {
    fail(errno);
  }
}

void Scratch::fail(int cause) const {
  throw Failure(error(Code::invalid,
                      "{} needs {:.2f} GB of scratch space in {}: {}; set TMPDIR to a folder with room",
                      name_, double(size_) / 1e9, scratch_folder(), std::strerror(cause)));
}

}  // namespace farsolve::client
