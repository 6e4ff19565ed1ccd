#include "control/membership.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "control/cluster_clock.hpp"
#include "control/coordinator_role.hpp"
#include "control/keys.hpp"
#include "control/lineage.hpp"
#include "control/roster.hpp"
#include "control/roster_memory.hpp"
#include "control/voter_watch.hpp"
#include "core/fiber.hpp"
#include "core/probe.hpp"

namespace farsolve::control {
namespace {

constexpr Index kJudgesPerSite = 2;
// One failed heartbeat may be a slow election. After this many, somebody else probably has the role.
constexpr Index kFailuresThatEndDuty = 2;
constexpr Seconds kPatienceToLeave{1};
constexpr Seconds kTimeAside{10};
// One that took longer was held up by a pause of this worker, which says nothing of the voters.
constexpr Seconds kLongestBeat{5};

Entry entry_at(const std::string& key, const std::vector<Entry>& entries) {
  const auto found = std::ranges::find(entries, key, &Entry::key);
  return found == entries.end() ? Entry{} : *found;
}

}  // namespace

Status Quorum::check() const {
  if (!etcd_answers) {
    return error(Code::unavailable,
                 "This worker cannot reach a majority of the voters. Work resumes by itself when it can.");
  }
  if (!held()) {
    return error(Code::unavailable,
                 "Only {} sites have a live voter, and {} must. Work resumes by itself when they do.",
                 live_sites, needed_sites);
  }
  return recovering ? Status(recovery_pending()) : Status();
}

// Heartbeats are plain writes and not leases, so nothing can expire: a worker is down only once another
// has watched it stay silent while etcd was taking writes.
class Membership::State {
 public:
  State(Runtime& runtime, KeyValue& etcd, Disk& disk, const NodeConfig& config, Member member)
      : self(std::move(member)),
        sites(config.sites()),
        pace(Seconds(config.settings.failure_timeout_s)),
        roster(etcd, pace),
        lineage(etcd, disk),
        etcd_(etcd),
        disk_(disk),
        memory_(disk),
        failure_timeout_(config.settings.failure_timeout_s),
        clock_(runtime),
        role_(etcd, self.name, pace),
        voters_(etcd, config.voters, pace),
        scope_(runtime) {
    measure_disk();
    scope_.spawn([this] { beat_for_ever(); });
    scope_.spawn([this] { watch_voters(); });
    scope_.spawn([this] { remember_roster(); });
  }

  Quorum quorum() const {
    Quorum quorum{.etcd_answers = joined && failures_ == 0,
                  .needed_sites = std::ssize(sites) / 2 + 1,
                  .coordinator = role_.holder(),
                  .recovering = recovering_};
    quorum.voters = voters_.statuses(quorum.etcd_answers);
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
      if (on_duty()) sleep_for(pace.beat);
    }
  }

  Roll roll() {
    const bool rebuilt =
        has_predecessor(etcd_.commit({.reads = {{KeyRange::only(kLineageKey)}}}).value().single(0));
    roster.read_all();
    return {roster.workers(), rebuilt};
  }

  void leave() {
    scope_.cancel();
    scope_.join();
    joined = false;
    changed.notify();
    const auto say_goodbye = [&] {
      role_.act(false);
      roster.edit(self.name, [](pb::WorkerRecord& record) { record.set_down(true); });
    };
    (void)race({say_goodbye, [] { sleep_for(kPatienceToLeave); }});  // otherwise its silence will tell
  }

  Member self;
  const std::vector<std::string> sites;
  const Pace pace;
  Roster roster;
  Lineage lineage;
  bool joined = false;
  Instant aside_until{};
  Instant newcomer_until{};
  std::string crashed;
  Signal changed;

 private:
  void beat_for_ever() {
    for (;;) {
      const Instant began = now();
      beat_began_ = began;
      const Status outcome = capture([&] { beat(); });
      beat_began_.reset();
      if (!outcome && failures_ == 0) {
        unanswered_since_ = std::max<Instant>(began, now() - kLongestBeat);
        probe("control.quorum_lost");
        spdlog::warn("{}: {}", self.name, outcome.error().message);
      }
      if (!outcome) ++failures_;
      changed.notify();
      changed.wait_for(std::max<Seconds>(began + next_interval() - now(), pace.beat / 20),
                       [&] { return !crashed.empty(); });
    }
  }

