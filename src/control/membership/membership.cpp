#include "control/membership/membership.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "control/etcd/keys.hpp"
#include "control/membership/cluster_clock.hpp"
#include "control/membership/coordinator_role.hpp"
#include "control/membership/failure_detector.hpp"
#include "control/membership/format_upgrade.hpp"
#include "control/membership/name_guard.hpp"
#include "control/membership/voter_monitor.hpp"
#include "core/probe.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve::control {
namespace {

constexpr Index kDelegatesPerSite = 2;
constexpr double kLooksPerBeat = 256;  // by all other workers together
constexpr double kJoinsPerBeat = 32;   // by a crowd, once its first tries have failed
// One failed heartbeat may be a slow election. After this many, somebody else probably has the role.
constexpr Index kFailuresThatEndDuty = 2;
// Between two probes of the voters by a worker that has no cause for one, or in a half-cut crowd.
constexpr double kBeatsBetweenProbes = 4;
constexpr Seconds kTimeoutToLeave{1};
constexpr Seconds kTimeAside{10};
constexpr Seconds kCountAgainAfter{3};
constexpr Seconds kFoundAgainAfter{0.1}, kFoundAgainWithin{1}, kLeftToCoordinator{8};
constexpr Seconds kCompareClocksEvery{5};
// One that took longer was held up by a pause of this worker, which says nothing of the voters.
constexpr Seconds kLongestBeat{5};
// A damaged voter may have missed a change, so "no news" is taken on its word for at most so long.
constexpr Seconds kTrustInGlances{20};

Entry entry_at(const std::string& key, const std::vector<Entry>& entries) {
  const auto found = std::ranges::find(entries, key, &Entry::key);
  return found == entries.end() ? Entry{} : *found;
}

std::vector<Entry> facts_in(const Outcome& look) {
  std::vector<Entry> facts = look.reads[1];
  std::erase_if(facts, [](const Entry& entry) { return entry.key == kDisksKey; });
  return facts;
}

bool can_serve(const Member& worker) { return worker.live && !worker.draining; }

Error half_cut() {
  return error(
      Code::unavailable,
      "This worker reaches too few of the other sites, so it takes no part until its links are back.");
}

Error flapping() {
  return error(Code::unavailable,
               "This worker's site keeps losing its links, so it takes no part until they are steady.");
}

// So many workers that their retries alone would keep the voters from ever catching up.
bool is_crowd(Index workers) { return workers > 160; }

}  // namespace

// Voters share workers' cores, and a write costs them twenty times a read. So while all is well only the
// coordinator writes heartbeats. The others look at a nearby voter, whose rising revision shows a quorum.
// Nothing is a lease, so nothing can expire.
class Membership::State {
 public:
  State(Runtime& runtime, Rpc& rpc, KeyValue& etcd, Disk& disk, const NodeConfig& config, Member member)
      : self(std::move(member)),
        sites(config.sites()),
        timing(Seconds(config.settings.failure_timeout_s)),
        registry(etcd),
        history(runtime, rpc, etcd, disk, registry, self, changed),
        founder(rpc, etcd, history, registry, self.name, std::ssize(sites), config.settings.founding_workers),
        etcd_(etcd),
        disk_(disk),
        planned_workers_(config.settings.planned_workers()),
        founding_workers_(config.settings.founding_workers),
        upgrade_(etcd, Seconds(config.settings.failure_timeout_s)),
        clock_(runtime),
        role_(etcd, self.name, timing),
        name_guard_(rpc, self, timing),
        voters_(etcd, config.voters, timing),
        failure_detector_(runtime, rpc, etcd, registry, self.name, timing,
                          [this] { return joined && !in_doubt(); }),
        scope_(runtime) {
    measure_disk();
    self.disk_mark = runtime.random();
    scope_.spawn([this] { look_for_ever(); });
    scope_.spawn([this] { failure_detector_.keep(); });
    scope_.spawn([this] { watch_voters(); });
    scope_.spawn([this] { history.keep_saving(timing.beat); });
    scope_.spawn([this] { count_latecomers(); });
    scope_.spawn([this] { compare_clocks(); });
  }

