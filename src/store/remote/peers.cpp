#include "store/remote/peers.hpp"

#include <algorithm>

#include "core/probe.hpp"

namespace farsolve::store {
namespace {

constexpr Seconds kPingAfter{0.5};
constexpr Seconds kLeastPingTimeout{0.9};
constexpr Seconds kMemory{15};
// What a worker that is remembered as silent gets to show that it is back.
constexpr Seconds kRoundTrip{0.3};
constexpr Seconds kLongestAnswer{15};
constexpr Seconds kLeastSlow{3};
constexpr Index kMostPausingOneIn = 4;  // of the workers
// Once the others have answered, those get as long again, within these bounds.
constexpr Seconds kLeastForTheRest{0.03}, kMostForTheRest{0.15};
constexpr double kWeightOfLatest = 0.05;

bool most_are_live(const std::vector<Member>& workers) {
  return 2 * std::ranges::count(workers, true, &Member::live) > std::ssize(workers);
}

}  // namespace

Peers::Peers(Runtime& runtime, Rpc& rpc, const Directory& directory, const Settings& settings)
    : runtime_(runtime),
      rpc_(rpc),
      directory_(directory),
      failure_timeout_(settings.failure_timeout_s),
      scope_(runtime) {}

std::shared_ptr<const ClusterMap> Peers::cluster_map() const {
  std::vector<Member> workers = directory_.workers();
  workers_ = std::ssize(workers);
  const bool doubtful = !most_are_live(workers);
  for (Member& worker : workers) {
    // Where two have had one address, an answer does not say which of them is there.
    const auto is_back = [&] {
      return has_just_answered(worker) && std::ranges::count(workers, worker.address, &Member::address) == 1;
    };
    worker.live = worker.address == self().address ? worker.name == self().name
                                                   : worker.live || (doubtful && is_back());
  }
  return std::make_shared<const ClusterMap>(std::move(workers));
}

std::shared_ptr<const ClusterMap> Peers::confirmed_cluster_map() {
  const auto listed = cluster_map();
  if (most_are_live(directory_.workers())) return listed;
  const auto& workers = listed->workers();
  probe("store.roll_call");
  for (const Member& worker : workers) {
    if (!worker.live) ping(worker);
  }
  const auto is_settled = [&](const Member& worker) {
    return worker.live || !contacts_[worker.name].pinging;
  };
  const auto is_known = [&](const Member& worker) {
    return is_settled(worker) || within(contacts_[worker.name].unanswered_at, kMemory);
  };
  pinged_.wait_for(kRoundTrip, [&] { return std::ranges::all_of(workers, is_settled); });
  pinged_.wait_for(ping_timeout(), [&] { return std::ranges::all_of(workers, is_known); });
  return cluster_map();
}

bool Peers::is_only_worker() {
  heard_from_voters_ = heard_from_voters_ || refresh_cluster_map().ok();
  return heard_from_voters_ && directory_.workers().size() == 1;
}

bool Peers::within(const std::optional<Instant>& event, Seconds age) const {
  return event && runtime_.now() - *event < age;
}

bool Peers::has_just_answered(const Member& worker) const {
  const auto contact = contacts_.find(worker.name);
  return contact != contacts_.end() && !contact->second.unanswered_at &&
         within(contact->second.heard_at, failure_timeout_);
}

bool Peers::is_silent(const Member& worker) {
  const auto contact = contacts_.find(worker.name);
  if (contact == contacts_.end() || !within(contact->second.unanswered_at, kMemory)) return false;
  ping(worker);
  return true;
}

bool Peers::has_fallen_silent(const Member& worker) {
  if (!within(contacts_[worker.name].heard_at, kPingAfter)) ping(worker);
  return is_silent(worker);
}

bool Peers::is_lost(const Member& worker) {
  return is_silent(worker) && !within(contacts_[worker.name].silent_since, failure_timeout_);
}

bool Peers::is_slow(const Member& worker) const {
  if (has_slow_disk(worker.name)) return true;
  const auto contact = contacts_.find(worker.name);
  return contact != contacts_.end() && within(contact->second.slow_at, kMemory);
}

void Peers::note_slow(const Member& worker) {
  probe("store.slow_holder");
  contacts_[worker.name].slow_at = runtime_.now();
}

void Peers::note_transfer(Seconds duration) {
  usual_transfer_[yields(traffic_class())] += kWeightOfLatest * (duration - usual_transfer());
}

Seconds Peers::slow_after() const { return kLeastSlow + 4 * usual_transfer(); }

void Peers::note_heard(const std::string& name) {
  Contact& contact = contacts_[name];
  contact.heard_at = runtime_.now();
  contact.unanswered_at.reset();
}

void Peers::ping(const Member& worker) {
  Contact& contact = contacts_[worker.name];
  if (worker.name == self().name || contact.pinging || within(contact.unanswered_at, kGlance)) return;
  contact.pinging = true;
  const Instant start = runtime_.now();
  const auto ended = std::make_shared<bool>(false);
  const bool stranger = !within(contact.heard_at, kMemory) && !within(contact.unanswered_at, kMemory);
  const Seconds grace = stranger ? first_contact(workers_) : Seconds(0);
  // The call outlasts our timeout, since a late answer ends the silence and shows how busy things are.
  scope_.spawn([this, worker, start, ended, grace] {
    if (call<pb::StoreDone>(worker, pb::StorePing(), failure_timeout_ + grace) && grace == Seconds(0)) {
      usual_ping_ += kWeightOfLatest * (std::min(now() - start, failure_timeout_) - usual_ping_);
    }
    *ended = true;
    pinged_.notify();
  });
  scope_.spawn([this, &contact, start, ended, grace] {
    const Seconds timeout = ping_timeout() + grace;
    pinged_.wait_for(timeout, [&] { return *ended; });
    // A wait far past its limit means that we were paused ourselves, which says nothing of the peer.
    const bool we_stalled = now() - start > timeout + kRoundTrip;
    if (!we_stalled && !(contact.heard_at && *contact.heard_at >= start)) {
      if (!contact.unanswered_at) probe("store.peer_fell_silent");
      if (!within(contact.unanswered_at, kMemory)) contact.silent_since = start;
      contact.unanswered_at = now();
    }
    contact.pinging = false;
    pinged_.notify();
  });
}

Seconds Peers::ping_timeout() const {
  return std::min(kLeastPingTimeout + 4 * usual_ping_, failure_timeout_);
}

void Peers::fail_once_silent(const Member& worker, Seconds grace) {
  sleep_for(grace);
  for (Seconds silence{}; silence <= grace;) {
    sleep_for(kRoundTrip);
    silence = has_fallen_silent(worker) ? silence + kRoundTrip : Seconds(0);
  }
  throw Failure(error(Code::unavailable, "worker {} does not answer", worker.name));
}

void Peers::call_each(const std::vector<Member>& workers, Wait wait,
                      const std::function<bool(const Member&, Seconds)>& call_one,
                      const std::function<bool()>& suffice) {
  const Instant start = now();
  std::vector<bool> ended(workers.size());
  Index open = std::ssize(workers);
  bool enough = false;
  Signal changed;
  Scope calls;
  for (std::size_t i = 0; i < workers.size(); ++i) {
    calls.spawn([&, i] {
      if (call_one(workers[i], kLongestAnswer + failure_timeout_)) enough = true;
      ended[i] = true;
      --open;
      changed.notify();
    });
  }
  const auto is_over = [&] { return enough || open == 0; };
  const auto most_have_ended = [&] { return kMostPausingOneIn * open <= std::ssize(workers); };
  if (suffice) {
    calls.spawn([&] {
      changed.wait(most_have_ended);
      const Seconds for_the_rest = std::clamp<Seconds>(now() - start, kLeastForTheRest, kMostForTheRest);
      for (Index judged = -1; !changed.wait_for(for_the_rest, is_over);) {
        if (std::exchange(judged, open) != open && suffice()) enough = true, changed.notify();
      }
    });
  }
  while (!changed.wait_for(kRoundTrip, is_over)) {
    if (wait == Wait::briefly && most_have_ended()) return;
    bool hopeful = wait == Wait::for_failure_timeout && now() - start < failure_timeout_;
    for (std::size_t i = 0; i < workers.size(); ++i) {
      if (!ended[i] && !has_fallen_silent(workers[i])) hopeful = true;
    }
    if (!hopeful) return;
  }
}

}  // namespace farsolve::store