  // Uneven, so that the workers' looks at the role spread over the whole interval.
  Seconds next_interval() const {
    const bool alert = role_.mine() || role_.neglect() > pace.beat || failures_ > 0;
    const double jitter = 0.8 + 0.2 * double(this_runtime().random() % 1024) / 1024;
    return pace.beat * jitter * (alert ? 0.5 : 1);
  }

  // In a large cluster an ordinary worker skips most beats. It only looks, which costs the voters no
  // write, and beats at once if anything has changed.
  bool may_skip_beat() {
    const Seconds longest = (crowding(std::ssize(roster.workers())) - 1) * pace.beat;
    if (!joined || failures_ > 0 || role_.neglect() > pace.beat || is_judge() ||
        now() - beaten_at_ >= longest)
      return false;
    const auto seen = etcd_.peek({{kCluster.all()}});
    return seen && std::ranges::all_of(seen->reads[0],
                                       [&](const Entry& entry) { return entry.modified <= last_beat_; });
  }

  void beat() {
    const std::string reported = std::exchange(crashed, {});
    if (reported.empty() && may_skip_beat()) return;
    beaten_at_ = now();
    const Outcome seen = write_heartbeat();
    const auto& cluster = seen.reads[2];
    if (!role_.mine()) clock_.follow(seen.single(1), beaten_at_);
    role_.observe(entry_at(kCoordinatorKey, cluster), seen.single(1));
    voters_.observe(entry_at(kSilentVotersKey, cluster));
    follow_lineage(entry_at(kLineageKey, cluster));
    failures_ = 0;
    changed.notify();

    roster.refresh(entry_at(kRosterKey, cluster).modified);
    measure_disk();
    roster.announce(self);
    const Member* listed = roster.find(self.name);
    self.draining = listed && listed->draining;
    joined = joined || (listed && listed->live);

    role_.act(wants_role(), reported);
    changed.notify();
    if (is_judge()) roster.mark_silent_workers();
  }

  // Each beat names the one before, so that a worker that can send but not hear falls silent too.
  Outcome write_heartbeat() {
    const std::string key = kBeats.key(self.name);
    Transaction transaction{
        .conditions = {{key, last_beat_}},
        .puts = {{key, clock_.stamp()}},
        .reads = {{KeyRange::only(key)}, {KeyRange::only(kBeats.key(role_.holder()))}, {kCluster.all()}}};
    Outcome seen = etcd_.commit(transaction).value();
    last_beat_ = seen.single(0).modified;
    if (seen.held || joined) return seen;
    transaction.conditions = {{key, last_beat_}};  // this process's predecessor had left one
    clock_.inherit(seen.single(0));
    transaction.puts = {{key, clock_.stamp()}};
    seen = etcd_.commit(transaction).value();
    last_beat_ = seen.single(0).modified;
    return seen;
  }

  void follow_lineage(const Entry& seen) {
    const std::string remembered = lineage.remembered();
    if (remembered.empty()) newcomer_until = now() + failure_timeout_;
    // First, so that whoever sees that etcd awaits recovery also sees whom to wait for.
    const bool restores = !remembered.empty() && !accounts_for(seen, remembered) &&
                          (etcd_id_.empty() || etcd_id_ != decode<pb::Lineage>(seen).id());
    if (restores) roster.restore(memory_.recall());
    const Entry settled = lineage.settle(seen);
    recovering_ = awaits_recovery(settled);
    const std::string etcd_id = decode<pb::Lineage>(settled).id();
    if (std::exchange(etcd_id_, etcd_id) != etcd_id) roster.forget();
    if (restores) roster.read_all();
  }

  // Apart from the heartbeat, which a slow disk must not delay.
  void remember_roster() {
    changed.wait([&] { return joined; });
    for (;; sleep_for(pace.beat)) memory_.keep(roster.workers());
  }

