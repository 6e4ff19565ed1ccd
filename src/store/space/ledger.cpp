#include "store/space/ledger.hpp"

#include <algorithm>
#include <cmath>

#include "core/api/dtype.hpp"

namespace farsolve::store {
namespace {

// Enough to repair the loss of one worker in eight.
constexpr Index kInputPerRepairRoom = 8;
// Disks that cannot take this share of a matrix are full: every grant has left several times as much.
constexpr Index kInputPerLastRoom = 32;
// On the slow side, so that a job that takes snapshots has been expected to.
constexpr double kFlopsPerThread = 5e9;

Bytes with_margin(Bytes size) { return size + size / 8; }

DenseBytes size_of_tiles(const pb::Claim& claim) {
  return std::max(dense_size(claim), DenseBytes(claim.factored_size()));
}

// Patches and b are stored as they are.
StoredBytes patch_of(const pb::Claim& claim) { return StoredBytes(claim.patch_size()); }
StoredBytes rhs_of(const pb::Claim& claim) { return StoredBytes(claim.rhs_size()); }
StoredBytes rhs_and_x_of(const pb::Claim& claim) { return rhs_of(claim) + rhs_of(claim); }

// An upload's listing says only that its senders can read their rows again. A small one gets parity anyway.
bool is_deferred(const pb::Claim& claim, const Settings& settings) {
  return claim.parity_deferred() && double(dense_size(claim).bytes / entry_bytes(claim.matrix_dtype())) >=
                                        std::pow(double(settings.defer_parity_from_n), 2);
}

bool needs_snapshots(const pb::Claim& claim, const std::vector<Member>& workers, const Settings& settings) {
  double flops_per_s = 0;
  for (const Member& worker : workers)
    flops_per_s += worker.live && !worker.draining ? kFlopsPerThread * double(worker.threads) : 0;
  const double entries = double(size_of_tiles(claim).bytes / entry_bytes(claim.matrix_dtype()));
  const double flops = 2.0 / 3 * std::pow(entries, 1.5) * products_per_entry(claim.matrix_dtype());
  return flops > flops_per_s * settings.max_lost_work_s;
}

}  // namespace

Line Line::of(const std::string& id, const std::vector<OpenClaim>& uploads,
              std::vector<pb::Claim> committed) {
  Line line{std::move(committed)};
  line.stalled_ahead = !std::ranges::all_of(line.committed, holds_room);
  for (bool ahead = true; const OpenClaim& upload : uploads) {
    ahead = ahead && upload.id != id;
    if (upload.id != id && holds_room(upload.claim)) line.granted.push_back(upload);
    if (ahead && upload.claim.state() == pb::Claim::WAITING) line.waiting_ahead.push_back(upload);
    if (ahead && upload.claim.state() == pb::Claim::STALLED) line.stalled_ahead = true;
  }
  return line;
}

std::vector<OpenClaim> Line::uploads() const {
  std::vector<OpenClaim> all = granted;
  all.insert(all.end(), waiting_ahead.begin(), waiting_ahead.end());
  return all;
}

bool Line::has_stalled_upload() const {
  return std::ranges::any_of(
      granted, [](const OpenClaim& upload) { return upload.claim.state() == pb::Claim::STALLED; });
}

void Line::pass_those_that_wait() {
  waiting_ahead.clear();
  stalled_ahead = false;
}

Bytes Ledger::needed(const pb::Claim& own) const {
  require(std::ranges::all_of(line.granted, holds_room, &OpenClaim::claim) &&
              std::ranges::none_of(line.waiting_ahead, holds_room, &OpenClaim::claim),
          "an upload is counted once, as granted or as waiting");
  StoredBytes copies = stored_size(own), whole = blobs_to_come(own) + patch_of(own);
  Bytes uncopied = 0;
  for (const OpenClaim& upload : line.uploads())
    copies += stored_size(upload.claim), whole += patch_of(upload.claim);
  for (const pb::Claim& claim : line.committed)
    uncopied += claim.parity_deferred() ? claim.uncopied_size() : 0;
  for (const auto& [bucket, size] : shared_matrices(own)) whole += StoredBytes(size);
  std::vector<pb::Claim> all = others(), without_room;
  for (const pb::Claim& claim : all)
    (lacks_room_for_parity(claim, settings) ? copies : whole) += stored_size(claim) / kInputPerRepairRoom;
  const Bytes stored = disks.on_all(copies, Redundancy::two_copies) + uncopied + disks.on_all(whole);

  all.push_back(own);
  for (pb::Claim& claim : all) {
    if (lacks_room_to_run(claim)) without_room.push_back(claim), claim.clear_matrix_size();
  }
  // Invariant 8. An upload is no job yet, or two that pin would wait for each other.
  std::vector<pb::Claim> long_jobs = line.committed;
  std::erase_if(long_jobs, [&](const pb::Claim& claim) { return !own.pins() || !lacks_room_to_run(claim); });
  const Bytes beside_pin =
      long_jobs.empty() ? 0 : parity_to_come(own, false) + std::ranges::max(room_at_each_turn(long_jobs));
  const Bytes for_now =
      std::max(beside_pin, parity_to_come(own, line.keeps_reserve) + room_to_run(all, all.size() > 1));
  if (!line.keeps_reserve) return stored + for_now;
  // The jobs that have room to run end first, so the same room then serves the others.
  const Bytes reserve = reserve_for(std::move(without_room));
  const Bytes own_repair = disks.on_all(stored_size(own) / kInputPerRepairRoom, Redundancy::two_copies);
  return stored + std::max(for_now, reserve > 0 ? parity_to_come(own, false) + own_repair + reserve : 0);
}

Bytes Ledger::needed_alone(const pb::Claim& own) const { return with({}).needed(own); }

// The figures may be from before the committed jobs were stored.
bool Ledger::is_ample(const pb::Claim& own) const {
  const Bytes share_of_blobs = disks.on_each(blobs_to_come(own));
  Bytes listed_free = 0;
  for (const Member& worker : disks.takers()) {
    if (worker.disk_free / 2 < share_of_blobs) return false;
    listed_free += worker.disk_free;
  }
  return !line.stalled_ahead && listed_free / 2 >= needed(own) + held_by_committed();
}

std::vector<std::string> Ledger::buckets(const pb::Claim& own, bool with_shared) const {
  std::vector<std::string> all(own.buckets().begin(), own.buckets().end());
  for (const OpenClaim& upload : line.granted) std::ranges::copy(upload.claim.buckets(), back_inserter(all));
  if (!with_shared) return all;
  for (const auto& [bucket, size] : shared_matrices(own)) all.push_back(bucket);
  return all;
}

std::optional<Bytes> Ledger::shortage(const pb::Claim& own, const Room& room) const {
  require(disks.count() > 0, "room is asked of some worker");
  const Bytes lacking = needed(own) - room.stored, blobs = blobs_to_come(own).bytes;
  if (lacking <= room.free && disks.blobs_fit(blobs, room)) return std::nullopt;
  return std::max(disks.on_each(StoredBytes(blobs)), with_margin(lacking) / disks.count());
}

std::optional<Bytes> Ledger::shortage_for_parity(const pb::Claim& own, const Room& room) const {
  StoredBytes size = stored_size(own);
  for (const pb::Claim& other : line.committed) {
    if (other.parity_deferred() && other.parity_granted()) size += stored_size(other);
  }
  const Bytes parity = disks.parity_on_each(size), wanted = parity + parity / 2;
  const auto has_it = [&](const auto& worker) { return worker.second >= wanted; };
  return std::ranges::all_of(room.free_by_worker, has_it) ? std::nullopt : std::optional(wanted);
}

std::optional<Bytes> Ledger::shortage_for_copies(const pb::Claim& own, const Room& room) const {
  const StoredBytes size = stored_size(own) + stored_size(own) / kInputPerRepairRoom;
  if (room.free + room.stored >= disks.on_all(size, Redundancy::two_copies)) return std::nullopt;
  return disks.on_each(size, Redundancy::two_copies);
}

std::optional<Bytes> Ledger::shortage_alone(const pb::Claim& own, bool is_committed, const Room& room) const {
  const auto held_by = [this](const pb::Claim& claim, bool deferred) -> Bytes {
    const Redundancy redundancy = deferred ? Redundancy::two_copies : Redundancy::full;
    return holds_room(claim) ? disks.on_each(stored_size(claim), redundancy) : 0;
  };
  Bytes to_be_freed = is_committed ? -held_by(own, true) : 0;
  for (const pb::Claim& claim : line.committed) to_be_freed += held_by(claim, claim.parity_deferred());

  const Bytes on_each = disks.on_each(stored_size(own) + patch_of(own) + rhs_and_x_of(own)) +
                        disks.spill_after_minority({dense_size(own)});
  Bytes total = 0;
  for (const Member& worker : disks.takers()) total += worker.disk_total;
  if (total < on_each * disks.count()) return 0;
  if (room.free + room.stored >= (on_each - to_be_freed) * std::ssize(room.free_by_worker))
    return std::nullopt;
  return with_margin(on_each);
}

bool Ledger::is_hopeless(const pb::Claim& waiting, const Room& room) const {
  return needed_alone(waiting) > room.free + room.stored + held_by_committed();
}

bool Ledger::could_have_room(const pb::Claim& waiting, const Room& room) const {
  return line.committed.empty() || with({line.committed}).needed(waiting) <= room.free + room.stored;
}

bool Ledger::is_full(const pb::Claim& own, const Room& room) const {
  const StoredBytes results = with({line.committed}).blobs_to_come({});
  return disks.are_too_full_for((results + stored_size(own) / kInputPerLastRoom).bytes, room);
}

bool Ledger::holds_room_for_parity(const pb::Claim& claim) const {
  return claim.matrix_size() > 0 && holds_room(claim) && !lacks_room_for_parity(claim, settings);
}

bool Ledger::lacks_room_to_run(const pb::Claim& claim) const {
  return store::lacks_room_to_run(claim, disks.takers(), settings);
}

bool Ledger::waits_to_run(const pb::Claim& claim) const { return claim.paused() && lacks_room_to_run(claim); }

bool Ledger::is_stuck(const pb::Claim& own) const {
  return waits_to_run(own) && std::ranges::all_of(others(), [&](const pb::Claim& other) {
           return !holds_room(other) || (waits_to_run(other) && dense_size(other) >= dense_size(own));
         });
}

std::vector<pb::Claim> Ledger::others() const {
  std::vector<pb::Claim> claims = line.committed;
  for (const OpenClaim& upload : line.uploads()) claims.push_back(upload.claim);
  return claims;
}

// Their sizes by bucket, so that each counts once however many uploads share it.
std::map<std::string, Bytes> Ledger::shared_matrices(const pb::Claim& own) const {
  std::map<std::string, Bytes> sizes = line.owed_parity;
  sizes[own.shared_bucket()] = shared_size(own).bytes;
  for (const OpenClaim& upload : line.uploads())
    sizes[upload.claim.shared_bucket()] = shared_size(upload.claim).bytes;
  sizes.erase("");
  return sizes;
}

Bytes Ledger::held_by_committed() const {
  Bytes sum = 0;
  for (const pb::Claim& claim : line.committed)
    sum += disks.on_all(stored_size(claim) + patch_of(claim) + rhs_of(claim));
  return sum;
}

// The size of every b and x that is not stored yet.
StoredBytes Ledger::blobs_to_come(const pb::Claim& own) const {
  StoredBytes size = rhs_and_x_of(own);
  for (const pb::Claim& claim : line.committed) size += rhs_of(claim);
  for (const OpenClaim& upload : line.uploads()) size += rhs_and_x_of(upload.claim);
  return size;
}

// A matrix whose parity is deferred seldom comes to need it, so all such share room for the largest one's.
Bytes Ledger::parity_to_come(const pb::Claim& own, bool with_reserve) const {
  StoredBytes granted, largest_deferred;
  const auto count = [&](const pb::Claim& claim) {
    const StoredBytes size = stored_size(claim);
    lacks_room_for_parity(claim, settings) ? largest_deferred = std::max(largest_deferred, size)
                                           : granted += size;
  };
  count(own);
  for (const OpenClaim& upload : line.uploads()) count(upload.claim);
  for (const pb::Claim& claim : line.committed) {
    if (claim.parity_deferred()) count(claim), granted += shared_size(claim);
  }
  return disks.count() * disks.parity_on_each(granted + (with_reserve ? largest_deferred : StoredBytes()));
}

// For snapshots, and for what leaves the memory.
Bytes Ledger::room_to_run(const std::vector<pb::Claim>& claims, bool with_snapshots) const {
  Bytes largest_rhs = 0;
  std::vector<DenseBytes> all, saving;
  for (const pb::Claim& claim : claims) {
    all.push_back(size_of_tiles(claim));
    largest_rhs = std::max(largest_rhs, claim.rhs_size());
    if (with_snapshots && needs_snapshots(claim, disks.takers(), settings)) saving.push_back(all.back());
  }
  // Half of the largest job, or else whatever of the running jobs' tiles half of the workers cannot hold.
  const Bytes spill = std::max(std::ranges::max(all).bytes / 2, disks.most_running(all) - disks.memory() / 2);
  // See Disks::promised_on_each(). The usual share of x is counted with the blobs.
  const Bytes on_survivor = disks.spill_after_minority(all) + largest_rhs;
  const Bytes after_minority = disks.count() * on_survivor - disks.on_all(StoredBytes(largest_rhs));
  return disks.on_all(StoredBytes(disks.most_running(saving))) + std::max(spill, after_minority) +
         disks.count() * disks.rhs_spill(largest_rhs);
}

// All that it adds to needed(), when it comes as the claimant.
Bytes Ledger::room_to_go_dense(const pb::Claim& claim) const {
  const Bytes parity = claim.parity_granted() ? 0 : disks.count() * disks.parity_on_each(stored_size(claim));
  return parity + room_to_run({claim}) + disks.on_all(rhs_and_x_of(claim));
}

// What must be free now, for each to go dense once the smaller ones have ended. One that has room for its
// parity and none to run pins its matrix, and so gives nothing back.
std::vector<Bytes> Ledger::room_at_each_turn(std::vector<pb::Claim> claims) const {
  std::ranges::sort(claims, {},
                    [](const pb::Claim& one) { return std::pair(dense_size(one), one.rhs_size()); });
  std::vector<Bytes> rooms;
  for (Bytes given_back = 0; const pb::Claim& claim : claims) {
    rooms.push_back(room_to_go_dense(claim) - given_back);
    if (!claim.parity_granted()) given_back += disks.on_all(stored_size(claim), Redundancy::two_copies);
  }
  return rooms;
}

// Invariants 6 and 7, for the claims that lack room to run. The last of all is alone when its turn comes.
Bytes Ledger::reserve_for(std::vector<pb::Claim> claims) const {
  if (claims.empty()) return 0;
  std::vector<Bytes> rooms = room_at_each_turn(claims);
  rooms.back() = 0;
  std::erase_if(claims, std::not_fn(&pb::Claim::paused));
  std::ranges::copy(room_at_each_turn(std::move(claims)), std::back_inserter(rooms));
  return std::ranges::max(rooms);
}

bool lacks_room_for_parity(const pb::Claim& claim, const Settings& settings) {
  return is_deferred(claim, settings) && !claim.parity_granted();
}

bool lacks_room_to_run(const pb::Claim& claim, const std::vector<Member>& workers, const Settings& settings) {
  return is_deferred(claim, settings) && claim.matrix_size() > 0 && !claim.run_granted() &&
         needs_snapshots(claim, workers, settings);
}

}  // namespace farsolve::store
