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
// each hails the next, its ward. A worker that nobody hails writes heartbeats to etcd instead, so a broken
// link marks nobody down: only a worker that is silent in both ways.
class Vigil {
 public:
  // `in_touch` says whether this worker reaches the voters. If not, it answers no hails.
  Vigil(Runtime& runtime, Rpc& rpc, KeyValue& etcd, Roster& roster, std::string self, Pace pace,
        std::function<bool()> in_touch);

  // Whether the worker before it has lately been hearing this one. If not, it must write heartbeats.
  bool is_watched() const;
  // Hails the wards and marks the silent ones down, for ever.
  void keep();

 private:
  std::vector<std::string> choose_wards(Index silent);
  void hail(const std::string& ward, bool watching);
  void judge(const std::vector<std::string>& silent);

  Runtime& runtime_;
  Rpc& rpc_;
  KeyValue& etcd_;
  Roster& roster_;
  const std::string self_;
  const Pace pace_;
  const std::function<bool()> in_touch_;
  Instant watched_at_;
  std::vector<std::string> successors_;  // the nearest few
  Index roster_version_ = -1;            // that they are from
  std::set<std::string> answered_;       // since the last round
  std::string acquaintance_;             // the first ward, when that last answered
  std::map<std::string, Silence> silences_;
  Revision last_look_ = 0;
  Rpc::Registration service_;
  Scope hails_;
};

}  // namespace farsolve::control
