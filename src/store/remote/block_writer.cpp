#include "store/remote/block_writer.hpp"

#include <algorithm>
#include <list>

#include "core/idle_buffers.hpp"
#include "core/memory_shortage.hpp"
#include "core/probe.hpp"
#include "store/coding/erasure.hpp"
#include "store/coding/plan.hpp"

namespace farsolve::store {
namespace {

// Three of the largest blocks. A put waits for the slowest of many workers, so fewer leave the link idle.
// More only queue up in the network, where they delay the pings.
constexpr Bytes kMemoryInFlight = 176 * kMiB;
constexpr Bytes kMemoryForSolves = 16 * kMiB;  // more
// Of uploaded bytes, while memory is short: one of the largest blocks.
constexpr Bytes kUploadedIfShort = 16 * kMiB;
// A block in flight takes about this many times its size here and on its receivers, or more in a fat code...
constexpr double kExpansion = 3;
// ...and this much for each call.
constexpr Bytes kMemoryPerCall = 32 * kKiB;
// With barely a majority live, one block's fragments come to more, and are made as the others have left.
constexpr Bytes kFragmentsAtOnce = 128 * kMiB;
constexpr Seconds kWriteTimeout{60};
constexpr Seconds kLongestSpread{120};
constexpr Seconds kRetryAfter{1};
constexpr Seconds kRecodeAfter{0.9};
constexpr double kLateCopy = 3;      // times the usual transfer
constexpr Index kMostLateOneIn = 4;  // of the workers
constexpr Index kNearlyFull = 16;    // one part in this many is free
constexpr Bytes kWorthADetour = 16 * kKiB;
// A block's size times its fragments. The trip to another thread would cost more, and break up a group.
constexpr Bytes kQuicklyEncoded = kMiB;
constexpr Seconds kBetweenGroups{0.005};
// In a wider code, so many neighbours would turn to one holder that it could not keep up.
constexpr int kMostNeededForDetours = 16;

// With over a third of the workers down, repair's codes are so fat that they fill whatever they are given.
Bytes room_for_new_jobs(const ClusterMap& cluster_map) {
  constexpr Index kDiskPerRoom = 8;
  if (cluster_map.ring().empty() || 3 * cluster_map.live().size() >= 2 * cluster_map.workers().size())
    return 0;
  return std::ranges::min(cluster_map.ring(), {}, &Member::disk_total)->disk_total / kDiskPerRoom;
}

// One block's way out. It plans again whenever a worker drops out, building on what has arrived.
class Delivery {
 public:
  Delivery(Peers& peers, Fetcher& fetcher, BlockWrite block_write, Bytes leave_free)
      : peers_(peers),
        fetcher_(fetcher),
        block_(std::move(block_write)),
        leave_free_(leave_free),
        cluster_map_(peers.confirmed_cluster_map()) {
    if (!block_.checksum) block_.checksum = checksum_of(block_.bytes);
  }

  Result<BlockWriter::Outcome> protect() {
    const Instant start = now();
    Instant hopeful_at = start;
    while (true) {
      pieces_to_await_ = 0;
      if (!has_looked_around_ && space_is_short()) {
        adopt_earlier_pieces();
        if (is_protected()) return outcome();
      }
      const bool feasible = send_what_is_missing();
      if (changed_.wait_for(kGlance, [&] { return is_protected(); })) return outcome();
      pass_late_copies();
      if (watch_transfers() || feasible) hopeful_at = now();
      // A pause is not a death, and the directory needs a moment to list a real one.
      if (now() - hopeful_at > peers_.failure_timeout() || now() - start > patience(kLongestSpread))
        return failure();
      if (!feasible) cluster_map_ = peers_.confirmed_cluster_map();
    }
  }

  void wait_for_stragglers() {
    const auto is_done = [&] { return transfers_.empty(); };
    while (!changed_.wait_for(kGlance, is_done)) {
      if (!watch_transfers() || std::ranges::all_of(transfers_, &Transfer::late)) break;
    }
    if (!is_done()) probe("store.holder_outvoted");
  }

 private:
  struct Transfer {
    Member worker;
    LoadedPiece loaded;
    Instant start;
    Address neighbour;  // from which the worker gets the bytes, if not from here
    bool late = false;
  };
  struct Refusal {
    Error error;
    Instant at;
  };

  // A piece adds one to the tolerance at most, so a wide code need not be counted at every arrival.
  bool is_protected() {
    if (pieces_to_await_ > 0) return false;
    const BlockHealth health(block_.held, *cluster_map_);
    pieces_to_await_ = cluster_map_->tolerance_for(block_.purpose) - health.tolerance();
    return health.is_protected(*cluster_map_, block_.purpose);
  }

