#include "client/upload/allowance.hpp"

#include <algorithm>

#include "client/http/idle_connections.hpp"
#include "core/digest_lanes.hpp"
#include "core/headroom.hpp"
#include "core/memory_limit.hpp"

namespace farsolve::client {
namespace {

constexpr Bytes kMostMemory = 2 * kGiB, kMemoryPerRequest = 10 * kMiB, kLastResort = 64 * kMiB;
constexpr Index kLeastRequests = 48;
// A smaller part's digest takes less time than waiting for others.
constexpr Bytes kLeastHashedTogether = 512 * kKiB;
// With fewer, the lanes gain little over three at a time.
constexpr Index kFewestLanes = 10, kWithoutLanes = 3;

}  // namespace

Bytes upload_memory(Bytes size, Bytes least) {
  const Bytes wanted =
      size / 16 <= least ? least : std::min({size / 16, kMostMemory, std::max(least, memory_limit() / 8)});
  return std::min(wanted, std::max(std::min(least, kLastResort), headroom() / 8));
}

Index requests_within(Bytes memory) {
  return std::max(kLeastRequests, std::min(memory / kMemoryPerRequest, connections_to_spare()));
}

Index hashed_together(Bytes part_size, Index fitting) {
  if (part_size < kLeastHashedTogether) return 1;
  const Index most = std::min<Index>(fitting / 2, digests_at_once());
  return most >= kFewestLanes ? most : std::clamp<Index>(most, 1, kWithoutLanes);
}

}  // namespace farsolve::client
