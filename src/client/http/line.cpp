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
// Of the line's time, for all bodies that have a turn. With more, an upload would be slow to give way.
constexpr Seconds kOnTheirWay{2};
// For the same reason, the first bodies are fewer if they would come to more than this.
constexpr Bytes kOfFirstBodies = 24 * kMiB;
constexpr Index kFewestLargeBodies = 4;
// Of a limit. An upload that sends nothing for two minutes may lose its room on the disks.
constexpr Seconds kSavedUp{0.2}, kLongestBetweenTurns{20};

Instant now() { return std::chrono::steady_clock::now(); }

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
  totals_.carried += bytes;
  call_next();
}

bool Line::is_measured() const { return std::lock_guard(mutex_), carried_ > 0; }

Index Line::most_bodies() const { return std::lock_guard(mutex_), room() + turns_; }

double Line::bytes_per_s() const { return std::lock_guard(mutex_), rate(); }

double Line::rate() const { return carried_ / std::max(busy_, kShortestMeasure).count(); }

Index Line::room() const {
  const Index fitting = std::max(kFewestLargeBodies, kOfFirstBodies / std::max<Bytes>(usual_body(), 1));
  const Index first = busy_ < kLongEnough ? kFirstBodies
                                          : std::clamp(Index(rate() / kBytesPerSecondOfFirst), kFewestBodies,
                                                       std::min(fitting, kFirstBodies));
  const double of_each = std::max(kBytesPerSecondOfBody, double(usual_body()) / kOnTheirWay.count());
  return std::max(first, Index(rate() / of_each)) - turns_;
}

void Line::limit_to(double bytes_per_s) {
  const std::lock_guard lock(mutex_);
  advance(now());
  limit_ = bytes_per_s;
  call_next();
}

Line::Totals Line::totals(Instant now) {
  const std::lock_guard lock(mutex_);
  advance(now);
  return {totals_.carried, totals_.busy, usual_body()};
}

void Line::advance(Instant now) {
  const Seconds passed = std::max(Seconds(0), now - advanced_at_);
  advanced_at_ += passed;
  if (turns_ > 0 || !waiting_.empty()) totals_.busy += passed;
  debt_ = std::isinf(limit_) ? 0 : std::max(debt_ - limit_ * passed.count(), -limit_ * kSavedUp.count());
}

Seconds Line::time_to_next_turn() const {
  return std::min(Seconds(debt_ / std::max(limit_, 1.0)),
                  last_turn_at_ + kLongestBetweenTurns - advanced_at_);
}

std::shared_ptr<void> Line::await_turn(Instant began, std::stop_token stop, Bytes size) {
  std::unique_lock lock(mutex_);
  advance(now());
  std::condition_variable_any called;
  const auto place = waiting_.emplace(began, &called);
  const auto is_next = [&] { return place == waiting_.begin() && room() > 0; };
  const auto is_due = [&] { return advance(now()), is_next() && time_to_next_turn() <= Seconds(0); };
  bool is_called = false;
  while (called.wait(lock, stop, is_next) && !(is_called = is_due()) && !stop.stop_requested())
    called.wait_for(lock, stop, std::min(time_to_next_turn(), kSavedUp), is_due);
  waiting_.erase(place);
  if (is_called) {
    ++turns_, ++bodies_, sizes_ += size;
    debt_ = std::min(debt_, 0.0) + double(size), last_turn_at_ = advanced_at_;
  }
  call_next();
  lock.unlock();
  if (!is_called) return nullptr;
  return {this, [this](void*) {
            const std::lock_guard held(mutex_);
            advance(now()), --turns_, call_next();
          }};
}

std::shared_ptr<void> Line::try_turn(Instant began, Bytes size) {
  std::stop_source at_once;
  at_once.request_stop();
  return await_turn(began, at_once.get_token(), size);
}

void Line::call_next() {
  if (!waiting_.empty() && room() > 0) waiting_.begin()->second->notify_one();
}

}  // namespace farsolve::client
