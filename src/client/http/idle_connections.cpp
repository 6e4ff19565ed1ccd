#include "client/http/idle_connections.hpp"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <deque>
#include <mutex>

#include "core/fork_guard.hpp"

namespace farsolve::client {
namespace {

constexpr rlim_t kFewestConnections = 64, kMostConnections = 512, kFilesEach = 4;

struct Idle {
  const IdleConnections* owner;
  Address address;
  std::unique_ptr<Connection> connection;
};

}  // namespace

Index connections_to_spare() {
  rlimit files{};
  ::getrlimit(RLIMIT_NOFILE, &files);
  return Index(std::clamp(files.rlim_cur / 4 / kFilesEach, kFewestConnections, kMostConnections));
}

struct IdleConnections::Pool {
  std::mutex mutex;
  std::deque<Idle> oldest_first;
};

// Never destroyed: threads may outlive main(), and a forked child must leave its parent's connections alone.
IdleConnections::Pool& IdleConnections::pool_of_this_process() {
  static std::mutex mutex;
  static pid_t process = 0;
  static Pool* pool = nullptr;
  const ForkGuard guard;
  const std::lock_guard lock(mutex);
  if (process != getpid()) pool = new Pool, process = getpid();
  return *pool;
}

IdleConnections::IdleConnections() : pool_(pool_of_this_process()) {}

IdleConnections::~IdleConnections() {
  const std::lock_guard lock(pool_.mutex);
  std::erase_if(pool_.oldest_first, [&](const Idle& idle) { return idle.owner == this; });
}

std::unique_ptr<Connection> IdleConnections::take(const Address& address) {
  const std::lock_guard lock(pool_.mutex);
  const auto found = std::ranges::find_if(
      pool_.oldest_first, [&](const Idle& idle) { return idle.owner == this && idle.address == address; });
  if (found == pool_.oldest_first.end()) return nullptr;
  auto connection = std::move(found->connection);
  pool_.oldest_first.erase(found);
  return connection;
}

void IdleConnections::keep(const Address& address, std::unique_ptr<Connection> connection) {
  const std::lock_guard lock(pool_.mutex);
  while (std::ssize(pool_.oldest_first) >= connections_to_spare()) pool_.oldest_first.pop_front();
  pool_.oldest_first.push_back({this, address, std::move(connection)});
}

}  // namespace farsolve::client
