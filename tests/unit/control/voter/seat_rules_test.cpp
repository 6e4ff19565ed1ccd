#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <unordered_set>

#include "tests/unit/control/voter/model_seats.hpp"

// Every order of events for one voter that restarts again and again. Leaders may believe anything about it,
// and each request may reach etcd at any later time, or never.
namespace farsolve::control {
namespace {

using Rule = std::function<std::optional<SeatChange>(const std::vector<pb::Seat>&, const VoterView&)>;

constexpr std::size_t kMostInFlight = 3;
constexpr std::uint64_t kMostSeats = 5;

struct State {
  ModelSeats seats{2};
  std::map<std::string, SeatChange> in_flight;

  std::string key() const {
    std::string key = fmt::format("{} {}", seats.last_id, fmt::join(seats.counted, ","));
    for (const pb::Seat& seat : seats.all) key += "|" + seat.SerializeAsString();
    for (const auto& [name, change] : in_flight) key += "/" + name;
    return key;
  }
};

// Voter 0 leads. Voter 1 is silent, idle, or on any seat that it ever had.
std::vector<VoterView> beliefs() {
  std::vector<VoterView> views(kMostSeats + 1, {.sites = {"a", "a"}, .heard = {{0, {}}}});
  for (std::uint64_t seat = 1; seat <= kMostSeats; ++seat) {
    pb::VoterNews& news = views[seat].heard[1];
    news.set_voter(1);
    news.set_ticket(7);
    if (seat == 1) continue;
    news.set_phase(pb::VoterNews::LEARNING);
    news.set_seat(seat);
    news.set_has_leader(true);
  }
  return views;
}

std::vector<State> successors(const State& state, const Rule& rule) {
  static const std::vector<VoterView> views = beliefs();
  std::vector<State> next;
  for (const VoterView& view : views) {
    const auto change = rule(state.seats.all, view);
    if (!change || state.in_flight.size() == kMostInFlight) continue;
    next.emplace_back(state).in_flight.emplace(char(change->kind) + change->seat.SerializeAsString(),
                                               *change);
  }
  for (const auto& [name, change] : state.in_flight) {
    State after = state;
    after.in_flight.erase(name);
    next.push_back(after);
    if (after.seats.apply(change) && after.seats.last_id <= kMostSeats) next.push_back(after);
  }
  for (const pb::Seat& seat : state.seats.all) {
    if (seat.voter() == 1) next.emplace_back(state).seats.find(seat.id())->set_was_taken(true);
  }
  return next;
}

struct Findings {
  std::size_t states = 0;
  bool shrinks_quorum = false;
  bool replaces_each_time = false;
};

Findings explore(const Rule& rule) {
  Findings findings;
  std::unordered_set<std::string> seen;
  for (std::vector<State> open(1); !open.empty() && !findings.shrinks_quorum; ++findings.states) {
    const State state = std::move(open.back());
    open.pop_back();
    findings.shrinks_quorum = !state.seats.counts_every_voter();
    findings.replaces_each_time |= state.seats.all.size() == 2 && state.seats.counted.contains(kMostSeats);
    for (State& next : successors(state, rule)) {
      if (seen.insert(next.key()).second) open.push_back(std::move(next));
    }
  }
  return findings;
}

TEST(SeatRules, NoOrderOfLateRequestsLeavesAVoterOutOfTheQuorum) {
  const Findings findings = explore(next_change);
  RecordProperty("states", int(findings.states));
  EXPECT_FALSE(findings.shrinks_quorum);
  EXPECT_TRUE(findings.replaces_each_time);
}

TEST(SeatRules, TheSearchFindsTheFaultInRemovingADeadLearnerAtOnce) {
  const auto hasty = [](const std::vector<pb::Seat>& seats, const VoterView& view) {
    auto change = next_change(seats, view);
    if (change && change->seat.kind() == pb::Seat::RETIRED_LEARNER) change->kind = SeatChange::remove;
    return change;
  };
  EXPECT_TRUE(explore(hasty).shrinks_quorum);
}

}  // namespace
}  // namespace farsolve::control
