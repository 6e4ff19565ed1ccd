#include "control/membership/failure_detector.hpp"

#include <algorithm>

#include "control/etcd/keys.hpp"

namespace farsolve::control {
namespace {

// A dead ward no longer watches its own, so each silent ward brings in this many.
constexpr Index kWardsPerSilentOne = 4;
constexpr Index kMostWards = Roster::kMarksAtOnce;

// The ring mixes the sites, and a newcomer changes only one worker's ward. A CRC alone keeps patterns.
std::uint64_t place_of(const std::string& name) { return checksum(name) * 0x9e3779b97f4a7c15; }

}  // namespace

Vigil::Vigil(Runtime& runtime, Rpc& rpc, KeyValue& etcd, Roster& roster, std::string self, Pace pace,
             std::function<bool()> in_touch)
    : runtime_(runtime),
      rpc_(rpc),
      etcd_(etcd),
      roster_(roster),
      self_(std::move(self)),
      pace_(pace),
      in_touch_(std::move(in_touch)),
      watched_at_(runtime.now()),
      hails_(runtime) {
  service_ = rpc.serve<pb::Hail, pb::Hailed>([this](const pb::Hail& hail, Buffer) {
    if (hail.watching()) watched_at_ = now();
    if (!in_touch_()) throw Failure(error(Code::unavailable, "{} cannot reach the voters", self_));
    return With<pb::Hailed>{};
  });
}

bool Vigil::is_watched() const { return runtime_.now() - watched_at_ < pace_.unwatched_after; }

void Vigil::keep() {
  for (std::vector<std::string> wards;;) {
    const Instant began = now();
    const auto answered = std::exchange(answered_, {});
    const auto first_heard = std::ranges::find_if(wards, [&](auto& ward) { return answered.contains(ward); });
    if (!wards.empty() && first_heard == wards.begin()) acquaintance_ = wards.front();
    // Those behind a ward that answers are its business.
    const std::set<std::string> unheard(wards.begin(), first_heard);

    wards = choose_wards(std::ssize(unheard));
    for (const std::string& ward : wards) hail(ward, ward == wards.front() && !unheard.contains(ward));
    judge({wards.begin(), std::ranges::find_if(wards, [&](auto& ward) { return !unheard.contains(ward); })});
    sleep_for(std::max<Seconds>(began + pace_.beat / 2 - now(), pace_.beat / 4));
  }
}

std::vector<std::string> Vigil::choose_wards(Index silent) {
  if (std::exchange(roster_version_, roster_.version()) != roster_.version()) {
    const std::uint64_t own = place_of(self_);
    std::vector<std::pair<std::uint64_t, std::string_view>> ring;
    for (const Member& worker : roster_.workers()) {
      if (worker.live && worker.name != self_) ring.emplace_back(place_of(worker.name) - own, worker.name);
    }
    std::ranges::sort(ring);
    successors_.clear();
    for (Index i = 0; i < std::min(kMostWards, std::ssize(ring)); ++i)
      successors_.emplace_back(ring[i].second);
  }
  const Member* self = roster_.find(self_);
  if (!self || !self->live || !in_touch_()) return {};
  const Index wanted = std::max<Index>(1, kWardsPerSilentOne * silent);
  return {successors_.begin(), successors_.begin() + std::min(wanted, std::ssize(successors_))};
}

void Vigil::hail(const std::string& ward, bool watching) {
  pb::Hail hail;
  hail.set_watching(watching);
  hails_.spawn([this, hail, ward, address = roster_.find(ward)->address] {
    if (rpc_.call<pb::Hailed>(address, hail, pace_.down_after)) answered_.insert(ward);
  });
}

// `silent` are the first wards, so each one's watcher is silent too, and it would be writing if it lived.
void Vigil::judge(const std::vector<std::string>& silent) {
  std::erase_if(silences_, [&](const auto& entry) { return std::ranges::count(silent, entry.first) == 0; });
  if (silent.empty()) return;
  std::vector<Read> reads;
  for (const std::string& ward : silent) reads.push_back({KeyRange::only(kBeats.key(ward))});
  const auto seen = etcd_.peek(reads);
  // While etcd takes no writes, nobody has the chance of a heartbeat.
  if (!seen || std::exchange(last_look_, seen->revision) == seen->revision) return;

  std::map<std::string, Revision> down;
  for (std::size_t i = 0; i < silent.size(); ++i) {
    Silence& silence = silences_[silent[i]];
    silence.observe(seen->single(i).modified, now(), pace_);
    const Seconds grace =
        silent[i] == acquaintance_ ? Seconds(0) : first_contact(std::ssize(roster_.workers()));
    if (down.size() == i && silence.length() >= pace_.down_after + grace)
      down[silent[i]] = silence.revision();
  }
  if (!down.empty()) std::ignore = capture([&] { roster_.mark_down(down); });  // the next round tries again
}

}  // namespace farsolve::control
