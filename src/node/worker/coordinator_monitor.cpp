#include "node/worker/coordinator_monitor.hpp"

#include <algorithm>

#include "farsolve/solve.pb.h"

namespace farsolve::node {
namespace {

constexpr Index kRefusalsForCrash = 3;
// Silence is not a refusal: it may be a pause.
constexpr Seconds kRefusalComesWithin{0.5};
constexpr Seconds kBetweenTries{0.05};
constexpr Seconds kBetweenLooks{1};

}  // namespace

CoordinatorMonitor::CoordinatorMonitor(Runtime& runtime, Rpc& rpc, control::Membership& members)
    : rpc_(rpc), members_(members), scope_(runtime) {
  losses_ = rpc.on_loss([this](const Address& peer) {
    if (scope_.size() > 0) return;
    const std::string coordinator = members_.quorum().coordinator;
    for (const Member& worker : members_.workers()) {
      if (worker.name != coordinator || worker.address != peer) continue;
      scope_.spawn([this, peer, coordinator] {
        if (!refuses_connections(peer)) return;
        members_.report_crash(coordinator);
        while (is_listed_live(coordinator) && !answers(peer)) sleep_for(kBetweenLooks);
      });
    }
  });
}

bool CoordinatorMonitor::refuses_connections(const Address& address) {
  for (Index refusals = 0; refusals < kRefusalsForCrash; ++refusals) {
    sleep_for(kBetweenTries);
    const Instant asked = now();
    if (answers(address) || now() - asked > kRefusalComesWithin) return false;
  }
  return true;
}

bool CoordinatorMonitor::answers(const Address& address) {
  return rpc_.call<pb::solving::Done>(address, pb::solving::Ping(), 2 * kRefusalComesWithin).ok();
}

bool CoordinatorMonitor::is_listed_live(const std::string& name) const {
  return std::ranges::any_of(members_.workers(),
                             [&](const Member& worker) { return worker.live && worker.name == name; });
}

}  // namespace farsolve::node
