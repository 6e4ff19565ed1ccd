#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "control/membership/lineage_tracker.hpp"
#include "core/runtime/fiber.hpp"
#include "core/runtime/rpc.hpp"
#include "farsolve/history.pb.h"

namespace farsolve::control {

// Notices an etcd that has gone back in time, as it does when voters with old disks and voters that were away
// elect a leader. The voters cannot tell that from an ordinary restart, so the workers bear witness.
//
// - Before a client hears of a decision, a *bookmark* is written to etcd after it, and saved by more workers
//   than a covered fault can take. Its name is random, so no other history has it, whatever its revision.
// - History is lost only in an election. So nothing from a new term is believed without an *endorsement*:
//   all workers, but for as many as a covered fault can take, have shown their bookmarks, and etcd has them.
// - A worker whose bookmark etcd lacks, then or later, makes etcd await `farsolve recover`.
//
// Calls wait in a fiber.
class HistoryGuard {
 public:
  struct Standing {
    std::function<bool()> in_touch;  // with the voters
    std::function<bool()> may_poll;  // the workers for an endorsement, which a few do for all
  };
  struct Attempt {
    Entry lineage;
    Term term = 0;
    bool was_endorsed = false;
  };

  // `changed` is notified by whoever changes the standing.
  HistoryGuard(Runtime& runtime, Rpc& rpc, KeyValue& etcd, Disk& disk, const WorkerRegistry& registry,
               LineageTracker& lineage, Signal& changed, Standing standing);
  ~HistoryGuard();

  // etcd, but for answers from a history that is in doubt: those calls fail with unavailable.
  KeyValue& believed() { return *believed_etcd_; }
  // Returns once etcd cannot go back unnoticed to before the entry at `key` passed the test. Runs `then`
  // as soon as that would be noticed in the end, with the highest epoch of the history that has the entry.
  Status anchor(
      const std::string& key, const std::function<bool(const Entry&)>& is_decided,
      const std::function<void(Epoch)>& then = [](Epoch) {});
  // Makes full witnesses of the latecomers, behind a bookmark that the earlier workers have saved.
  Status count_latecomers();

  // These two throw Failure. The second declares etcd whole and endorses it, unless it has had an election or
  // a complaint since the first. A worker of the earlier etcd that is not among `workers` undoes that.
  Attempt begin_recovery();
  void finish_recovery(const Attempt& attempt, const std::set<std::string>& workers = {});
  // Fails if `workers` may be only those that an old disk remembers, from before the cluster grew.
  Status check_none_forgotten(const std::vector<Member>& workers);

  // Reads the disk, once. Must come before the lineage is saved, after which a new disk looks like an old
  // one.
  void open();
  // Makes a new disk a witness before its worker is listed as one. The entries must come from a commit.
  void catch_up(const Entry& lineage, const Entry& endorsement, const Entry& latest, Term term);
  // The entries at kEndorsementKey and kLatestBookmarkKey, from a look. Never waits.
  void observe(const Entry& endorsement, const Entry& latest, Term term);
  [[noreturn]] void keep_checking();

  // These never wait.
  std::uint64_t endorsement() const { return endorsement_; }
  bool in_doubt() const { return endorsement_ == 0; }
  // Not for the moment that follows each election.
  std::optional<Error> lasting_doubt() const;

 private:
  class BelievedEtcd;
  struct Witnesses;

  Result<Outcome> ask(Transaction transaction, bool hint);
  void doubt();
  Error reason() const;
  void check();
  void endorse();
  std::vector<pb::Bookmark> poll(const Witnesses& witnesses, std::vector<std::string>& lacking);
  void object_if_missing(const pb::Bookmark& bookmark, const Entry& lineage, const Entry& found);
  void spread(const pb::KeepBookmark& news, const Witnesses& witnesses);
  void keep(const pb::KeepBookmark& news);
  void advance_to(const Entry& latest);
  Status save();
  [[noreturn]] void keep_saving();

  Runtime& runtime_;
  Rpc& rpc_;
  KeyValue& etcd_;
  Disk& disk_;
  const WorkerRegistry& registry_;
  LineageTracker& lineage_;
  Signal& changed_;
  const Standing standing_;
  const std::unique_ptr<KeyValue> believed_etcd_;

  std::optional<pb::Bookmark> own_;  // from open() on
  std::optional<std::string> on_disk_;
  Semaphore saving_{1};
  Signal advanced_;
  std::uint64_t endorsement_ = 0;  // of the history that is known to have own_
  Term term_ = 0;                  // the latest
  std::string opening_;            // the bookmark of this worker's polls, for as long as one doubt lasts
  bool check_due_ = false;
  std::optional<Instant> failing_since_;  // of the checks, while in touch with the voters
  std::optional<Error> failure_;
  std::vector<Rpc::Registration> services_;
  Scope scope_;
};

}  // namespace farsolve::control
