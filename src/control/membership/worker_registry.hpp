#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "control/etcd/key_value.hpp"
#include "core/directory.hpp"
#include "farsolve/control.pb.h"

namespace farsolve::control {

// Live, and without the free space and the disk's mark.
pb::WorkerRecord record_of(const Member& member);

struct WorkerRow {
  pb::WorkerRecord record;
  Revision modified = 0;
  Revision created = 0;
};
using WorkerRows = std::map<std::string, WorkerRow>;  // by name, with the removed ones

WorkerRows rows_in(const std::vector<Entry>& entries);
std::set<std::string> live_among(const WorkerRows& rows);

// What the workers' disks keep of the rows: not what changes by itself. All are down, and latecomers joining.
using Roster = std::map<std::string, pb::WorkerRecord>;
Roster roster_of(const WorkerRows& rows, const Entry& counted);
// Makes etcd agree with it on who is a member, and lists the `revived` as live. Throws Failure.
void impose_roster(KeyValue& etcd, const Roster& roster, const std::set<std::string>& revived);
// With its address, so that it can be imported. Throws Failure.
void list_as_given_up(KeyValue& etcd, const Member& self);

// That of the first worker. Until the first job, so many count as witnesses as soon as they are listed.
Index plan_of(const WorkerRows& rows);
// Those that came before the first job and beyond the plan, and that are not counted yet. `counted` is
// the entry at kCountedKey.
std::set<std::string> latecomers_among(const WorkerRows& rows, const Entry& counted);

// One worker's copy of the workers' records, and the changes made to them. Calls that reach etcd wait in
// a fiber and throw Failure.
class WorkerRegistry {
 public:
  static constexpr Index kMarksAtOnce = 32;  // a transaction holds 128 operations

  explicit WorkerRegistry(KeyValue& etcd) : etcd_(etcd) {}

  // Sorted by name, without the removed ones.
  const std::vector<Member>& workers() const { return workers_; }
  const Member* find(const std::string& name) const;
  // The sorted names of those whose record says so, and of the latecomers.
  std::vector<std::string> joining() const;
  bool has_latecomers() const { return !latecomers_among(rows_, counted_).empty(); }
  // The entry at kCountedKey.
  void observe_counted(const Entry& counted) { version_ += std::exchange(counted_, counted) != counted; }
  bool is_given_up(const std::string& name) const {
    return rows_.contains(name) && rows_.at(name).record.given_up();
  }
  // When a worker of this site last said that it is half cut, of those that still do. Zero if none does.
  Revision half_cut_at(const std::string& site) const;
  // Rises whenever workers() may have changed.
  Index version() const { return version_; }

  // Reads the records that changed, given the revisions of kRegistryKey and kDisksKey. Disk figures can wait.
  void refresh(Revision members, Revision disks);
  // Reads every record, with a quorum.
  void read_all();
  // Starts afresh, for another etcd. The old workers() stand in until that has been read.
  void forget();
  // Does that if the rows are from another.
  void follow(ClusterId cluster);
  // As that cluster had it at one revision, which is returned too, and is at least the given one.
  std::pair<Roster, Revision> roster(ClusterId cluster, Revision at_least);
  // Lists the members that etcd has never heard of.
  void restore(const Roster& roster);
  // Whether `self` would leave its site small enough.
  Status check_room_for(const Member& self) const;
  // Makes the record of `self` say that it is live, and what it has. It is listed as joining if it
  // had been removed, or is new to a cluster in which it saw jobs. Fails, rather than throws, if it would
  // make its site too large.
  Status announce(const Member& self, bool saw_jobs, Index founding_workers);
  // Fails with not_found for a worker that is not listed. `also` is written with the row, changed or not.
  // With `Basis::all_rows`, the write is made only if no worker's record has changed since `change` was
  // called.
  enum class Basis { own_row, all_rows };
  void edit(const std::string& name, const std::function<void(pb::WorkerRecord&)>& change,
            const std::vector<Transaction::Put>& also = {}, Basis basis = Basis::own_row);
  // Given the revisions of their last heartbeats. Does nothing if one of them has beaten since.
  void mark_down(const std::map<std::string, Revision>& silent);

 private:
  using Row = WorkerRow;

  Outcome ask(const Transaction& transaction, bool hint = false);
  bool write(const std::string& name, const Row& row, Transaction transaction);
  void absorb(const std::vector<Entry>& entries);

  KeyValue& etcd_;
  ClusterId cluster_ = 0;
  WorkerRows rows_;
  Entry counted_;
  std::vector<Member> workers_;
  Index version_ = 0;
  Index times_forgotten_ = 0;
  bool has_stand_ins_ = false;  // among workers_, for the rows that have not been read since
  Revision complete_to_ = 0;
  Revision members_ = 0;  // of kRegistryKey, up to which rows_ have been read
  Instant next_refresh_;
  Instant next_disk_figure_;
};

}  // namespace farsolve::control
