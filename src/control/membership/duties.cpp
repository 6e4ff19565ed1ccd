// The coordinator's role, and what its holder does for the membership.

#include <spdlog/spdlog.h>

#include <algorithm>

#include "control/etcd/keys.hpp"
#include "control/membership/membership_state.hpp"
#include "core/probe.hpp"

namespace farsolve::control {
namespace {

// One failed heartbeat may be a slow election. After this many, somebody else probably has the role.
constexpr Index kFailuresThatEndDuty = 2;
constexpr Seconds kCountAgainAfter{3};
constexpr Seconds kFoundAgainAfter{0.1}, kFoundAgainWithin{1}, kLeftToCoordinator{8};
constexpr Seconds kCompareClocksEvery{3};

}  // namespace

void Membership::State::stand_for_coordinator(const std::function<void()>& duty) {
  const auto candidacy = std::make_shared<bool>();
  candidacy_ = candidacy;
  for (;;) {
    changed.wait([&] { return on_duty(); });
    const Status outcome = race({duty, [&] { changed.wait([&] { return !on_duty(); }); }});
    if (!outcome) spdlog::error("The coordinator stumbled: {}", outcome.error().message);
    if (on_duty()) sleep_for(timing.beat);
  }
}

void Membership::State::keep_founding(const Founder::Restore& restore) {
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

Revision Membership::State::compete(const std::string& reported) {
  if (std::exchange(last_holder_, role_.holder()) != role_.holder()) voters_.give_time();
  if (wants_role() && !role_.mine() && voters_.knows_better()) return role_.take_from_cut_off_holder();
  return role_.act(wants_role(), reported);
}

// A worker that restarts faster than it is deposed would interrupt every job each time.
void Membership::State::leave_inherited_role() {
  const auto is_successor = [&](const Member& worker) {
    return can_serve(worker) && worker.name != self.name;
  };
  if (std::ranges::none_of(registry.workers(), is_successor)) return;
  probe("control.inherited_role_left");
  aside_until = now() + kTimeAside;
}

void Membership::State::count_latecomers() {
  for (;;) {
    changed.wait([&] { return role_.mine() && history.current() != 0 && registry.has_latecomers(); });
    sleep_for(history.count_latecomers() ? timing.beat / 2 : kCountAgainAfter);
  }
}

void Membership::State::compare_clocks() {
  const auto live = [&] { return std::ranges::count(registry.workers(), true, &Member::live); };
  for (;;) {
    changed.wait([&] { return joined && (role_.mine() ? !clock_.is_settled() : clock_.is_disputed()); });
    const Index asked = live();
    const bool is_roster_known = history.current() != 0 && !history.awaits_founding();
    if (is_roster_known) clock_.consult(registry.workers(), role_.mine());
    changed.wait_for(is_roster_known ? kCompareClocksEvery : timing.beat / 4,
                     [&] { return live() != asked; });
  }
}

bool Membership::State::on_duty() const {
  return joined && role_.mine() && failures_ < kFailuresThatEndDuty && now() >= aside_until;
}

bool Membership::State::wants_role() const {
  if (now() < aside_until || voters_.is_half_cut() || sits_out_flapping() || kept_out_) return false;
  if (candidacy_.expired()) return false;
  if (!self.draining && !self.shares_core_with_voter) return true;
  const std::vector<Member> workers = sparing_voters(registry.workers());
  const auto own = std::ranges::find(workers, self.name, &Member::name);
  return !(self.draining || (own != workers.end() && own->draining)) ||
         std::ranges::none_of(workers, can_serve);
}

}  // namespace farsolve::control
