#pragma once

#include <algorithm>
#include <functional>
#include <map>

#include "core/digest.hpp"
#include "core/directory.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve {

// For data that has its copies outside the store. Calls `repair` whenever a worker has gone, or has come back
// and so may have lost its disk, and after this one's own start, since it knows nothing of the time before.
// It is called again, ever more rarely, until it returns true. Runs in a fiber.
[[noreturn]] inline void after_each_loss(const Directory& directory, Seconds least_interval,
                                         const std::function<bool()>& repair) {
  // Every worker hears of a loss, so in a large cluster they take their time.
  constexpr Seconds kIntervalPerWorker{0.25}, kLongestRest{600};
  const double own_pace = 0.5 + double(checksum(directory.self().name) % 100) / 100;
  std::map<std::string, std::uint64_t> disks;
  std::optional<Instant> due = now();
  for (Seconds rest = least_interval;;) {
    sleep_for(own_pace * std::max(least_interval, kIntervalPerWorker * double(disks.size())));
    const std::vector<Member> workers = directory.workers();
    const auto before = std::exchange(disks, {});
    for (const Member& worker : workers) {
      if (worker.live && worker.disk_mark != 0) disks[worker.name] = worker.disk_mark;
    }
    if (!std::ranges::includes(disks, before)) due = now(), rest = least_interval;
    if (!due || now() < *due || disks.size() < 2) continue;
    due = repair() ? std::nullopt : std::optional(now() + rest);
    rest = std::min(2 * rest, kLongestRest);
  }
}

}  // namespace farsolve
