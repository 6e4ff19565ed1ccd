#include "net/paths/link_gauge.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace farsolve::net {
namespace {

// A second failure within this time is flapping, which is over after as long without one.
constexpr Seconds kSteadyAfter{15};
constexpr Seconds kLeastSilence{0.6};
constexpr double kRoundTripsOfSilence = 4;
// On a link that is overrun, TCP itself falls silent for seconds. Detours and a new leader would only add to
// its load.
constexpr double kCrawl = 1e6;
constexpr Bytes kLeastToCrawl = 8 * kKiB;
constexpr Index kLooksUntilCrawling = 2;
constexpr Seconds kLeastSilenceOfCrawl{8};

constexpr double kLossyShare = 0.06, kFewestLosses = 4;
constexpr Seconds kLossHalfLife{2}, kLossyFor{4};
constexpr Seconds kDoubtLasts{1.5};

// A link is full if bytes spend so much longer on it than its round trip, and probes wait in a queue too.
constexpr double kStretchWhenFull = 2;
constexpr Seconds kQueueWhenFull{0.025};
constexpr std::size_t kLooksUntilFull = 3;
constexpr Bytes kLeastToFill = 128 * kKiB;
constexpr double kGainThatLiftsLimit = 2.5;
constexpr Seconds kLimitLasts{30};

// By Little's law.
bool bytes_wait(const LinkGauge::Load& load, Seconds distance) {
  return double(load.in_flight) > load.bytes_per_s * (kStretchWhenFull * distance + kQueueWhenFull).count();
}

}  // namespace

void FlapDetector::note(bool is_down, Instant now) {
  const bool fails_again = is_down && !is_down_ && now < down_at_ + kSteadyAfter;
  if (fails_again || (is_down && is_flapping(now))) assume_flapping(now);
  if (is_down) down_at_ = now;
  is_down_ = is_down;
}

void FlapDetector::assume_flapping(Instant now) { flapping_until_ = now + kSteadyAfter; }

LinkGauge::LinkGauge(const pb::LinkSpeed& known, Instant now)
    : speed_(known.bytes_per_s()),
      limit_(known.is_limit() ? speed_ : 0),
      is_dead_(known.state() == pb::LinkSpeed::DEAD),
      noted_at_(now),
      delivered_at_(now),
      full_at_(now) {
  if (known.state() == pb::LinkSpeed::LOSSY) lossy_until_ = now + kLossyFor;
  if (known.state() == pb::LinkSpeed::FLAPPING) flaps_.assume_flapping(now);
}

void LinkGauge::note(const Load& load, std::span<const Carriage> own, Instant now) {
  // A queue on the link delays every connection, and one at a machine only its own.
  Seconds distance = Seconds::max(), round_trip = Seconds::max();
  for (const Carriage& carriage : own) {
    if (carriage.round_trip == Seconds(0)) continue;
    distance = std::min(distance, carriage.least_round_trip);
    round_trip = std::min(round_trip, carriage.round_trip);
  }
  if (round_trip < Seconds::max()) distance_ = distance, queue_ = round_trip - distance;

  const bool is_backed_up = load.in_flight >= kLeastToFill && bytes_wait(load, distance_);
  const bool is_ample = load.bytes_per_s >= kAmple;
  if (is_backed_up && !is_ample && limit_ == 0) doubt_until_ = now + kDoubtLasts;
  note_silence(load, own, now);
  const bool is_full = is_backed_up && queue_ > kQueueWhenFull && load.bytes_per_s > 0;
  if (!is_full && !is_ample) note_losses(own, now);
  note_speed(load, is_full, now);
  noted_at_ = now;
}

void LinkGauge::note_silence(const Load& load, std::span<const Carriage> own, Instant now) {
  if (load.bytes_per_s >= kCrawl) crawling_until_ = Instant::min();
  if (load.bytes_per_s > 0) {
    const bool crawls =
        load.bytes_per_s < kCrawl && load.in_flight >= kLeastToCrawl && bytes_wait(load, distance_);
    crawling_looks_ = crawls ? crawling_looks_ + 1 : 0;
    if (crawling_looks_ >= kLooksUntilCrawling) crawling_until_ = now + kSteadyAfter;
  }
  const Seconds too_long = (now < crawling_until_ ? kLeastSilenceOfCrawl : kLeastSilence) +
                           kRoundTripsOfSilence * (distance_ + queue_);
  const auto delivers = [](const Carriage& carriage) { return carriage.delivered > 0; };
  const auto is_silent = [&](const Carriage& carriage) { return carriage.silence >= too_long; };
  if (load.bytes_per_s > 0 || std::ranges::any_of(own, delivers)) delivered_at_ = now, is_dead_ = false;
  if (now - delivered_at_ >= too_long && std::ranges::any_of(own, is_silent)) is_dead_ = true;
  flaps_.note(is_dead_, now);
}

void LinkGauge::note_losses(std::span<const Carriage> own, Instant now) {
  const double kept = std::exp2((noted_at_ - now) / kLossHalfLife);
  for (const Carriage& carriage : own) {
    segments_ += double(carriage.segments), lost_ += double(std::min(carriage.lost, carriage.segments));
    if (carriage.lost > 0) doubt_until_ = now + kDoubtLasts;
  }
  segments_ *= kept, lost_ = std::max(0.0, lost_ * kept);
  const bool is_enough = lost_ >= (now < lossy_until_ ? kFewestLosses / 2 : kFewestLosses);
  if (is_enough && lost_ > kLossyShare * segments_) lossy_until_ = now + kLossyFor;
}

void LinkGauge::note_speed(const Load& load, bool is_full, Instant now) {
  // After a loss, one acknowledgement can cover much.
  mean_rate_ += (load.bytes_per_s - mean_rate_) / kLooksUntilFull;
  if (!is_full) {
    rates_while_full_.clear();
    speed_ = std::max({speed_, mean_rate_, load.best_bytes_per_s});
    if (speed_ > kGainThatLiftsLimit * limit_ || now - full_at_ > kLimitLasts) limit_ = 0;
    return;
  }
  rates_while_full_.push_back(load.bytes_per_s);
  if (rates_while_full_.size() > 2 * kLooksUntilFull) rates_while_full_.pop_front();
  if (rates_while_full_.size() < kLooksUntilFull) return;
  // The most, since reports may have been missing.
  speed_ = limit_ = std::ranges::max(rates_while_full_);
  full_at_ = now;
}

pb::LinkSpeed LinkGauge::reading(Instant now) const {
  pb::LinkSpeed link;
  link.set_state(is_dead_                  ? pb::LinkSpeed::DEAD
                 : now < lossy_until_      ? pb::LinkSpeed::LOSSY
                 : flaps_.is_flapping(now) ? pb::LinkSpeed::FLAPPING
                                           : pb::LinkSpeed::GOOD);
  link.set_bytes_per_s(limit_ > 0 ? limit_ : speed_);
  link.set_is_limit(limit_ > 0);
  link.set_loss(is_dead_ ? 1 : lost_ / std::max({1.0, lost_, segments_}));
  link.set_round_trip_s(distance_.count());
  return link;
}

}  // namespace farsolve::net