  BlockWriter::Outcome outcome() const {
    const BlockHealth health(block_.held, *cluster_map_);
    return {{health.sites(), wan_bytes_, health.tolerance()}, sent_, health.holders()};
  }

  const std::string* full_worker() const {
    for (const auto& [worker, refusal] : refusals_) {
      if (refusal.error.code == Code::no_space) return &worker;
    }
    return nullptr;
  }

  bool space_is_short() const {
    const auto is_nearly_full = [](const Member* worker) {
      return worker->disk_free < worker->disk_total / kNearlyFull;
    };
    return block_.bytes.size() >= kWorthADetour &&
           (full_worker() || std::ranges::any_of(cluster_map_->ring(), is_nearly_full));
  }

  // Other disks are full at each try, so a put that began afresh every time would fill the rest with
  // further copies and codes of one block.
  void adopt_earlier_pieces() {
    probe("store.built_on_earlier_put");
    has_looked_around_ = true;
    const Placement found = fetcher_.locate(block_.id, Fetcher::Until::all_answer).placement;
    block_.held.copies.insert(found.copies.begin(), found.copies.end());
    for (const auto& [worker, shapes] : found.fragments)
      block_.held.fragments[worker].insert(shapes.begin(), shapes.end());
  }

  Error failure() const {
    if (const Status enough = check_enough_live(*cluster_map_); !enough) return enough.error();
    if (const std::string* worker = full_worker()) {
      return error(Code::no_space, "too few workers have room for {}; {} is full", describe(block_.id),
                   *worker);
    }
    return error(Code::unavailable, "too few workers or sites answer to store {} safely",
                 describe(block_.id));
  }

  // A broken connection is worth another try; a disk that failed is not.
  bool has_refused(const Member& worker) const {
    const auto found = refusals_.find(worker.name);
    if (found == refusals_.end()) return false;
    return found->second.error.code != Code::unavailable || now() - found->second.at < kRetryAfter;
  }

  // Returns whether the workers at hand suffice.
  bool send_what_is_missing() {
    Placement expected = block_.held;
    for (const Transfer& transfer : transfers_) {
      expected.add(transfer.worker.name, transfer.loaded.piece.shape, transfer.loaded.piece.label);
    }
    for (const bool avoid_slow : {true, false}) {
      const auto usable = [&](const Member& worker) {
        return !peers_.is_silent(worker) && !has_refused(worker) &&
               !(avoid_slow && (peers_.is_slow(worker) || passed_.contains(worker.name)));
      };
      auto assignments =
          plan({block_.id, block_.bytes.size(), block_.home_site, usable, block_.home_worker, block_.purpose},
               expected, *cluster_map_);
      if (!assignments) continue;
      if (hesitates_to_recode(*assignments)) {
        std::erase_if(*assignments, [](const Assignment& assignment) { return !assignment.shape.whole(); });
      }
      if (sent_ > 0 && !assignments->empty()) probe("store.holder_substituted");
      send(*assignments);
      return true;
    }
    return false;
  }

  // A second code costs as much as the first, and those who seem silent are often only busy.
  bool hesitates_to_recode(const std::vector<Assignment>& assignments) {
    const int needed = assignments.empty() ? 0 : assignments.back().shape.needed;
    if (needed == 0 || needed_ == 0 || needed == needed_ || transfers_.empty()) {
      recode_wanted_since_.reset();
      return false;
    }
    if (!recode_wanted_since_) recode_wanted_since_ = now();
    return now() - *recode_wanted_since_ < kRecodeAfter + 2 * peers_.usual_transfer();
  }

  void send(const std::vector<Assignment>& assignments) {
    count_bytes(assignments);  // first, since the copies' labels carry the total
    const Bytes size = block_.bytes.size();
    std::vector<Assignment> fragments;
    for (const Assignment& assignment : assignments) {
      if (assignment.shape.whole()) {
        const Label label{size, *block_.checksum, size, assignment.home, wan_bytes_};
        start(*assignment.worker, {{block_.id, assignment.shape, label}, block_.bytes});
      } else {
        fragments.push_back(assignment);
      }
    }
    if (fragments.empty()) return;
    needed_ = fragments.front().shape.needed;
    if (const Bytes each = fragment_size(size, needed_); each * std::ssize(fragments) > kFragmentsAtOnce) {
      probe("store.fragments_made_in_turn");
      for (const Assignment& fragment : fragments)
        start(*fragment.worker, {{block_.id, fragment.shape, {.size = each}}, {}});
      return;
    }
    std::vector<Shape> shapes;
    for (const Assignment& fragment : fragments) shapes.push_back(fragment.shape);
    std::vector<LoadedPiece> pieces;
    const auto encode = [&] { pieces = fragments_of(block_.id, block_.bytes, shapes); };
    size* std::ssize(shapes) <= kQuicklyEncoded ? encode() : offload(Lane::io, encode);
    for (std::size_t i = 0; i < pieces.size(); ++i)
      start(*fragments[i].worker, std::move(pieces[i]), neighbour_of(fragments[i], assignments));
  }

