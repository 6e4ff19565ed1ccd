#include "scheduler/schedule.hpp"

#include <algorithm>
#include <bit>
#include <set>

#include "scheduler/reservations.hpp"

namespace farsolve::scheduler {
namespace {

using control::QueuePlace;

// These bound the work for a long queue. Once so many jobs of one Kind find no room, the rest of that kind
// wait behind them unexamined.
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
// Beside a heavy job, a slight or a minor one is brief whatever the estimates say. So is a load case beside a
// minor one that factors.
bool is_brief(const Reservation& reservation, const Reservation& blocked, const Reservations& reservations) {
  const auto is_lesser_than = [&](const Reservation& other) {
    if (other.is_heavy()) return reservation.is_slight() || reservation.is_minor();
    return reservation.is_load_case() && other.is_minor() && !other.is_slight() && !other.is_load_case();
  };
  const bool is_lesser = is_lesser_than(blocked);
  if (is_lesser && !blocked.lacks_memory) return true;  // it takes nothing that the other waits for
  return std::ranges::any_of(reservations.running(), [&](const Reservation& other) {
    const double part =
        reservation.method == pb::LOW_RANK && other.method == pb::DENSE ? kBriefBesideDense : kBrief;
    return other.place->queued < blocked.place->queued &&
           (reservation.ends <= part * other.ends || (is_lesser && is_lesser_than(other)));
  });
}

// A small job, or a few load cases on factors that are there.
bool is_light(const Reservation& reservation) {
  const pb::Job& job = reservation.place->outline;
  const bool finds_factors = job.affinity().has_factored_by() &&
                             job.affinity().factored_by() == reservation.method && !job.options().fp64_only();
  return reservation.is_slight() || (finds_factors && control::may_share_passes(job));
}

// One user's jobs that are within a factor of two in their orders and their loads, and are solved alike.
using Kind = std::tuple<std::string, int, int, bool, bool>;

Kind kind_of(const QueuePlace& place) {
  const pb::Job& job = place.outline;
  return {place.user, std::bit_width(std::uint64_t(job.n())), std::bit_width(std::uint64_t(job.rhs_count())),
          place.finds_factors(), control::is_small(job)};
}

bool is_in_turn(const QueuePlace& place, const QueuePlace& other) {
  return place.user == other.user || place.free_since < std::max(other.queued, other.free_since);
}

// `blocked` has its turn.
bool may_pass(const Reservation& reservation, const Reservation& blocked, const Reservations& reservations) {
  const QueuePlace &place = *reservation.place, &other = *blocked.place;
  const bool in_turn = is_in_turn(place, other);
  if (is_brief(reservation, blocked, reservations)) return in_turn || place.lone;
  return in_turn && blocked.workers.empty();  // a job that waits for its matrix has no use for idle workers
}

// Plays the queue and the uploads forward. Each job is slowed by those that start after it, too.
class Forecast {
 public:
  Forecast(Reservations reservations, const Background& background)
      : reservations_(std::move(reservations)), background_(background) {
    for (const Reservation& reservation : reservations_.running())
      job_forecasts_[reservation.place->id].finish = reservation.ends;
  }

  void start(Reservation reservation) {
    const Seconds healthy = reservation.cost.total();
    const Index n = reservation.place->outline.n();
    reservation.ends =
        healthy * background_.pauses.slowdown(reservation.method, n, reservation.team.workers, healthy);
    reservation.idle = reservation.ends - reservation.busy;
    job_forecasts_[reservation.place->id].start = clock_;
    reservations_.add(std::move(reservation));
    reservations_.share_threads(upload_utilisation());
  }

  // Looks closely at no more than `most` jobs.
  std::map<std::string, JobForecast> play(std::span<const QueuePlace> queue, Index most) {
    Index ahead = 0;
    Seconds beyond{};
    for (const QueuePlace& place : queue) {
      if (job_forecasts_.contains(place.id)) continue;
      if (ahead++ < most) {
        const std::string obstacle = start_when_possible(place);
        const bool first = ahead == 1 && place.has_turn();
        job_forecasts_[place.id].reason = !first             ? place.reason
                                          : obstacle.empty() ? "Next to start."
                                                             : obstacle;
      } else {
        const Seconds length = reservations_.on_all_workers(place).ends;
        beyond += length;
        job_forecasts_[place.id] = {place.reason, clock_ + beyond, clock_ + beyond + length};
      }
    }
    for (const Background::Upload& upload : background_.uploads) {
      if (job_forecasts_.contains(upload.place.id) || ahead++ >= most) continue;
      while (clock_ < upload.ends) advance(upload.ends - clock_);
      start_when_possible(upload.place);
    }
    while (!reservations_.running().empty()) advance(reservations_.last_end());
    return std::move(job_forecasts_);
  }

