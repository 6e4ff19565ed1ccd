#pragma once

#include "core/api/claim.hpp"
#include "core/config.hpp"
#include "store/space/disks.hpp"

// The ledger of disk room: what fits, as a pure function of a snapshot. Nothing is counted up or down, so no
// total can drift. The snapshot is the workers, the claims in the job table, and a Room that was measured.
//
// Invariants:
//  1. A claim is granted whole, so no two uploads each hold a share and wait for the rest.
//  2. It fits beside all that hold room and all that wait ahead of it, so two grants need not see each other.
//  3. After every grant, each x still fits, and the parity of any one matrix for which it is deferred.
//  4. Another claim in the line never lessens what is needed.
//  5. The jobs that have room to run can be factored densely, side by side as far as memory allows, with
//     their snapshots and with what leaves the memory after the loss of a minority. Only such a job may begin
//     a dense attempt on its own matrix, or be acknowledged before its end.
//  6. The others are promised nothing, and nearly all end in low rank. Should all go dense, they still get
//     that room one after another, the smallest first, each from what those before it have given back. This
//     is the banker's algorithm. So no matrix is sent twice, unless disks have shrunk.
//  7. No upload is granted room that a job which waits to go dense would then lack.
//  8. A pin gives nothing back. So it must leave every other job that room, even the one whose turn is last.
// A job that is alone goes ahead with the room that there is.
namespace farsolve::store {

// Whether the claim is for only two copies of its matrix.
bool lacks_room_for_parity(const pb::Claim& claim, const Settings& settings);
// Whether it is one of invariant 6: its parity is deferred, and a dense attempt would take snapshots.
bool lacks_room_to_run(const pb::Claim& claim, const std::vector<Member>& workers, const Settings& settings);

// The others, as one claimant sees them.
struct Line {
  // `uploads` are in the order of their turns. All are ahead of an id that is not among them.
  static Line of(const std::string& id, const std::vector<OpenClaim>& uploads,
                 std::vector<pb::Claim> committed);

  // Those that are granted, and then those that wait ahead.
  std::vector<OpenClaim> uploads() const;
  bool has_stalled_upload() const;
  // For a claimant that has had its turn, and asks for more.
  void pass_those_that_wait();

  std::vector<pb::Claim> committed = {};  // of the unfinished jobs
  std::vector<OpenClaim> granted = {};
  std::vector<OpenClaim> waiting_ahead = {};
  std::map<std::string, Bytes> owed_parity = {};  // by bucket, the matrices that ended jobs are giving it
  bool stalled_ahead = false;
  bool keeps_reserve = true;  // of invariants 3, 6 and 7; false for the claimant that comes for that room
};

struct Ledger {
  // On all disks together, for `own` and all of the line, including what they have stored.
  Bytes needed(const pb::Claim& own) const;
  Bytes needed_alone(const pb::Claim& own) const;
  // Whether the workers' listed figures leave no doubt, so that nothing need be measured.
  bool is_ample(const pb::Claim& own) const;
  // Those whose contents count towards needed(): Room::stored is of these. The shared matrices' are left out
  // for shortage_alone().
  std::vector<std::string> buckets(const pb::Claim& own, bool with_shared = true) const;

  // These give nothing if it fits, and otherwise how much each worker should free.
  std::optional<Bytes> shortage(const pb::Claim& own, const Room& room) const;
  // Of the parity that is due on each disk. Workers evict in their own time, so one may lack what all have.
  std::optional<Bytes> shortage_for_parity(const pb::Claim& own, const Room& room) const;
  // Of two copies, for a job that has ended and so is in no line.
  std::optional<Bytes> shortage_for_copies(const pb::Claim& own, const Room& room) const;
  // With its parity and its x, once all the others have ended. It is 0 if even empty disks would not do.
  std::optional<Bytes> shortage_alone(const pb::Claim& own, bool is_committed, const Room& room) const;

  // Whether an upload that waits would not fit even after all the others have ended.
  bool is_hopeless(const pb::Claim& waiting, const Room& room) const;
  // Whether it waits for no job's end, and so only has to ask.
  bool could_have_room(const pb::Claim& waiting, const Room& room) const;
  // So full that `own`, or the jobs that it waits for, may never get on.
  bool is_full(const pb::Claim& own, const Room& room) const;
  bool holds_room_for_parity(const pb::Claim& claim) const;
  bool lacks_room_to_run(const pb::Claim& claim) const;
  // Such a job waits for all the others that hold room, so none of those may wait for it.
  bool waits_to_run(const pb::Claim& claim) const;
  // Of a job that waits for room to run: whether all that hold room wait for that too, and none for less.
  bool is_stuck(const pb::Claim& own) const;

  Disks disks;
  const Settings& settings;
  Line line = {};

 private:
  Ledger with(Line other) const { return {disks, settings, std::move(other)}; }
  std::map<std::string, Bytes> shared_matrices(const pb::Claim& own) const;
  Bytes held_by_committed() const;
  StoredBytes blobs_to_come(const pb::Claim& own) const;
  std::vector<pb::Claim> others() const;
  Bytes parity_to_come(const pb::Claim& own, bool with_reserve) const;
  Bytes room_to_run(const std::vector<pb::Claim>& claims, bool with_snapshots = true) const;
  Bytes room_to_go_dense(const pb::Claim& claim) const;
  std::vector<Bytes> room_at_each_turn(std::vector<pb::Claim> claims) const;
  Bytes reserve_for(std::vector<pb::Claim> claims) const;
};

}  // namespace farsolve::store