  void count_bytes(const std::vector<Assignment>& assignments) {
    const Bytes size = block_.bytes.size();
    for (const Assignment& assignment : assignments) {
      const Bytes bytes = assignment.shape.whole() ? size : fragment_size(size, assignment.shape.needed);
      sent_ += bytes;
      if (assignment.worker->site != peers_.self().site && neighbour_of(assignment, assignments).empty())
        wan_bytes_ += bytes;
    }
  }

  // The first `needed` fragments are plain stretches of the block. Those for a site that gets a whole copy
  // are cut from that, and so cross between the sites once.
  Address neighbour_of(const Assignment& fragment, const std::vector<Assignment>& assignments) const {
    const auto [needed, number] = fragment.shape;
    if (number >= needed || fragment.worker->site == peers_.self().site) return {};
    if (needed > kMostNeededForDetours || fragment_size(block_.bytes.size(), needed) < kWorthADetour)
      return {};
    const auto copy = std::ranges::find_if(assignments, [&](const Assignment& other) {
      return other.shape.whole() && other.worker->site == fragment.worker->site;
    });
    return copy == assignments.end() ? Address() : copy->worker->address;
  }

  void start(const Member& worker, LoadedPiece loaded, const Address& neighbour = {}) {
    const auto transfer = transfers_.insert(transfers_.end(), {worker, std::move(loaded), now(), neighbour});
    scope_.spawn([this, transfer] {
      const Piece& piece = transfer->loaded.piece;
      if (const Status written = write(*transfer)) {
        block_.held.add(transfer->worker.name, piece.shape, piece.label);
        --pieces_to_await_;
        peers_.note_transfer(now() - transfer->start);
      } else {
        refusals_.insert_or_assign(transfer->worker.name, Refusal{written.error(), now()});
        // For the ping that it sends, so that the next plan knows.
        if (written.error().code == Code::unavailable) peers_.has_fallen_silent(transfer->worker);
      }
      transfers_.erase(transfer);
      changed_.notify();
    });
  }

  Status write(Transfer& transfer) {
    Semaphore::Permit turn;
    if (LoadedPiece& loaded = transfer.loaded; loaded.bytes.size() < loaded.piece.label.size) {
      turn = fragment_memory_.acquire(loaded.piece.label.size);
      std::vector<LoadedPiece> made;
      offload(Lane::io, [&] { made = fragments_of(block_.id, block_.bytes, {loaded.piece.shape}); });
      loaded = made.front();
      transfer.start = now();
    }
    pb::StoreWrite request;
    *request.mutable_piece() = to_message(transfer.loaded.piece);
    request.set_neighbour(transfer.neighbour);
    request.set_neighbour_timeout_s(peers_.slow_after().count() / 2);
    request.set_leave_free(leave_free_);
    request.set_may_free_nothing(block_.precedence == Precedence::may_free_nothing);
    request.set_frees_room(request.may_free_nothing() || block_.precedence == Precedence::frees_room);
    for (Seconds pause = kGlance; pause < kWriteTimeout; pause *= 1.5) {
      const Buffer bytes = request.neighbour().empty() ? transfer.loaded.bytes : Buffer();
      const auto reply =
          peers_.call<pb::StoreWritten>(transfer.worker, request, patience(kWriteTimeout), bytes);
      if (!reply) return reply.error();
      if (reply->message.needs_bytes()) {
        probe("store.neighbour_did_not_deliver");
        request.clear_neighbour();
        wan_bytes_ += transfer.loaded.bytes.size();
        transfer.start = now();  // the delay was not this worker's
        continue;
      }
      if (!reply->message.busy()) return {};
      sleep_for(pause);
    }
    return error(Code::unavailable, "worker {} is too busy", transfer.worker.name);
  }

