#pragma once

#include "lab/descriptor.hpp"

namespace farsolve::lab {

// While it lives, this thread is in another network namespace, as are the sockets and processes it makes.
class Visit {
 public:
  explicit Visit(const Descriptor& network_namespace);
  Visit(const Visit&) = delete;
  ~Visit();

 private:
  Descriptor home_;
};

// The namespace has no name, so the kernel removes it with its last user and a crash leaves nothing behind.
Descriptor new_network_namespace();

// Runs lines of `ip` commands in this thread's namespace.
void ip(const std::string& commands);

// Moves this process into a namespace for good, with a /sys that shows the devices there.
void move_into(const std::filesystem::path& network_namespace);

}  // namespace farsolve::lab
