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

// A user with more jobs in the queue passes another's only with the first that it starts since that one came.
bool may_pass(std::span<const QueuePlace> queue, const QueuePlace& place, const QueuePlace& blocked) {
  const auto jobs_of = [&](const QueuePlace& one) {
    return std::ranges::count(queue, one.user, &QueuePlace::user);
  };
  return place.user == blocked.user || place.user_served < blocked.queued ||
         jobs_of(place) <= jobs_of(blocked);
}

}  // namespace

std::optional<control::Admission> admit(std::span<const QueuePlace> queue, std::vector<Member> workers,
                                        const Settings& settings, const Hardware& hardware) {
  if (queue.empty() || queue.back().running) return std::nullopt;
  const Bookings bookings(queue, std::move(workers), settings, hardware);
  std::vector<const QueuePlace*> blocked;
  bool room_is_awaited = false;  // a job that waits for its matrix has no use for idle workers
  for (const QueuePlace& place : queue) {
    if (place.running) continue;
    if (std::ssize(blocked) == kMostPassed) break;
    const Booking booking = bookings.offer(place);
    // Whatever passes ends well before the running jobs do, so a blocked job's start is not put off.
    const bool in_turn =
        (!room_is_awaited || 2 * booking.ends <= bookings.last_end()) &&
        std::ranges::all_of(blocked, [&](const QueuePlace* other) { return may_pass(queue, place, *other); });
    if (booking.reason.empty() && in_turn) return control::Admission{place.id, bookings.berth_of(booking)};
    blocked.push_back(&place);
    room_is_awaited |= !booking.workers.empty();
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
    const bool first = ahead++ == 0;
    if (ahead > kMostForecast) {
      const Seconds length = bookings.on_all_workers(place).ends;
      clock += length;
      outlooks[place.id] = {place.reason, clock, clock + length};
      continue;
    }
    Booking booking = bookings.offer(place);
    const std::string reason = !first                   ? place.reason
                               : booking.reason.empty() ? "Next to start."
                                                        : booking.reason;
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