  // Parity outvotes a worker that pauses, but a whole copy has to go to another. If the block is small, that
  // costs less than finding out whether its holder is silent.
  void pass_late_copies() {
    if (!is_awaited(block_.id, block_.bytes.size()) || block_.purpose == Purpose::repair ||
        kMostLateOneIn * std::ssize(transfers_) > cluster_map_->width())
      return;
    for (const Transfer& transfer : transfers_) {
      const bool is_late = now() - transfer.start >= std::max(kGlance, kLateCopy * peers_.usual_transfer());
      if (is_late && transfer.loaded.piece.shape.whole() && passed_.insert(transfer.worker.name).second)
        probe("store.passed_late_copy");
    }
  }

  // Returns whether any transfer may yet succeed.
  bool watch_transfers() {
    // When most are late, it is the load and not the workers, and substitutes would add to it.
    const bool stragglers = std::ssize(transfers_) <= std::max<Index>(1, cluster_map_->width() / 4);
    bool hopeful = false;
    for (Transfer& transfer : transfers_) {
      if (peers_.has_fallen_silent(transfer.worker)) continue;
      hopeful = true;
      if (stragglers && now() - transfer.start > peers_.slow_after() && !std::exchange(transfer.late, true)) {
        peers_.note_slow(transfer.worker);
      }
    }
    return hopeful;
  }

  Peers& peers_;
  Fetcher& fetcher_;
  BlockWrite block_;
  const Bytes leave_free_;
  std::shared_ptr<const ClusterMap> cluster_map_;
  std::list<Transfer> transfers_;
  std::map<std::string, Refusal> refusals_;
  std::set<std::string> passed_;
  int needed_ = 0;  // by the code that was sent last
  std::optional<Instant> recode_wanted_since_;
  Index pieces_to_await_ = 0;
  bool has_looked_around_ = false;
  Bytes sent_ = 0;
  Bytes wan_bytes_ = 0;
  Semaphore fragment_memory_{kFragmentsAtOnce};
  Signal changed_;
  Scope scope_;
};

}  // namespace

BlockWriter::BlockWriter(Runtime& runtime, Peers& peers, Fetcher& fetcher)
    : peers_(peers),
      fetcher_(fetcher),
      memory_(kMemoryInFlight, kMemoryForSolves),
      uploads_if_short_(kUploadedIfShort),
      scope_(runtime) {}

// Small blocks that set out in one turn of the loop share a packet to each peer, and there an fsync.
void BlockWriter::join_group() {
  if (!std::exchange(is_gathering_, true)) {
    scope_.spawn([this] {
      if (now() < next_group_at_) sleep_for(next_group_at_ - now());
      next_group_at_ = now() + kBetweenGroups;
      is_gathering_ = false, ++groups_;
      group_left_.notify();
    });
  }
  group_left_.wait([this, own = groups_] { return groups_ > own; });
}

Result<BlockWriter::Outcome> BlockWriter::spread(BlockWrite block_write) {
  const bool yields = block_write.precedence == Precedence::yields;
  Bytes leave_free = yields ? promised_room() : 0;
  const auto cluster_map = peers_.cluster_map();
  if (yields && block_write.purpose == Purpose::repair) leave_free += room_for_new_jobs(*cluster_map);
  const Bytes size = block_write.bytes.size();
  const double expansion = std::max(kExpansion, parity_ratio(size, *cluster_map, block_write.purpose));
  const Bytes memory = !needs_parity(block_write.purpose)
                           ? size + 2 * kMemoryPerCall
                           : Bytes(expansion * double(size)) + kMemoryPerCall * cluster_map->width();
  struct Underway {
    Semaphore::Permit turn, permit;
    std::optional<Delivery> delivery;
  };
  auto underway = std::make_shared<Underway>();
  // First, so that a job's own blocks find no line of uploads before them.
  if (block_write.uploaded && memory_is_short()) {
    underway->turn = uploads_if_short_.acquire(size);
    release_idle_buffers();
  }
  if (size <= kSmallBlock && needs_parity(block_write.purpose)) join_group();
  underway->permit = memory_.acquire(memory);
  const std::shared_ptr<void> listed(
      nullptr, [this, place = spreading_.insert(block_write.id)](void*) { spreading_.erase(place); });
  const auto outcome =
      underway->delivery.emplace(peers_, fetcher_, std::move(block_write), leave_free).protect();
  if (outcome) {
    scope_.spawn([underway, its_class = traffic_class()]() mutable {
      const InClass in_class(its_class);
      const auto last_owner = std::move(underway);
      last_owner->delivery->wait_for_stragglers();
    });
  }
  return outcome;
}

}  // namespace farsolve::store
