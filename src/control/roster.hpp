#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "control/key_value.hpp"
#include "control/silence.hpp"
#include "core/directory.hpp"
#include "farsolve/control.pb.h"

namespace farsolve::control {

// Live, and without the free space.
pb::WorkerRecord record_of(const Member& member);

// One worker's copy of the workers' records, and the changes made to them. Calls that reach etcd wait in
// a fiber and throw Failure.
class Roster {
 public:
  Roster(KeyValue& etcd, Pace pace) : etcd_(etcd), pace_(pace) {}

  // Sorted by name, without the removed ones.
  const std::vector<Member>& workers() const { return workers_; }
  const Member* find(const std::string& name) const;

  // Reads the records that changed, if `version`, the revision of kRosterKey, is new or the disk figures are
  // old.
  void refresh(Revision version);
  // Reads every record, with a quorum.
  void read_all();
  // Starts afresh, for another etcd. The old workers() stand in until that has been read.
  void forget();
  // Lists those of `workers` that etcd has never heard of.
  void restore(const pb::RememberedWorkers& workers);
  // Makes the record of `self` say that it is live, and what it has.
  void announce(const Member& self);
  // Fails with not_found for a worker that is not listed.
  void edit(const std::string& name, const std::function<void(pb::WorkerRecord&)>& change);
  // Looks at every heartbeat, and marks the workers down that have been silent through its recent calls.
  void mark_silent_workers();

 private:
  struct Row {
    pb::WorkerRecord record;
    Revision modified = 0;
  };

  bool write(const std::string& name, const Row& row, Transaction transaction);
  void absorb(const std::vector<Entry>& entries);

  KeyValue& etcd_;
  Pace pace_;
  std::map<std::string, Row> rows_;
  std::vector<Member> workers_;
  std::map<std::string, Silence> silences_;
  Revision complete_to_ = 0;
  Instant next_refresh_;
};

}  // namespace farsolve::control
