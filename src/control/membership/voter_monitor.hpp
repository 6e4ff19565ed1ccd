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
// workers need no connection to each. A worker that etcd does not answer looks for itself, and so does one
// that is told of too few sites: the cut may be around the coordinator. It may as well be around this worker,
// which is then *half cut*: it has the voters' answers through one link, and can store nothing safely.
class VoterMonitor {
 public:
  VoterMonitor(KeyValue& etcd, std::vector<VoterConfig> voters, HeartbeatTiming timing);

  std::vector<VoterStatus> statuses(bool etcd_answers) const;
  // Whether the coordinator has found too few sites for a quorum.
  bool is_told_of_too_few() const { return !silent_.empty() && leaves_too_few(silent_); }
  // Whether this worker has found enough for so long since, that the coordinator would have too.
  bool knows_better() const;
  // A new coordinator, or one that could not write, gets the time to say what it finds.
  void give_time() { contradictions_ = std::min<Index>(contradictions_, 1); }
  // Whether the latest probe found too few sites.
  bool fell_short() const { return fell_short_; }
  bool is_half_cut() const { return half_cut_; }
  // After a probe during which etcd answered. `seconded` says that another worker of this site is half cut.
  void judge_own_links(bool seconded);

  // The entry at kSilentVotersKey.
  void observe(const Entry& published);
  // These wait in a fiber, and the first throws Failure.
  void probe_and_publish();
  void probe_alone();

 private:
  std::set<std::string> unreachable();
  bool misses_too_many_live_sites() const;
  bool leaves_too_few(const std::set<std::string>& dead) const;

  KeyValue& etcd_;
  std::vector<VoterConfig> voters_;
  HeartbeatTiming timing_;
  Entry published_;
  std::set<std::string> silent_;           // as published
  std::set<std::string> unreached_;        // by probe_alone()
  std::map<std::string, Silence> missed_;  // by the voters that the last probe did not reach
  Index contradictions_ = 0;               // probes in a row that found enough sites, while told of too few
  Index shortfalls_ = 0;                   // probes that found too few since the last that found enough
  bool fell_short_ = false;
  bool half_cut_ = false;
};

}  // namespace farsolve::control
