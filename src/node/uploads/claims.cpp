#include "node/uploads/claims.hpp"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "control/jobs/giving_way.hpp"
#include "control/jobs/provisional.hpp"
#include "core/api/buckets.hpp"
#include "core/api/job_id.hpp"
#include "core/api/parts.hpp"
#include "core/probe.hpp"
#include "core/runtime/log.hpp"
#include "node/jobs/admission.hpp"
#include "node/jobs/promised_room.hpp"
#include "node/uploads/completion.hpp"
#include "node/uploads/homes.hpp"
#include "scheduler/memory_model.hpp"

namespace farsolve::node {
namespace {

using control::can_give_way;
using control::holds_room;
using control::Upload;
using store::Redundancy;

constexpr char kShortOfSpace[] = "the workers' disks are short of space";
constexpr char kDoesNotFit[] =
    "The disks of the live workers cannot hold its parity, so it has given its room to others; when workers "
    "are back or jobs are deleted, its parts may have to be sent again.";
// A stall that was last noted so many times as long ago is over.
constexpr Index kReviewsRemembered = 10;
constexpr Bytes kRoomForParts = 32 * kMaxPartBytes;
// Measuring asks every worker, so only the front of a long line does it.
constexpr Index kWaitersThatMeasure = 8;
// With more workers than this, it does so for only one of an upload's senders at a time, since each may ask.
constexpr Index kWorkersThatAllMeasure = 32;
constexpr Seconds kMeasurementLasts{1.5};
// By then the matrices of jobs that have ended have been evicted, if their room was asked for.
constexpr Seconds kTimeToEvict{20};
// Enough to repair the loss of one worker in eight.
constexpr Index kInputPerRepairRoom = 8;
// Disks that cannot take this share of a matrix are full: every grant has left several times as much.
constexpr Index kInputPerLastRoom = 32;
// Uploads that store less than this in the time of a lapse stand still: at 500 GB, under 4 MB/s.
constexpr Index kClaimedPerLeastProgress = 1000;
// A client may come back to this worker after it has asked others.
constexpr Index kLapsesRemembered = 10;
// On the slow side, so that a job that takes snapshots has been expected to.
constexpr double kFlopsPerThread = 5e9;

bool waits(const pb::Job& job) {
  return job.state() == pb::UPLOADING && job.claim().state() == pb::Claim::WAITING;
}

void grant(pb::Claim& claim) {
  claim.set_state(pb::Claim::GRANTED);
  claim.set_grants(claim.grants() + 1);
}

Seconds time_since_stall(const pb::Claim& claim) {
  return Seconds(std::abs(this_runtime().cluster_time_s() - claim.stalled_at_s()));
}

std::vector<std::string> buckets_of(const pb::Claim& own, const std::vector<Upload>& others) {
  std::vector<std::string> buckets(own.buckets().begin(), own.buckets().end());
  for (const Upload& upload : others) std::ranges::copy(upload.claim.buckets(), back_inserter(buckets));
  return buckets;
}

bool stands_aside(const pb::Job& job) {
  return job.has_provisional() && job.claim().state() == pb::Claim::LAPSED;
}

std::string stall_reason() {
  return fmt::format("{}; the upload goes on when jobs end or are deleted", kShortOfSpace);
}

void refuse_if_just_measured(const pb::Job& job) {
  const Seconds age(std::abs(this_runtime().cluster_time_s() - job.claim().measured_at_s()));
  if (!waits(job) || age >= kMeasurementLasts) return;
  throw Failure(
      {Code::no_space, job.reason().empty() ? "the workers' disks are being measured" : job.reason()});
}

}  // namespace

Seconds lapse_after(const Settings& settings) {
  return Seconds(std::max(10.0, settings.upload_expiry_s / 30));
}

Seconds touch_interval(const Settings& settings) {
  return std::min(lapse_after(settings), Seconds(settings.upload_expiry_s)) / 4;
}

Seconds touch_leeway(const Settings& settings) { return 1.5 * touch_interval(settings); }

Claims::Claims(Rpc& rpc, control::JobTable& table, const Directory& directory, store::Store& store,
               const Settings& settings)
    : rpc_(rpc),
      table_(table),
      directory_(directory),
      store_(store),
      settings_(settings),
      lapse_after_(node::lapse_after(settings)) {}

pb::Job Claims::obtain(const pb::Job& job) {
  if (job.state() != pb::UPLOADING || holds_room(job.claim())) return job;
  const Line line = line_of(job.id());
  Line counted = line;
  if (!job.matrix_of().empty()) {
    // A borrower keeps a cached matrix from being evicted, so it must not wait behind those who need that.
    std::erase_if(counted.waiting_ahead, [](const Upload& upload) { return upload.claim.matrix_size() > 0; });
    counted.stalled_ahead = false;
  }
  pb::Claim claim = job.claim();
  claim.set_parity_deferred(job.rereadable());
  const Status room = find_room(job, claim, counted);
  if (!room) {
    probe("node.upload_waits_its_turn");
    lapse_idle(line);
    if (job.reason() != room.error().message)
      move(job.id(), job.claim().state(), pb::Claim::WAITING, room.error().message);
    throw Failure(room.error());
  }
  const auto let_in = [&](pb::Job& latest) -> Status {
    if (latest.state() != pb::UPLOADING || holds_room(latest.claim())) return {};
    grant(*latest.mutable_claim());
    latest.clear_reason();
    return {};
  };
  return table_.update(job.id(), let_in).value();
}

void Claims::check_worth_asking(const pb::Job& job) {
  refuse_if_just_measured(job);
  if (!waits(job) || job.reason().empty()) return;
  take_turn_to_measure(job.id());
  turns_.insert(job.id());
}

void Claims::check_growth(const pb::Job& job, const pb::Claim& wanted) {
  const pb::Claim& held = job.claim();
  pb::Claim deferred = held;
  deferred.set_parity_deferred(job.rereadable());
  const bool takes_parity = lacks_room_for_parity(deferred) && !wanted.parity_deferred();
  const bool grows =
      takes_parity || wanted.rhs_size() > held.rhs_size() || wanted.shared_bucket() != held.shared_bucket();
  // With a larger matrix it goes back into the line.
  if (!grows || !holds_room(held) || wanted.matrix_size() > held.matrix_size()) return;
  Line line = line_of(job.id());
  line.waiting_ahead.clear();
  line.stalled_ahead = false;
  line.keeps_room_for_parity = !takes_parity;
  const Status room = find_room(job, wanted, line);
  if (!room) lapse_idle(line);
  room.value();
}

// Each worker evicts in its own time, so the disks together may have room that one of them still lacks.
bool Claims::awaits_eviction(const pb::Job& job, const Line& line) {
  Bytes size = job.claim().matrix_size();
  for (const pb::Claim& other : line.acknowledged) {
    if (other.parity_deferred() && other.parity_granted()) size += other.matrix_size();
  }
  const Bytes parity = store_.bytes_per_worker(size) - store_.bytes_per_worker(size, Redundancy::two_copies);
  const Bytes wanted = parity + parity / 2;
  const store::Room room = store_.room({});
  if (std::ranges::all_of(room.free_by_worker, [&](const auto& worker) { return worker.second >= wanted; })) {
    one_short_since_.reset();
    return false;
  }
  store_.make_room(wanted);
  one_short_since_ = one_short_since_.value_or(now());
  return now() - *one_short_since_ < kTimeToEvict;
}

// No upload was granted unless any one job's parity still fitted. So when the jobs that have theirs have
// ended and given way, the next goes ahead whatever the disks say. If they have shrunk, see make_way().
bool Claims::may_store_parity(const pb::Job& job) {
  Line line = line_of(job.id());
  line.waiting_ahead.clear();
  line.stalled_ahead = line.keeps_room_for_parity = false;
  if (stands_aside(job)) {
    if (could_fit_alone(job, line)) rejoin_line(job);
    return false;
  }
  // No claim counts the copies that such a job has to store again, so they come back last, and one by one.
  const auto goes_first = [](const pb::Claim& other) {
    return other.parity_deferred() && other.matrix_size() > 0 && holds_room(other);
  };
  if (control::has_given_up_room(job) && std::ranges::any_of(line.acknowledged, goes_first)) return false;
  const auto has_parity = [this](const pb::Claim& other) {
    return other.matrix_size() > 0 && holds_room(other) && !lacks_room_for_parity(other);
  };
  const bool alone = line.granted.empty() && line.acknowledged.size() == 1;
  const bool has_room = find_room(job, job.claim(), line).ok() && !awaits_eviction(job, line);
  const bool fits = has_room || alone;
  if (!fits) lapse_idle(line);
  if (!has_room && !could_fit_alone(job, line)) return stand_aside_in_time(job), false;
  unfit_since_.erase(job.id());
  const bool some_ahead = std::ranges::any_of(line.acknowledged, has_parity) ||
                          std::ranges::any_of(line.granted, has_parity, &Upload::claim);
  if (fits || some_ahead) return none_ahead_since_.reset(), fits;
  none_ahead_since_ = none_ahead_since_.value_or(now());
  if (now() - *none_ahead_since_ < kTimeToEvict) return false;
  none_ahead_since_.reset();
  return true;
}

pb::Job Claims::obtain_parity(const pb::Job& job) {
  if (job.claim().parity_granted() || job.claim().matrix_size() == 0) return job;
  const Semaphore::Permit so_that_each_grant_sees_the_last = granting_parity_.acquire();
  const bool fits = may_store_parity(job);
  const bool comes_back = control::has_given_up_room(job);
  const std::string wait = comes_back
                               ? stands_aside(job) ? kDoesNotFit : control::kGaveUpRoom
                               : fmt::format("Its parity waits for other jobs to end: {}.", kShortOfSpace);
  const auto note = [&](pb::Job& latest) -> Status {
    if (!latest.has_provisional() || control::has_ended(latest.state())) return {};
    if (control::has_given_up_room(latest) != comes_back) return {};
    if (fits && comes_back) grant(*latest.mutable_claim());
    if (fits) latest.mutable_claim()->set_parity_granted(true);
    if (control::waits_for_parity(latest)) latest.set_reason(fits ? control::kStoringParity : wait);
    return {};
  };
  if (fits) return table_.update(job.id(), note).value();
  if (control::waits_for_parity(job) && job.reason() != wait) table_.update(job.id(), note).value();
  probe("node.parity_waits_for_disk");
  throw Failure({Code::no_space, wait});
}

// The line does not list a job that has ended, so it goes by what is free now.
pb::Job Claims::obtain_copies(const pb::Job& job) {
  if (!control::has_given_up_room(job)) return job;
  const Semaphore::Permit so_that_each_has_its_time = granting_parity_.acquire();
  const Error wait{Code::no_space, control::kGaveUpRoom};
  if (room_moved_at_ && now() - *room_moved_at_ < kTimeToEvict) throw Failure(wait);
  const Bytes size = job.claim().matrix_size() + job.claim().matrix_size() / kInputPerRepairRoom;
  const store::Room room = store_.room({job.matrix().bucket()});
  if (room.free + room.stored < stored_size(size, Redundancy::two_copies)) {
    store_.make_room(store_.bytes_per_worker(size, Redundancy::two_copies));
    throw Failure(wait);
  }
  room_moved_at_ = now();
  const auto let_in = [](pb::Job& latest) -> Status {
    if (control::has_given_up_room(latest)) grant(*latest.mutable_claim()), control::request_parts(latest);
    return {};
  };
  return table_.update(job.id(), let_in).value();
}

bool Claims::disks_are_full(const pb::Job& job) {
  const Line line = line_of(job.id());
  const auto is_stalled = [](const Upload& upload) { return upload.claim.state() == pb::Claim::STALLED; };
  if (std::ranges::any_of(line.granted, is_stalled)) return true;
  const Bytes size =
      blobs_to_come({}, {.acknowledged = line.acknowledged}) + job.claim().matrix_size() / kInputPerLastRoom;
  store::Room room = store_.room({});
  if (store_.blobs_fit(size, room)) return false;
  // Nothing fits either if too few workers answer, and no room would help with that.
  for (auto& [worker, free] : room.free_by_worker) free = std::numeric_limits<Bytes>::max();
  return store_.blobs_fit(size, room);
}

// Uploads give way before committed jobs do.
void Claims::make_way(const pb::Job& job, Instant short_since) {
  if (stands_aside(job)) return;
  store_.make_room(store_.bytes_per_worker(job.claim().matrix_size() + job.claim().shared_size()));
  const Semaphore::Permit so_that_no_grant_comes_between = granting_parity_.acquire();
  if (now() - std::max(short_since, room_moved_at_.value_or(short_since)) < kTimeToEvict) return;
  room_moved_at_ = now();
  const Line line = line_of(job.id());
  for (const Upload& upload : line.granted | std::views::reverse) {
    if (upload.claim.matrix_size() == 0) continue;
    probe("node.claim_taken_back");
    return move(upload.id, upload.claim.state(), pb::Claim::WAITING, stall_reason());
  }
  const auto last = job_to_give_way(std::ranges::all_of(line.acknowledged, &pb::Claim::parity_deferred));
  if (!last && can_give_way(job) && !control::has_ended(job.state())) review(job);
  if (!last) return;
  const auto give_way = [](pb::Job& latest) -> Status {
    if (can_give_way(latest)) control::give_up_room(latest);
    return {};
  };
  if (!control::has_given_up_room(table_.update(last->id(), give_way).value())) return;
  probe("node.provisional_job_gave_way");
  JobLog{last->id()}.warn("{}", control::kGaveUpRoom);
}

// The one that is furthest from its acknowledgement. Unless an acknowledged job needs the room, the
// first keeps its own, so one always gets on.
std::optional<pb::Job> Claims::job_to_give_way(bool spare_first) {
  std::vector<pb::Job> jobs;
  const std::vector<std::string> ids = table_.provisional().value();
  for (const std::string& id : ids) {
    const pb::Job job = table_.peek(id).value();
    if (holds_room(job.claim()) && !control::is_abandoned(job, settings_)) jobs.push_back(job);
  }
  std::ranges::sort(jobs, {}, [](const pb::Job& job) {
    const bool ended = control::has_ended(job.state());
    return std::tuple(ended || !job.claim().parity_granted(), !ended, job.provisional().committed_at_s());
  });
  for (const pb::Job& job : jobs | std::views::drop(spare_first ? 1 : 0) | std::views::reverse) {
    if (can_give_way(job)) return job;
  }
  return std::nullopt;
}

// Earlier uploads count whether or not they have been granted yet, so two grants need not see each other.
// Only a newcomer that passes one in the moment of its grant can overdraw the disks, which stall() puts
// right.
Claims::Line Claims::line_of(const std::string& id) {
  const control::DiskDemand disk_demand = table_.disk_demand().value();
  Line line{.acknowledged = disk_demand.acknowledged};
  line.stalled_ahead = !std::ranges::all_of(line.acknowledged, holds_room);
  bool ahead = true;
  for (const Upload& upload : disk_demand.uploads) {
    ahead = ahead && upload.id != id;
    if (upload.id != id && holds_room(upload.claim)) line.granted.push_back(upload);
    if (ahead && upload.claim.state() == pb::Claim::WAITING) line.waiting_ahead.push_back(upload);
    if (ahead && upload.claim.state() == pb::Claim::STALLED) line.stalled_ahead = true;
  }
  return line;
}

Status Claims::find_room(const pb::Job& job, const pb::Claim& claim, const Line& line) {
  const std::string& id = job.id();
  const auto wait = [&](const Line& counted) {
    return error(Code::no_space,
                 "{}: the job needs {:.2f} GB, and {} uploads are ahead of it; it starts when other jobs end "
                 "or are deleted",
                 kShortOfSpace, double(disk_needed(claim, {})) / 1e9,
                 counted.granted.size() + counted.waiting_ahead.size());
  };
  const bool has_turn = turns_.erase(id) > 0;
  if (line.stalled_ahead && !std::ranges::all_of(line.acknowledged, holds_room)) return wait(line);

  // The directory's figures may be from before the acknowledged jobs were stored.
  Bytes acknowledged = 0, listed_free = 0;
  for (const pb::Claim& other : line.acknowledged)
    acknowledged += stored_size(other.matrix_size() + other.rhs_size());
  bool some_are_short = false;
  const Bytes usual_share = store_.bytes_per_worker(blobs_to_come(claim, line));
  for (const Member& worker : takers(directory_)) {
    listed_free += worker.disk_free;
    some_are_short |= worker.disk_free / 2 < usual_share;
  }
  if (listed_free / 2 >= disk_needed(claim, line) + acknowledged && !some_are_short && !line.stalled_ahead)
    return {};
  if (std::ssize(line.waiting_ahead) >= kWaitersThatMeasure) return wait(line);
  if (!has_turn) take_turn_to_measure(id);

  Line counted = line;
  store::Room room = measure(claim, line);
  if (const std::set<std::string> passed = idle_holders(id, line, room); !passed.empty()) {
    probe("node.idle_holders_passed");
    for (auto* uploads : {&counted.granted, &counted.waiting_ahead})
      std::erase_if(*uploads, [&](const Upload& upload) { return passed.contains(owner_of(upload.id)); });
  }
  const auto is_stalled = [](const Upload& upload) { return upload.claim.state() == pb::Claim::STALLED; };
  if (line.stalled_ahead && std::ranges::any_of(counted.granted, is_stalled)) return wait(line);
  // One that would not fit even after all the others have ended waits for an operator, and holds nobody up.
  std::erase_if(counted.waiting_ahead, [&](const Upload& upload) {
    return disk_needed(upload.claim, {}) > room.free + room.stored + acknowledged;
  });
  if (counted.granted.size() < line.granted.size() ||
      counted.waiting_ahead.size() < line.waiting_ahead.size())
    room = measure(claim, counted);
  Bytes lacking = disk_needed(claim, counted) - room.stored;
  if (lacking > room.free) lacking -= room_of_pieces(job, claim);
  const Bytes blobs = blobs_to_come(claim, counted), on_each = store_.bytes_per_worker(blobs);
  if (lacking <= room.free && store_.blobs_fit(blobs, room)) return {};
  if (counted.waiting_ahead.empty())
    store_.make_room(std::max(on_each, (lacking + lacking / 8) / std::ssize(takers(directory_))));
  return wait(counted);
}

// An upload's waiting pieces lie in the room that it claims, and make way for its parts.
Bytes Claims::room_of_pieces(const pb::Job& job, const pb::Claim& claim) {
  if (job.state() != pb::UPLOADING || !job.sent_in_pieces()) return 0;
  Bytes staged = 0;
  for (const pb::Upload& upload : job.uploads())
    staged += staged_bytes(rpc_, directory_, job.id(), upload.number(), 0);
  return 2 * std::min(staged, claim.matrix_size());
}

void Claims::take_turn_to_measure(const std::string& id) {
  if (std::ssize(takers(directory_)) <= kWorkersThatAllMeasure) return;
  const auto take = [](pb::Job& job) -> Status {
    refuse_if_just_measured(job);
    if (waits(job)) job.mutable_claim()->set_measured_at_s(this_runtime().cluster_time_s());
    return {};
  };
  table_.update(id, take).value();
}

store::Room Claims::measure(const pb::Claim& claim, const Line& line) {
  probe("node.disks_measured");
  std::vector<std::string> begun = buckets_of(claim, line.granted);
  for (const auto& [bucket, size] : shared_matrices(claim, line)) begun.push_back(bucket);
  return store_.room(begun);
}

// Their sizes by bucket, so that each counts once however many uploads share it.
std::map<std::string, Bytes> Claims::shared_matrices(const pb::Claim& own, const Line& line) {
  std::map<std::string, Bytes> sizes{{own.shared_bucket(), own.shared_size()}};
  for (const auto* uploads : {&line.granted, &line.waiting_ahead}) {
    for (const Upload& upload : *uploads) sizes[upload.claim.shared_bucket()] = upload.claim.shared_size();
  }
  sizes.erase("");
  return sizes;
}

// The other owners who have held room for long while next to nothing was stored. Their claims never lapse if
// they keep asking for them, or keep making new ones, which costs them nothing. Room is held as well by
// one that waits for no job's end, and so only has to ask.
std::set<std::string> Claims::idle_holders(const std::string& id, const Line& line, const store::Room& room) {
  const Bytes stored = room.stored;
  std::erase_if(standstills_, [&](const auto& entry) {
    return now() - entry.second.seen_at > kLapsesRemembered * lapse_after_;
  });
  Bytes claimed = 0;
  for (const Upload& upload : line.granted) claimed += upload.claim.matrix_size() + upload.claim.rhs_size();
  Standstill& standstill = standstills_[id];
  if (std::abs(stored - standstill.stored) > stored_size(claimed) / kClaimedPerLeastProgress)
    standstill = {stored};
  standstill.seen_at = now();
  for (const Upload& upload : line.granted) standstill.holding_since.try_emplace(owner_of(upload.id), now());
  for (const Upload& upload : line.waiting_ahead) {
    const bool fits = disk_needed(upload.claim, {.acknowledged = line.acknowledged}) <= room.free + stored;
    if (fits || line.acknowledged.empty()) standstill.holding_since.try_emplace(owner_of(upload.id), now());
  }

  std::set<std::string> owners;
  for (const auto& [owner, since] : standstill.holding_since) {
    if (owner != owner_of(id) && now() - since >= lapse_after_) owners.insert(owner);
  }
  return owners;
}

// On all disks together. A job that is alone needs no room to spare, or the largest would never start.
Bytes Claims::disk_needed(const pb::Claim& own, const Line& line) const {
  std::vector<pb::Claim> others = line.acknowledged;
  Bytes copies = own.matrix_size(), whole = blobs_to_come(own, line);
  for (const auto* uploads : {&line.granted, &line.waiting_ahead}) {
    for (const Upload& upload : *uploads) {
      copies += upload.claim.matrix_size();
      others.push_back(upload.claim);
    }
  }
  for (const auto& [bucket, size] : shared_matrices(own, line)) whole += size;
  for (const pb::Claim& claim : others)
    (lacks_room_for_parity(claim) ? copies : whole) += claim.matrix_size() / kInputPerRepairRoom;
  return stored_size(copies, Redundancy::two_copies) + stored_size(whole) + parity_to_come(own, line) +
         room_to_run(own, others);
}

Bytes Claims::parity_to_come(const pb::Claim& own, const Line& line) const {
  Bytes granted = 0, largest_deferred = 0;
  const auto count = [&](const pb::Claim& claim) {
    const Bytes size = claim.matrix_size();
    lacks_room_for_parity(claim) ? largest_deferred = std::max(largest_deferred, size) : granted += size;
  };
  count(own);
  for (const auto* uploads : {&line.granted, &line.waiting_ahead}) {
    for (const Upload& upload : *uploads) count(upload.claim);
  }
  for (const pb::Claim& claim : line.acknowledged) {
    if (claim.parity_deferred()) count(claim), granted += claim.shared_size();
  }
  const Bytes size = granted + (line.keeps_room_for_parity ? largest_deferred : 0);
  return stored_size(size) - stored_size(size, Redundancy::two_copies);
}

// For snapshots, and for what leaves the memory. Any job may turn out to be dense.
Bytes Claims::room_to_run(const pb::Claim& own, const std::vector<pb::Claim>& others) const {
  const std::vector<Member> workers = takers(directory_);
  Bytes memory = 0, largest_rhs = own.rhs_size();
  for (const Member& worker : workers) memory += worker.memory;
  const auto most_running = [&](const std::vector<Bytes>& sizes) {
    return scheduler::most_running(sizes, memory, std::ssize(workers));
  };
  std::vector<Bytes> all{own.matrix_size()}, saving;
  for (const pb::Claim& claim : others) {
    all.push_back(claim.matrix_size());
    largest_rhs = std::max(largest_rhs, claim.rhs_size());
    if (needs_snapshots(claim)) saving.push_back(claim.matrix_size());
  }
  // Half of the largest job, or else whatever of the running jobs' tiles half of the workers cannot hold.
  const Bytes spill = std::max(std::ranges::max(all) / 2, most_running(all) - memory / 2);
  // See promised_room.hpp. The usual share of x is counted with the blobs.
  const Bytes on_survivor = spill_after_minority(all, directory_.workers()) + largest_rhs;
  const Bytes after_minority = std::ssize(workers) * on_survivor - stored_size(largest_rhs);
  return stored_size(most_running(saving)) + std::max(spill, after_minority) +
         std::ssize(workers) * rhs_spill(largest_rhs, workers);
}

// An upload's listing says only that its senders can read their rows again. A small one gets parity anyway.
bool Claims::lacks_room_for_parity(const pb::Claim& claim) const {
  const double entries = double(claim.matrix_size() / entry_bytes(claim.matrix_dtype()));
  return claim.parity_deferred() && !claim.parity_granted() &&
         entries >= std::pow(double(settings_.defer_parity_from_n), 2);
}

// The size of every b and x that is not stored yet.
Bytes Claims::blobs_to_come(const pb::Claim& own, const Line& line) {
  Bytes size = 2 * own.rhs_size();
  for (const pb::Claim& claim : line.acknowledged) size += claim.rhs_size();
  for (const auto* uploads : {&line.granted, &line.waiting_ahead}) {
    for (const Upload& upload : *uploads) size += 2 * upload.claim.rhs_size();
  }
  return size;
}

bool Claims::needs_snapshots(const pb::Claim& claim) const {
  double flops_per_s = 0;
  for (const Member& worker : takers(directory_)) flops_per_s += kFlopsPerThread * double(worker.threads);
  const Index entries = claim.matrix_size() / entry_bytes(claim.matrix_dtype());
  const double flops = 2.0 / 3 * std::pow(double(entries), 1.5) * products_per_entry(claim.matrix_dtype());
  return flops > flops_per_s * settings_.max_lost_work_s;
}

// Ages are counted on this worker's own clock.
void Claims::lapse_idle(const Line& line) {
  std::erase_if(first_seen_,
                [&](const auto& seen) { return now() - seen.second > kLapsesRemembered * lapse_after_; });
  for (const auto* uploads : {&line.granted, &line.waiting_ahead}) {
    for (const Upload& upload : *uploads) {
      if (now() - first_seen_.try_emplace(upload.touched, now()).first->second < lapse_after_) continue;
      probe("node.claim_lapsed");
      move(upload.id, upload.claim.state(), pb::Claim::LAPSED,
           "the upload was idle while others waited for disk space; its parts may have to be sent again");
    }
  }
}

Error Claims::stall(const pb::Job& job) {
  probe("node.upload_waits_for_disk");
  store_.make_room(kRoomForParts);
  const std::string reason = stall_reason();
  if (job.claim().state() == pb::Claim::GRANTED)
    move(job.id(), pb::Claim::GRANTED, pb::Claim::STALLED, reason);
  const Line line = line_of(job.id());
  lapse_idle(line);
  // If no job is going to end, only the later uploads have anything to give.
  if (line.acknowledged.empty()) take_back_after(job.id(), reason);
  if (job.state() == pb::UPLOADING) review_stalled(job);
  return {Code::no_space, reason};
}

// Once caches have had their time to go. That asks every worker, so one of its senders does it for all.
void Claims::review_stalled(const pb::Job& job) {
  const auto age = [](const pb::Job& of) { return time_since_stall(of.claim()); };
  if (age(job) < kTimeToEvict) return;
  const Shield so_that_a_turn_is_used;
  bool is_due = false;
  const auto take_turn = [&](pb::Job& latest) -> Status {
    is_due = false;
    if (latest.state() != pb::UPLOADING || !holds_room(latest.claim()) || age(latest) < kTimeToEvict)
      return {};
    is_due = age(latest) < kReviewsRemembered * kTimeToEvict;
    latest.mutable_claim()->set_stalled_at_s(this_runtime().cluster_time_s());
    return {};
  };
  const auto latest = table_.update(job.id(), take_turn);
  if (latest && is_due) review(latest.value());
}

// Of a job that holds room and finds the disks full: whether waiting can help it.
void Claims::review(const pb::Job& job) {
  if (others_want_room() && !could_fit_alone(job, line_of(job.id()))) give_up(job);
}

// With its parity and its x, once the others have ended. It has caches evicted, if that could be enough.
bool Claims::could_fit_alone(const pb::Job& job, const Line& line) {
  const pb::Claim& claim = job.claim();
  const std::vector<std::string> begun = buckets_of(claim, line.granted);
  const auto held_by = [this](const pb::Claim& other, bool deferred) -> Bytes {
    const Redundancy redundancy = deferred ? Redundancy::two_copies : Redundancy::full;
    return holds_room(other) ? store_.bytes_per_worker(other.matrix_size(), redundancy) : 0;
  };
  Bytes to_be_freed = job.has_provisional() ? -held_by(claim, true) : 0;  // it is among those
  for (const pb::Claim& other : line.acknowledged) to_be_freed += held_by(other, other.parity_deferred());

  const Bytes needed = store_.bytes_per_worker(claim.matrix_size() + 2 * claim.rhs_size()) +
                       spill_after_minority({claim.matrix_size()}, directory_.workers());
  const std::vector<Member> workers = takers(directory_);
  Bytes total = 0;
  for (const Member& worker : workers) total += worker.disk_total;
  if (total < needed * std::ssize(workers)) return false;
  const store::Room room = store_.room(begun);
  if (room.free + room.stored >= (needed - to_be_freed) * std::ssize(room.free_by_worker)) return true;
  store_.make_room(needed + needed / 8);
  return false;
}

// Besides the one that asks.
bool Claims::others_want_room() {
  const control::DiskDemand demand = table_.disk_demand().value();
  const auto counts = [](const Upload& upload) { return upload.claim.state() != pb::Claim::LAPSED; };
  return std::ranges::count_if(demand.uploads, counts) + std::ssize(demand.acknowledged) > 1;
}

// While nobody else wants its room, it keeps its copies for when the workers are back.
void Claims::stand_aside_in_time(const pb::Job& job) {
  std::erase_if(unfit_since_,
                [](const auto& entry) { return now() - entry.second > kReviewsRemembered * kTimeToEvict; });
  const Instant since = unfit_since_.try_emplace(job.id(), now()).first->second;
  if (now() - since < kTimeToEvict || !others_want_room()) return;
  unfit_since_.erase(job.id());
  give_up(job);
}

// Others pass a waiting upload that cannot fit. A provisional job has to leave the line for that.
void Claims::give_up(const pb::Job& job) {
  const auto change = [&](pb::Job& latest) -> Status {
    if (latest.claim().grants() != job.claim().grants() || control::has_ended(latest.state())) return {};
    if (latest.state() == pb::UPLOADING && holds_room(latest.claim())) {
      latest.mutable_claim()->set_state(pb::Claim::WAITING);
      latest.set_reason(stall_reason());
    } else if (can_give_way(latest) || control::has_given_up_room(latest)) {
      control::give_up_room(latest);
      latest.mutable_claim()->set_state(pb::Claim::LAPSED), latest.set_reason(kDoesNotFit);
    } else {
      return {};
    }
    latest.mutable_claim()->set_stalled_at_s(this_runtime().cluster_time_s());
    return {};
  };
  probe("node.unfit_job_gave_way");
  std::ignore = table_.update(job.id(), change);
}

void Claims::rejoin_line(const pb::Job& job) {
  std::ignore = table_.update(job.id(), [](pb::Job& latest) -> Status {
    if (stands_aside(latest) && !control::has_ended(latest.state())) control::give_up_room(latest);
    return {};
  });
}

void Claims::take_back_after(const std::string& id, const std::string& reason) {
  const control::DiskDemand disk_demand = table_.disk_demand().value();
  bool later = false;
  for (const Upload& upload : disk_demand.uploads) {
    if (later && holds_room(upload.claim) && upload.claim.matrix_size() > 0) {
      probe("node.claim_taken_back");
      move(upload.id, upload.claim.state(), pb::Claim::WAITING, reason);
    }
    later = later || upload.id == id;
  }
}

void Claims::resume(const pb::Job& job) {
  if (job.claim().state() == pb::Claim::STALLED) move(job.id(), pb::Claim::STALLED, pb::Claim::GRANTED, "");
}

// Best effort: whoever needs the change comes back for it.
void Claims::move(const std::string& id, pb::Claim::State from, pb::Claim::State to,
                  const std::string& reason) {
  std::ignore = table_.update(id, [&](pb::Job& job) -> Status {
    if (job.state() != pb::UPLOADING || job.claim().state() != from) return {};
    job.mutable_claim()->set_state(to);
    job.set_reason(reason);
    return {};
  });
}

Bytes Claims::stored_size(Bytes size, Redundancy redundancy) const {
  return store_.bytes_per_worker(size, redundancy) * std::ssize(takers(directory_));
}

}  // namespace farsolve::node
