#include "control/membership/failure_detector.hpp"

#include <algorithm>

#include "control/etcd/keys.hpp"

namespace farsolve::control {
namespace {

// A dead target no longer watches its own, so each silent target brings in this many.
constexpr Index kTargetsPerSilentOne = 4;
constexpr Index kMostTargets = WorkerRegistry::kMarksAtOnce;

// The ring mixes the sites, and a newcomer changes only one worker's target. A CRC alone keeps patterns.
std::uint64_t place_of(const std::string& name) { return checksum(name) * 0x9e3779b97f4a7c15; }

}  // namespace

FailureDetector::FailureDetector(Runtime& runtime, Rpc& rpc, KeyValue& etcd, WorkerRegistry& registry,
                                 std::string self, HeartbeatTiming timing, std::function<bool()> in_touch)
    : runtime_(runtime),
      rpc_(rpc),
      etcd_(etcd),
      registry_(registry),
      self_(std::move(self)),
      timing_(timing),
      in_touch_(std::move(in_touch)),
      watched_at_(runtime.now()),
      pings_(runtime) {
  service_ = rpc.serve<pb::RingPing, pb::RingPong>([this](const pb::RingPing& ping, Buffer) {
    if (ping.watching()) watched_at_ = now();
    if (!in_touch_()) throw Failure(error(Code::unavailable, "{} cannot reach the voters", self_));
    return With<pb::RingPong>{};
  });
}

bool FailureDetector::is_watched() const { return runtime_.now() - watched_at_ < timing_.unwatched_after; }

void FailureDetector::keep() {
  for (std::vector<std::string> targets;;) {
    const Instant began = now();
    const auto answered = std::exchange(answered_, {});
    const auto first_heard =
        std::ranges::find_if(targets, [&](auto& target) { return answered.contains(target); });
    if (!targets.empty() && first_heard == targets.begin()) acquaintance_ = targets.front();
    // Those behind a target that answers are its business.
    const std::set<std::string> unheard(targets.begin(), first_heard);

    targets = choose_targets(std::ssize(unheard));
    for (const std::string& target : targets)
      ping(target, target == targets.front() && !unheard.contains(target));
    judge({targets.begin(),
           std::ranges::find_if(targets, [&](auto& target) { return !unheard.contains(target); })});
    sleep_for(std::max<Seconds>(began + timing_.beat / 2 - now(), timing_.beat / 4));
  }
}

std::vector<std::string> FailureDetector::choose_targets(Index silent) {
  if (std::exchange(registry_version_, registry_.version()) != registry_.version()) {
    const std::uint64_t own = place_of(self_);
    std::vector<std::pair<std::uint64_t, std::string_view>> ring;
    for (const Member& worker : registry_.workers()) {
      if (worker.live && worker.name != self_) ring.emplace_back(place_of(worker.name) - own, worker.name);
    }
    std::ranges::sort(ring);
    successors_.clear();
    for (Index i = 0; i < std::min(kMostTargets, std::ssize(ring)); ++i)
      successors_.emplace_back(ring[i].second);
  }
  const Member* self = registry_.find(self_);
  if (!self || !self->live || !in_touch_()) return {};
  const Index wanted = std::max<Index>(1, kTargetsPerSilentOne * silent);
  return {successors_.begin(), successors_.begin() + std::min(wanted, std::ssize(successors_))};
}

void FailureDetector::ping(const std::string& target, bool watching) {
  pb::RingPing ping;
  ping.set_watching(watching);
  pings_.spawn([this, ping, target, address = registry_.find(target)->address] {
    if (rpc_.call<pb::RingPong>(address, ping, timing_.down_after)) answered_.insert(target);
  });
}

// `silent` are the first targets, so each one's watcher is silent too, and it would be writing if it lived.
void FailureDetector::judge(const std::vector<std::string>& silent) {
  std::erase_if(silences_, [&](const auto& entry) { return std::ranges::count(silent, entry.first) == 0; });
  if (silent.empty()) return;
  std::vector<Read> reads;
  for (const std::string& target : silent) reads.push_back({KeyRange::only(kBeats.key(target))});
  const auto seen = etcd_.peek(reads);
  // While etcd takes no writes, nobody has the chance of a heartbeat.
  if (!seen || std::exchange(last_look_, seen->revision) == seen->revision) return;

  std::map<std::string, Revision> down;
  for (std::size_t i = 0; i < silent.size(); ++i) {
    Silence& silence = silences_[silent[i]];
    silence.observe(seen->single(i).modified, now(), timing_);
    const Seconds grace =
        silent[i] == acquaintance_ ? Seconds(0) : first_contact(std::ssize(registry_.workers()));
    if (down.size() == i && silence.length() >= timing_.down_after + grace)
      down[silent[i]] = silence.revision();
  }
  if (!down.empty()) std::ignore = capture([&] { registry_.mark_down(down); });  // the next round tries again
}

}  // namespace farsolve::control
