// A worker's regular look at etcd and at the voters, and its heartbeats.

#include <spdlog/spdlog.h>

#include <algorithm>

#include "control/etcd/keys.hpp"
#include "control/etcd/pins_key.hpp"
#include "control/membership/membership_state.hpp"
#include "control/voter/published_sites.hpp"
#include "core/probe.hpp"

namespace farsolve::control {
namespace {

constexpr double kJoinsPerBeat = 32;  // by a crowd, once its first tries have failed
// Between two probes of the voters by a worker that has no cause for one, or in a half-cut crowd.
constexpr double kBeatsBetweenProbes = 4;
// One that took longer was held up by a pause of this worker, which says nothing of the voters.
constexpr Seconds kLongestBeat{5};
constexpr Seconds kInformedFor{5};  // by a look; so long a revocation may take
// A damaged voter may have missed a change, so "no news" is taken on its word for at most so long.
constexpr Seconds kTrustInGlances{20};

Entry entry_at(const std::string& key, const std::vector<Entry>& entries) {
  const auto found = std::ranges::find(entries, key, &Entry::key);
  return found == entries.end() ? Entry{} : *found;
}

std::vector<Entry> facts_in(const Outcome& look) {
  std::vector<Entry> facts = look.reads[1];
  std::erase_if(facts, [](const Entry& entry) { return entry.key == kDisksKey || entry.key == kPinsKey; });
  return facts;
}

}  // namespace

bool Membership::State::wait_until_informed() {
  const auto in_touch = [&] { return joined && failures_ == 0; };
  changed.wait([&] { return !in_touch() || now() - informed_at_ < kInformedFor; });
  return in_touch();
}

// Falls silent in a cluster whose records are too new, so that the others take over its duties.
void Membership::State::look_for_ever() {
  while (!refusal_) {
    const Instant began = now();
    clock_.keep_steady();
    etcd_.set_crowded(is_crowd(size()));
    history.believed().set_crowded(in_crowd());
    if (must_beat() || began >= next_look_) look_and_count_failures();
    // Uneven, so that the looks spread out. The coordinator's is the shorter, so each of them finds news.
    const double jitter = 0.1 * this_runtime().random_fraction();
    const Seconds interval = timing.beat * (role_.mine() ? 0.5 - jitter : 0.5 + jitter);
    changed.wait_for(std::max<Seconds>(began + interval - now(), timing.beat / 20),
                     [&] { return !crashed.empty() && !holds_back(); });
  }
}

void Membership::State::look_and_count_failures() {
  const Instant began = now();
  look_began_ = began;
  const Status outcome = capture([&] { look(); });
  look_began_.reset();
  if (!outcome && failures_ == 0) {
    unanswered_since_ = std::max<Instant>(began, now() - kLongestBeat);
    probe("control.quorum_lost");
    spdlog::warn("{}: {}", self.name, outcome.error().message);
  }
  if (!outcome) ++failures_;
  next_look_ = began + (is_delegate() ? Seconds(0) : slow_look_interval());
  if (holds_back()) {
    probe("control.held_back_in_crowd");
    next_look_ = now() + this_runtime().random_fraction() * timing.beat * size() /
                             (joined ? kLooksPerBeat : kJoinsPerBeat);
  }
  changed.notify();
}

bool Membership::State::must_beat() const {
  if (holds_back()) return false;
  // A newcomer's watcher needs some time to learn of it.
  const bool unseen = !failure_detector_.is_watched() && !voters_.is_half_cut() && !sits_out_flapping() &&
                      now() - beaten_at_ > timing.beat && now() - joined_at_ > first_contact(size());
  return !joined || failures_ > 0 || role_.mine() || !crashed.empty() || clock_.in_doubt() || unseen;
}

Index Membership::State::rank_in_site() const {
  return std::ranges::count_if(registry.workers(), [&](const Member& worker) {
    return worker.live && worker.site == self.site && worker.name < self.name;
  });
}

void Membership::State::look() {
  if (!format_is_ours_) await_upgrade();
  if (name_guard_.objection()) {  // so its heartbeat would pass for the other's
    registry.refresh(etcd_.peek({{KeyRange::only(kRegistryKey)}}).value().single(0).modified, 0);
    check_name();
  }
  const Instant asked_at = now();
  const bool urgent = must_beat() || !joined;
  const std::string reported = std::exchange(crashed, {});
  std::vector<Read> reads{{KeyRange::only(kBeats.key(role_.holder()))}, {kCluster.all()}};
  const bool asks_for_jobs = !joined;
  if (asks_for_jobs) reads.push_back({kJobs.all(), 1});
  // The voters' own, since an outage lasts until the pins have been made longer by it.
  const bool asks_for_service = joined && has_pins_ && history.has_old_time_of_service();
  if (asks_for_service) reads.push_back({KeyRange::only(kServedAtKey)});
  Outcome seen = urgent ? Outcome() : peek_cheaply(reads);
  const bool hint = seen.revision > seen_to_ && seen.cluster == seen_cluster_;
  if (!hint) note_confirmed(seen = write_heartbeat(reads));
  seen_to_ = seen.revision;
  seen_cluster_ = seen.cluster;

  const auto& cluster = seen.reads[1];
  if (is_from_earlier_voters(entry_at(kSitesKey, cluster))) await_upgrade();
  check_format(entry_at(kGenerationKey, cluster));
  if (!role_.mine()) clock_.follow(seen.single(0), asked_at, hint);
  role_.observe(entry_at(kCoordinatorKey, cluster), seen.single(0));
  voters_.observe(entry_at(kSilentVotersKey, cluster));
  history.follow(entry_at(kGenerationKey, cluster), seen.cluster);
  accounts_version = std::atoll(entry_at(kAccountsVersionKey, cluster).value.c_str());
  informed_at_ = asked_at;
  failures_ = 0;
  changed.notify();

  site_is_dropped_ =
      std::ranges::count(sites, self.site) > 0 && lacks_site(entry_at(kSitesKey, cluster), self.site);
  registry.observe_counted(entry_at(kCountedKey, cluster));
  registry.refresh(entry_at(kRegistryKey, cluster).modified, entry_at(kDisksKey, cluster).modified);
  check_name();
  if (!joined && role_.inherited()) leave_inherited_role();
  stay_listed(asks_for_jobs && !seen.reads[reads.size() - 1].empty());
  seen_to_ = std::max(seen_to_, compete(reported));
  has_pins_ = entry_at(kPinsKey, cluster).modified != 0;
  if (asks_for_service) history.note_service(served_at_in(seen.single(reads.size() - 1)).value_or(0));
}

// One voter's word will do while it repeats what the others have confirmed. The revision, the heartbeat and
// the disks' mark are then unconfirmed, but lead only to peeks and to writes with conditions.
Outcome Membership::State::peek_cheaply(const std::vector<Read>& reads) {
  if (now() < trust_glances_until_) {
    Outcome seen = etcd_.glance(reads).value();
    if (facts_in(seen) == confirmed_facts_) return seen;
  }
  const Outcome seen = etcd_.peek(reads).value();
  note_confirmed(seen);
  return seen;
}

void Membership::State::note_confirmed(const Outcome& seen) {
  confirmed_facts_ = facts_in(seen);
  trust_glances_until_ = now() + kTrustInGlances * (1 - this_runtime().random_fraction() / 2);
}

// Before this worker writes anything, since an earlier release could not read it.
void Membership::State::await_upgrade() {
  format_is_ours_ = joined = false;
  const bool was_told = std::exchange(awaited_upgrade_, upgrade_.obstacle()).has_value();
  format_is_ours_ = !awaited_upgrade_;
  if (format_is_ours_) return;
  if (!was_told && failures_ > 0) spdlog::warn("{}: {}", self.name, awaited_upgrade_->message);
  throw Failure(*awaited_upgrade_);
}

// The generation's stamp stands for all of etcd: a later format may keep things under other keys.
void Membership::State::check_format(const Entry& generation) {
  if (is_damaged(generation)) return;
  if (generation.modified > 0 && format_of_record(generation.value) < kPlainFormat) await_upgrade();
  const auto known = unstamped(generation.value, "The cluster's etcd");
  if (known) return;
  refusal_ = known.error();
  joined = false;
  throw Failure(*refusal_);
}

// Each beat names the one before, so that a worker that can send but not hear falls silent too.
Outcome Membership::State::write_heartbeat(std::vector<Read> reads) {
  beaten_at_ = now();
  const std::string key = kBeats.key(self.name);
  const std::size_t own = reads.size();
  reads.push_back({KeyRange::only(key)});
  const auto write = [&] {
    Outcome seen =
        etcd_.commit({.conditions = {{key, last_beat_}}, .puts = {{key, clock_.stamp()}}, .reads = reads})
            .value();
    last_beat_ = seen.single(own).modified;
    return seen;
  };
  const bool is_first = last_beat_ == 0;
  const Outcome seen = write();
  if (is_first) clock_.inherit(seen.single(own));
  return seen.held || joined ? seen : write();  // this process's predecessor had left one
}

// Probing as soon as a look is overdue tells, by the time it fails, whether this is an election.
void Membership::State::watch_voters() {
  Revision heeded = 0;
  for (Instant began = now();;) {
    const auto looks_for_itself = [&] { return (in_doubt() || voters_.is_told_of_too_few()) && !in_crowd(); };
    // Nothing else need tell a site that it is half cut. So its first worker probes, and the others follow.
    const auto checks_own_links = [&] {
      if (holds_back() || (!joined && !voters_.is_half_cut())) return false;
      const bool is_due = now() - began >= kBeatsBetweenProbes * timing.beat;
      if (voters_.is_half_cut()) return is_due || !in_crowd();
      return voters_.fell_short() || (is_due && rank_in_site() == 0) ||
             registry.half_cut_at(self.site) > heeded;
    };
    const auto has_cause = [&] { return looks_for_itself() || role_.mine() || checks_own_links(); };
    if (!changed.wait_for(timing.beat, [&] { return has_cause() && !name_guard_.objection(); })) continue;
    began = now();
    const bool was_in_touch = joined && !in_doubt();
    const Revision neighbour_cut_at = registry.half_cut_at(self.site);
    if (in_doubt() || !role_.mine()) {
      voters_.probe_alone();
      if (failures_ > 0) voters_.give_time();
    } else {
      std::ignore = capture([&] { voters_.probe_and_publish(); });  // the heartbeat reports a failure
    }
    if (was_in_touch && !in_doubt()) voters_.judge_own_links(neighbour_cut_at > heeded);
    if (!voters_.fell_short()) heeded = neighbour_cut_at;
    sleep_for(std::max<Seconds>(began + timing.beat - now(), Seconds(0)));
  }
}

}  // namespace farsolve::control
