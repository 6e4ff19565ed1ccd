#include "client/http/line.hpp"

#include <algorithm>
#include <cmath>

namespace farsolve::client {
namespace {

// The usual timeouts have room for this round trip. Beyond it, a step may take a few: TCP sends a lost packet
// again after about two.
constexpr Seconds kUsualRoundTrip{0.1}, kLongestAllowance{20}, kRoundTripHalfLife{10};
constexpr double kRoundTripsOfAStep = 4;

// Eight times what a worker demands. The first few bodies make do with twice, since a long line is idle
// between one and the next.
constexpr double kBytesPerSecondOfBody = 32 * kKiB, kBytesPerSecondOfFirst = 8 * kKiB;
constexpr Index kFirstBodies = 8, kFewestBodies = 2;
constexpr Seconds kRateHalfLife{2}, kShortestMeasure{0.1}, kLongEnough{1};

}  // namespace

void Line::note_heard(Instant at, Seconds round_trip) {
  const std::lock_guard lock(mutex_);
  heard_at_ = std::max(heard_at_, at);
  if (round_trip == Seconds(0)) return;
  const Seconds age = std::max(Seconds(0), at - round_trip_at_);
  round_trip_ = std::max(round_trip, round_trip_ * std::exp2(-age / kRoundTripHalfLife));
  round_trip_at_ += age;
}

void Line::note_unanswered(Instant at) {
  const std::lock_guard lock(mutex_);
  unanswered_at_ = std::max(unanswered_at_, at);
}

bool Line::is_silent_since(Instant moment) const {
  return std::lock_guard(mutex_), heard_at_ < moment && unanswered_at_ >= moment;
}

bool Line::has_worked() const { return std::lock_guard(mutex_), heard_at_ > Instant::min(); }

Seconds Line::allowance() const {
  const std::lock_guard lock(mutex_);
  return std::clamp(kRoundTripsOfAStep * (round_trip_ - kUsualRoundTrip), Seconds(0), kLongestAllowance);
}

void Line::note_carried(Bytes bytes, Instant since, Instant until) {
  const std::lock_guard lock(mutex_);
  const Seconds more = std::max(Seconds(0), until - std::max(since, busy_until_));
  if (more > Seconds(0)) busy_until_ = until;
  const double left = std::exp2(-more / kRateHalfLife);
  carried_ = left * carried_ + double(bytes), busy_ = left * busy_ + more;
  call_next();
}

bool Line::is_measured() const { return std::lock_guard(mutex_), carried_ > 0; }

Index Line::most_bodies() const { return std::lock_guard(mutex_), room() + turns_; }

Index Line::room() const {
  const double bytes_per_s = carried_ / std::max(busy_, kShortestMeasure).count();
  const Index first = busy_ < kLongEnough ? kFirstBodies
                                          : std::clamp(Index(bytes_per_s / kBytesPerSecondOfFirst),
                                                       kFewestBodies, kFirstBodies);
  return std::max(first, Index(bytes_per_s / kBytesPerSecondOfBody)) - turns_;
}

std::shared_ptr<void> Line::await_turn(Instant began, std::stop_token stop) {
  std::unique_lock lock(mutex_);
  std::condition_variable_any called;
  const auto place = waiting_.emplace(began, &called);
  const bool is_called = called.wait(lock, stop, [&] { return place == waiting_.begin() && room() > 0; });
  waiting_.erase(place);
  turns_ += is_called;
  call_next();
  lock.unlock();
  if (!is_called) return nullptr;
  return {this, [this](void*) {
            const std::lock_guard held(mutex_);
            --turns_, call_next();
          }};
}

std::shared_ptr<void> Line::try_turn(Instant began) {
  std::stop_source at_once;
  at_once.request_stop();
  return await_turn(began, at_once.get_token());
}

void Line::call_next() {
  if (!waiting_.empty() && room() > 0) waiting_.begin()->second->notify_one();
}

}  // namespace farsolve::client
