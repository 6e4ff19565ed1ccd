#include "lab/network_namespace.hpp"

#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/mount.h>

#include "core/error.hpp"
#include "lab/process.hpp"

namespace farsolve::lab {
namespace {

Descriptor current_namespace() { return open_file("/proc/thread-self/ns/net", O_RDONLY); }

void enter(const Descriptor& network_namespace) {
  checked(setns(network_namespace.get(), CLONE_NEWNET), "enter a network namespace");
}

}  // namespace

Visit::Visit(const Descriptor& network_namespace) : home_(current_namespace()) { enter(network_namespace); }

Visit::~Visit() { require(setns(home_.get(), CLONE_NEWNET) == 0, "a thread can return to its namespace"); }

Descriptor new_network_namespace() {
  const Visit and_back(current_namespace());
  checked(unshare(CLONE_NEWNET), "make a network namespace");
  return current_namespace();
}

void ip(const std::string& commands) {
  const Descriptor batch(checked(memfd_create("commands", MFD_CLOEXEC), "hold commands"));
  write_file(batch.path(), commands + "\n");
  run({"ip", "-batch", batch.path()});
}

void move_into(const std::filesystem::path& network_namespace) {
  enter(open_file(network_namespace, O_RDONLY));
  checked(unshare(CLONE_NEWNS), "make a mount namespace");
  checked(mount("", "/sys", "none", MS_SLAVE | MS_REC, nullptr), "keep mounts private");
  checked(mount("sysfs", "/sys", "sysfs", 0, nullptr), "mount /sys");
}

}  // namespace farsolve::lab
