#include "control/voter/voter_rules.hpp"

#include "core/error.hpp"

namespace farsolve::control {
namespace {

using News = pb::VoterNews;

// For silent voters, which may only be paused, before a cluster is founded without them.
constexpr Seconds kPatience{5};
// For enough members to elect a leader. Their supervisors may be in touch while their etcd hangs.
constexpr Seconds kLongestElection{60};
constexpr double kLeastSeedBytesPerSecond = 1e6;
constexpr Seconds kTimeForAllToEnlist{1}, kTimeForMostToEnlist{4};
// By then, what the other founders said before they enlisted is no longer heard.
constexpr Seconds kTimeToSettle{4};

bool has_ticket(const News& news) { return news.ticket() != 0; }
bool is_enlisted(const News& news) { return news.phase() == News::ENLISTED; }
bool is_closed(const pb::Charter& charter) { return !charter.founders().empty(); }

VoterView::Test is_with(const News& one) {
  return [&one](const News& other) {
    return other.phase() != News::IDLE && other.charter().token() == one.charter().token();
  };
}

// Half of the voters are known to be elsewhere. Only a majority could let them in again.
bool is_doomed(const VoterView& view, const News& member) {
  return 2 * (std::ssize(view.heard) - view.count(is_with(member))) >= std::ssize(view.sites);
}

// Some cluster has a leader, or has the members to elect one.
bool has_hope(const VoterView& view, const VoterTimes& times) {
  return view.find([&](const News& member) {
    if (!is_closed(member.charter()) || is_doomed(view, member)) return false;
    const auto votes = [&](const News& other) {
      return is_with(member)(other) && other.phase() != News::LEARNING;
    };
    const Seconds limit =
        kLongestElection + Seconds(double(member.charter().seed().size()) / kLeastSeedBytesPerSecond);
    return member.has_leader() || (2 * view.count(votes) > std::ssize(view.sites) && times.adrift < limit);
  });
}

// Whoever has the complete form of the charter that this one has enlisted under.
const News* holder_of_closed_charter(const VoterView& view, const News& enlisted) {
  return view.find([&](const News& other) { return is_with(enlisted)(other) && is_closed(other.charter()); });
}

// Of rival calls, everybody prefers the one with the greatest token.
const News* best_caller(const VoterView& view) {
  const News* best = nullptr;
  for (const auto& [voter, news] : view.heard) {
    if (!is_enlisted(news) || news.charter().caller() != voter || holder_of_closed_charter(view, news))
      continue;
    if (!best || news.charter().token() > best->charter().token()) best = &news;
  }
  return best;
}

VoterStep without_leader(const VoterView& view, const VoterTimes& times) {
  if (has_hope(view, times)) return {};
  if (const News* caller = best_caller(view)) return {VoterStep::enlist, caller->voter()};
  const bool awaits_nobody = view.heard.size() == view.sites.size() && !view.find(is_enlisted);
  const bool may_call = view.is_quorum(has_ticket) && (awaits_nobody || times.adrift >= kPatience);
  return {may_call ? VoterStep::call : VoterStep::stay};
}

VoterStep when_idle(const VoterView& view, const VoterTimes& times) {
  if (!has_ticket(view.own())) return {};
  const auto offers = [&](const News& other) { return other.offer().ticket() == view.own().ticket(); };
  if (const News* leader = view.find(offers)) return {VoterStep::join, leader->voter()};
  return without_leader(view, times);
}

VoterStep when_enlisted(const VoterView& view, const VoterTimes& times) {
  const News& own = view.own();
  if (const News* founder = holder_of_closed_charter(view, own)) {
    if (std::ranges::count(founder->charter().founders(), own.ticket()) == 0) return {VoterStep::leave};
    return {VoterStep::found, founder->voter()};
  }
  if (const News* rival = best_caller(view); rival && rival->charter().token() > own.charter().token())
    return {VoterStep::enlist, rival->voter()};
  if (own.charter().caller() != view.me) {
    const News* caller = view.of(own.charter().caller());
    return {caller && is_with(own)(*caller) ? VoterStep::stay : VoterStep::leave};
  }
  if (!view.is_quorum(is_with(own)))
    return {times.in_phase < kTimeForMostToEnlist ? VoterStep::stay : VoterStep::leave};
  const bool has_all = view.count(is_with(own)) == view.count(has_ticket);
  return {has_all || times.in_phase >= kTimeForAllToEnlist ? VoterStep::close : VoterStep::stay};
}

// etcd has room for one learner, which may take longer over a large database while nobody waits.
Seconds time_to_follow(const VoterView& view) {
  return Seconds(view.own().phase() != News::VOTING && !view.find(wants_seat) ? 600 : 120);
}

VoterStep when_member(const VoterView& view, const VoterTimes& times) {
  const News& own = view.own();
  const auto has_retired_it = [&](const News& other) {
    return std::ranges::count(other.retired_seats(), own.seat()) > 0;
  };
  if (view.find(has_retired_it) || times.left_behind >= time_to_follow(view)) return {VoterStep::leave};
  if (times.in_phase < kTimeToSettle && own.seat() == 0) return {};
  return is_doomed(view, own) ? VoterStep{VoterStep::leave} : without_leader(view, times);
}

}  // namespace

bool is_adrift(const VoterView& view) {
  const auto is_led = [&](const News& news) { return news.has_leader() && !is_doomed(view, news); };
  return view.is_quorum(has_ticket) && !view.find(is_led);
}

bool is_left_behind(const VoterView& view) { return !view.own().has_leader() && view.find(&News::leads); }

VoterStep next_step(const VoterView& view, const VoterTimes& times) {
  const News& own = view.own();
  require((own.phase() == News::IDLE) == (own.charter().token() == 0), "only an idle voter has no charter");
  if (own.phase() == News::IDLE) return when_idle(view, times);
  require(has_ticket(own), "only an idle voter rests");
  if (own.phase() == News::ENLISTED) return when_enlisted(view, times);
  require(is_closed(own.charter()), "a member's charter is complete");
  return when_member(view, times);
}

std::vector<std::uint64_t> founders_in(const VoterView& view) {
  require(view.is_quorum(is_with(view.own())), "founders are a majority of the voters and of the sites");
  std::vector<std::uint64_t> tickets(view.sites.size());
  for (const auto& [voter, news] : view.heard) {
    if (is_with(view.own())(news)) tickets[voter] = news.ticket();
  }
  return tickets;
}

}  // namespace farsolve::control
