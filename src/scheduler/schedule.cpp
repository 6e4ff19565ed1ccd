#include "scheduler/schedule.hpp"

#include <algorithm>

#include "scheduler/reservations.hpp"

namespace farsolve::scheduler {
namespace {

using control::QueuePlace;

// These bound the work for a long queue.
constexpr Index kMostPassed = 16;
constexpr Index kMostForecast = 32, kMostForecastAtAStart = 8;
// Of the time that the running jobs have left, the least by which a forecast moves on.
constexpr double kShortestSkip = 0.02;

// A job passes one that waits for room only if it should end in this part of the time that that one's elders
// have left. On a crowded cluster, jobs take five to ten times their estimates.
constexpr double kBrief = 0.1;
// A low-rank job takes no dense job's place on a worker, and little of its memory.
constexpr double kBriefBesideDense = 0.5;

// Only the jobs that came before a blocked one count, so the passing stops when they end.
bool is_brief(const Booking& booking, const QueuePlace& blocked, const Bookings& bookings) {
  return std::ranges::any_of(bookings.running(), [&](const Booking& other) {
    const double part =
        booking.method == pb::LOW_RANK && other.method == pb::DENSE ? kBriefBesideDense : kBrief;
    return other.place->queued < blocked.queued && booking.ends <= part * other.ends;
  });
}

bool may_pass(const Booking& booking, const Booking& blocked, const Bookings& bookings) {
  const QueuePlace &place = *booking.place, &other = *blocked.place;
  if (place.outline.matrix().bucket() == other.outline.matrix().bucket()) return false;
  const bool in_turn =
      place.user == other.user || place.free_since < std::max(other.queued, other.free_since);
  if (is_brief(booking, other, bookings)) return in_turn || place.lone;
  return in_turn && blocked.workers.empty();  // a job that waits for its matrix has no use for idle workers
}

// Plays the queue and the uploads forward. Each job is slowed by those that start after it, too.
class Forecast {
 public:
  Forecast(Bookings bookings, const Background& background)
      : bookings_(std::move(bookings)), background_(background) {
    for (const Booking& booking : bookings_.running()) outlooks_[booking.place->id].finish = booking.ends;
  }

  void start(Booking booking) {
    const Seconds healthy = booking.cost.total();
    const Index n = booking.place->outline.n();
    booking.ends = healthy * background_.pauses.slowdown(booking.method, n, booking.team.workers, healthy);
    booking.idle = booking.ends - booking.busy;
    outlooks_[booking.place->id].start = clock_;
    bookings_.add(std::move(booking));
    bookings_.share_threads(upload_utilisation());
  }

  // Looks closely at no more than `most` jobs.
  std::map<std::string, Outlook> play(std::span<const QueuePlace> queue, Index most) {
    Index ahead = 0;
    Seconds beyond{};
    for (const QueuePlace& place : queue) {
      if (outlooks_.contains(place.id)) continue;
      if (ahead++ < most) {
        const std::string obstacle = start_when_possible(place);
        const bool first = ahead == 1 && place.has_turn();
        outlooks_[place.id].reason = !first ? place.reason : obstacle.empty() ? "Next to start." : obstacle;
      } else {
        const Seconds length = bookings_.on_all_workers(place).ends;
        beyond += length;
        outlooks_[place.id] = {place.reason, clock_ + beyond, clock_ + beyond + length};
      }
    }
    for (const Background::Upload& upload : background_.uploads) {
      if (outlooks_.contains(upload.place.id) || ahead++ >= most) continue;
      while (clock_ < upload.ends) advance(upload.ends - clock_);
      start_when_possible(upload.place);
    }
    while (!bookings_.running().empty()) advance(bookings_.last_end());
    return std::move(outlooks_);
  }

 private:
  Seconds uploads_end() const {
    return background_.uploads.empty() ? Seconds(0) : background_.uploads.back().ends;
  }
  double upload_utilisation() const { return clock_ < uploads_end() ? background_.upload_utilisation : 0; }

  // Returns what it had to wait for at first.
  std::string start_when_possible(const QueuePlace& place) {
    Booking booking = bookings_.offer(place);
    const std::string obstacle = booking.reason;
    for (; !booking.reason.empty(); booking = bookings_.offer(place))
      advance(std::max(booking.starts, kShortestSkip * bookings_.last_end()));
    start(std::move(booking));
    return obstacle;
  }

  // Stops short at any ending, which changes the others' pace.
  void advance(Seconds time) {
    if (clock_ < uploads_end()) time = std::min(time, uploads_end() - clock_);
    for (const Booking& booking : bookings_.running()) {
      time = std::min(time, booking.ends);
      if (booking.place->running) continue;
      Outlook& outlook = outlooks_[booking.place->id];
      outlook.finish = clock_ + booking.ends;
      outlook.slowdown = (outlook.finish - outlook.start) / booking.cost.total();
    }
    clock_ += time;
    bookings_.let_pass(time);
    bookings_.share_threads(upload_utilisation());
  }

  Bookings bookings_;
  const Background& background_;
  std::map<std::string, Outlook> outlooks_;
  Seconds clock_{};
};

}  // namespace

std::optional<control::Admission> admit(std::span<const QueuePlace> queue, std::vector<Member> workers,
                                        const Settings& settings, const Hardware& hardware,
                                        const Background& background) {
  if (queue.empty() || queue.back().running) return std::nullopt;
  const Bookings bookings(queue, std::move(workers), settings, hardware);
  const auto slowdown_of = [&](const Booking& booking) {
    Forecast forecast(bookings, background);
    forecast.start(booking);
    return forecast
        .play(queue.first(std::min<std::size_t>(queue.size(), kMostForecast)), kMostForecastAtAStart)
        .at(booking.place->id)
        .slowdown;
  };
  std::vector<Booking> blocked;
  for (const QueuePlace& place : queue) {
    if (place.running) continue;
    if (!place.has_turn() || std::ssize(blocked) == kMostPassed) break;
    Booking booking = bookings.offer(place);
    const auto passes = [&](const Booking& other) { return may_pass(booking, other, bookings); };
    if (booking.reason.empty() && std::ranges::all_of(blocked, passes))
      return control::Admission{place.id, bookings.berth_of(booking, slowdown_of)};
    blocked.push_back(std::move(booking));
  }
  return std::nullopt;
}

std::map<std::string, Outlook> forecast(std::span<const QueuePlace> queue, std::vector<Member> workers,
                                        const Settings& settings, const Hardware& hardware,
                                        const Background& background) {
  return Forecast(Bookings(queue, std::move(workers), settings, hardware), background)
      .play(queue, kMostForecast);
}

}  // namespace farsolve::scheduler
