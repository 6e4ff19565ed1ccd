#include "core/probe.hpp"

#include <mutex>

#include "core/fork_guard.hpp"

namespace farsolve {
namespace {

struct Counters {
  std::mutex mutex;
  std::map<std::string, std::int64_t> counts;
};

Counters& counters() {
  static auto* const counters = new Counters;  // never destroyed: threads may outlive main()
  return *counters;
}

}  // namespace

void probe(std::string_view name) {
  const ForkGuard guard;
  const std::lock_guard lock(counters().mutex);
  ++counters().counts[std::string(name)];
}

std::map<std::string, std::int64_t> probe_counts() {
  const ForkGuard guard;
  const std::lock_guard lock(counters().mutex);
  return counters().counts;
}

}  // namespace farsolve