  Quorum quorum() const {
    Quorum quorum{.etcd_answers = joined && failures_ == 0,
                  .needed_sites = std::ssize(sites) / 2 + 1,
                  .coordinator = role_.holder(),
                  .refusal = refusal_ ? refusal_ : awaited_upgrade_};
    if (history.disk_has_past()) {
      quorum.recovering = history.awaits_founding() || (quorum.etcd_answers && history.current() == 0);
    } else {
      quorum.founders_unknown = founding_workers_ == 0;
      quorum.founders_missing =
          std::max<Index>(0, founding_workers_ - std::ranges::count(registry.workers(), true, &Member::live));
      quorum.recovering = quorum.etcd_answers && !quorum.founders_unknown && quorum.founders_missing == 0;
    }
    if (!quorum.refusal) quorum.refusal = name_guard_.objection();
    if (!quorum.refusal) quorum.refusal = kept_out_;
    if (!quorum.refusal && voters_.is_half_cut()) quorum.refusal = half_cut();
    if (!quorum.refusal && sits_out_flapping()) quorum.refusal = flapping();
    quorum.voters = voters_.statuses(quorum.etcd_answers || in_crowd());
    std::set<std::string> live_sites;
    for (const VoterStatus& voter : quorum.voters) {
      if (voter.live) live_sites.insert(voter.site);
    }
    quorum.live_sites = std::ssize(live_sites);
    if (failures_ > 0 &&
        2 * std::ranges::count(quorum.voters, true, &VoterStatus::live) <= std::ssize(quorum.voters))
      quorum.cut_off_since = unanswered_since_;
    return quorum;
  }

  void stand_for_coordinator(const std::function<void()>& duty) {
    const auto candidacy = std::make_shared<bool>();
    candidacy_ = candidacy;
    for (;;) {
      changed.wait([&] { return on_duty(); });
      const Status outcome = race({duty, [&] { changed.wait([&] { return !on_duty(); }); }});
      if (!outcome) spdlog::error("The coordinator stumbled: {}", outcome.error().message);
      if (on_duty()) sleep_for(timing.beat);
    }
  }

  Status confirm_sites() {
    const Index needed = quorum().needed_sites;
    if (etcd_.reaches_sites(needed)) return {};
    probe("control.sites_unconfirmed");
    return error(Code::unavailable,
                 "This worker cannot reach voters at {} sites. Work resumes by itself when it can.", needed);
  }

  MemberSnapshot member_snapshot() {
    registry.read_all();
    return {registry.workers()};
  }

  [[noreturn]] void keep_founding(const Founder::Restore& restore) {
    history.take_part_in_foundings();
    const auto is_due = [&] { return joined && failures_ == 0 && history.awaits_founding(); };
    for (;;) {
      changed.wait(is_due);
      const Instant began = now();
      // The coordinator may reach the voters, and no workers.
      const auto has_turn = [&] {
        return (role_.mine() || (now() - began > kLeftToCoordinator && is_delegate())) &&
               quorum().founders_missing == 0;
      };
      std::string said;
      for (Seconds rest = kFoundAgainAfter;; rest = std::min(1.2 * rest, kFoundAgainWithin)) {
        changed.wait([&] { return !is_due() || has_turn(); });
        if (!is_due()) break;
        const Status founded = founder.attempt({}, restore);
        if (!founded && std::exchange(said, founded.error().message) != founded.error().message)
          spdlog::warn("The voters have started anew: {}", said);
        sleep_for(rest + slow_look_interval());
      }
    }
  }

  // The change outlives the voters once the workers have saved it, which they also do by themselves.
  void edit_member(const std::string& worker, const std::function<void(pb::WorkerRecord&)>& change,
                   const std::vector<Transaction::Put>& also) {
    const auto within_generation = [&](pb::WorkerRecord& record) {
      if (history.awaits_founding()) throw Failure(founding_pending());
      change(record);
    };
    const Status edited = capture([&] { registry.edit(worker, within_generation, also); });
    // A removal that is repeated finds no worker, and that too is believed.
    if (edited || edited.error().code == Code::not_found) anchor_registry();
    edited.value();
  }

  // Without enough live workers to confirm anything, no generation is founded unless an operator orders it.
  // And removing the others is the way out of that state, so it must not fail.
  void anchor_registry() {
    const Status anchored = history.anchor(kRegistryKey, [](const Entry&) { return true; });
    if (anchored) return;
    Roster roster;
    Names live;
    for (const Member& worker : registry.workers()) {
      roster[worker.name].set_site(worker.site);
      if (worker.live) live.insert(worker.name);
    }
    if (!Electorate(roster).check_can_confirm(live)) return;
    throw Failure(error(Code::unavailable, "the change is made, but cannot be put on record yet: {}",
                        anchored.error().message));
  }

