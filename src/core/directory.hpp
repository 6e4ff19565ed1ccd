#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "core/data_format.hpp"
#include "core/error.hpp"
#include "core/troubles.hpp"
#include "core/units.hpp"

namespace farsolve {

struct Member {
  std::string name;
  std::string site;
  Address address;      // for other nodes
  Address api_address;  // for clients
  Index threads = 1;
  Bytes memory = 0;  // what it may spend on jobs
  Bytes disk_total = 0;
  Bytes disk_free = 0;
  bool live = true;       // a hint, some seconds old
  bool draining = false;  // takes no new blocks or tiles
  // Drawn afresh when it starts, is back from being listed as down, or has lost pieces. So whoever missed
  // that can still tell.
  std::uint64_t disk_mark = 0;
  bool shares_core_with_voter = false;
  // Equal for workers that are expected to run a model's program alike. Zero if it can run none.
  std::uint64_t processor = 0;
  Bytes model_memory = 0;  // the most that it lets a model's process have
  // As it last said, and the newest data format that this knows. Empty and zero before release 0.5.
  std::string release = {};
  Index newest_format = 0;
};

// The voters of a large cluster need most of a core each, and come first. A worker on that core would hold up
// every job. So for home copies and arithmetic it counts as draining, if such workers are few.
inline std::vector<Member> sparing_voters(std::vector<Member> workers) {
  constexpr Index kFewestWorkersForEach = 16;
  const Index sharing = std::ranges::count(workers, true, &Member::shares_core_with_voter);
  if (sharing * kFewestWorkersForEach >
      std::ranges::count_if(workers, [](const Member& worker) { return worker.live && !worker.draining; }))
    return workers;
  for (Member& worker : workers) worker.draining |= worker.shares_core_with_voter;
  return workers;
}

// On the network of a very large cluster, the first packet to a peer can take seconds. Whoever waits for a
// peer that it has not talked to of late adds this to its timeout.
inline Seconds first_contact(Index workers) {
  return Seconds(std::clamp(double(workers - 256) / 100, 0.0, 8.0));
}

// What a worker knows of the others.
class Directory {
 public:
  virtual ~Directory() = default;

  virtual const Member& self() const = 0;
  // Every worker that has joined and not been removed, this one included, sorted by name.
  virtual std::vector<Member> workers() const = 0;
  // The cluster's configured sites, sorted, whether or not they have workers.
  virtual const std::vector<std::string>& sites() const = 0;
  virtual const Troubles& troubles() const {
    static const Troubles none;
    return none;
  }
  // The cluster's, or zero until this worker has learned it. It never falls. Other workers may learn of a
  // rise a few seconds sooner or later, but all can read the new format by then.
  virtual Index active_format() const { return kDataFormat; }
  bool may_write(Feature feature) const { return active_format() >= format_of(feature); }
  // Returns once workers() lists everyone who had joined when it was called. Only this call waits.
  virtual Status refresh() const { return {}; }
  // The same, as if it had been called up to kRecent earlier.
  static constexpr Seconds kRecent{0.5};
  virtual Status refresh_unless_recent() const { return refresh(); }
};

}  // namespace farsolve
