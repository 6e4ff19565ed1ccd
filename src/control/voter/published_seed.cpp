#include "control/voter/published_seed.hpp"

#include "core/runtime/fiber.hpp"

namespace farsolve::control {

void publish_seed(KeyValue& etcd, bool may_be_stale) {
  constexpr Seconds kRetry{0.1};
  for (;; sleep_for(kRetry)) {
    const auto seen = etcd.commit({.reads = {{KeyRange::only(kSeedJudgedKey)}}});
    if (!seen) continue;
    const std::string cluster = std::to_string(seen->cluster);
    if (seen->single(0).value == cluster) return;
    Transaction note{.conditions = {{kSeedJudgedKey, seen->single(0).modified}},
                     .puts = {{kSeedJudgedKey, cluster}}};
    if (may_be_stale) note.puts.push_back({kSeedMayBeStaleKey, ""});
    std::ignore = etcd.commit(note);
  }
}

bool seed_may_be_stale(const Entry& judged, const Entry& stale, ClusterId cluster) {
  return stale.modified != 0 || (judged.modified != 0 && judged.value != std::to_string(cluster));
}

}  // namespace farsolve::control
