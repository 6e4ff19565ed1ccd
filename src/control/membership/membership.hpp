#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "control/etcd/key_value.hpp"
#include "control/membership/founding.hpp"
#include "control/membership/quorum.hpp"
#include "core/config.hpp"
#include "core/directory.hpp"
#include "core/disk/disk.hpp"
#include "core/runtime/rpc.hpp"

namespace farsolve::control {

// The registry as a quorum of the voters has it.
struct MemberSnapshot {
  std::vector<Member> workers;
};

// This worker's place in the cluster: its signs of life, its view of the others, and the coordinator's role.
class Membership final : public Directory {
 public:
  // Joins in the background, and again whenever it has been given up. Fills in `self`'s disk figures.
  Membership(Runtime& runtime, Rpc& rpc, KeyValue& etcd, Disk& disk, const NodeConfig& config, Member self);
  ~Membership() override;

  const Member& self() const override;
  std::vector<Member> workers() const override;
  const std::vector<std::string>& sites() const override;
  const Troubles& troubles() const override;
  Index active_format() const override;
  // While its site flaps, this worker stays listed as down, if the others are enough.
  void set_troubles(const Troubles& troubles);
  Status refresh() const override;
  Status refresh_unless_recent() const override;
  // A write of a job that was sent at that time has found this revision at kRegistryKey. Never waits.
  void note_roster(Revision believed, Instant asked_at);
  Quorum quorum() const;        // never waits
  bool is_coordinator() const;  // as far as it knows, and with a quorum

  // The sorted names of the newcomers that work already, but do not count towards the minority that may be
  // lost.
  std::vector<std::string> joining() const;
  Generations& history();

  // Of the users' accounts in etcd, as of the latest look.
  Index accounts_version() const;
  // Has the repair scanners take inventory again. It gets into the registry whenever there is a quorum.
  void renew_disk_mark();

  // These wait in a fiber.
  // Returns true once the latest look at etcd is at most a few seconds old, and false if looks fail.
  bool wait_until_informed();
  // quorum() is seconds old, and while voters are being replaced, half of the sites can be a majority of the
  // rest. This fails with unavailable unless a majority of the sites answer now.
  Status confirm_sites();
  // Also brings workers() up to date.
  Result<MemberSnapshot> member_snapshot();
  // Draining outlasts a restart. `check` may throw Failure, and is called between each read and the write.
  // `also` is part of that write, which is then made even if nothing changes. While too few workers are live,
  // the change is made but not on record, and so must not be reported as done.
  Status set_draining(const std::string& worker, bool draining, const std::function<void()>& check = {},
                      const std::vector<Transaction::Put>& also = {}, bool* is_on_record = nullptr);
  // From now on, this newcomer counts.
  Status end_joining(const std::string& worker);
  // Forgets a worker that is down; fails with conflict while it is live. If it returns, it joins anew.
  Status remove(const std::string& worker, const std::function<void()>& check = {},
                const std::vector<Transaction::Put>& also = {}, bool* is_on_record = nullptr);
  // For a graceful stop: gives up the role and shows this worker as down at once. Takes a second at most.
  void leave();

  // Competes for the coordinator's role, for ever. Runs `duty` whenever this worker holds it, and cancels
  // it when the role is lost.
  void stand_for_coordinator(const std::function<void()>& duty);
  // Lets this worker take the role from `coordinator` now, unless that one beats meanwhile. Never waits.
  void report_crash(const std::string& coordinator);
  // Gives the role up, and stays out of the competition for long enough that another takes it.
  void stand_aside();

  // Takes part in foundings from now on, and leads them when it is this worker's turn.
  [[noreturn]] void keep_founding(const Founder::Restore& restore);
  // One attempt, for an operator.
  Status found(const Orders& orders, const Founder::Restore& restore);
  // The one that this worker has joined, or 0.
  Ballot generation() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace farsolve::control
