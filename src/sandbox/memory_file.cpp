#include "sandbox/memory_file.hpp"

#include <sys/mman.h>

namespace farsolve::sandbox {

Descriptor writable_file(Bytes size) {
  constexpr unsigned kFlags = MFD_CLOEXEC | MFD_ALLOW_SEALING;
  constexpr unsigned kExecutable = 0x10;  // MFD_EXEC, which Linux knows from 6.3 on
  int number = ::memfd_create("model", kFlags | kExecutable);
  if (number < 0 && errno == EINVAL) number = ::memfd_create("model", kFlags);
  Descriptor file(checked(number, "make a file in memory"));
  checked(::ftruncate(number, size), "make a file in memory");
  checked(::fcntl(number, F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW), "seal a file");
  return file;
}

Descriptor sealed_file(std::string_view bytes) {
  Descriptor file = writable_file(std::ssize(bytes) + 1);
  for (std::size_t done = 0; done < bytes.size();)
    done += checked(::pwrite(file.get(), &bytes[done], bytes.size() - done, done), "fill a file in memory");
  checked(::fcntl(file.get(), F_ADD_SEALS, F_SEAL_WRITE | F_SEAL_SEAL), "seal a file");
  return file;
}

}  // namespace farsolve::sandbox