 private:
  Seconds uploads_end() const {
    return background_.uploads.empty() ? Seconds(0) : background_.uploads.back().ends;
  }
  double upload_utilisation() const { return clock_ < uploads_end() ? background_.upload_utilisation : 0; }

  // Returns what it had to wait for at first.
  std::string start_when_possible(const QueuePlace& place) {
    Reservation reservation = reservations_.offer(place);
    const std::string obstacle = reservation.reason;
    for (; !reservation.reason.empty(); reservation = reservations_.offer(place))
      advance(std::max(reservation.starts, kShortestSkip * reservations_.last_end()));
    start(std::move(reservation));
    return obstacle;
  }

  // Stops short at any ending, which changes the others' pace.
  void advance(Seconds time) {
    if (clock_ < uploads_end()) time = std::min(time, uploads_end() - clock_);
    for (const Reservation& reservation : reservations_.running()) {
      time = std::min(time, reservation.ends);
      if (reservation.place->running) continue;
      JobForecast& job_forecast = job_forecasts_[reservation.place->id];
      job_forecast.finish = clock_ + reservation.ends;
      job_forecast.slowdown = (job_forecast.finish - job_forecast.start) / reservation.cost.total();
    }
    clock_ += time;
    reservations_.let_pass(time);
    reservations_.share_threads(upload_utilisation());
  }

  Reservations reservations_;
  const Background& background_;
  std::map<std::string, JobForecast> job_forecasts_;
  Seconds clock_{};
};

}  // namespace

std::optional<control::Admission> admit(std::span<const QueuePlace> queue, std::vector<Member> workers,
                                        const Settings& settings, const Hardware& hardware,
                                        const Background& background) {
  if (queue.empty() || queue.back().running) return std::nullopt;
  const Reservations reservations(queue, std::move(workers), settings, hardware);
  const auto slowdown_of = [&](const Reservation& reservation) {
    if (reservation.is_slight()) return 1.0;
    Forecast forecast(reservations, background);
    forecast.start(reservation);
    return forecast
        .play(queue.first(std::min<std::size_t>(queue.size(), kMostForecast)), kMostForecastAtAStart)
        .at(reservation.place->id)
        .slowdown;
  };
  // Of the jobs that were passed: those that have their turn, and what all have in common.
  std::vector<Reservation> blocked;
  std::set<std::string_view> matrices;
  bool some_lack_turn = false;
  std::map<Kind, Index> without_room;
  for (const QueuePlace& place : queue) {
    if (place.running) continue;
    const bool is_first_on_matrix = matrices.insert(place.outline.matrix().bucket()).second;
    const bool must_be_light = std::exchange(some_lack_turn, some_lack_turn || !place.has_turn());
    const auto could_pass = [&](const Reservation& other) {
      return place.lone || is_in_turn(place, *other.place);
    };
    if (!place.has_turn() && (!is_first_on_matrix || without_room[kind_of(place)] >= kMostPassed ||
                              !std::ranges::all_of(blocked, could_pass)))
      continue;
    Reservation reservation = reservations.offer(place);
    const auto passes = [&](const Reservation& other) { return may_pass(reservation, other, reservations); };
    // Out of its turn, a job takes only room that nobody waits for, and that it will soon give back.
    const bool may_start =
        is_light(reservation) || (!must_be_light && (place.has_turn() || reservation.method == pb::LOW_RANK));
    if (may_start && is_first_on_matrix && reservation.reason.empty() && std::ranges::all_of(blocked, passes))
      return control::Admission{place.id, reservations.allocation_of(reservation, slowdown_of)};
    without_room[kind_of(place)] += !reservation.workers.empty();
    if (place.has_turn()) blocked.push_back(std::move(reservation));
  }
  return std::nullopt;
}

std::map<std::string, JobForecast> forecast(std::span<const QueuePlace> queue, std::vector<Member> workers,
                                            const Settings& settings, const Hardware& hardware,
                                            const Background& background) {
  return Forecast(Reservations(queue, std::move(workers), settings, hardware), background)
      .play(queue, kMostForecast);
}

}  // namespace farsolve::scheduler
