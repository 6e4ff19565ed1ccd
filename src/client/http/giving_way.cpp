#include "client/http/giving_way.hpp"

#include <algorithm>

namespace farsolve::client {
namespace {

constexpr double kStretch = 2;  // of the time for an upload's rest, after which it is due
// Longer than a worker's pause, which may hold up the reports.
constexpr Seconds kLongestSilence{4}, kRemembered{8};
constexpr Seconds kGlance{0.9}, kMeasure{1.9}, kTimeToSpeedUp{0.4};
constexpr double kBusy = 0.9;       // of the time
constexpr double kUnharmed = 0.75;  // of its line's speed
// Of its earlier rate. An upload that is this slow has held back.
constexpr double kHeldBack = 0.35;
// A rival gains so much of what was given up, and of its own rate. Less may be chance.
constexpr double kGainOfGiven = 0.25, kGainOfOwn = 0.15;
constexpr double kLeastShare = 0.01;
// Of the capacity: left free for a busy rival to grow into.
constexpr double kMargin = 0.1;
// Until the next trial. A wrong verdict that there are rivals is the dearer one.
constexpr Seconds kFirstWithRivals{10}, kLongestWithRivals{120}, kFirstWithout{15}, kLongestWithout{240};
constexpr double kBackOff = 3;

}  // namespace

void GivingWay::Track::note(const Standing& standing, Seconds now) {
  start_ = std::max(start_, now - standing.silent - standing.age);  // by the quickest of our reports
  if (!standings_.empty() && standing.age <= standings_.back().age) return;
  standings_.push_back(standing);
  while (standing.age - standings_.front().age > kRemembered) standings_.pop_front();
}

std::optional<double> GivingWay::Track::rate_since(Seconds since, Seconds least) const {
  const auto first = std::ranges::lower_bound(standings_, since - start_, {}, &Standing::age);
  if (first == standings_.end()) return {};
  const Seconds span = standings_.back().age - first->age;
  if (span < least) return {};
  return double(standings_.back().carried - first->carried) / span.count();
}

double GivingWay::Track::latest_rate() const {
  const Standing& last = standings_.back();
  for (auto earlier = standings_.rbegin(); earlier != standings_.rend(); ++earlier) {
    if (const Seconds span = last.age - earlier->age; span >= kGlance)
      return double(last.carried - earlier->carried) / span.count();
  }
  return 0;
}

bool GivingWay::Track::is_busy() const {
  const Standing &first = standings_[standings_.size() / 2], &last = standings_.back();
  return last.busy - first.busy > kBusy * (last.age - first.age);
}

double GivingWay::Track::left_at(Seconds moment) const {
  const Standing& last = standings_.back();
  return double(last.left) - latest_rate() * (moment - start_ - last.age).count();
}

bool GivingWay::Track::is_ahead_of(const Track& other, Seconds now) const {
  const double speed = std::max({standings_.back().line_speed, other.standings_.back().line_speed, 1.0});
  const auto due = [&](const Track& one) {
    return one.start_ + Seconds(kStretch * one.left_at(now) / speed);
  };
  return due(*this) < due(other);
}

// The older of the two would have slowed down.
bool GivingWay::Track::may_share_with(const Track& other, Seconds now) const {
  const Track& older = start_ < other.start_ ? *this : other;
  return std::chrono::abs(start_ - other.start_) < 2 * kMeasure ||
         older.rate_since(now - 2 * kMeasure, kGlance) < kUnharmed * older.standings_.back().line_speed;
}

double GivingWay::limit(const Standing& own, const std::vector<Standing>& others) {
  follow(own, others);
  line_speed_ =
      std::max({line_speed_, capacity_, own_.rate_since(now_ - kRemembered / 2, kMeasure).value_or(0)});
  if (phase_ == Phase::settled && now_ - since_ > settled_for_) enter(Phase::watching);
  if (phase_ == Phase::watching) {
    watch();
  } else if (phase_ == Phase::holding_back && own_.latest_rate() < kHeldBack * own_before_) {
    enter(Phase::trying);
  } else if (phase_ == Phase::trying) {
    judge();
  }
  if (phase_ == Phase::holding_back || phase_ == Phase::trying) return kLeastShare * own_before_;
  return has_rivals() ? std::max(kLeastShare * capacity_, what_rivals_leave()) : kFreely;
}

void GivingWay::follow(const Standing& own, const std::vector<Standing>& others) {
  own_.note(own, now_ = own.age);
  std::map<std::string, Track> heard;
  for (const Standing& other : others) {
    if (other.silent > kLongestSilence) continue;
    (heard[other.sender] = std::move(others_[other.sender])).note(other, now_);
  }
  others_ = std::move(heard);

  std::vector<std::string> ahead;
  for (const auto& [sender, track] : others_) {
    if (track.is_ahead_of(own_, now_) && track.left_at(now_ + kGlance) > 0) ahead.push_back(sender);
  }
  const bool has_newcomer = !std::ranges::includes(ahead_, ahead);
  const bool has_left =
      !std::ranges::includes(ahead, phase_ == Phase::settled ? rivals_ : ahead_) && phase_ != Phase::watching;
  if (has_newcomer || has_left) enter(Phase::watching);
  ahead_ = std::move(ahead);
}

std::optional<GivingWay::Rates> GivingWay::rates_ahead(Seconds since, Seconds least) const {
  Rates rates;
  for (const std::string& sender : ahead_) {
    const auto rate = others_.at(sender).rate_since(since, least);
    if (!rate) return {};
    rates[sender] = *rate;
  }
  return rates;
}

void GivingWay::watch() {
  const Seconds since = std::max(since_ + kTimeToSpeedUp, now_ - kRemembered / 2);
  const auto rates = rates_ahead(since, kMeasure);
  const auto own = own_.rate_since(since, kMeasure);
  const auto may_gain = [this](const std::string& sender) {
    return others_.at(sender).is_busy() && others_.at(sender).may_share_with(own_, now_);
  };
  if (!rates || own.value_or(0) == 0 || std::ranges::none_of(ahead_, may_gain)) return;
  before_ = *rates, own_before_ = *own;
  enter(Phase::holding_back);
}

void GivingWay::judge() {
  const auto after = rates_ahead(since_ - kGlance, kMeasure);
  const auto own_after = own_.rate_since(since_ - kGlance, kMeasure);
  if (!after || !own_after) return;
  std::vector<std::string> rivals;
  double together_before = own_before_, together_after = *own_after;
  for (const auto& [sender, rate] : *after) {
    const double before = before_.at(sender);
    if (rate - before <= std::max(kGainOfGiven * (own_before_ - *own_after), kGainOfOwn * before)) continue;
    rivals.push_back(sender);
    together_before += before, together_after += rate;
  }
  capacity_ = std::max(together_before, together_after);
  const Seconds longer = rivals == rivals_ ? kBackOff * settled_for_ : Seconds(0);
  settled_for_ = rivals.empty() ? std::clamp(longer, kFirstWithout, kLongestWithout)
                                : std::clamp(longer, kFirstWithRivals, kLongestWithRivals);
  rivals_ = std::move(rivals);
  enter(Phase::settled);
}

double GivingWay::what_rivals_leave() const {
  double taken = 0;
  bool is_any_busy = false;
  for (const std::string& sender : rivals_)
    taken += others_.at(sender).latest_rate(), is_any_busy |= others_.at(sender).is_busy();
  return (is_any_busy ? 1 - kMargin : 1) * capacity_ - taken;
}

}  // namespace farsolve::client
