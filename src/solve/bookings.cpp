#include "solve/bookings.hpp"

#include <algorithm>
#include <numeric>
#include <set>

#include "core/job_id.hpp"
#include "solve/ladder.hpp"
#include "solve/solver.hpp"

namespace farsolve::solve {
namespace {

using control::QueuePlace;

// From this order up, a job that has the cluster to itself gets every site, and this many workers or more.
constexpr Index kSpreadWhenAlone = 4000;
constexpr Index kLeastSpread = 16;
// A job may take this much longer than it must for using fewer workers: a little, or much in a long queue.
constexpr double kLeastPatience = 1.04;
constexpr double kMostPatience = 2.5;
// Two more jobs fill the gaps of one. A fourth would only slow the others.
constexpr Index kMostJobsOnWorker = 3;
// A job does not wait for one that has this many times its own length still to go. While it computes beside
// older jobs, they do this many times as much (see ComputeTurns).
constexpr double kMuchLonger = 4;
// From this part of all memory up, the workers that a job spares are often too few for the next one.
constexpr double kLargeShare = 1.0 / 8;
// Of the queue, for the backlog.
constexpr Index kMostCounted = 32;

// Keeps those that pass, unless none does.
void prefer(std::vector<Booking>& bookings, const auto& passes) {
  if (std::ranges::any_of(bookings, passes)) std::erase_if(bookings, std::not_fn(passes));
}

bool is_large(const pb::Job& job, const std::vector<Member>& workers) {
  Bytes memory = 0;
  for (const Member& worker : workers) memory += worker.memory;
  return job.n() * job.n() * entry_bytes(job.matrix().dtype()) > kLargeShare * memory;
}

// Users do not learn each other's ids.
std::string as_known_to(const control::QueuePlace& waiting, const control::QueuePlace& other) {
  return owner_of(waiting.id) == owner_of(other.id) ? "job " + own_id(other.id) : "another user's job";
}

}  // namespace

Bookings::Bookings(std::span<const QueuePlace> queue, std::vector<Member> workers, const Settings& settings,
                   const Hardware& hardware)
    : settings_(settings),
      alone_(queue.size() == 1 || settings.max_running_jobs == 1),
      hardware_(hardware),
      workers_(std::move(workers)) {
  std::erase_if(workers_, [](const Member& worker) { return !worker.live || worker.draining; });
  // The list is only a hint, so jobs still start, one at a time, and find out who is there.
  if (workers_.empty()) workers_.emplace_back();
  std::map<std::string, Index> numbers;
  for (Index i = 0; i < std::ssize(workers_); ++i) {
    site_of_.push_back(numbers.try_emplace(workers_[i].site, std::ssize(numbers)).first->second);
    sites_.resize(numbers.size());
    sites_[site_of_[i]].push_back(i);
  }
  hardware_.workers = std::ssize(workers_);
  hardware_.sites = std::ssize(sites_);
  for (Index i = 0; i < std::ssize(queue) && (queue[i].running || i < kMostCounted); ++i) {
    if (!queue[i].has_turn()) break;
    const Booking booking = queue[i].running ? book_running(queue[i]) : on_all_workers(queue[i]);
    backlog_ += booking.busy * booking.workers.size() / workers_.size();
    if (queue[i].running) running_.push_back(booking);
  }
  count_loads();
}

Booking Bookings::book(const QueuePlace& place, std::vector<Index> workers) const {
  const pb::Job& job = place.outline;
  Index threads = 0, most_threads = 1;
  std::vector<bool> used(sites_.size());
  for (const Index worker : workers) {
    threads += workers_[worker].threads;
    most_threads = std::max(most_threads, workers_[worker].threads);
    used[site_of_[worker]] = true;
  }
  const pb::Attempt attempt = first_dense_attempt(job);
  const Problem problem{job.n(), attempt.precision(), attempt.dtype()};
  const bool has_width = place.running || job.options().panel_width() > 0;
  const Team team = arrange(problem,
                            {.workers = std::ssize(workers),
                             .threads = double(threads) / workers.size(),
                             .sites = std::ranges::count(used, true),
                             .panel_width = has_width ? attempt.panel_width() : 0},
                            hardware_);
  const Cost cost = cost_of(problem, team, hardware_);
  // In FP64 whatever the first attempt's precision: any job may fall back to it, even from its refinement.
  const Index shares = std::max<Index>(1, threads / most_threads);
  return {.place = &place,
          .workers = std::move(workers),
          .team = team,
          .memory = memory_needed(job.n() * job.n() * entry_bytes(problem.dtype), shares) / shares,
          .busy = cost.busy,
          .idle = cost.total() - cost.busy,
          .ends = cost.total()};
}

Booking Bookings::on_all_workers(const QueuePlace& place) const {
  std::vector<Index> all(workers_.size());
  std::iota(all.begin(), all.end(), 0);
  return book(place, std::move(all));
}

Booking Bookings::on_its_berth(const QueuePlace& place) const {
  const std::set<std::string_view> berth(place.outline.berth().begin(), place.outline.berth().end());
  std::vector<Index> left;
  for (Index i = 0; i < std::ssize(workers_); ++i) {
    if (berth.contains(workers_[i].name)) left.push_back(i);
  }
  // As in Crew::confine_to().
  return 2 * left.size() > berth.size() ? book(place, std::move(left)) : on_all_workers(place);
}

Booking Bookings::book_running(const QueuePlace& place) const {
  Booking booking = on_its_berth(place);
  const pb::Progress& progress = place.outline.progress();
  if (progress.step() == 0 || progress.steps() == 0) return booking;
  booking.busy *= std::max(0.0, 1 - progress.fraction());
  const Seconds modelled = booking.busy + booking.idle * (1 - double(progress.step()) / progress.steps());
  const Seconds estimated(progress.estimated_remaining_s());
  booking.ends = std::max(modelled, estimated);
  if (progress.step() >= progress.steps()) {
    booking.busy = std::max(Seconds(0), estimated - kUsualRefinement);  // for batches of right-hand sides
  } else if (estimated - kUsualRefinement > modelled) {
    // Its work takes longer than it was booked for, as much as its waiting does.
    booking.overrun = (estimated - kUsualRefinement) / modelled;
    booking.busy *= booking.overrun;
  }
  booking.idle = booking.ends - booking.busy;
  return booking;
}

void Bookings::count_loads() {
  loads_.assign(workers_.size(), {});
  for (const Booking& booking : running_) {
    for (const Index worker : booking.workers) {
      Load& load = loads_[worker];
      ++load.jobs;
      load.busy += booking.busy;
      load.memory += booking.memory;
      if (!load.first_to_end || booking.ends < load.first_to_end->ends) load.first_to_end = &booking;
      if (!load.last_to_end || booking.ends > load.last_to_end->ends) load.last_to_end = &booking;
    }
  }
  for (auto& site : sites_) {
    std::ranges::sort(site, {}, [&](Index i) {
      return std::tuple(loads_[i].busy, loads_[i].jobs, loads_[i].memory - workers_[i].memory, i);
    });
  }
}

// 1, 2, 4, ... or all workers from each of some sites: any one site, or the least loaded few.
std::vector<Booking> Bookings::candidates(const QueuePlace& place) const {
  std::vector<Booking> bookings{on_all_workers(place)};
  if (place.outline.options().panel_width() > 0) return bookings;
  const auto holds = [&](const Booking& booking) {
    return std::ranges::all_of(booking.workers,
                               [&](Index i) { return booking.memory <= workers_[i].memory; });
  };
  const auto consider = [&](const std::vector<Index>& workers) {
    Booking booking = book(place, workers);
    if (workers.size() < workers_.size() && holds(booking)) bookings.push_back(std::move(booking));
  };
  if (place.follows) {  // where the factors are, so that no tile has to move
    Booking booking = on_its_berth(place);
    if (holds(booking)) return {std::move(booking)};
  }
  const std::size_t largest = std::ranges::max(sites_, {}, &std::vector<Index>::size).size();
  for (std::size_t count = 1; count < 2 * largest; count *= 2) {
    std::vector<std::vector<Index>> picks;
    for (const auto& site : sites_)
      picks.emplace_back(site.begin(), site.begin() + std::min(count, site.size()));
    std::ranges::stable_sort(picks, {}, [&](const auto& pick) { return loads_[pick.back()].busy; });
    std::vector<Index> together;
    for (const auto& pick : picks) {
      consider(pick);
      together.insert(together.end(), pick.begin(), pick.end());
      if (together.size() > pick.size()) consider(together);
    }
  }
  return bookings;
}

// A worker takes another job once those that it has will leave it idle for half of their time.
void Bookings::fit_in(Booking& booking) const {
  const Seconds length = booking.ends;
  Seconds busy{};
  const auto wait_for = [&](Seconds time, const auto& reason) {
    if (time <= booking.starts && !booking.reason.empty()) return;
    booking.starts = time;
    booking.reason = reason();
  };
  for (const Index worker : booking.workers) {
    const Load& load = loads_[worker];
    if (load.jobs == 0) continue;
    const Booking &first = *load.first_to_end, &last = *load.last_to_end;
    busy = std::max(busy, load.busy);
    if (load.memory + booking.memory > workers_[worker].memory) {
      wait_for(first.ends, [&] {
        return fmt::format("Waiting for memory: it needs {:.2f} GB on each of {} workers.",
                           booking.memory / 1e9, booking.workers.size());
      });
    } else if (load.jobs >= kMostJobsOnWorker) {
      wait_for(first.ends, [&] {
        return fmt::format("Waiting for {} to end.", as_known_to(*booking.place, *first.place));
      });
    } else if (!booking.place->follows && 2 * load.busy > last.ends &&
               last.ends < kMuchLonger * length * last.overrun) {
      wait_for(2 * load.busy - last.ends, [&] {
        return fmt::format("Waiting for {} to near its end.", as_known_to(*booking.place, *last.place));
      });
    }
  }
  booking.ends += booking.starts + std::clamp(busy - booking.starts, Seconds(0), kMuchLonger * booking.busy);
}

// Fewer workers waste less. A job may use so few that it ends with the queue's backlog, since no choice
// would make the slowest job faster than that.
Booking Bookings::choose(std::vector<Booking> candidates) const {
  const Seconds soonest = std::ranges::min_element(candidates, {}, &Booking::ends)->ends;
  const bool hurries = alone_ || is_large(candidates.front().place->outline, workers_);
  const Seconds deadline =
      std::clamp(hurries ? Seconds(0) : backlog_, kLeastPatience * soonest, kMostPatience * soonest);
  prefer(candidates, [&](const Booking& booking) { return booking.ends <= deadline; });
  prefer(candidates, [](const Booking& booking) { return booking.reason.empty(); });
  return *std::ranges::min_element(candidates, {}, [](const Booking& booking) {
    return std::pair((booking.busy + booking.idle) * booking.workers.size(), booking.ends);
  });
}

Booking Bookings::offer(const QueuePlace& place) const {
  const pb::Job& job = place.outline;
  const auto after = [&](const Booking& other, std::string reason) {
    return Booking{.place = &place, .workers = {}, .starts = other.ends, .reason = std::move(reason)};
  };
  for (const Booking& other : running_) {
    if (other.place->outline.matrix().bucket() == job.matrix().bucket())
      return after(
          other, fmt::format("Waiting for {}, whose factors it may use.", as_known_to(place, *other.place)));
  }
  if (std::ssize(running_) >= settings_.max_running_jobs) {
    return after(*std::ranges::min_element(running_, {}, &Booking::ends),
                 fmt::format("Waiting for a running job to end: max_running_jobs is {}.", running_.size()));
  }
  std::vector<Booking> bookings = candidates(place);
  if (job.n() <= settings_.one_site_up_to_n)
    prefer(bookings, [](const Booking& booking) { return booking.team.sites == 1; });
  if (alone_ && job.n() >= kSpreadWhenAlone) {
    prefer(bookings, [&](const Booking& booking) {
      return booking.team.sites == hardware_.sites &&
             booking.team.workers >= std::min(kLeastSpread, hardware_.workers);
    });
  }
  for (Booking& booking : bookings) fit_in(booking);
  return choose(std::move(bookings));
}

control::Berth Bookings::berth_of(const Booking& booking) const {
  control::Berth berth{
      .row_groups = booking.team.groups,
      .panel_width = booking.team.panel_width,
      .flops_per_element = flops_per_element(hardware_, booking.place->outline.matrix().dtype())};
  if (booking.workers.size() == workers_.size()) return berth;
  for (const Index worker : booking.workers) berth.workers.push_back(workers_[worker].name);
  return berth;
}

Seconds Bookings::last_end() const {
  Seconds last{};
  for (const Booking& booking : running_) last = std::max(last, booking.ends);
  return last;
}

void Bookings::add(Booking booking) {
  running_.push_back(std::move(booking));
  count_loads();
}

void Bookings::let_pass(Seconds time) {
  backlog_ = std::max(Seconds(0), backlog_ - time);
  for (Booking& booking : running_) {
    booking.ends -= time;
    booking.busy = std::clamp(booking.ends - booking.idle, Seconds(0), booking.busy);
  }
  std::erase_if(running_, [](const Booking& booking) { return !(booking.ends > Seconds(0)); });
  count_loads();
}

}  // namespace farsolve::solve