  void measure_disk() {
    const Disk::Space space = disk_.space();
    self.disk_total = space.total;
    self.disk_free = space.free;
  }

  bool on_duty() const { return joined && role_.mine() && failures_ < kFailuresThatEndDuty; }

  bool wants_role() const {
    const auto can_serve = [](const Member& worker) { return worker.live && !worker.draining; };
    if (now() < aside_until) return false;
    return !candidacy_.expired() && (!self.draining || std::ranges::none_of(roster.workers(), can_serve));
  }

  // Only a few workers read all the heartbeats, unless the lasting lack of a coordinator shows that those are
  // gone.
  bool is_judge() const {
    const auto goes_before = [&](const Member& worker) {
      return worker.live && worker.site == self.site && worker.name < self.name;
    };
    return role_.mine() || role_.neglect() > 2 * pace.depose_after ||
           std::ranges::count_if(roster.workers(), goes_before) < kJudgesPerSite;
  }

  void watch_voters() {
    for (;;) {
      // Looking as soon as a beat is overdue tells, by the time it fails, whether this is an election.
      const auto in_doubt = [&] {
        return failures_ > 0 || (beat_began_ && now() - *beat_began_ > 2 * pace.beat);
      };
      if (!changed.wait_for(pace.beat, [&] { return in_doubt() || role_.mine(); })) continue;
      const Instant began = now();
      if (in_doubt()) {
        voters_.probe_alone();
      } else {
        (void)capture([&] { voters_.probe_and_publish(); });  // the heartbeat reports a failure
      }
      sleep_for(std::max<Seconds>(began + pace.beat - now(), Seconds(0)));
    }
  }

  KeyValue& etcd_;
  Disk& disk_;
  RosterMemory memory_;
  const Seconds failure_timeout_;
  ClusterClock clock_;
  CoordinatorRole role_;
  VoterWatch voters_;
  std::weak_ptr<void> candidacy_;
  std::string etcd_id_;
  Revision last_beat_ = 0;
  Instant beaten_at_;
  Index failures_ = 0;                 // of heartbeats, in a row
  std::optional<Instant> beat_began_;  // while one is under way
  Instant unanswered_since_;           // the start of the first that failed
  bool recovering_ = false;
  Scope scope_;
};

Membership::Membership(Runtime& runtime, KeyValue& etcd, Disk& disk, const NodeConfig& config, Member self)
    : state_(std::make_unique<State>(runtime, etcd, disk, config, std::move(self))) {}

Membership::~Membership() = default;

const Member& Membership::self() const { return state_->self; }
const std::vector<std::string>& Membership::sites() const { return state_->sites; }
const std::string& Membership::lineage() const { return state_->lineage.id(); }
Quorum Membership::quorum() const { return state_->quorum(); }

std::vector<Member> Membership::workers() const {
  std::vector<Member> workers = state_->roster.workers();
  const auto place = std::ranges::lower_bound(workers, self().name, {}, &Member::name);
  if (place != workers.end() && place->name == self().name) {
    *place = self();
  } else {
    workers.insert(place, self());
  }
  return workers;
}

void Membership::wait_until_joined() {
  state_->changed.wait([&] { return state_->joined; });
}

bool Membership::wait_while_newcomer() {
  const Seconds left = state_->newcomer_until - now();
  if (left <= Seconds(0)) return false;
  sleep_for(left);
  return true;
}

Result<Roll> Membership::roll() {
  return capture([&] { return state_->roll(); });
}

Status Membership::set_draining(const std::string& worker, bool draining) {
  return capture(
      [&] { state_->roster.edit(worker, [&](pb::WorkerRecord& record) { record.set_draining(draining); }); });
}

Status Membership::remove(const std::string& worker) {
  return capture([&] {
    state_->roster.edit(worker, [&](pb::WorkerRecord& record) {
      if (!record.down())
        throw Failure(error(Code::conflict, "Worker {} is live. Drain it and stop it first.", worker));
      record.set_removed(true);
      record.set_draining(false);
    });
  });
}

void Membership::report_crash(const std::string& coordinator) {
  state_->crashed = coordinator;
  state_->changed.notify();
}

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
