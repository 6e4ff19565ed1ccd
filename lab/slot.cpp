#include "lab/slot.hpp"

#include <sys/socket.h>
#include <sys/un.h>

#include "core/error.hpp"

namespace farsolve::lab {

constexpr std::size_t kSlots = 256;

Slot::Slot(const std::filesystem::path& folder)
    : claim_(checked(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "make a socket")) {
  for (std::size_t tried = 0; tried < kSlots; ++tried) {
    number_ = static_cast<int>((hash_value(folder) + tried) % kSlots);
    // A name that starts with a zero byte is the kernel's, not a file, and is shared by all users.
    sockaddr_un name{.sun_family = AF_UNIX};
    fmt::format_to(name.sun_path + 1, "farsolve-slot-{}", number_);
    if (bind(claim_.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) == 0) return;
  }
  throw Failure(error(Code::unavailable, "{} local clusters are up already; stop one", kSlots));
}

}  // namespace farsolve::lab
