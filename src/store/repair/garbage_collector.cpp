#include "store/repair/garbage_collector.hpp"

#include <algorithm>

#include "core/probe.hpp"

namespace farsolve::store {
namespace {

constexpr Seconds kTick{1};
// Gives a writer the time to record what it has put.
constexpr Seconds kGrace{5};
constexpr Seconds kRoomIsHeld{30};
constexpr Bytes kLargeBucket = kMiB;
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

GarbageCollector::GarbageCollector(Runtime& runtime, Rpc& rpc, Peers& peers, Disk& disk,
                                   LocalStore& local_store, AskRetention retention, AnnounceEviction announce)
    : runtime_(runtime),
      peers_(peers),
      disk_(disk),
      local_store_(local_store),
      retention_(std::move(retention)),
      announce_(std::move(announce)),
      scope_(runtime) {
  listeners_.push_back(rpc.listen<pb::StoreReconsider>([this](const Address&, const auto& hint, Buffer) {
    if (local_store_.state(hint.bucket())) verdicts_[hint.bucket()].hinted = true;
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
    const auto state = local_store_.state(bucket);
    if (state && verdict.retention == Retention::cache) sum += state->bytes;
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

void GarbageCollector::collect() {
  std::erase_if(verdicts_, [&](const auto& entry) { return !local_store_.state(entry.first); });
  std::vector<std::pair<Bytes, std::string>> due;
  std::vector<std::string> asked;
  for (const std::string& bucket : local_store_.buckets()) {
    const auto state = local_store_.state(bucket);
    if (!state || !is_settled(*state)) continue;
    const Verdict& verdict = verdicts_[bucket];
    if (verdict.hinted) {
      asked.push_back(bucket);
    } else if (verdict.due <= now() || verdict.version != state->version) {
      due.emplace_back(state->bytes, bucket);
    }
  }
  if (!asked.empty() && !has_turn_for_hint()) asked.clear();
  if (due.empty() && asked.empty()) return;

  workers_ = std::max<Index>(1, std::ssize(peers_.cluster_map()->ring()));
  std::ranges::sort(due, std::greater());
  next_routine_ask_ = std::max(next_routine_ask_, now() - kTick);
  for (const auto& [bytes, bucket] : due) {
    if (next_routine_ask_ > now()) break;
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
  std::vector<std::pair<Index, std::string>> oldest_first;
  for (const std::string& bucket : local_store_.buckets()) {
    oldest_first.emplace_back(local_store_.state(bucket)->newest_segment, bucket);
  }
  std::ranges::sort(oldest_first);
  for (const auto& [age, bucket] : oldest_first) {
    const auto state = local_store_.state(bucket);
    // An old cache that was just looked at is waited for, briefly, rather than a newer one evicted.
    if (state && can_wait && !is_settled(*state) && verdicts_[bucket].retention == Retention::cache) return;
    if (!state || !is_worth_asking(bucket, *state, portion)) continue;
    if (disk_.space().free >= wanted_free) return;
    if (ask(bucket, *state, Retention::cache) != Retention::cache) continue;
    if (const auto may = announce_ ? announce_(bucket, portion) : true; !may || !may.value()) {
      verdicts_[bucket].spares_stay_until = now() + interval(*state);
      continue;
    }
    if (local_store_.drop(bucket, portion, state->version))
      probe(portion == Portion::spares ? "store.spares_evicted" : "store.bucket_evicted");
    // What the others have may be of no use now.
    if (portion == Portion::everything) ask(bucket, *state);
  }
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
  const bool hinted = std::exchange(verdicts_[bucket].hinted, false);
  const auto answer = retention_(bucket, confirm_from);
  Verdict& verdict = verdicts_[bucket];
  const auto before = std::exchange(verdict.retention, answer ? std::optional(answer.value()) : std::nullopt);
  verdict.version = state.version;
  verdict.asked_at = now();
  verdict.due = now() + interval(state);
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
