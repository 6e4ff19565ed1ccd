#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/error.hpp"
#include "core/units.hpp"

namespace farsolve::control {

struct VoterStatus {
  std::string name;
  std::string site;
  bool live = false;
};

// What one worker knows of the control plane, a few seconds old at most.
struct Quorum {
  bool etcd_answers = false;
  std::vector<VoterStatus> voters;
  Index live_sites = 0;        // with a live voter
  Index needed_sites = 0;      // a majority of the configured ones
  std::string coordinator;     // empty if there is none
  bool recovering = false;     // the voters have started anew, and no generation is founded yet
  Index founders_missing = 0;  // workers that must join before it is known whether the cluster is new

  // If etcd does not answer and most voters are out of reach, which no election explains: since when.
  std::optional<Instant> cut_off_since = {};
  std::optional<Error> refusal = {};  // of etcd's data format, by this worker
  bool founders_unknown = false;      // the voters are new, and `founding_workers` is not set

  bool held() const { return etcd_answers && live_sites >= needed_sites; }
  // Whether jobs may be submitted and run; if not, unavailable and why.
  Status check() const;
};

}  // namespace farsolve::control
