#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "control/membership/silence.hpp"
#include "control/membership/worker_registry.hpp"
#include "core/runtime/rpc.hpp"

namespace farsolve::control {

// Finds the workers that are down, at no cost to the voters while none is. The live workers form a ring, and
// each pings the next, its target. A worker that nobody pings writes heartbeats to etcd instead, so a broken
// link marks nobody down: only a worker that is silent in both ways.
class FailureDetector {
 public:
  // `in_touch` says whether this worker reaches the voters. If not, it answers no pings.
  FailureDetector(Runtime& runtime, Rpc& rpc, KeyValue& etcd, WorkerRegistry& registry, std::string self,
                  HeartbeatTiming timing, std::function<bool()> in_touch);

  // Whether the worker before it has lately been hearing this one. If not, it must write heartbeats.
  bool is_watched() const;
  // Pings the targets and marks the silent ones down, for ever.
  void keep();

 private:
  std::vector<std::string> choose_targets(Index silent);
  void ping(const std::string& target, bool watching);
  void judge(const std::vector<std::string>& silent);

  Runtime& runtime_;
  Rpc& rpc_;
  KeyValue& etcd_;
  WorkerRegistry& registry_;
  const std::string self_;
  const HeartbeatTiming timing_;
  const std::function<bool()> in_touch_;
  Instant watched_at_;
  std::vector<std::string> successors_;  // the nearest few
  Index registry_version_ = -1;          // that they are from
  std::set<std::string> answered_;       // since the last round
  std::string acquaintance_;             // the first target, when that last answered
  std::map<std::string, Silence> silences_;
  Revision last_look_ = 0;
  Rpc::Registration service_;
  Scope pings_;
};

}  // namespace farsolve::control
