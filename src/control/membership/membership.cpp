#include "control/membership/membership.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "control/membership/membership_state.hpp"
#include "core/probe.hpp"

namespace farsolve::control {

Membership::State::State(Runtime& runtime, Rpc& rpc, KeyValue& etcd, Disk& disk, const NodeConfig& config,
                         Member member)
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
      clock_(runtime, rpc),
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
  scope_.spawn([this] {
    // Its store takes writes before the voters have answered.
    std::ignore = capture([this] {
      for (const Member& known : history.with_remembered({})) {
        if (known.name == self.name && !joined) self.draining = known.draining;
      }
    });
    history.keep_saving(timing.beat);
  });
  scope_.spawn([this] { count_latecomers(); });
  scope_.spawn([this] { compare_clocks(); });
}

Quorum Membership::State::quorum() const {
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

Status Membership::State::confirm_sites() {
  const Index needed = quorum().needed_sites;
  if (etcd_.reaches_sites(needed)) return {};
  probe("control.sites_unconfirmed");
  return error(Code::unavailable,
               "This worker cannot reach voters at {} sites. Work resumes by itself when it can.", needed);
}

Membership::Membership(Runtime& runtime, Rpc& rpc, KeyValue& etcd, Disk& disk, const NodeConfig& config,
                       Member self)
    : state_(std::make_unique<State>(runtime, rpc, etcd, disk, config, std::move(self))) {}

Membership::~Membership() = default;

const Member& Membership::self() const { return state_->self; }
const std::vector<std::string>& Membership::sites() const { return state_->sites; }
const Troubles& Membership::troubles() const { return state_->troubles; }
void Membership::set_troubles(const Troubles& troubles) { state_->troubles = troubles; }
Index Membership::active_format() const { return state_->history.active_format(); }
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
                                const std::vector<Transaction::Put>& also, bool* is_on_record) {
  return capture([&] {
    const auto change = [&](pb::WorkerRecord& record) {
      if (check) check();
      record.set_draining(draining);
    };
    const bool is_safe = state_->edit_member(worker, change, also);
    if (is_on_record) *is_on_record = is_safe;
  });
}

Status Membership::end_joining(const std::string& worker) {
  return capture(
      [&] { state_->registry.edit(worker, [](pb::WorkerRecord& record) { record.set_joining(false); }); });
}

Status Membership::remove(const std::string& worker, const std::function<void()>& check,
                          const std::vector<Transaction::Put>& also, bool* is_on_record) {
  return capture([&] {
    const auto change = [&](pb::WorkerRecord& record) {
      if (check) check();
      if (!record.down())
        throw Failure(error(Code::conflict, "Worker {} is live. Drain it and stop it first.", worker));
      record.set_removed(true);
      record.set_may_have_records(true);
      record.set_draining(false);
    };
    const bool is_safe = state_->edit_member(worker, change, also);
    if (is_on_record) *is_on_record = is_safe;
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
  state_->aside_until = now() + State::kTimeAside;
}

void Membership::stand_for_coordinator(const std::function<void()>& duty) {
  state_->stand_for_coordinator(duty);
}

}  // namespace farsolve::control
