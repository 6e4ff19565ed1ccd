#include "control/membership/coordinator_role.hpp"

#include <spdlog/spdlog.h>

#include "control/etcd/keys.hpp"
#include "core/probe.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve::control {

void CoordinatorRole::observe(const Entry& role, const Entry& holders_beat) {
  if (role.modified == role_.modified) {
    silence_.observe(holders_beat.modified, now(), timing_);
  } else {
    silence_ = {};
  }
  role_ = role;
}

Revision CoordinatorRole::act(bool wanted, const std::string& crashed) {
  if (wanted == mine()) return 0;
  if (!wanted) return change({.erasures = {KeyRange::only(kCoordinatorKey)}});
  sought_ = true;
  if (holder().empty()) return change({.puts = {{kCoordinatorKey, self_}}});
  if (neglect() < timing_.depose_after && holder() != crashed) return 0;

  const std::string silent = holder();
  const Revision tried =
      change({.conditions = {{kBeats.key(silent), silence_.revision()}}, .puts = {{kCoordinatorKey, self_}}});
  if (!mine()) return tried;
  probe("control.coordinator_deposed");
  spdlog::warn("{} takes over as coordinator from {}, which is silent", self_, silent);
  return tried;
}

Revision CoordinatorRole::take_from_cut_off_holder() {
  sought_ = true;
  const std::string cut_off = holder();
  const Revision tried = change({.puts = {{kCoordinatorKey, self_}}});
  if (!mine()) return tried;
  probe("control.cut_off_coordinator_deposed");
  spdlog::warn("{} takes over as coordinator from {}, which reaches too few sites", self_, cut_off);
  return tried;
}

Revision CoordinatorRole::change(Transaction transaction) {
  transaction.conditions.push_back({kCoordinatorKey, role_.modified});
  transaction.reads = {{KeyRange::only(kCoordinatorKey)}};
  const Outcome outcome = etcd_.commit(transaction).value();
  role_ = outcome.single(0);
  silence_ = {};
  return outcome.revision;
}

}  // namespace farsolve::control