  void refresh_registry() {
    if (!joined) throw Failure(error(Code::unavailable, "This worker has not joined the cluster yet."));
    registry.refresh(etcd_.commit({.reads = {{KeyRange::only(kRegistryKey)}}}).value().single(0).modified, 0);
  }

  void leave() {
    scope_.cancel();
    scope_.join();
    joined = false;
    changed.notify();
    if (name_guard_.objection()) return;
    const auto say_goodbye = [&] {
      role_.act(false);
      registry.edit(self.name, [&](pb::WorkerRecord& record) {
        if (record.address() == self.address) record.set_down(true);
      });
    };
    std::ignore = race({say_goodbye, [] { sleep_for(kTimeoutToLeave); }});  // otherwise its silence will tell
  }

  bool wait_until_informed() {
    const auto in_touch = [&] { return joined && failures_ == 0; };
    changed.wait([&] { return !in_touch() || now() - informed_at_ < kLongestBeat + slow_look_interval(); });
    return in_touch();
  }

  Member self;
  const std::vector<std::string> sites;
  const HeartbeatTiming timing;
  WorkerRegistry registry;
  Troubles troubles;
  bool joined = false;
  Instant aside_until{};
  std::string crashed;  // a coordinator, as reported since the last look
  Index accounts_version = 0;
  Revision glimpsed_roster = 0;
  Instant glimpsed_at;
  Signal changed;
  Generations history;
  Founder founder;

 private:
  // Falls silent in a cluster whose records are too new, so that the others take over its duties.
  void look_for_ever() {
    while (!refusal_) {
      const Instant began = now();
      clock_.keep_steady();
      etcd_.set_crowded(is_crowd(size()));
      if (must_beat() || began >= next_look_) look_and_count_failures();
      // Uneven, so that the looks spread out. The coordinator's is the shorter, so each of them finds news.
      const double jitter = 0.1 * this_runtime().random_fraction();
      const Seconds interval = timing.beat * (role_.mine() ? 0.5 - jitter : 0.5 + jitter);
      changed.wait_for(std::max<Seconds>(began + interval - now(), timing.beat / 20),
                       [&] { return !crashed.empty() && !holds_back(); });
    }
  }

