#include "store/repair/repair_hold.hpp"

#include <algorithm>

#include "core/probe.hpp"
#include "farsolve/planned_stop.pb.h"

namespace farsolve::store {
namespace {

constexpr Seconds kTimeToAsk{5};

}  // namespace

std::vector<std::string> ask_who_is_excused(Rpc& rpc) {
  const auto reply = rpc.call<pb::Excused>(rpc.address(), pb::AskExcused(), kTimeToAsk);
  if (!reply) return {};
  return {reply->message.nodes().begin(), reply->message.nodes().end()};
}

bool hold_off(std::vector<BlockId>& wanting, const Inventory& found, const std::vector<std::string>& excused,
              bool is_cache) {
  Index away = 0;
  for (const Member& worker : found.cluster_map->workers()) {
    if (found.answered.contains(worker.name)) continue;
    if (!std::ranges::binary_search(excused, worker.name)) return false;
    ++away;
  }
  if (away == 0) return false;
  // Each absent worker costs a block one of its tolerance at most, so a block that is weaker than that has
  // lost something else. And what must be kept never waits where the next loss would put it out of reach.
  const Index least = std::max<Index>(1, found.cluster_map->tolerance_for(Purpose::repair) - away);
  const auto can_wait = [&](const BlockId& id) {
    return is_cache || found.block_health.at(id).tolerance() >= least;
  };
  if (std::erase_if(wanting, can_wait) == 0) return false;
  probe("store.repair_held_off");
  return true;
}

}  // namespace farsolve::store
