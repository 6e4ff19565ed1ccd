#include "client/upload/home_chooser.hpp"

#include <algorithm>
#include <map>

namespace farsolve::client {
namespace {

// With hundreds of senders, a slow link takes many seconds over these.
constexpr Bytes kFirstWindow = 32 * kMiB;
constexpr Index kMostWindow = 1024;
// A part is late after this much of the time of one that has overtaken it, and this much more for its round
// trips.
constexpr double kLateFactor = 1.5;
constexpr Seconds kLateMargin{0.5};
// Workers that pause make one part in fifteen late, and a full link every other.
constexpr double kWeightOfLatest = 0.2, kLateShareOfSlowSite = 0.35;
// With a third of its share or less, a site adds too little. Pauses at the start must not look like that.
constexpr Index kDealtPerStored = 3, kLeastDealt = 16;
constexpr Seconds kLookInterval{0.05};
// Of 2^32. Its multiples fall evenly, whichever parts a sender has.
constexpr std::uint32_t kGoldenRatio = 0x9e3779b9;

}  // namespace

// A site that gets nothing can never show that it has recovered. So the nearest, which a bad spell of its
// workers can make look like any other, stays open.
bool HomeChooser::is_too_slow(const Site& site) const {
  return site.dealt >= kLeastDealt && kDealtPerStored * (site.stored + 1) < site.dealt &&
         site.late_share > kLateShareOfSlowSite &&
         site.quickest > std::ranges::min_element(sites_, {}, &Site::quickest)->quickest;
}

bool HomeChooser::Site::is_being_rated(Instant now) const {
  return slow_since && now - *slow_since > kLateMargin;
}

HomeChooser::HomeChooser(const Json& plan, Index parts, Bytes part_size)
    : homes_(plan.value("whole_part_homes", std::vector<Index>())) {
  if (homes_.empty()) plan.at("homes").get_to(homes_);
  const Json room = plan.value("room_of_sites", Json::object());
  may_divert_ = room.size() > 1;
  std::map<std::string, Index> numbers;
  for (const Json& endpoint : plan.at("endpoints")) {
    const std::string name = endpoint.at("site");
    site_of_.push_back(numbers.try_emplace(name, std::ssize(numbers)).first->second);
    sites_.resize(numbers.size());
    sites_[site_of_.back()].most_share = room.value(name, 0.0) / double(parts);
  }
  for (const Index home : homes_) sites_[site_of_.at(home)].homes.push_back(home);
  for (Site& site : sites_) site.window = std::max<Index>(2, kFirstWindow / part_size);
}

std::optional<HomeChooser::Ticket> HomeChooser::try_take(Index part, Instant now) {
  const std::lock_guard lock(mutex_);
  return choose(part, now);
}

HomeChooser::Ticket HomeChooser::take(Index part) {
  for (std::unique_lock lock(mutex_);; given_back_.wait_for(lock, kLookInterval)) {
    if (const auto ticket = choose(part, std::chrono::steady_clock::now())) return *ticket;
  }
}

std::optional<HomeChooser::Ticket> HomeChooser::choose(Index part, Instant now) {
  find_late_parts(now);
  Index home = usual_home(part);
  Site* const dealt = &sites_[site_of_[home]];
  Site* site = dealt;
  if (may_divert_ && (dealt->is_full() || is_too_slow(*dealt))) {
    if (!dealt->slow_since) return std::nullopt;
    const auto is_no_choice = [this](const Site& other) {
      return other.homes.empty() || is_too_slow(other) ||
             double(other.taken) >= other.most_share * double(taken_);
    };
    site = &*std::ranges::min_element(sites_, {}, [&](const Site& other) {
      return std::tuple(is_no_choice(other), other.is_full(), other.diverted_here);
    });
    if (is_no_choice(*site)) site = dealt;
    if (site->is_full()) return std::nullopt;
  }
  dealt->dealt += dealt->is_being_rated(now);
  if (site != dealt) {
    ++site->diverted_here;
    home = site->homes[std::uint32_t(std::uint32_t(part) * kGoldenRatio) * site->homes.size() >> 32];
  }
  return issue(home, now, false);
}

HomeChooser::Ticket HomeChooser::follow(Index home, Instant now) {
  const std::lock_guard lock(mutex_);
  Site& site = sites_[site_of_[home]];
  site.dealt += site.is_being_rated(now);
  return issue(home, now, true);
}

HomeChooser::Ticket HomeChooser::issue(Index home, Instant now, bool follows) {
  Site& site = sites_[site_of_[home]];
  site.flights.push_back({taken_, home, now, follows});
  ++site.taken;
  return {home, taken_++};
}

void HomeChooser::find_late_parts(Instant now) {
  for (Site& site : sites_) {
    for (Flight& flight : site.flights) {
      if (now - flight.since <= flight.late_after || flight.late) continue;
      const auto is_late_there = [&](const Flight& other) { return other.late && other.home == flight.home; };
      const bool is_known = flight.follows && std::ranges::any_of(site.flights, is_late_there);
      flight.late = true;
      if (is_known) continue;
      site.window = std::max<Index>(1, site.window - 1);
      site.late_share += kWeightOfLatest * (1 - site.late_share);
      if (site.late_share > kLateShareOfSlowSite && !site.slow_since) site.slow_since = now;
    }
  }
}

// Behind a slow link of the sender's own, parts take long and none overtakes another.
void HomeChooser::note_overtaking(Index number, Seconds late_after) {
  for (Site& site : sites_) {
    for (Flight& flight : site.flights) {
      if (flight.number < number) flight.late_after = std::min(flight.late_after, late_after);
    }
  }
}

void HomeChooser::give_back(const Ticket& ticket, bool stored, Instant now) {
  const std::lock_guard lock(mutex_);
  find_late_parts(now);
  Site& site = sites_[site_of_[ticket.home]];
  const auto flight = std::ranges::find(site.flights, ticket.number, &Flight::number);
  const Seconds took = now - flight->since, usual = site.usual.value_or(took);
  if (stored) {
    site.usual = usual + kWeightOfLatest * (took - usual);
    site.quickest = std::min(site.quickest, took);
    site.stored += site.is_being_rated(now);
    note_overtaking(ticket.number, kLateFactor * std::max(took, *site.usual) + kLateMargin);
  }
  if (stored && !flight->late) {
    if (2 * std::ssize(site.flights) >= site.window) site.window = std::min(kMostWindow, site.window + 1);
    site.late_share *= 1 - kWeightOfLatest;
  }
  site.flights.erase(flight);
  given_back_.notify_all();
}

}  // namespace farsolve::client
