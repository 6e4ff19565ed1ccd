#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "control/etcd/key_value.hpp"
#include "control/membership/quorum.hpp"
#include "control/membership/silence.hpp"
#include "core/config.hpp"

namespace farsolve::control {

// Which voters are live. The coordinator probes them and writes down what it finds, so that the other
// workers need no connection to each. A worker that etcd does not answer looks for itself.
class VoterMonitor {
 public:
  VoterMonitor(KeyValue& etcd, std::vector<VoterConfig> voters, HeartbeatTiming timing);

  std::vector<VoterStatus> statuses(bool etcd_answers) const;

  // The entry at kSilentVotersKey.
  void observe(const Entry& published);
  // These wait in a fiber, and the first throws Failure.
  void probe_and_publish();
  void probe_alone();

 private:
  std::set<std::string> unreachable();

  KeyValue& etcd_;
  std::vector<VoterConfig> voters_;
  HeartbeatTiming timing_;
  Entry published_;
  std::set<std::string> silent_;           // as published
  std::set<std::string> unreached_;        // by probe_alone()
  std::map<std::string, Silence> missed_;  // by the voters that the last probe did not reach
};

}  // namespace farsolve::control
