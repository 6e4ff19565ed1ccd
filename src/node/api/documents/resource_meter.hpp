#pragma once

#include <map>
#include <optional>

#include "control/membership/membership.hpp"
#include "farsolve/utilisation.pb.h"

namespace farsolve::node {

// Of this process.
Bytes resident_memory();

// The workers' memory and the links between the sites, for people to see. Only the coordinator asks every
// worker, only while somebody looks, and no more often for many than for one. No decision rests on it.
class ResourceMeter {
 public:
  ResourceMeter(Runtime& runtime, Rpc& rpc, control::Membership& members);

  // Waits in a fiber for a second at most. Empty unless something recent is known.
  pb::Resources resources();

 private:
  // One worker's counters, as it last reported them.
  struct Counters {
    Instant read_at;
    google::protobuf::Map<std::string, std::int64_t> sent_to_site;
  };

  void renew();
  pb::Resources poll_workers();
  pb::WorkerResources own_resources() const;

  Rpc& rpc_;
  control::Membership& members_;
  pb::Resources latest_;
  std::optional<Instant> known_at_;
  Instant due_{};
  bool renewing_ = false;
  Signal renewed_;
  std::map<std::string, Counters> counters_;  // by worker
  std::vector<Rpc::Registration> services_;
  Scope scope_;
};

}  // namespace farsolve::node
