#pragma once

#include "control/voter/voter_view.hpp"
#include "core/troubles.hpp"

namespace farsolve::control {

// Raft's messages go only to and from the leader, so a leader at a site with no bad link uses none. Returns a
// voter that is better placed than this one, or null.
inline const pb::VoterNews* better_leader(const VoterView& view, const Troubles& troubles) {
  const auto hindrance = [&](int voter) {
    const std::string& site = view.sites.at(voter);
    return std::pair(troubles.flapping_sites.contains(site), troubles.bad_links_at(site));
  };
  int best = view.me;
  for (const auto& [voter, news] : view.heard) {
    const bool can_lead = news.phase() == pb::VoterNews::VOTING && news.has_leader() &&
                          news.charter().token() == view.own().charter().token();
    if (can_lead && hindrance(voter) < hindrance(best)) best = voter;
  }
  return best == view.me ? nullptr : view.of(best);
}

}  // namespace farsolve::control
