#pragma once

#include "node/room/claims.hpp"

namespace farsolve::node {

// Room for the jobs that await their acknowledgement. Calls wait in a fiber, and throw Failure.
//
// Each has room for two copies, and asks before it takes any for parity or to run. If all need that, they get
// it one after another. If the disks have shrunk so that none can, the latest give up their room: nothing is
// promised to them yet. So does the first, for others, if it could not fit even alone.
class ProvisionalClaims {
 public:
  ProvisionalClaims(Rpc& rpc, control::JobTable& table, const Directory& directory, store::Store& store,
                    const Settings& settings)
      : table_(table),
        directory_(directory),
        store_(store),
        claims_(rpc, table, directory, store, settings) {}

  // Returns the job as it then is. Fails with no_space until another job has ended.
  pb::Job obtain_parity(const pb::Job& job);
  // The same for one that has ended, and so needs only its two copies.
  pb::Job obtain_copies(const pb::Job& job);
  // So full that `job`, or those that it waits for, may never get on.
  bool disks_are_full(const pb::Job& job);
  // Evicts caches for `job`. Once that has had its time, takes back one claim, and later the next.
  void make_way(const pb::Job& job, Instant short_since);

 private:
  bool may_store_parity(const pb::Job& job);
  bool awaits_eviction(const pb::Job& job, const store::Ledger& ledger);
  void stand_aside_in_time(const pb::Job& job);
  void rejoin_line(const pb::Job& job);
  std::optional<pb::Job> job_to_give_way(bool spare_first);

  control::JobTable& table_;
  const Directory& directory_;
  store::Store& store_;
  Claims claims_;
  RoomFinder& finder_ = claims_.finder();
  Semaphore granting_{1};
  std::map<std::string, Instant> unfit_since_;  // by job
  std::optional<Instant> none_ahead_since_;     // of the jobs whose parity waits
  std::optional<Instant> one_short_since_;      // of room for the parity that is due
  std::optional<Instant> room_moved_at_;        // from or to a provisional job
};

}  // namespace farsolve::node