  void look_and_count_failures() {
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

  Seconds slow_look_interval() const { return timing.beat * std::ssize(registry.workers()) / kLooksPerBeat; }
  Index size() const { return std::max(planned_workers_, std::ssize(registry.workers())); }
  // The coordinator and the delegates are few, and carry on as in a small cluster.
  bool in_crowd() const { return is_crowd(size()) && !role_.mine() && !(joined && is_delegate()); }
  // Whether this worker writes nothing, and only looks now and then, until the voters have caught up.
  bool holds_back() const { return failures_ > 0 && in_crowd(); }

  bool must_beat() const {
    if (holds_back()) return false;
    // A newcomer's watcher needs some time to learn of it.
    const bool unseen = !failure_detector_.is_watched() && !voters_.is_half_cut() && !sits_out_flapping() &&
                        now() - beaten_at_ > timing.beat && now() - joined_at_ > first_contact(size());
    return !joined || failures_ > 0 || role_.mine() || !crashed.empty() || clock_.in_doubt() || unseen;
  }

  // A few workers look often however large the cluster is, so that one soon succeeds a silent coordinator.
  bool is_delegate() const { return !voters_.is_half_cut() && rank_in_site() < kDelegatesPerSite; }

  Index rank_in_site() const {
    return std::ranges::count_if(registry.workers(), [&](const Member& worker) {
      return worker.live && worker.site == self.site && worker.name < self.name;
    });
  }

  void look() {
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
    Outcome seen = urgent ? Outcome() : peek_cheaply(reads);
    const bool hint = seen.revision > seen_to_ && seen.cluster == seen_cluster_;
    if (!hint) note_confirmed(seen = write_heartbeat(reads));
    seen_to_ = seen.revision;
    seen_cluster_ = seen.cluster;

    const auto& cluster = seen.reads[1];
    check_format(entry_at(kGenerationKey, cluster));
    if (!role_.mine()) clock_.follow(seen.single(0), asked_at, hint);
    role_.observe(entry_at(kCoordinatorKey, cluster), seen.single(0));
    voters_.observe(entry_at(kSilentVotersKey, cluster));
    history.follow(entry_at(kGenerationKey, cluster), seen.cluster);
    accounts_version = std::atoll(entry_at(kAccountsVersionKey, cluster).value.c_str());
    informed_at_ = asked_at;
    failures_ = 0;
    changed.notify();

    registry.observe_counted(entry_at(kCountedKey, cluster));
    registry.refresh(entry_at(kRegistryKey, cluster).modified, entry_at(kDisksKey, cluster).modified);
    check_name();
    if (!joined && role_.inherited()) leave_inherited_role();
    stay_listed(asks_for_jobs && !seen.reads[reads.size() - 1].empty());
    seen_to_ = std::max(seen_to_, compete(reported));
  }

  Revision compete(const std::string& reported) {
    if (std::exchange(last_holder_, role_.holder()) != role_.holder()) voters_.give_time();
    if (wants_role() && !role_.mine() && voters_.knows_better()) return role_.take_from_cut_off_holder();
    return role_.act(wants_role(), reported);
  }

  // One voter's word will do while it repeats what the others have confirmed. The revision, the heartbeat and
  // the disks' mark are then unconfirmed, but lead only to peeks and to writes with conditions.
  Outcome peek_cheaply(const std::vector<Read>& reads) {
    if (now() < trust_glances_until_) {
      Outcome seen = etcd_.glance(reads).value();
      if (facts_in(seen) == confirmed_facts_) return seen;
    }
    const Outcome seen = etcd_.peek(reads).value();
    note_confirmed(seen);
    return seen;
  }

  void note_confirmed(const Outcome& seen) {
    confirmed_facts_ = facts_in(seen);
    trust_glances_until_ = now() + kTrustInGlances * (1 - this_runtime().random_fraction() / 2);
  }

  void check_name() {
    name_guard_.review(registry.find(self.name));
    if (!name_guard_.objection()) return;
    joined = false;
    throw Failure(*name_guard_.objection());
  }

  // A worker that restarts faster than it is deposed would interrupt every job each time.
  void leave_inherited_role() {
    const auto is_successor = [&](const Member& worker) {
      return can_serve(worker) && worker.name != self.name;
    };
    if (std::ranges::none_of(registry.workers(), is_successor)) return;
    probe("control.inherited_role_left");
    aside_until = now() + kTimeAside;
  }

  // If it stayed listed as live, it would be given parts and tiles, and the others would wait for its pieces.
  void step_back(bool is_half_cut) {
    if (const Member* listed = registry.find(self.name); !listed || !listed->live) return;
    registry.edit(self.name,
                  [&](pb::WorkerRecord& record) { record.set_down(true), record.set_half_cut(is_half_cut); });
    probe(is_half_cut ? "control.half_cut_worker_left" : "control.flapping_worker_left");
    spdlog::warn("{}: {}", self.name, (is_half_cut ? half_cut() : flapping()).message);
  }

  // Only if the steady sites can do all the work, with some to spare.
  bool sits_out_flapping() const {
    if (!troubles.flapping_sites.contains(self.site) || !joined || history.awaits_founding()) return false;
    const Index steady = std::ranges::count_if(registry.workers(), [&](const Member& worker) {
      return can_serve(worker) && !troubles.flapping_sites.contains(worker.site);
    });
    return 3 * steady >= 2 * std::ssize(registry.workers());
  }

  void stay_listed(bool saw_jobs) {
    if (voters_.is_half_cut() || sits_out_flapping()) return step_back(voters_.is_half_cut());
    measure_disk();
    if (const Member* old = registry.find(self.name); old && !old->live && old->disk_mark == self.disk_mark)
      self.disk_mark = this_runtime().random();
    if (const Status let_in = history.check_may_join(); !let_in) return wait_outside(let_in.error());
    mark_down_predecessors();
    if (const Status let_in = registry.announce(self, saw_jobs, founding_workers_); !let_in) {
      probe("control.site_too_large");
      return wait_outside(let_in.error());
    }
    kept_out_.reset();
    const Member* listed = registry.find(self.name);
    self.draining = listed && listed->draining;
    if (!joined) joined_at_ = now();
    joined = joined || (listed && listed->live && listed->address == self.address);
  }

  void wait_outside(const Error& why) {
    const Error refusal = error(Code::unavailable, "{} cannot join yet: {}", self.name, why.message);
    if (!std::exchange(kept_out_, refusal)) spdlog::warn("{}", refusal.message);
    joined = false;
    // It may be listed at its former site, and its heartbeats would keep that entry live.
    if (const Member* old = registry.find(self.name); !old || !old->live || old->address != self.address)
      return;
    registry.edit(self.name, [&](pb::WorkerRecord& record) {
      if (record.address() == self.address) record.set_down(true);
    });
  }

  // This worker answers all that is sent to its address, so an earlier one there would never fall silent, and
  // one disk would count as two.
  void mark_down_predecessors() {
    std::vector<std::string> names;
    for (const Member& other : registry.workers()) {
      if (other.live && other.address == self.address && other.name != self.name) names.push_back(other.name);
    }
    for (const std::string& name : names) {
      registry.edit(name, [&](pb::WorkerRecord& record) {
        if (record.address() == self.address) record.set_down(true);
      });
    }
  }

  // Before this worker writes anything, since an earlier release could not read it.
  void await_upgrade() {
    const bool was_told = std::exchange(awaited_upgrade_, upgrade_.obstacle()).has_value();
    format_is_ours_ = !awaited_upgrade_;
    if (format_is_ours_) return;
    if (!was_told && failures_ > 0) spdlog::warn("{}: {}", self.name, awaited_upgrade_->message);
    throw Failure(*awaited_upgrade_);
  }

  // The generation's stamp stands for all of etcd: a later format may keep things under other keys.
  void check_format(const Entry& generation) {
    if (generation.modified > 0 && format_of_record(generation.value) < kDataFormat) {
      format_is_ours_ = joined = false;
      await_upgrade();
    }
    const auto known = unstamped(generation.value, "The cluster's etcd");
    if (known) return;
    refusal_ = known.error();
    joined = false;
    throw Failure(*refusal_);
  }

  // Each beat names the one before, so that a worker that can send but not hear falls silent too.
  Outcome write_heartbeat(std::vector<Read> reads) {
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
    const Outcome seen = write();
    if (seen.held || joined) return seen;
    clock_.inherit(seen.single(own));  // this process's predecessor had left one
    return write();
  }

  void count_latecomers() {
    for (;;) {
      changed.wait([&] { return role_.mine() && history.current() != 0 && registry.has_latecomers(); });
      sleep_for(history.count_latecomers() ? timing.beat / 2 : kCountAgainAfter);
    }
  }

  void compare_clocks() {
    for (;; sleep_for(kCompareClocksEvery)) {
      changed.wait([&] { return role_.mine() && clock_.has_jumped(); });
      std::ignore = capture([&] {
        const Outcome seen = etcd_.peek({{kBeats.all()}}).value();
        clock_.consult(seen.reads[0], registry.workers());
      });
    }
  }

  void measure_disk() {
    const Disk::Space space = disk_.space();
    self.disk_total = space.total;
    self.disk_free = space.free;
  }

  bool on_duty() const {
    return joined && role_.mine() && failures_ < kFailuresThatEndDuty && now() >= aside_until;
  }

  bool wants_role() const {
    if (now() < aside_until || voters_.is_half_cut() || sits_out_flapping() || kept_out_) return false;
    if (candidacy_.expired()) return false;
    if (!self.draining && !self.shares_core_with_voter) return true;
    const std::vector<Member> workers = sparing_voters(registry.workers());
    const auto own = std::ranges::find(workers, self.name, &Member::name);
    return !(self.draining || (own != workers.end() && own->draining)) ||
           std::ranges::none_of(workers, can_serve);
  }

  bool in_doubt() const { return failures_ > 0 || (look_began_ && now() - *look_began_ > 2 * timing.beat); }

  // Probing as soon as a look is overdue tells, by the time it fails, whether this is an election.
  void watch_voters() {
    Revision heeded = 0;
    for (Instant began = now();;) {
      const auto looks_for_itself = [&] {
        return (in_doubt() || voters_.is_told_of_too_few()) && !in_crowd();
      };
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

  KeyValue& etcd_;
  Disk& disk_;
  const Index planned_workers_, founding_workers_;
  FormatUpgrade upgrade_;
  ClusterClock clock_;
  CoordinatorRole role_;
  NameGuard name_guard_;
  VoterMonitor voters_;
  FailureDetector failure_detector_;
  std::weak_ptr<void> candidacy_;
  std::string last_holder_;  // of the role
  Revision last_beat_ = 0;
  Revision seen_to_ = 0;
  std::vector<Entry> confirmed_facts_;
  Instant trust_glances_until_;
  ClusterId seen_cluster_ = 0;
  Instant beaten_at_;
  Instant joined_at_;
  Instant next_look_;
  Instant informed_at_;                // the start of the latest look that succeeded
  Index failures_ = 0;                 // of looks, in a row
  std::optional<Instant> look_began_;  // while one is under way
  Instant unanswered_since_;           // the start of the first that failed
  std::optional<Error> refusal_;
  std::optional<Error> awaited_upgrade_;
  std::optional<Error> kept_out_;  // since its site would be too large
  bool format_is_ours_ = false;
  Scope scope_;
};

Membership::Membership(Runtime& runtime, Rpc& rpc, KeyValue& etcd, Disk& disk, const NodeConfig& config,
                       Member self)
    : state_(std::make_unique<State>(runtime, rpc, etcd, disk, config, std::move(self))) {}

Membership::~Membership() = default;

const Member& Membership::self() const { return state_->self; }
const std::vector<std::string>& Membership::sites() const { return state_->sites; }
const Troubles& Membership::troubles() const { return state_->troubles; }
void Membership::set_troubles(const Troubles& troubles) { state_->troubles = troubles; }
Ballot Membership::generation() const { return state_->history.current(); }
bool Membership::is_coordinator() const {
  const Quorum latest = quorum();
  return latest.coordinator == self().name && latest.check();
}

Generations& Membership::history() { return state_->history; }
Quorum Membership::quorum() const { return state_->quorum(); }
std::vector<std::string> Membership::joining() const { return state_->registry.joining(); }
Index Membership::accounts_version() const { return state_->accounts_version; }

std::vector<Member> Membership::workers() const {
  std::vector<Member> workers = state_->registry.workers();
  const auto place = std::ranges::lower_bound(workers, self().name, {}, &Member::name);
  if (place != workers.end() && place->name == self().name) {
    *place = self();
  } else {
    workers.insert(place, self());
  }
  return workers;
}

Status Membership::refresh() const {
  return capture([&] { state_->refresh_registry(); });
}

Status Membership::refresh_unless_recent() const {
  const Revision roster = state_->history.raw(state_->glimpsed_roster);
  if (roster <= 0 || !state_->joined || now() - state_->glimpsed_at > kRecent) return refresh();
  return capture([&] { state_->registry.refresh(roster, 0); });
}

void Membership::note_roster(Revision believed, Instant asked_at) {
  if (asked_at > state_->glimpsed_at) state_->glimpsed_roster = believed, state_->glimpsed_at = asked_at;
}

bool Membership::wait_until_informed() { return state_->wait_until_informed(); }

void Membership::keep_founding(const Founder::Restore& restore) { state_->keep_founding(restore); }

Status Membership::found(const Orders& orders, const Founder::Restore& restore) {
  return state_->founder.attempt(orders, restore);
}

Status Membership::confirm_sites() { return state_->confirm_sites(); }

Result<MemberSnapshot> Membership::member_snapshot() {
  return capture([&] { return state_->member_snapshot(); });
}

Status Membership::set_draining(const std::string& worker, bool draining, const std::function<void()>& check,
                                const std::vector<Transaction::Put>& also) {
  return capture([&] {
    const auto change = [&](pb::WorkerRecord& record) {
      if (check) check();
      record.set_draining(draining);
    };
    state_->edit_member(worker, change, also);
  });
}

Status Membership::end_joining(const std::string& worker) {
  return capture(
      [&] { state_->registry.edit(worker, [](pb::WorkerRecord& record) { record.set_joining(false); }); });
}

Status Membership::remove(const std::string& worker, const std::function<void()>& check,
                          const std::vector<Transaction::Put>& also) {
  return capture([&] {
    const auto change = [&](pb::WorkerRecord& record) {
      if (check) check();
      if (!record.down())
        throw Failure(error(Code::conflict, "Worker {} is live. Drain it and stop it first.", worker));
      record.set_removed(true);
      record.set_draining(false);
    };
    state_->edit_member(worker, change, also);
  });
}

void Membership::report_crash(const std::string& coordinator) {
  state_->crashed = coordinator;
  state_->changed.notify();
}

void Membership::renew_disk_mark() { state_->self.disk_mark = this_runtime().random(); }

void Membership::leave() { state_->leave(); }

void Membership::stand_aside() {
  probe("control.coordinator_stood_aside");
  spdlog::warn("{} leaves the coordinator's role to others", self().name);
  state_->aside_until = now() + kTimeAside;
}

void Membership::stand_for_coordinator(const std::function<void()>& duty) {
  state_->stand_for_coordinator(duty);
}

}  // namespace farsolve::control
