// A worker's own entry in the registry, and an operator's changes to the others'.

#include <spdlog/spdlog.h>

#include <algorithm>

#include "control/etcd/keys.hpp"
#include "control/membership/membership_state.hpp"
#include "core/probe.hpp"

namespace farsolve::control {
namespace {

constexpr Seconds kTimeoutToLeave{1};

}  // namespace

Error Membership::State::half_cut() {
  return error(
      Code::unavailable,
      "This worker reaches too few of the other sites, so it takes no part until its links are back.");
}

Error Membership::State::flapping() {
  return error(Code::unavailable,
               "This worker's site keeps losing its links, so it takes no part until they are steady.");
}

MemberSnapshot Membership::State::member_snapshot() {
  registry.read_all();
  return {registry.workers()};
}

// Returns whether the change would outlive the voters. The workers also save it by themselves.
bool Membership::State::edit_member(const std::string& worker,
                                    const std::function<void(pb::WorkerRecord&)>& change,
                                    const std::vector<Transaction::Put>& also) {
  const auto within_generation = [&](pb::WorkerRecord& record) {
    if (history.awaits_founding()) throw Failure(founding_pending());
    change(record);
  };
  const Status edited =
      capture([&] { registry.edit(worker, within_generation, also, WorkerRegistry::Basis::all_rows); });
  // A removal that is repeated finds no worker, and that too is believed.
  const bool is_on_record = (edited || edited.error().code == Code::not_found) && anchor_registry();
  if (!edited && edited.error().code == Code::not_found && !is_on_record) return false;
  edited.value();
  return is_on_record;
}

// Returns false if too few workers are live to confirm anything. Repeating would not help then, but removing
// more of the others does, and puts all earlier changes on record too.
bool Membership::State::anchor_registry() {
  const Status anchored = history.anchor(kRegistryKey, [](const Entry&) { return true; });
  if (anchored) return true;
  Roster roster;
  Names live;
  for (const Member& worker : registry.workers()) {
    roster[worker.name].set_site(worker.site);
    if (worker.live) live.insert(worker.name);
  }
  if (!Electorate(roster).check_can_confirm(live)) return false;
  throw Failure(error(Code::unavailable, "the change is made, but cannot be put on record yet: {}",
                      anchored.error().message));
}

void Membership::State::refresh_registry() {
  if (!joined) throw Failure(error(Code::unavailable, "This worker has not joined the cluster yet."));
  registry.refresh(etcd_.commit({.reads = {{KeyRange::only(kRegistryKey)}}}).value().single(0).modified, 0);
}

void Membership::State::leave() {
  scope_.cancel();
  scope_.join();
  joined = false;
  changed.notify();
  if (name_guard_.objection()) return;
  // Before it shows as down, since from then on it can be removed.
  std::ignore = race({[&] { std::ignore = history.note_leaving(); }, [] { sleep_for(kTimeoutToLeave); }});
  const auto say_goodbye = [&] {
    role_.act(false);
    registry.edit(self.name, [&](pb::WorkerRecord& record) {
      if (record.address() == self.address) record.set_down(true);
    });
  };
  std::ignore = race({say_goodbye, [] { sleep_for(kTimeoutToLeave); }});  // otherwise its silence will tell
}

void Membership::State::check_name() {
  name_guard_.review(registry.find(self.name));
  if (!name_guard_.objection()) return;
  joined = false;
  throw Failure(*name_guard_.objection());
}

// If it stayed listed as live, it would be given parts and tiles, and the others would wait for its pieces.
void Membership::State::step_back(bool is_half_cut) {
  if (const Member* listed = registry.find(self.name); !listed || !listed->live) return;
  registry.edit(self.name,
                [&](pb::WorkerRecord& record) { record.set_down(true), record.set_half_cut(is_half_cut); });
  probe(is_half_cut ? "control.half_cut_worker_left" : "control.flapping_worker_left");
  spdlog::warn("{}: {}", self.name, (is_half_cut ? half_cut() : flapping()).message);
}

// Only if the steady sites can do all the work, with some to spare.
bool Membership::State::sits_out_flapping() const {
  if (!troubles.flapping_sites.contains(self.site) || !joined || history.awaits_founding()) return false;
  const Index steady = std::ranges::count_if(registry.workers(), [&](const Member& worker) {
    return can_serve(worker) && !troubles.flapping_sites.contains(worker.site);
  });
  return 3 * steady >= 2 * std::ssize(registry.workers());
}

void Membership::State::stay_listed(bool saw_jobs) {
  if (site_is_dropped_) {
    return wait_outside(
        error(Code::conflict,
              "the cluster no longer has the site {}. Give this worker a new file from `farsolve init`",
              self.site));
  }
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

void Membership::State::wait_outside(const Error& why) {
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
void Membership::State::mark_down_predecessors() {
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

void Membership::State::measure_disk() {
  const Disk::Space space = disk_.space();
  self.disk_total = space.total;
  self.disk_free = space.free;
}

}  // namespace farsolve::control
