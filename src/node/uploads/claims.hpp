#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "control/jobs/job_table.hpp"
#include "core/config.hpp"
#include "core/directory.hpp"
#include "core/runtime/fiber.hpp"
#include "core/runtime/rpc.hpp"
#include "store/store.hpp"

namespace farsolve::node {

// How long a sender may do nothing before it is taken to have gone.
Seconds lapse_after(const Settings& settings);
// How often a worker that takes an upload's parts touches it, and how old another's touch may be to do
// instead.
Seconds touch_interval(const Settings& settings);
Seconds touch_leeway(const Settings& settings);

// Gives out disk space to uploads, whole and one after another, so that they cannot each take a share and
// then wait for the rest. Users take turns. Calls wait in a fiber, and throw Failure.
//
// An upload stores parts only while its claim is granted. Otherwise those that it has are a cache: so a
// claim can be taken back, when it is idle or when the disks have shrunk, and no wait goes in a circle.
//
// A matrix whose parity is deferred seldom comes to need it. So it claims room for two copies, all such share
// room for one's parity, and each asks before it takes any. If all need it, they get it one after another.
// If the disks have shrunk so that none can, the latest give up their room: nothing is promised to them yet.
// So does the first, for others, if it could not fit even alone.
class Claims {
 public:
  Claims(Rpc& rpc, control::JobTable& table, const Directory& directory, store::Store& store,
         const Settings& settings);

  // Returns the job once its claim is granted, or it is past uploading. Until then fails with no_space,
  // and shows the reason in the job.
  pb::Job obtain(const pb::Job& job);
  // Fails with no_space if it has been refused, and it is another of its senders' turn to ask again. `job`
  // may be a hint. This comes before anything else that needs a quorum, since hundreds of senders may be
  // waiting.
  void check_worth_asking(const pb::Job& job);
  // Fails with no_space if a granted upload cannot have another b, another shared matrix, or parity that is
  // no longer deferred. It keeps its grant, and so the parts of A that it has stored.
  void check_growth(const pb::Job& job, const pb::Claim& wanted);
  // For a provisional job, which it returns as it then is. Fails with no_space until another job has ended.
  pb::Job obtain_parity(const pb::Job& job);
  // The same for one that has ended, and so needs only its two copies.
  pb::Job obtain_copies(const pb::Job& job);
  // So full that `job`, or those that it waits for, may never get on.
  bool disks_are_full(const pb::Job& job);
  // Evicts caches for `job`. Once that has had its time, takes back one claim, and later the next.
  void make_way(const pb::Job& job, Instant short_since);
  // The disks are full in spite of the grant. Stops the later uploads, and returns what to tell the client.
  Error stall(const pb::Job& job);
  void resume(const pb::Job& job);

 private:
  // One upload's view of the others.
  struct Line {
    std::vector<control::Upload> granted;
    std::vector<control::Upload> waiting_ahead;
    std::vector<pb::Claim> acknowledged;
    bool stalled_ahead = false;
    bool keeps_room_for_parity = true;
  };

  // What a waiting upload has seen since those that hold room last got on.
  struct Standstill {
    Bytes stored = 0;
    std::map<std::string, Instant> holding_since;  // by owner
    Instant seen_at;
  };

  Line line_of(const std::string& id);
  Status find_room(const pb::Job& job, const pb::Claim& claim, const Line& line);
  Bytes room_of_pieces(const pb::Job& job, const pb::Claim& claim);
  bool awaits_eviction(const pb::Job& job, const Line& line);
  bool may_store_parity(const pb::Job& job);
  void take_turn_to_measure(const std::string& id);
  store::Room measure(const pb::Claim& claim, const Line& line);
  static std::map<std::string, Bytes> shared_matrices(const pb::Claim& own, const Line& line);
  std::set<std::string> idle_holders(const std::string& id, const Line& line, const store::Room& room);
  Bytes disk_needed(const pb::Claim& own, const Line& line) const;
  Bytes parity_to_come(const pb::Claim& own, const Line& line) const;
  Bytes room_to_run(const pb::Claim& own, const std::vector<pb::Claim>& others) const;
  bool lacks_room_for_parity(const pb::Claim& claim) const;
  static Bytes blobs_to_come(const pb::Claim& own, const Line& line);
  bool needs_snapshots(const pb::Claim& claim) const;
  void lapse_idle(const Line& line);
  std::optional<pb::Job> job_to_give_way(bool spare_first);
  void take_back_after(const std::string& id, const std::string& reason);
  void move(const std::string& id, pb::Claim::State from, pb::Claim::State to, const std::string& reason);
  void review_stalled(const pb::Job& job);
  void review(const pb::Job& job);
  bool could_fit_alone(const pb::Job& job, const Line& line);
  bool others_want_room();
  void stand_aside_in_time(const pb::Job& job);
  void give_up(const pb::Job& job);
  void rejoin_line(const pb::Job& job);
  Bytes stored_size(Bytes size, store::Redundancy redundancy = store::Redundancy::full) const;

  Rpc& rpc_;
  control::JobTable& table_;
  const Directory& directory_;
  store::Store& store_;
  const Settings& settings_;
  const Seconds lapse_after_;
  std::map<control::Revision, Instant> first_seen_;  // of the uploads' latest touches
  std::map<std::string, Standstill> standstills_;    // by the waiting upload
  std::map<std::string, Instant> unfit_since_;       // by the provisional job
  Semaphore granting_parity_{1};
  std::optional<Instant> none_ahead_since_;  // of the jobs whose parity waits
  std::optional<Instant> one_short_since_;   // of room for the parity that is due
  std::optional<Instant> room_moved_at_;     // from or to a provisional job
  std::set<std::string> turns_;  // the uploads whose turn to measure this worker has taken, and not used
};

}  // namespace farsolve::node
