#include "scheduler/reservations.hpp"

#include <algorithm>
#include <numeric>
#include <set>

#include "scheduler/ladder.hpp"
#include "scheduler/low_rank_cost_model.hpp"
#include "scheduler/memory_model.hpp"

namespace farsolve::scheduler {
namespace {

using control::QueuePlace;

// Of the queue, for the backlog.
constexpr Index kMostCounted = 32;
// Of a raw matrix. A smaller one is solved in seconds.
constexpr Bytes kHeavyFrom = 16 * kGiB;
// The working memory of a reader, or of a load case, is at most this part of its worker's.
constexpr Index kMemoryPerReader = 8;
// The FP64 rung keeps 64 bits of each number, and the first rung 16.
constexpr Index kFp64OverFirstRung = 4;

bool is_stored_low_rank(const Reservation& reservation) {
  return reservation.method == pb::LOW_RANK && !reservation.place->outline.matrix().has_computed();
}

bool brings_few_loads(const QueuePlace& place) {
  return place.finds_factors() && control::may_share_passes(place.outline);
}

}  // namespace

bool Reservation::is_heavy() const {
  const pb::Job& job = place->outline;
  return is_stored_low_rank(*this) && !brings_few_loads(*place) &&
         job.n() * job.n() * entry_bytes(job.matrix().dtype()) >= kHeavyFrom;
}

bool Reservation::is_minor() const { return is_stored_low_rank(*this) && !is_heavy(); }

bool Reservation::is_load_case() const { return is_stored_low_rank(*this) && brings_few_loads(*place); }

std::vector<Index> Reservation::all_workers() const {
  std::vector<Index> all = workers;
  all.insert(all.end(), readers.begin(), readers.end());
  return all;
}

// A dense job has most of its arithmetic early.
double Reservation::utilisation() const {
  return method == pb::LOW_RANK ? cost.busy / cost.total() : ends > Seconds(0) ? busy / ends : 0;
}

Reservations::Reservations(std::span<const QueuePlace> queue, std::vector<Member> workers,
                           const Settings& settings, const Hardware& hardware)
    : settings_(settings),
      alone_(queue.size() == 1 || settings.max_running_jobs == 1),
      hardware_(hardware),
      workers_(sparing_voters(std::move(workers))) {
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
  hardware_.memory = workers_.front().memory;
  for (Index i = 0; i < std::ssize(queue) && (queue[i].running || i < kMostCounted); ++i) {
    const QueuePlace& place = queue[i];
    if (!place.has_turn() && method_of(place) == pb::DENSE) continue;
    if (place.running && place.outline.progress().result_lacks_room()) {  // it has left its workers
      running_.push_back(reserve_running(place));
      running_.back().memory = 0, running_.back().joins = true;
      continue;
    }
    if (place.running && jobs_on_[place.outline.matrix().bucket()]++ > 0) continue;
    const Reservation reservation = place.running ? reserve_running(place) : on_all_workers(place);
    const bool is_extra =
        reservation.method == pb::LOW_RANK &&
        std::ranges::count(queue.first(i), place.user, &QueuePlace::user) >= control::kPlacesPerUser;
    // On many workers a low-rank job mostly waits, and yet it takes one of the few places on each.
    const Seconds taken = reservation.method == pb::LOW_RANK
                              ? std::max(reservation.busy, reservation.ends / kMostJobsOnWorker)
                              : reservation.busy;
    (is_extra ? extra_backlogs_[place.user] : backlog_) +=
        taken * reservation.workers.size() / workers_.size();
    if (place.running) running_.push_back(reservation);
  }
  count_loads();
}

// A running job that has yet to choose holds room for the dense method.
pb::Method Reservations::method_of(const QueuePlace& place) const {
  return place.running ? place.outline.reserved_for() : first_method(place.outline, settings_);
}

Reservation Reservations::reserve(const QueuePlace& place, pb::Method method,
                                  std::vector<Index> workers) const {
  const pb::Job& job = place.outline;
  Index threads = 0, most_threads = 1;
  std::vector<bool> used(sites_.size());
  for (const Index worker : workers) {
    threads += workers_[worker].threads;
    most_threads = std::max(most_threads, workers_[worker].threads);
    used[site_of_[worker]] = true;
  }
  const pb::Attempt attempt = first_attempt(job, method);
  const Problem problem{job.n(),
                        attempt.precision(),
                        attempt.dtype(),
                        method,
                        model_cost_of(job),
                        !job.matrix().kept_at_site().empty(),
                        job.matrix().has_coding()};
  const bool has_width = place.running || job.options().panel_width() > 0 || method == pb::LOW_RANK;
  const Team team = arrange(problem,
                            {.workers = std::ssize(workers),
                             .threads = double(threads) / workers.size(),
                             .sites = std::ranges::count(used, true),
                             .panel_width = has_width ? attempt.panel_width() : 0},
                            hardware_);
  Cost cost = cost_of(problem, team, hardware_);
  if (place.finds_factors() && method == pb::LOW_RANK)
    cost = {.loading = {},
            .factoring = {},
            .refining = cost.refining,
            .busy = cost.busy * (cost.refining / cost.total())};
  Reservation reservation{.place = &place,
                          .workers = std::move(workers),
                          .method = method,
                          .team = team,
                          .cost = cost,
                          .busy = cost.busy,
                          .idle = cost.total() - cost.busy,
                          .ends = cost.total()};
  if (!reservation.is_slight()) {
    const std::set<Index> own(reservation.workers.begin(), reservation.workers.end());
    reservation.readers = holders_of(place, method);
    std::erase_if(reservation.readers, [&](Index holder) { return own.contains(holder); });
  }
  reservation.memory = memory_for(reservation, problem, std::max<Index>(1, threads / most_threads));
  return reservation;
}

// None if reading is too little work to count: a dense job reads seldom, and a raw matrix without a team
// leaves each worker a few rows that need no decoding.
std::vector<Index> Reservations::holders_of(const QueuePlace& place, pb::Method method) const {
  const pb::Job& job = place.outline;
  if (method != pb::LOW_RANK || job.matrix().has_computed()) return {};
  if (!job.affinity().team().empty()) return numbers_of(job.affinity().team());
  std::vector<Index> all(job.matrix().has_coding() ? workers_.size() : 0);
  std::iota(all.begin(), all.end(), 0);
  return all;
}

Bytes Reservations::memory_on(Index worker, const Reservation& reservation) const {
  if (!std::ranges::binary_search(reservation.readers, worker)) return reservation.memory;
  return std::min({reservation.memory, kFixedWorkingMemory / 2, workers_[worker].memory / kMemoryPerReader});
}

// What jobs keep only to save time is not reserved: see MemoryLedger.
Bytes Reservations::memory_for(const Reservation& reservation, const Problem& problem,
                               Index equal_workers) const {
  Bytes memory =
      memory_of(problem, equal_workers) + low_rank::fine_memory_of(problem, reservation.team, hardware_);
  Bytes all = std::numeric_limits<Bytes>::max();
  for (const Index worker : reservation.workers) all = std::min(all, workers_[worker].memory);
  const pb::Job& job = reservation.place->outline;
  if (reservation.method == pb::LOW_RANK && !job.attempts().empty() &&
      job.attempts(0).precision() == pb::FP64) {
    const Bytes wider = kFixedWorkingMemory + kFp64OverFirstRung * (memory - kFixedWorkingMemory);
    memory = std::max(memory, std::min(all, wider));
  }
  // Its factors are there already.
  if (reservation.is_load_case()) memory = std::min(kFixedWorkingMemory, all / kMemoryPerReader);
  // The rest is the worker's own, for which fit_in() leaves room once.
  if (reservation.is_heavy()) memory -= kFixedWorkingMemory / 2;
  const Index times = job.crowded_out();
  if (times == 0 || reservation.method != pb::LOW_RANK) return memory;
  return std::max(memory, times < kMostCrowdedOut ? std::min(all, memory << times) : all);
}

Reservation Reservations::on_all_workers(const QueuePlace& place, pb::Method method) const {
  std::vector<Index> all(workers_.size());
  std::iota(all.begin(), all.end(), 0);
  return reserve(place, method, std::move(all));
}

std::vector<Index> Reservations::numbers_of(
    const google::protobuf::RepeatedPtrField<std::string>& names) const {
  const std::set<std::string_view> wanted(names.begin(), names.end());
  std::vector<Index> numbers;
  for (Index i = 0; i < std::ssize(workers_); ++i) {
    if (wanted.contains(workers_[i].name)) numbers.push_back(i);
  }
  return numbers;
}

// None stands for all.
std::vector<std::string> Reservations::names_of(const std::vector<Index>& workers) const {
  std::vector<std::string> names;
  for (const Index worker : workers) names.push_back(workers_[worker].name);
  return workers.size() == workers_.size() ? std::vector<std::string>() : names;
}

Reservation Reservations::on_its_allocation(const QueuePlace& place, pb::Method method) const {
  std::vector<Index> left = numbers_of(place.outline.allocation());
  // As in WorkerGroup::confine_to().
  return 2 * std::ssize(left) > place.outline.allocation_size() ? reserve(place, method, std::move(left))
                                                                : on_all_workers(place, method);
}

Reservation Reservations::reserve_running(const QueuePlace& place) const {
  Reservation reservation = on_its_allocation(place, method_of(place));
  const pb::Progress& progress = place.outline.progress();
  if (reservation.method == pb::LOW_RANK) {
    reservation.ring_holders = numbers_of(place.outline.low_rank_allocation().team());
    if (progress.estimated_remaining_s() > 0) reservation.ends = Seconds(progress.estimated_remaining_s());
    reservation.busy = std::clamp(reservation.busy * (1 - progress.fraction()), Seconds(0), reservation.ends);
    reservation.idle = reservation.ends - reservation.busy;
    return reservation;
  }
  // A worker that has come back since a fault gets none of its tiles back.
  if (progress.workers() > 0) {
    const Problem problem{place.outline.n(), pb::FP64, place.outline.matrix().dtype()};
    reservation.memory = std::max(reservation.memory, memory_of(problem, progress.workers()));
  }
  if (progress.step() == 0 || progress.steps() == 0) return reservation;
  reservation.busy *= std::max(0.0, 1 - progress.fraction());
  const Seconds modelled =
      reservation.busy + reservation.idle * (1 - double(progress.step()) / progress.steps());
  const Seconds estimated(progress.estimated_remaining_s());
  reservation.ends = std::max(modelled, estimated);
  if (progress.step() >= progress.steps()) {
    reservation.busy = std::max(Seconds(0), estimated - kUsualRefinement);  // for batches of right-hand sides
  } else if (estimated - kUsualRefinement > modelled) {
    // Its work takes longer than its reservation says, as much as its waiting does.
    reservation.overrun = (estimated - kUsualRefinement) / modelled;
    reservation.busy *= reservation.overrun;
  }
  reservation.idle = reservation.ends - reservation.busy;
  return reservation;
}

void Reservations::count_loads() {
  loads_.assign(workers_.size(), {});
  for (const Reservation& reservation : running_) {
    for (const Index worker : reservation.ring_holders) ++loads_[worker].teams;
    for (const Index worker : reservation.all_workers()) {
      Load& load = loads_[worker];
      ++load.jobs, ++(reservation.is_slight()      ? load.slight_jobs
                      : reservation.is_load_case() ? load.load_cases
                      : reservation.is_minor()     ? load.minor_jobs
                                                   : load.jobs_by_method[reservation.method]);
      load.busy += reservation.busy;
      load.utilisation += reservation.utilisation();
      load.memory += memory_on(worker, reservation);
      if (!load.first_to_end || reservation.ends < load.first_to_end->ends) load.first_to_end = &reservation;
      if (!load.last_to_end || reservation.ends > load.last_to_end->ends) load.last_to_end = &reservation;
    }
  }
  for (auto& site : sites_) {
    std::ranges::sort(site, {}, [&](Index i) {
      // Jobs that are overdue seem to have no work left, but they keep their places.
      const bool is_full = loads_[i].jobs_by_method[pb::LOW_RANK] + loads_[i].minor_jobs >= kMostJobsOnWorker;
      return std::tuple(is_full, loads_[i].busy, loads_[i].jobs, loads_[i].memory - workers_[i].memory, i);
    });
  }
}

Seconds Reservations::last_end() const {
  Seconds last{};
  for (const Reservation& reservation : running_) last = std::max(last, reservation.ends);
  return last;
}

void Reservations::add(Reservation reservation) {
  running_.push_back(std::move(reservation));
  count_loads();
}

void Reservations::let_pass(Seconds time) {
  const Seconds beyond = std::max(Seconds(0), time - backlog_);
  backlog_ = std::max(Seconds(0), backlog_ - time);
  for (auto& [user, extra] : extra_backlogs_) extra = std::max(Seconds(0), extra - beyond);
  for (Reservation& reservation : running_) {
    reservation.ends -= time;
    reservation.busy = std::clamp(reservation.ends - reservation.idle, Seconds(0), reservation.busy);
  }
  std::erase_if(running_, [](const Reservation& reservation) { return !(reservation.ends > Seconds(0)); });
  count_loads();
}

// Whenever a job wants a thread, it shares it with all else that does. A job that really runs was told of
// its company when it started.
void Reservations::share_threads(double upload_utilisation) {
  for (Reservation& reservation : running_) {
    if (reservation.place->running) continue;
    double most = 0;
    for (const Index worker : reservation.workers) most = std::max(most, loads_[worker].utilisation);
    const double crowding = 1 + upload_utilisation + most - reservation.utilisation();
    const double change = crowding / std::exchange(reservation.crowding, crowding);
    reservation.ends *= change, reservation.busy *= change, reservation.idle *= change;
  }
  count_loads();
}

}  // namespace farsolve::scheduler
