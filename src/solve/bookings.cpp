#include "solve/bookings.hpp"

#include <algorithm>
#include <numeric>

#include "solve/solver.hpp"

namespace farsolve::solve {
namespace {

using control::QueuePlace;

// From this order up, a job that has the cluster to itself gets every site.
constexpr Index kWideWhenAlone = 4000;
// Among others, a job may take this much longer for leaving the other sites to them.
constexpr double kOneSitePatience = 1.5;
// One job's gaps are filled by one more. A third would only slow both.
constexpr Index kMostWideJobs = 2;
// A wide job does not wait for one that has this many times its own length still to go.
constexpr double kMuchLonger = 4;

template <class... Args>
Error must_wait(fmt::format_string<Args...> reason, Args&&... args) {
  return error(Code::unavailable, reason, std::forward<Args>(args)...);
}

}  // namespace

Bookings::Bookings(std::span<const QueuePlace> queue, std::vector<Member> workers, const Settings& settings)
    : settings_(settings),
      alone_(queue.size() == 1 || settings.max_running_jobs == 1),
      workers_(std::move(workers)) {
  std::erase_if(workers_, [](const Member& worker) { return !worker.live || worker.draining; });
  // The list is only a hint, so jobs still start, one at a time, and find out who is there.
  if (workers_.empty()) workers_.emplace_back();
  for (Index i = 0; i < std::ssize(workers_); ++i) sites_[workers_[i].site].push_back(i);
  for (const QueuePlace& place : queue) {
    if (place.running) running_.push_back(book_running(place));
  }
}

Booking Bookings::book(const QueuePlace& place, std::vector<Index> workers) const {
  const pb::Job& job = place.outline;
  Team team{.workers = std::ssize(workers), .threads = 0};
  Index most_threads = 1;
  for (const Index worker : workers) {
    team.threads += workers_[worker].threads;
    most_threads = std::max(most_threads, workers_[worker].threads);
  }
  const bool wide = workers.size() == workers_.size();
  team.across_sites = wide && sites_.size() > 1;
  const Cost cost = cost_of(job, team, std::ssize(sites_));
  // In FP64 whatever the first attempt's precision: any job may fall back to it, even from its refinement.
  const Index shares = std::max<Index>(1, team.threads / most_threads);
  const Bytes memory = memory_needed(job.n(), job.rhs_count(), shares) / shares;
  return {&place, std::move(workers), wide, memory, cost, cost.arithmetic - cost.latency, cost.total()};
}

Booking Bookings::on_all_workers(const QueuePlace& place) const {
  std::vector<Index> all(workers_.size());
  std::iota(all.begin(), all.end(), 0);
  return book(place, std::move(all));
}

Booking Bookings::book_running(const QueuePlace& place) const {
  const auto& berth = place.outline.berth();
  std::vector<Index> left;
  for (Index i = 0; i < std::ssize(workers_); ++i) {
    if (std::ranges::count(berth, workers_[i].name) > 0) left.push_back(i);
  }
  // As in Crew::confine_to().
  Booking booking =
      2 * std::ssize(left) > berth.size() ? book(place, std::move(left)) : on_all_workers(place);
  const pb::Progress& progress = place.outline.progress();
  if (progress.step() == 0 || progress.steps() == 0) return booking;
  const Seconds arithmetic = booking.cost.arithmetic * (1 - progress.fraction());
  const Seconds latency = booking.cost.latency * (1 - double(progress.step()) / progress.steps());
  booking.ends = std::max(arithmetic + latency, Seconds(progress.estimated_remaining_s()));
  booking.tail = arithmetic - latency;
  return booking;
}

std::vector<Bytes> Bookings::free_memory(std::span<const Booking> others) const {
  std::vector<Bytes> free;
  for (const Member& worker : workers_) free.push_back(worker.memory);
  for (const Booking& other : others) {
    for (const Index worker : other.workers) free[worker] -= other.memory;
  }
  return free;
}

// Tries 1, 2, 4, ... and all of each site's workers that have no other job of one site.
std::optional<Booking> Bookings::best_in_one_site(const QueuePlace& place,
                                                  std::span<const Booking> others) const {
  std::vector<Bytes> free = free_memory(others);
  for (const Booking& other : others) {
    for (const Index worker : other.workers) free[worker] = other.wide ? free[worker] : 0;
  }
  std::optional<Booking> best;
  for (auto [site, workers] : sites_) {
    std::erase_if(workers, [&](Index worker) { return free[worker] <= 0; });
    std::ranges::stable_sort(workers, std::greater{}, [&](Index worker) { return free[worker]; });
    for (Index tried = 1; tried < 2 * std::ssize(workers); tried *= 2) {
      const Index count = std::min(tried, std::ssize(workers));
      Booking booking = book(place, {workers.begin(), workers.begin() + count});
      const bool fits = !booking.wide && booking.memory <= free[workers[count - 1]];
      if (fits && (!best || booking.ends < best->ends)) best = std::move(booking);
    }
  }
  return best;
}

Result<Booking> Bookings::find_room(const QueuePlace& place) const {
  const pb::Job& job = place.outline;
  for (const Booking& other : running_) {
    if (other.place->outline.matrix().bucket() == job.matrix().bucket())
      return must_wait("Waiting for job {}, whose factors it may use.", other.place->id);
  }
  if (std::ssize(running_) >= settings_.max_running_jobs)
    return must_wait("Waiting for a running job to end: max_running_jobs is {}.", settings_.max_running_jobs);

  const Booking wide = on_all_workers(place);
  const bool confined = job.n() <= settings_.one_site_up_to_n;
  const bool spread = job.options().panel_width() > 0 || (alone_ && job.n() >= kWideWhenAlone && !confined);
  const auto ideal = spread ? std::nullopt : best_in_one_site(place, {});
  if (ideal && (confined || ideal->ends <= (alone_ ? 1 : kOneSitePatience) * wide.ends)) {
    const auto actual = best_in_one_site(place, running_);
    if (actual && actual->ends <= kOneSitePatience * std::max(ideal->ends, wide.ends)) return *actual;
    return must_wait("Waiting for a site with free workers and memory.");
  }
  if (const Status room = check_overlap(wide); !room) return room.error();
  return wide;
}

Status Bookings::check_overlap(const Booking& wide) const {
  if (running_.empty()) return {};
  if (std::ranges::count(running_, true, &Booking::wide) >= kMostWideJobs)
    return must_wait("Waiting for one of the jobs that run on all workers to end.");
  if (std::ranges::min(free_memory(running_)) < wide.memory)
    return must_wait("Waiting for memory: it needs {:.2f} GB on each worker.", wide.memory / 1e9);
  for (const Booking& other : running_) {
    if (other.wide && other.tail > Seconds(0) && other.ends < kMuchLonger * wide.ends)
      return must_wait("Waiting for job {} to near its end.", other.place->id);
  }
  return {};
}

control::Berth Bookings::berth_of(const Booking& booking) const {
  control::Berth berth;
  if (booking.wide) return berth;
  for (const Index worker : booking.workers) berth.push_back(workers_[worker].name);
  return berth;
}

Seconds Bookings::last_end() const {
  Seconds last{};
  for (const Booking& booking : running_) last = std::max(last, booking.ends);
  return last;
}

Seconds Bookings::skip_to_next_change() {
  require(!running_.empty(), "only running jobs keep another waiting");
  Seconds skipped = Seconds::max();
  for (const Booking& booking : running_)
    skipped = std::min(skipped, booking.tail > Seconds(0) ? booking.tail : booking.ends);
  for (Booking& booking : running_) booking.tail -= skipped, booking.ends -= skipped;
  std::erase_if(running_, [](const Booking& booking) { return !(booking.ends > Seconds(0)); });
  return skipped;
}

}  // namespace farsolve::solve
