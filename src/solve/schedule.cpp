#include "solve/schedule.hpp"

#include <algorithm>

#include "solve/bookings.hpp"

namespace farsolve::solve {
namespace {

using control::QueuePlace;

// These bound the work for a long queue.
constexpr Index kMostPassed = 16;
constexpr Index kMostForecast = 32;
// Of the time that the running jobs have left, the least by which a forecast moves on.
constexpr double kShortestSkip = 0.02;

// A job passes one that waits for room only if it should end in this part of the time that that one's elders
// have left. On a crowded cluster, jobs take five to ten times their estimates.
constexpr double kBrief = 0.1;

// Only the jobs that came before a blocked one count, so the passing stops when they end.
bool is_brief(const Booking& booking, const QueuePlace& blocked, const Bookings& bookings) {
  return std::ranges::any_of(bookings.running(), [&](const Booking& other) {
    return other.place->queued < blocked.queued && booking.ends <= kBrief * other.ends;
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

}  // namespace

std::optional<control::Admission> admit(std::span<const QueuePlace> queue, std::vector<Member> workers,
                                        const Settings& settings, const Hardware& hardware) {
  if (queue.empty() || queue.back().running) return std::nullopt;
  const Bookings bookings(queue, std::move(workers), settings, hardware);
  std::vector<Booking> blocked;
  for (const QueuePlace& place : queue) {
    if (place.running) continue;
    if (!place.has_turn() || std::ssize(blocked) == kMostPassed) break;
    Booking booking = bookings.offer(place);
    const auto passes = [&](const Booking& other) { return may_pass(booking, other, bookings); };
    if (booking.reason.empty() && std::ranges::all_of(blocked, passes))
      return control::Admission{place.id, bookings.berth_of(booking)};
    blocked.push_back(std::move(booking));
  }
  return std::nullopt;
}

std::map<std::string, Outlook> forecast(std::span<const QueuePlace> queue, std::vector<Member> workers,
                                        const Settings& settings, const Hardware& hardware) {
  std::map<std::string, Outlook> outlooks;
  Bookings bookings(queue, std::move(workers), settings, hardware);
  for (const Booking& booking : bookings.running()) outlooks[booking.place->id].finish = booking.ends;
  Seconds clock{};
  Index ahead = 0;
  for (const QueuePlace& place : queue) {
    if (place.running) continue;
    const bool first = ahead++ == 0 && place.has_turn();
    if (ahead > kMostForecast) {
      const Seconds length = bookings.on_all_workers(place).ends;
      clock += length;
      outlooks[place.id] = {place.reason, clock, clock + length};
      continue;
    }
    Booking booking = bookings.offer(place);
    std::string reason = place.reason;
    if (first) reason = booking.reason.empty() ? "Next to start." : booking.reason;
    for (; !booking.reason.empty(); booking = bookings.offer(place)) {
      const Seconds wait = std::max(booking.starts, kShortestSkip * bookings.last_end());
      bookings.let_pass(wait);
      clock += wait;
    }
    bookings.add(booking);
    outlooks[place.id] = {reason, clock, clock + booking.ends};
  }
  return outlooks;
}

}  // namespace farsolve::solve
