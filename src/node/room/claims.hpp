#pragma once

#include "node/room/idle_load_cases.hpp"
#include "node/room/room_finder.hpp"

namespace farsolve::node {

inline constexpr char kDoesNotFit[] =
    "The disks of the live workers cannot hold its parity, so it has given its room to others; when workers "
    "are back or jobs are deleted, its parts may have to be sent again.";

// How often a worker that takes an upload's parts touches it, and how old another's touch may be to do
// instead.
Seconds touch_interval(const Settings& settings);
Seconds touch_leeway(const Settings& settings);

void grant(pb::Claim& claim);

// Grants the claims of uploads, and takes them back. Calls wait in a fiber, and throw Failure.
//
// An upload stores parts only while its claim is granted. Otherwise those that it has are a cache: so a
// claim can be taken back, when it is idle or when the disks have shrunk, and no wait goes in a circle.
// Only flushed rows stay, for which others wait: see control::is_flushed().
class Claims {
 public:
  Claims(Rpc& rpc, control::JobTable& table, const Directory& directory, store::Store& store,
         const Settings& settings)
      : table_(table), store_(store), finder_(rpc, table, directory, store, settings), holds_(table) {}

  // Returns the job once its claim is granted, or it is past uploading. Until then fails with no_space,
  // and shows the reason in the job.
  pb::Job obtain(const pb::Job& job);
  // For a job that is about to be created. By a hint, so only if hundreds like it would fit at the same
  // moment.
  void grant_if_slight(pb::Job& job);
  // This comes before anything else that needs a quorum, since hundreds of senders may be waiting.
  void check_worth_asking(const pb::Job& job) { finder_.check_worth_asking(job); }
  // Fails with no_space if a granted upload cannot have another b, another shared matrix, a second run beside
  // flushed rows, or parity that is no longer deferred. It keeps its grant, and so the parts of A that it has
  // stored.
  void check_growth(const pb::Job& job, const pb::Claim& wanted);
  // Likewise if a provisional job, which is to be acknowledged out of its turn, cannot have room to run.
  void check_room_to_run(const pb::Job& job);
  // The disks are full in spite of the grant. Stops the later uploads, and returns what to tell the client.
  Error stall(const pb::Job& job);
  void resume(const pb::Job& job);

  void take_back(const OpenClaim& upload);
  // These two are also for provisional jobs. The first does the second if waiting cannot help the job.
  void give_up_if_unfit(const pb::Job& job);
  void give_up(const pb::Job& job);
  RoomFinder& finder() { return finder_; }
  LoadCaseHolds& holds() { return holds_; }

 private:
  void end_stalemate(const pb::Job& job, const store::Line& line);
  bool has_lasted(const std::string& id, bool is_stalemate);
  void take_back_after(const std::string& id);
  void review_stalled(const pb::Job& job);

  control::JobTable& table_;
  store::Store& store_;
  RoomFinder finder_;
  LoadCaseHolds holds_;
  std::map<std::string, Instant> stalemates_;  // since when, by the load case that waits
};

}  // namespace farsolve::node
