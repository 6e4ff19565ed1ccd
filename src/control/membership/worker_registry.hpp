#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "control/etcd/key_value.hpp"
#include "core/directory.hpp"
#include "farsolve/control.pb.h"

namespace farsolve::control {

// Live, and without the free space and the disk's mark.
pb::WorkerRecord record_of(const Member& member);

// One worker's copy of the workers' records, and the changes made to them. Calls that reach etcd wait in
// a fiber and throw Failure.
class WorkerRegistry {
 public:
  static constexpr Index kMarksAtOnce = 32;  // a transaction holds 128 operations

  explicit WorkerRegistry(KeyValue& etcd) : etcd_(etcd) {}

  // Sorted by name, without the removed ones.
  const std::vector<Member>& workers() const { return workers_; }
  const Member* find(const std::string& name) const;
  // The sorted names of those whose record says so.
  std::vector<std::string> joining() const;
  // Rises whenever workers() may have changed.
  Index version() const { return version_; }

  // Reads the records that changed, given the revisions of kRegistryKey and kDisksKey. Disk figures can wait.
  void refresh(Revision members, Revision disks);
  // Reads every record, with a quorum.
  void read_all();
  // Starts afresh, for another etcd. The old workers() stand in until that has been read.
  void forget();
  // Lists those of `workers` that etcd has never heard of.
  void restore(const pb::RememberedWorkers& workers);
  // Makes the record of `self` say that it is live, and what it has. It is listed as joining if it
  // had been removed, or is new to a cluster in which it saw jobs.
  void announce(const Member& self, bool saw_jobs);
  // Fails with not_found for a worker that is not listed.
  void edit(const std::string& name, const std::function<void(pb::WorkerRecord&)>& change);
  // Given the revisions of their last heartbeats. Does nothing if one of them has beaten since.
  void mark_down(const std::map<std::string, Revision>& silent);

 private:
  struct Row {
    pb::WorkerRecord record;
    Revision modified = 0;
  };

  bool write(const std::string& name, const Row& row, Transaction transaction);
  void absorb(const std::vector<Entry>& entries);

  KeyValue& etcd_;
  std::map<std::string, Row> rows_;
  std::vector<Member> workers_;
  Index version_ = 0;
  Revision complete_to_ = 0;
  Instant next_refresh_;
  Instant next_disk_figure_;
};

}  // namespace farsolve::control
