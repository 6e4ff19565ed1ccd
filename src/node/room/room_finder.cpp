#include "node/room/room_finder.hpp"

#include <algorithm>
#include <cmath>

#include "control/jobs/flushed_rows.hpp"
#include "core/api/buckets.hpp"
#include "core/api/job_id.hpp"
#include "core/api/short_disks.hpp"
#include "core/probe.hpp"
#include "node/jobs/promised_room.hpp"
#include "node/pieces/completion.hpp"
#include "node/pieces/homes.hpp"
#include "node/pieces/piece_parity.hpp"

namespace farsolve::node {
namespace {

// Measuring asks every worker, so only the front of a long line does it.
constexpr Index kWaitersThatMeasure = 8;
constexpr Index kClaimsMeasuredAtOnce = 4;
// With more workers than this, it does so for only one of an upload's senders at a time, since each may ask.
constexpr Index kWorkersThatAllMeasure = 32;
constexpr Seconds kMeasurementLasts{1.5};
// Uploads that store less than this in the time of a lapse stand still: at 500 GB, under 4 MB/s.
constexpr Index kClaimedPerLeastProgress = 1000;
// A client may come back to this worker after it has asked others.
constexpr Index kLapsesRemembered = 10;

bool waits(const pb::Job& job) {
  return job.state() == pb::UPLOADING && job.claim().state() == pb::Claim::WAITING;
}

void refuse_if_just_measured(const pb::Job& job) {
  const Seconds age(std::abs(this_runtime().cluster_time_s() - job.claim().measured_at_s()));
  if (!waits(job) || age >= kMeasurementLasts) return;
  throw Failure(
      {Code::no_space, job.reason().empty() ? "the workers' disks are being measured" : job.reason()});
}

// A claim says what had no second copy at its commit. Those that have been made since are in the disks' own
// figures. Returns whether there are any.
bool note_copies_made(std::vector<pb::Claim>& committed, store::Store& store) {
  bool any = false;
  for_each_index(std::ssize(committed), kClaimsMeasuredAtOnce, [&](Index i) {
    pb::Claim& claim = committed[i];
    if (!claim.parity_deferred() || claim.uncopied_size() == 0) return;
    const Bytes stored = store.room({claim.buckets().begin(), claim.buckets().end()}).stored;
    const Bytes lacking = std::max<Bytes>(0, 2 * store::stored_size(claim).bytes - stored);
    if (lacking < claim.uncopied_size()) claim.set_uncopied_size(lacking), any = true;
  }).value();
  return any;
}

}  // namespace

Seconds lapse_after(const Settings& settings) {
  return Seconds(std::max(10.0, settings.upload_expiry_s / 30));
}

RoomFinder::RoomFinder(Rpc& rpc, control::JobTable& table, const Directory& directory, store::Store& store,
                       const Settings& settings)
    : rpc_(rpc),
      table_(table),
      directory_(directory),
      store_(store),
      settings_(settings),
      lapse_after_(lapse_after(settings)) {}

store::Ledger RoomFinder::ledger_for(const std::string& id, control::Freshness freshness) {
  control::DiskDemand demand = table_.disk_demand(freshness).value();
  store::Disks disks = disks_of(directory_.workers());
  if (disks.count() == 0) throw Failure(error(Code::unavailable, "no worker is taking jobs"));
  store::Line line = store::Line::of(id, demand.uploads, std::move(demand.acknowledged));
  line.owed_parity = std::move(demand.owed_parity);
  return {std::move(disks), settings_, std::move(line)};
}

Status RoomFinder::find(const pb::Job& job, const pb::Claim& claim, const store::Ledger& ledger) {
  const store::Line& line = ledger.line;
  const auto wait = [&](const store::Line& counted) {
    return error(Code::no_space,
                 "{}: the job needs {:.2f} GB, and {} uploads are ahead of it; it starts when other jobs end "
                 "or are deleted",
                 kShortOfSpace, double(ledger.needed_alone(claim)) / 1e9, counted.uploads().size());
  };
  const bool has_turn = turns_.erase(job.id()) > 0;
  if (line.stalled_ahead && !std::ranges::all_of(line.committed, holds_room)) return wait(line);
  if (ledger.is_ample(claim)) return {};
  if (std::ssize(line.waiting_ahead) >= kWaitersThatMeasure) return wait(line);
  if (!has_turn) take_turn_to_measure(job.id());

  store::Room room = measure(claim, ledger);
  store::Ledger counted = ledger;
  const std::set<std::string> idle = idle_holders(job.id(), ledger, room);
  if (!idle.empty()) probe("node.idle_holders_passed");
  for (auto* uploads : {&counted.line.granted, &counted.line.waiting_ahead})
    std::erase_if(*uploads, [&](const OpenClaim& upload) { return idle.contains(owner_of(upload.id)); });
  if (line.stalled_ahead && counted.line.has_stalled_upload()) return wait(line);
  // Those wait for an operator, and hold nobody up.
  std::erase_if(counted.line.waiting_ahead,
                [&](const OpenClaim& upload) { return ledger.is_hopeless(upload.claim, room); });
  // Only if it must be: room that has just come free would go to this upload, though it is theirs.
  if (counted.buckets(claim) != ledger.buckets(claim)) room = measure(claim, counted);

  if (counted.needed(claim) > room.free + room.stored) room.stored += room_of_pieces(job, claim);
  if (!counted.shortage(claim, room)) return {};
  // The room is measured anew, since a copy that is made in between must count once.
  if (note_copies_made(counted.line.committed, store_)) {
    room.free = std::min(room.free, measure(claim, counted).free);
    if (!counted.shortage(claim, room)) return {};
  }
  // Even behind others, so that all who fit get in together. But an idle claim lapses before any cache goes.
  store::Ledger alive = counted;
  for (auto* uploads : {&alive.line.granted, &alive.line.waiting_ahead})
    std::erase_if(*uploads, [&](const OpenClaim& upload) { return !has_shown_life(upload, job.id()); });
  Bytes capacity = 0;
  for (const Member& worker : ledger.disks.takers()) capacity += worker.disk_total;
  // An upload that even empty disks would not let in has to wait for the others anyway.
  if (job.state() != pb::UPLOADING || alive.needed(claim) <= capacity) is_met(alive.shortage(claim, room));
  room.free += store_.usage().evictable * ledger.disks.count();  // caches are spread evenly
  if (!ledger.is_hopeless(claim, room) || std::ssize(room.free_by_worker) < ledger.disks.count())
    return wait(counted.line);
  return error(Code::no_space, "{} ({})", wait(counted.line).message, kFilledByPins);
}

// Since the claimant has come. Whatever it did before, it may have been abandoned a moment ago. Touches are
// rare, so what it has stored is looked at too.
bool RoomFinder::has_shown_life(const OpenClaim& upload, const std::string& claimant) {
  std::erase_if(sightings_, [&](const auto& entry) { return now() - entry.second.seen_at > lapse_after_; });
  const std::pair key(claimant, upload.id);
  if (sightings_.contains(key) && sightings_.at(key).is_news) return true;
  const auto& buckets = upload.claim.buckets();
  const Bytes stored = holds_room(upload.claim) ? store_.room({buckets.begin(), buckets.end()}).stored : 0;
  Sighting& last = sightings_.try_emplace(key, Sighting{upload.touched, stored, now()}).first->second;
  if (upload.touched > last.touched || stored > last.stored) last = {upload.touched, stored, now(), true};
  return last.is_news;
}

Status RoomFinder::find_in_reserve(const pb::Job& job, store::Ledger ledger) {
  ledger.line.pass_those_that_wait();
  ledger.line.keeps_reserve = false;
  // The claimant's parity is counted, so that of a pin's listing must not be.
  const auto listing = std::ranges::find(ledger.line.committed, listed_claim(job).SerializeAsString(),
                                         [](const pb::Claim& claim) { return claim.SerializeAsString(); });
  if (listing != ledger.line.committed.end()) listing->clear_parity_granted();
  return find(job, job.claim(), ledger);
}

bool RoomFinder::could_fit_alone(const pb::Job& job, const store::Ledger& ledger) {
  store::Room room = store_.room(ledger.buckets(job.claim(), false));
  room.stored += room_of_pieces(job, listed_claim(job));
  return is_met(ledger.shortage_alone(job.claim(), job.has_provisional(), room));
}

bool RoomFinder::is_met(std::optional<Bytes> shortage) {
  if (shortage > 0) store_.make_room(*shortage);
  return !shortage;
}

bool RoomFinder::others_want_room() {
  const control::DiskDemand demand = table_.disk_demand().value();
  const auto counts = [](const OpenClaim& upload) { return upload.claim.state() != pb::Claim::LAPSED; };
  return std::ranges::count_if(demand.uploads, counts) + std::ssize(demand.acknowledged) > 1;
}

void RoomFinder::check_worth_asking(const pb::Job& job) {
  refuse_if_just_measured(job);
  if (!waits(job) || job.reason().empty()) return;
  take_turn_to_measure(job.id());
  turns_.insert(job.id());
}

void RoomFinder::take_turn_to_measure(const std::string& id) {
  if (std::ssize(takers(directory_)) <= kWorkersThatAllMeasure) return;
  const auto take = [](pb::Job& job) -> Status {
    refuse_if_just_measured(job);
    if (waits(job)) job.mutable_claim()->set_measured_at_s(this_runtime().cluster_time_s());
    return {};
  };
  table_.update(id, take).value();
}

store::Room RoomFinder::measure(const pb::Claim& claim, const store::Ledger& ledger) {
  probe("node.disks_measured");
  return store_.room(ledger.buckets(claim));
}

// An upload's waiting pieces lie in the room that it claims, and make way for its parts.
Bytes RoomFinder::room_of_pieces(const pb::Job& job, const pb::Claim& claim) {
  if (job.state() != pb::UPLOADING || !job.sent_in_pieces()) return 0;
  Bytes staged = 0;
  for (const pb::Upload& upload : job.uploads()) {
    const bool lies_outside =
        control::is_flushed(upload) &&
        std::ranges::count(claim.buckets(), bucket_name("matrix", job.id(), upload.number())) == 0;
    if (!lies_outside) staged += staged_bytes(rpc_, directory_, job.id(), upload.number(), 0);
  }
  const double parity = claim.parity_deferred() && job.n() >= settings_.defer_parity_from_n
                            ? 0
                            : parity_per_piece(store::ClusterMap(directory_.workers()));
  // Where room is in question, they have one copy beside their parity.
  return 2 * std::min(staged, claim.matrix_size()) +
         Bytes(parity * double(std::min(2 * staged, claim.matrix_size())));
}

// The other owners who have held room for long while next to nothing was stored. Their claims never lapse if
// they keep asking for them, or keep making new ones, which costs them nothing.
std::set<std::string> RoomFinder::idle_holders(const std::string& id, const store::Ledger& ledger,
                                               const store::Room& room) {
  std::erase_if(standstills_, [&](const auto& entry) {
    return now() - entry.second.seen_at > kLapsesRemembered * lapse_after_;
  });
  store::StoredBytes claimed;
  for (const OpenClaim& upload : ledger.line.granted)
    claimed += store::stored_size(upload.claim) +
               store::StoredBytes(upload.claim.patch_size() + upload.claim.rhs_size());
  Standstill& standstill = standstills_[id];
  if (std::abs(room.stored - standstill.stored) > ledger.disks.on_all(claimed) / kClaimedPerLeastProgress)
    standstill = {room.stored};
  standstill.seen_at = now();
  for (const OpenClaim& upload : ledger.line.uploads()) {
    if (holds_room(upload.claim) || ledger.could_have_room(upload.claim, room))
      standstill.holding_since.try_emplace(owner_of(upload.id), now());
  }

  std::set<std::string> owners;
  for (const auto& [owner, since] : standstill.holding_since) {
    if (owner != owner_of(id) && now() - since >= lapse_after_) owners.insert(owner);
  }
  return owners;
}

// Ages are counted on this worker's own clock.
void RoomFinder::lapse_idle(const store::Line& line) {
  std::erase_if(first_seen_,
                [&](const auto& seen) { return now() - seen.second > kLapsesRemembered * lapse_after_; });
  for (const OpenClaim& upload : line.uploads()) {
    if (now() - first_seen_.try_emplace(upload.touched, now()).first->second < lapse_after_) continue;
    probe("node.claim_lapsed");
    move(upload.id, upload.claim.state(), pb::Claim::LAPSED,
         "the upload was idle while others waited for disk space; its parts may have to be sent again");
  }
}

void RoomFinder::move(const std::string& id, pb::Claim::State from, pb::Claim::State to,
                      const std::string& reason) {
  std::ignore = table_.update(id, [&](pb::Job& job) -> Status {
    if (job.state() != pb::UPLOADING || job.claim().state() != from) return {};
    job.mutable_claim()->set_state(to);
    job.set_reason(reason);
    return {};
  });
}

}  // namespace farsolve::node
