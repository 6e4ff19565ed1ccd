// Preloaded into a worker, makes its disk refuse every write with EIO for as long as the file $FAIL_WHILE
// exists.
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>

namespace {

bool fails() {
  if (access(std::getenv("FAIL_WHILE"), F_OK) != 0) return false;
  errno = EIO;
  return true;
}

}  // namespace

extern "C" ssize_t pwrite(int file, const void* buffer, size_t size, off_t offset) {
  return fails() ? -1 : syscall(SYS_pwrite64, file, buffer, size, offset);
}

extern "C" int posix_fallocate(int file, off_t offset, off_t size) {
  return fails() || syscall(SYS_fallocate, file, 0, offset, size) != 0 ? errno : 0;
}
