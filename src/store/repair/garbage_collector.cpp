#include "store/repair/garbage_collector.hpp"

#include <algorithm>

#include "core/probe.hpp"
#include "store/remote/inventory.hpp"
#include "store/repair/hints.hpp"

namespace farsolve::store {
namespace {

constexpr Seconds kTick{1};
// Gives a writer the time to record what it has put.
constexpr Seconds kGrace{5};
constexpr Seconds kRoomIsHeld{30};
constexpr Bytes kLargeBucket = kMiB;
constexpr Seconds kLongestPass{3};
constexpr Index kMostWeighty = 64;
// How long the cluster as a whole may take to notice a change.
constexpr Seconds kLeastDelay{3};
constexpr Seconds kLongestDelay{600};
constexpr Seconds kLongestInterval{6 * 3600};
constexpr Index kAsksAtOnce = 128;
constexpr double kRoutineAsksPerSecond = 100;  // by the whole cluster
// Every worker gets a hint at the same moment. More than so many would swamp the voters, and spread their
// asks.
constexpr Index kMostAskingTogether = 64;
constexpr double kHintedAsksPerSecond = 250;

bool is_settled(const LocalStore::BucketState& state) { return now() - state.touched_at >= kGrace; }

// The longer a bucket has been left alone, the less likely a change, and a small one's is less urgent too.
Seconds delay(const LocalStore::BucketState& state) {
  const double share_of_age = state.bytes >= kLargeBucket ? 0.02 : 0.1;
  return std::clamp(share_of_age * (now() - state.touched_at), kLeastDelay, kLongestDelay);
}

}  // namespace

bool can_be_recomputed(const std::string& bucket) { return bucket.starts_with(bucket_name("panel", "")); }

GarbageCollector::GarbageCollector(Runtime& runtime, Rpc& rpc, Peers& peers, Disk& disk,
                                   LocalStore& local_store, AskRetention retention, AnnounceEviction announce,
                                   HandOver hand_over)
    : runtime_(runtime),
      peers_(peers),
      disk_(disk),
      local_store_(local_store),
      retention_(std::move(retention)),
      announce_(std::move(announce)),
      hand_over_(std::move(hand_over)),
      scope_(runtime) {
  listeners_.push_back(listen_for_hints(rpc, [this](const std::string& bucket) {
    if (local_store_.state(bucket)) hinted_.insert(bucket);
  }));
  listeners_.push_back(rpc.listen<pb::StoreMakeRoom>([this](const Address&, const auto& request, Buffer) {
    if (request.free() < room_asked_for()) return;
    room_ = request.free();
    room_until_ = runtime_.now() + kRoomIsHeld;
  }));
  scope_.spawn([this] {
    for (;; sleep_for(kTick)) {
      collect();
      for (const auto portion : {LocalStore::Portion::spares, LocalStore::Portion::everything})
        evict(portion, kept_free(portion, disk_.space().total));
    }
  });
}

Bytes GarbageCollector::room_asked_for() const { return runtime_.now() < room_until_ ? room_ : 0; }

Bytes GarbageCollector::kept_free(LocalStore::Portion portion, Bytes total) const {
  const Bytes usual =
      portion == LocalStore::Portion::spares ? std::min(total / 2, 16 * kGiB) : std::min(total / 8, 4 * kGiB);
  return std::max(usual, room_in_demand());
}

Bytes GarbageCollector::evictable() const {
  Bytes sum = 0;
  for (const auto& [bucket, verdict] : verdicts_) {
    if (verdict.retention != Retention::cache) continue;
    if (const auto state = local_store_.state(bucket)) sum += state->bytes;
  }
  return sum;
}

bool GarbageCollector::has_turn_for_hint() {
  if (!hint_turn_at_) {
    const Index workers = std::ssize(peers_.cluster_map()->ring());
    if (workers <= kMostAskingTogether) return true;
    hint_turn_at_ =
        now() + Seconds(2 * runtime_.random_fraction() * double(workers) / kHintedAsksPerSecond) - kTick / 2;
  }
  if (now() < *hint_turn_at_) return false;
  return hint_turn_at_.reset(), true;
}

void GarbageCollector::find_due() {
  const auto consider = [&](const std::string& bucket) {
    if (is_due(bucket)) due_.emplace(local_store_.state(bucket)->bytes, bucket);
  };
  std::erase_if(*touched_, [&](const std::string& bucket) {
    const auto state = local_store_.state(bucket);
    if (state) return is_settled(*state) && (consider(bucket), true);
    if (const auto gone = verdicts_.extract(bucket)) resting_.erase({gone.mapped().due, bucket});
    hinted_.erase(bucket);
    return true;
  });
  while (!resting_.empty() && resting_.begin()->first <= now())
    consider(resting_.extract(resting_.begin()).value().second);
}

bool GarbageCollector::is_due(const std::string& bucket) {
  const auto state = local_store_.state(bucket);
  if (!state || !is_settled(*state)) return false;
  const Verdict& verdict = verdicts_[bucket];
  return verdict.due <= now() || verdict.version != state->version;
}

void GarbageCollector::collect() {
  find_due();
  std::vector<std::string> asked;
  std::ranges::copy_if(hinted_, std::back_inserter(asked),
                       [&](const std::string& bucket) { return is_settled(*local_store_.state(bucket)); });
  if (!asked.empty() && !has_turn_for_hint()) asked.clear();
  if (due_.empty() && asked.empty()) return;

  workers_ = std::max<Index>(1, std::ssize(peers_.cluster_map()->ring()));
  next_routine_ask_ = std::max(next_routine_ask_, now() - kTick);
  while (!due_.empty() && next_routine_ask_ <= now()) {
    const std::string bucket = due_.extract(due_.begin()).value().second;
    // A hinted one has a turn of its own.
    if (hinted_.contains(bucket) || !is_due(bucket) || std::ranges::count(asked, bucket) > 0) continue;
    next_routine_ask_ += Seconds(double(workers_) / kRoutineAsksPerSecond);
    asked.push_back(bucket);
  }
  // Questions that are put together share their rounds to the voters.
  for_each_index(std::ssize(asked), kAsksAtOnce, [&](Index i) {
    if (const auto state = local_store_.state(asked[i]); state && is_settled(*state)) ask(asked[i], *state);
  }).value();
}

void GarbageCollector::evict(LocalStore::Portion portion, Bytes wanted_free) {
  if (disk_.space().free >= wanted_free) {
    short_since_.erase(portion);
    return;
  }
  const bool can_wait = now() - short_since_.try_emplace(portion, now()).first->second < kGrace + kTick;
  const Instant began = now();
  Candidates oldest_first;
  if (portion == Portion::spares) {
    for (const auto& [bucket, verdict] : verdicts_) {
      const auto state = verdict.retention == Retention::cache ? local_store_.state(bucket) : std::nullopt;
      if (state && (state->spare_bytes > 0 || !is_settled(*state)))
        oldest_first.emplace_back(state->newest_segment, bucket);
    }
  } else {
    local_store_.for_each_state([&](const std::string& bucket, const LocalStore::BucketState& state) {
      oldest_first.emplace_back(state.newest_segment, bucket);
    });
  }
  std::ranges::sort(oldest_first);
  const std::size_t first_slight =
      put_slight_ones_last(oldest_first, portion, wanted_free - disk_.space().free);
  Instant collected_at = now();
  for (std::size_t place = 0; const auto& [age, bucket] : oldest_first) {
    // Each takes rounds to the voters, and there may be thousands. The next pass goes on with the spares.
    if (place++ >= first_slight && portion == Portion::spares && now() - began > kLongestPass) return;
    if (now() - collected_at > kLongestPass) collect(), collected_at = now();
    const auto state = local_store_.state(bucket);
    // An old cache that was just looked at is waited for, briefly, rather than a newer one evicted.
    if (state && can_wait && !is_settled(*state) && verdicts_[bucket].retention == Retention::cache) return;
    if (!state || !is_worth_asking(bucket, *state, portion)) continue;
    if (disk_.space().free >= wanted_free) return;
    std::optional<Retention> retention;
    std::set<BlockId> needed;
    side_by_side([&] { retention = ask(bucket, *state, Retention::cache); },
                 [&] {
                   if (portion == Portion::spares) needed = blocks_without_home(bucket);
                 });
    if (retention != Retention::cache) continue;
    if (!needed.empty()) {
      probe("store.last_spares_kept");
      verdicts_[bucket].spares_stay_until = now() + interval(*state);
    }
    const Portion lost = portion == Portion::everything && hands_over(bucket) ? Portion::spares : portion;
    if (const auto may = announce_ ? announce_(bucket, lost) : true; !may || !may.value()) {
      verdicts_[bucket].spares_stay_until = now() + interval(*state);
      continue;
    }
    if (local_store_.drop(bucket, portion, state->version, needed))
      probe(portion == Portion::spares ? "store.spares_evicted" : "store.bucket_evicted");
    // What the others have may be of no use now.
    if (portion == Portion::everything) ask(bucket, *state);
  }
}

// Among the oldest caches that must go anyway, those that give most of the room go first. Returns their
// number.
std::size_t GarbageCollector::put_slight_ones_last(Candidates& oldest_first, Portion portion,
                                                   Bytes lacking) const {
  const auto gain = [&](const Candidates::value_type& candidate) -> Bytes {
    const auto verdict = verdicts_.find(candidate.second);
    if (verdict == verdicts_.end() || verdict->second.retention != Retention::cache) return 0;
    const auto state = local_store_.state(candidate.second);
    return portion == Portion::spares ? state->spare_bytes : state->bytes;
  };
  auto end = oldest_first.begin();
  for (Bytes sum = 0; end != oldest_first.end() && sum < lacking;) sum += gain(*end++);
  const auto is_weighty = [&](const auto& candidate) {
    return gain(candidate) >= std::min(kLargeBucket, lacking / kMostWeighty);
  };
  return std::stable_partition(oldest_first.begin(), end, is_weighty) - oldest_first.begin();
}

// A home that is down, or silent, may never come back.
std::set<BlockId> GarbageCollector::blocks_without_home(const std::string& bucket) {
  if (can_be_recomputed(bucket)) return {};
  const Inventory found = take_inventory(peers_, bucket, {});
  const bool has_heard_all = found.answered.size() == found.cluster_map->workers().size();
  std::set<BlockId> blocks;
  local_store_.for_each(bucket, [&](const LocalStore::Key& key, const Label& label) {
    if (label.home) return;
    const BlockId id{bucket, key.index, key.digest};
    const auto health = found.block_health.find(id);
    const bool is_readable = health != found.block_health.end() && health->second.is_readable();
    if (is_readable ? !health->second.has_home() : !has_heard_all) blocks.insert(id);
  });
  return blocks;
}

// A patch's record does not count its losses, so the first home copy to be erased would end it everywhere.
bool GarbageCollector::hands_over(const std::string& bucket) {
  if (!bucket.starts_with(bucket_name("patch", ""))) return false;
  if (!blocks_without_home(bucket).empty()) return false;
  std::vector<Holding> homes;
  local_store_.for_each(bucket, [&](const LocalStore::Key& key, const Label& label) {
    if (label.home)
      homes.push_back(
          {.id = {bucket, key.index, key.digest}, .holders = {peers_.self().name}, .size = label.size});
  });
  return hand_over_(homes);
}

bool GarbageCollector::is_worth_asking(const std::string& bucket, const LocalStore::BucketState& state,
                                       LocalStore::Portion portion) {
  if (!is_settled(state)) return false;
  const Verdict& verdict = verdicts_[bucket];
  // A half-full disk is an everyday state, in which the routine asks must do.
  if (portion == LocalStore::Portion::spares)
    return state.spare_bytes > 0 && verdict.retention == Retention::cache &&
           now() >= verdict.spares_stay_until;
  return verdict.retention == Retention::cache || now() - verdict.asked_at >= delay(state);
}

std::optional<Retention> GarbageCollector::ask(const std::string& bucket,
                                               const LocalStore::BucketState& state, Retention confirm_from) {
  const bool hinted = hinted_.erase(bucket) > 0;
  const auto answer = retention_(bucket, confirm_from);
  Verdict& verdict = verdicts_[bucket];
  const auto before = std::exchange(verdict.retention, answer ? std::optional(answer.value()) : std::nullopt);
  verdict.version = state.version;
  verdict.asked_at = now();
  resting_.erase({verdict.due, bucket});
  verdict.due = now() + interval(state);
  resting_.emplace(verdict.due, bucket);
  if (!answer) return std::nullopt;

  if (!hinted && before && before != verdict.retention) {
    pb::StoreReconsider hint;
    hint.set_bucket(bucket);
    peers_.tell_everyone(hint);
  }
  if (answer.value() == Retention::drop &&
      local_store_.drop(bucket, LocalStore::Portion::everything, state.version)) {
    probe("store.bucket_dropped");
  }
  return answer.value();
}

// Uniform on (0, 2·mean), so that workers who asked together do not do so again.
Seconds GarbageCollector::interval(const LocalStore::BucketState& state) {
  return 2 * runtime_.random_fraction() * std::min(delay(state) * double(workers_), kLongestInterval);
}

}  // namespace farsolve::store
