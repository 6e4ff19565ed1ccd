#pragma once

#include <map>
#include <set>

#include "control/jobs/job_table.hpp"
#include "store/space/ledger.hpp"
#include "store/store.hpp"

namespace farsolve::node {

inline constexpr char kShortOfSpace[] = "the workers' disks are short of space";
// By then the matrices of jobs that have ended have been evicted, if their room was asked for.
inline constexpr Seconds kTimeToEvict{20};
// A shortage that was last noted so long ago is over.
inline constexpr Seconds kShortageRemembered = 10 * kTimeToEvict;

// How long a sender may do nothing before it is taken to have gone.
Seconds lapse_after(const Settings& settings);

// Takes the snapshots that store::Ledger judges, and has caches evicted for what that finds lacking. Calls
// wait in a fiber, and throw Failure.
class RoomFinder {
 public:
  RoomFinder(Rpc& rpc, control::JobTable& table, const Directory& directory, store::Store& store,
             const Settings& settings);

  const Settings& settings() const { return settings_; }
  store::Ledger ledger_for(const std::string& id,
                           control::Freshness freshness = control::Freshness::confirmed);
  // Fails with no_space, and says why.
  Status find(const pb::Job& job, const pb::Claim& claim, const store::Ledger& ledger);
  // The same for a provisional job's parity, and its room to run.
  Status find_in_reserve(const pb::Job& job, store::Ledger ledger);
  bool could_fit_alone(const pb::Job& job, const store::Ledger& ledger);
  // Whether there is no shortage. If there is, caches are evicted for it.
  bool is_met(std::optional<Bytes> shortage);
  // Besides the one that asks.
  bool others_want_room();

  // Fails with no_space if another of the upload's senders has just had the disks measured. `job` may be a
  // hint.
  void check_worth_asking(const pb::Job& job);
  // Of the uploads in the line, those that have been idle for long lose their claims.
  void lapse_idle(const store::Line& line);
  // Best effort: whoever needs the change comes back for it.
  void move(const std::string& id, pb::Claim::State from, pb::Claim::State to, const std::string& reason);

 private:
  // What a waiting upload has seen since those that hold room last got on.
  struct Standstill {
    Bytes stored = 0;
    std::map<std::string, Instant> holding_since;  // by owner
    Instant seen_at;
  };

  // Of an upload that is in a claimant's way.
  struct Sighting {
    control::Revision touched = 0;
    Bytes stored = 0;
    Instant seen_at;
    bool is_news = false;  // it has followed another
  };

  bool has_shown_life(const OpenClaim& upload, const std::string& claimant);
  void take_turn_to_measure(const std::string& id);
  store::Room measure(const pb::Claim& claim, const store::Ledger& ledger);
  Bytes room_of_pieces(const pb::Job& job, const pb::Claim& claim);
  std::set<std::string> idle_holders(const std::string& id, const store::Ledger& ledger,
                                     const store::Room& room);

  Rpc& rpc_;
  control::JobTable& table_;
  const Directory& directory_;
  store::Store& store_;
  const Settings& settings_;
  const Seconds lapse_after_;
  std::map<control::Revision, Instant> first_seen_;                    // of the uploads' latest touches
  std::map<std::string, Standstill> standstills_;                      // by the waiting upload
  std::map<std::pair<std::string, std::string>, Sighting> sightings_;  // by the claimant, and the upload
  std::set<std::string> turns_;  // the uploads whose turn to measure this worker has taken, and not used
};

}  // namespace farsolve::node
