// Where and when a waiting job can run, beside the reservations of the others.
#include <algorithm>
#include <numeric>

#include "core/api/job_id.hpp"
#include "core/repeated_field.hpp"
#include "lu/low_rank/team.hpp"
#include "scheduler/low_rank_cost_model.hpp"
#include "scheduler/memory_model.hpp"
#include "scheduler/reservations.hpp"

namespace farsolve::scheduler {
namespace {

using control::QueuePlace;

// From this order up, a job that has the cluster to itself gets every site, and this many workers or more.
constexpr Index kSpreadWhenAlone = 4000;
constexpr Index kLeastSpread = 16;
// A job may take this much longer than it must for using fewer workers: a little, or much in a long queue.
constexpr double kLeastTimeout = 1.04;
constexpr double kMostTimeout = 2.5;
// For a user who has nothing running, so that a sweep that fills the cluster keeps nobody waiting.
constexpr Index kSparePlaces = 1;
constexpr Index kMostSlightJobsOnWorker = 8, kMostJobsOnMatrix = 64;
// A job does not wait for one that has this many times its own length still to go. While it computes beside
// older jobs, they do this many times as much (see ThreadScheduler).
constexpr double kMuchLonger = 4;
// From this part of all memory up, the workers that a job spares are often too few for the next one.
constexpr double kLargeShare = 1.0 / 8;
// Of its workers' memory, what a job's skeleton rounds may count on while the jobs beside it are in other
// phases.
constexpr double kMemoryShareInSweep = 2.0 / 3;
// A matrix that lies on more than so many times the workers that its job gains from was not dealt to a team.
constexpr std::size_t kMostForTeam = 4;

// Keeps those that pass, unless none does.
void prefer(std::vector<Reservation>& reservations, const auto& passes) {
  if (std::ranges::any_of(reservations, passes)) std::erase_if(reservations, std::not_fn(passes));
}

bool is_large(const Reservation& reservation, const std::vector<Member>& workers) {
  const pb::Job& job = reservation.place->outline;
  if (job.matrix().has_computed() && reservation.method == pb::LOW_RANK) return false;  // it is never whole
  Bytes memory = 0;
  for (const Member& worker : workers) memory += worker.memory;
  return job.n() * job.n() * entry_bytes(job.matrix().dtype()) > kLargeShare * memory;
}

// Users do not learn each other's ids.
std::string as_known_to(const control::QueuePlace& waiting, const control::QueuePlace& other) {
  return owner_of(waiting.id) == owner_of(other.id) ? "job " + own_id(other.id) : "another user's job";
}

}  // namespace

// 1, 2, 4, ... or all workers from each of some sites: any one site, or the least loaded few.
std::vector<Reservation> Reservations::candidates(const QueuePlace& place, pb::Method method) const {
  std::vector<Reservation> reservations{on_all_workers(place, method)};
  if (place.outline.options().panel_width() > 0) return reservations;
  const auto holds = [&](const Reservation& reservation) {
    return std::ranges::all_of(reservation.workers,
                               [&](Index i) { return reservation.memory <= workers_[i].memory; });
  };
  const auto consider = [&](const std::vector<Index>& workers) {
    Reservation reservation = reserve(place, method, workers);
    if (workers.size() < workers_.size() && holds(reservation))
      reservations.push_back(std::move(reservation));
  };
  const pb::Affinity& affinity = place.outline.affinity();
  if (affinity.has_factored_by() ? affinity.factored_by() == method : place.follows) {
    // Where the factors are, so that no tile has to move.
    Reservation reservation = on_its_allocation(place, method);
    const bool is_gone = place.outline.allocation_size() == 1 && reservation.workers.size() > 1;
    if (holds(reservation) && !is_gone) return {std::move(reservation)};
  }
  if (method == pb::DENSE) {
    // Where all of the matrix is, so that it needs no other worker.
    for (const Index holder : numbers_of(affinity.holders())) consider({holder});
    if (reservations.size() > 1) return {reservations.begin() + 1, reservations.end()};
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
  return reservations;
}

// A worker takes another job once those that it has will leave it idle for half of their time. A low-rank
// job needs each only in spells, and waits for nothing but room.
void Reservations::fit_in(Reservation& reservation) const {
  const Seconds length = reservation.ends;
  Seconds busy{};
  Index company = 0;
  const auto is_own = [&](const Reservation& other) { return other.place->user == reservation.place->user; };
  // Nothing tells how long a model's job will keep its place: its program may hang.
  const auto is_model = [](const Reservation& other) { return other.place->outline.matrix().has_computed(); };
  const bool has_spare = (reservation.method == pb::LOW_RANK || std::ranges::any_of(running_, is_model)) &&
                         !is_large(reservation, workers_) && std::ranges::none_of(running_, is_own);
  // Teams overlap by chance, so a few workers always have more jobs than the others.
  double mean_company = 0;
  const std::vector<Index> all_workers = reservation.all_workers();
  for (const Index worker : all_workers) mean_company += double(loads_[worker].jobs_by_method[pb::LOW_RANK]);
  mean_company /= double(all_workers.size());
  const auto is_full = [&](const Load& load) {
    if (reservation.is_slight())
      return load.slight_jobs >= kMostSlightJobsOnWorker + has_spare * kSparePlaces;
    const Index places = kMostJobsOnWorker + has_spare * kSparePlaces;
    if (reservation.is_load_case()) return load.load_cases >= places;
    if (reservation.is_minor()) return load.minor_jobs >= places;
    return load.jobs_by_method[reservation.method] >= places &&
           (!reservation.is_heavy() || mean_company > double(places - 1));
  };
  const Bytes kept_free = reservation.is_heavy() ? kFixedWorkingMemory : 0;
  const bool factors_densely =
      reservation.method == pb::DENSE && !reservation.place->finds_factors() && !reservation.is_slight();
  const auto wait_for = [&](Seconds time, const auto& reason) {
    if (time <= reservation.starts && !reservation.reason.empty()) return;
    reservation.starts = time;
    reservation.reason = reason();
  };
  for (const Index worker : all_workers) {
    const Load& load = loads_[worker];
    if (load.jobs == 0) continue;
    const Reservation &first = *load.first_to_end, &last = *load.last_to_end;
    busy = std::max(busy, load.busy);
    company = std::max(company, load.jobs);
    if (load.memory + memory_on(worker, reservation) + kept_free > workers_[worker].memory) {
      reservation.lacks_memory = true;
      wait_for(first.ends, [&] {
        return fmt::format("Waiting for memory: it needs {:.2f} GB on each of {} workers.",
                           reservation.memory / 1e9, reservation.workers.size());
      });
    } else if (is_full(load)) {
      wait_for(first.ends, [&] {
        return fmt::format("Waiting for {} to end.", as_known_to(*reservation.place, *first.place));
      });
    } else if (factors_densely && 2 * load.busy > last.ends &&
               last.ends < kMuchLonger * length * last.overrun) {
      wait_for(2 * load.busy - last.ends, [&] {
        return fmt::format("Waiting for {} to near its end.", as_known_to(*reservation.place, *last.place));
      });
    }
  }
  // Dense jobs take turns by their age. A low-rank one is passed by those that are due sooner, and passes
  // others.
  const double others_share = reservation.method == pb::DENSE ? kMuchLonger : double(company);
  reservation.ends +=
      reservation.starts + std::clamp(busy - reservation.starts, Seconds(0), others_share * reservation.busy);
}

// Fewer workers waste less. A job may use so few that it ends with the queue's backlog, since no choice
// would make the slowest job faster than that.
Reservation Reservations::choose(std::vector<Reservation> candidates) const {
  // More workers meet more pauses. Among other jobs, the backlog already makes a job spare them.
  const auto end_of = [this](const Reservation& reservation) {
    const Index n = reservation.place->outline.n();
    if (!alone_ || reservation.method != pb::DENSE || n < kSpreadWhenAlone) return reservation.ends;
    return reservation.ends + pause_allowance(n, reservation.team.groups, reservation.team.panel_width);
  };
  const Seconds soonest = end_of(*std::ranges::min_element(candidates, {}, end_of));
  const bool large = is_large(candidates.front(), workers_);
  // Every worker reads its rows of such a matrix in every pass, so none is set free by sparing it.
  const double least_timeout = large && candidates.front().method == pb::LOW_RANK ? 1 : kLeastTimeout;
  const auto extra = extra_backlogs_.find(candidates.front().place->user);
  const Seconds backlog = backlog_ + (extra == extra_backlogs_.end() ? Seconds(0) : extra->second);
  // A reader that is spared still gives the job a place.
  const bool frees_none = !holders_of(*candidates.front().place, candidates.front().method).empty();
  const Seconds deadline = std::clamp(alone_ || large || frees_none ? Seconds(0) : backlog,
                                      least_timeout * soonest, kMostTimeout * soonest);
  prefer(candidates, [&](const Reservation& reservation) { return end_of(reservation) <= deadline; });
  prefer(candidates, [](const Reservation& reservation) { return reservation.reason.empty(); });
  return *std::ranges::min_element(candidates, {}, [](const Reservation& reservation) {
    return std::pair((reservation.busy + reservation.idle) * reservation.workers.size(), reservation.ends);
  });
}

Index Reservations::jobs_with(const Reservation& running) const {
  return running.place->running ? jobs_on_.at(running.place->outline.matrix().bucket()) : 1;
}

// Both must find factors, or the one would only wait for the other in another place.
bool Reservations::may_join(const QueuePlace& place, pb::Method method, const Reservation& running) const {
  const auto shares = [](const QueuePlace& one) {
    return control::may_share_passes(one.outline) &&
           (one.finds_factors() || one.outline.progress().phase() == "refining");
  };
  return shares(place) && shares(*running.place) && method == running.method &&
         jobs_with(running) < kMostJobsOnMatrix;
}

Reservation Reservations::offer(const QueuePlace& place, pb::Method method) const {
  const pb::Job& job = place.outline;
  const auto after = [&](const Reservation& other, std::string reason) {
    return Reservation{.place = &place, .workers = {}, .starts = other.ends, .reason = std::move(reason)};
  };
  Index running_jobs = 0;
  const Reservation* on_its_matrix = nullptr;
  for (const Reservation& other : running_) {
    if (other.place->running && other.place->outline.progress().result_lacks_room()) continue;
    running_jobs += jobs_with(other);
    if (other.place->outline.matrix().bucket() == job.matrix().bucket()) on_its_matrix = &other;
  }
  if (on_its_matrix && !may_join(place, method, *on_its_matrix)) {
    return after(*on_its_matrix, fmt::format("Waiting for {}, whose factors it may use.",
                                             as_known_to(place, *on_its_matrix->place)));
  }
  if (running_jobs >= settings_.max_running_jobs) {
    return after(*std::ranges::min_element(running_, {}, &Reservation::ends),
                 fmt::format("Waiting for a running job to end: max_running_jobs is {}.", running_jobs));
  }
  if (on_its_matrix) {
    Reservation reservation = reserve(place, method, on_its_matrix->workers);
    reservation.memory = 0, reservation.joins = true;
    return reservation;
  }

  if (auto team = method == pb::LOW_RANK ? where_it_lies(place) : std::nullopt) {
    fit_in(*team);
    team->ring_holders = ring_holders_for(*team);
    return std::move(*team);
  }
  std::vector<Reservation> reservations = candidates(place, method);
  if (job.n() <= settings_.one_site_up_to_n)
    prefer(reservations, [](const Reservation& reservation) { return reservation.team.sites == 1; });
  if (const std::string& site = job.matrix().kept_at_site(); method == pb::LOW_RANK && !site.empty()) {
    const auto is_there = [&](Index worker) { return workers_[worker].site == site; };
    prefer(reservations, [&](const Reservation& one) { return std::ranges::all_of(one.workers, is_there); });
  }
  if (method == pb::LOW_RANK)  // so that twins are at different sites
    prefer(reservations, [](const Reservation& reservation) { return reservation.team.sites > 1; });
  if (method == pb::LOW_RANK && job.matrix().has_computed()) {  // a sweep may reach short waves
    prefer(reservations, [&](const Reservation& one) {
      return low_rank::rounds_fit_at_high_ranks(
                 job.n(), job.matrix().dtype(),
                 kMemoryShareInSweep * double(one.team.workers) * double(hardware_.memory)) ||
             one.team.workers == hardware_.workers;
    });
  }
  if (alone_ && job.n() >= kSpreadWhenAlone) {
    prefer(reservations, [&](const Reservation& reservation) {
      return reservation.team.sites == hardware_.sites &&
             reservation.team.workers >= std::min(kLeastSpread, hardware_.workers);
    });
  }
  for (Reservation& reservation : reservations) fit_in(reservation);
  Reservation chosen = choose(std::move(reservations));
  if (method != pb::LOW_RANK || place.finds_factors()) return chosen;
  if (auto team = on_its_team(place); team && team->workers.size() <= kMostForTeam * chosen.workers.size()) {
    fit_in(*team);
    if (team->reason.empty()) chosen = std::move(*team);
  }
  chosen.ring_holders = ring_holders_for(chosen);
  return chosen;
}

// A heavy job waits for its team. On any others it would keep those as busy, unknown to the queue, and a few
// would do all the rest (journal/4320).
std::optional<Reservation> Reservations::where_it_lies(const QueuePlace& place) const {
  Reservation all = on_all_workers(place, pb::LOW_RANK);
  if (!all.is_heavy() || place.finds_factors() || place.follows) return std::nullopt;
  if (auto team = on_its_team(place)) return team;
  return place.outline.matrix().has_coding() ? std::optional(std::move(all)) : std::nullopt;
}

// A low-rank job reads where its matrix lies, so there it meets no other worker's pauses. But it needs room
// for short waves.
std::optional<Reservation> Reservations::on_its_team(const QueuePlace& place) const {
  const pb::Job& job = place.outline;
  std::vector<Index> workers = numbers_of(job.affinity().team());
  if (2 * std::ssize(workers) <= job.affinity().team_size() || job.n() <= settings_.one_site_up_to_n ||
      !job.matrix().kept_at_site().empty())
    return std::nullopt;
  Reservation team = reserve(place, pb::LOW_RANK, std::move(workers));
  const auto holds = [&](Index worker) { return team.memory <= workers_[worker].memory; };
  if (team.team.sites < 2 || !std::ranges::all_of(team.workers, holds) ||
      !low_rank::rounds_fit_at_high_ranks(job.n(), job.matrix().dtype(),
                                          double(team.team.workers) * double(hardware_.memory)))
    return std::nullopt;
  return team;
}

// Two rings, each in one site if it can be, of the workers that are in the fewest teams.
std::vector<Index> Reservations::ring_holders_for(const Reservation& reservation) const {
  const Index ring = std::min(lu::low_rank::kUsualRing, std::ssize(reservation.workers) / 2);
  std::vector<std::vector<Index>> sites(sites_.size());
  for (const Index worker : reservation.workers) sites[site_of_[worker]].push_back(worker);
  const auto teams = [this](Index worker) { return loads_[worker].teams; };
  for (std::vector<Index>& site : sites) {
    std::ranges::stable_sort(site, {}, teams);
    site.resize(std::min(ring, std::ssize(site)));
  }
  std::ranges::stable_sort(sites, {}, [&](const std::vector<Index>& site) {
    return std::transform_reduce(site.begin(), site.end(), 0.0, std::plus(), teams) /
           std::max<double>(1, site.size());
  });
  std::vector<Index> holders;
  for (const std::vector<Index>& site : sites) holders.insert(holders.end(), site.begin(), site.end());
  holders.resize(std::min(2 * ring, std::ssize(holders)));
  return holders;
}

// If nothing runs, a job gets room for either method, and so goes dense without coming back for more.
control::Allocation Reservations::allocation_of(const Reservation& reservation,
                                                const Slowdown& slowdown_of) const {
  const double slowdown = slowdown_of(reservation);
  const QueuePlace& place = *reservation.place;
  control::Allocation allocation{
      .workers = names_of(reservation.workers),
      .row_groups = reservation.team.groups,
      .panel_width = reservation.team.panel_width,
      .flops_per_element = flops_per_element(hardware_, place.outline.matrix().dtype()),
      .method = reservation.method};
  if (reservation.method == pb::DENSE) {
    allocation.dense_time = slowdown * reservation.cost.total();
    return allocation;
  }
  if (running_.empty() && !place.outline.has_reserved_for() && !place.finds_factors()) {
    allocation = allocation_of(offer(place, pb::DENSE), slowdown_of);
    allocation.method.reset();
  }
  allocation.low_rank = low_rank_allocation_of(reservation, slowdown);
  return allocation;
}

pb::LowRankAllocation Reservations::low_rank_allocation_of(const Reservation& reservation,
                                                           double slowdown) const {
  pb::LowRankAllocation allocation;
  assign(allocation.mutable_workers(), names_of(reservation.workers));
  assign(allocation.mutable_team(), names_of(reservation.ring_holders));
  const pb::Job& job = reservation.place->outline;
  allocation.set_fine_tolerance(
      low_rank::fine_tolerance_for({job.n(), pb::FP32, job.matrix().dtype(), pb::LOW_RANK, model_cost_of(job),
                                    !job.matrix().kept_at_site().empty(), job.matrix().has_coding()},
                                   job.rhs_count(), reservation.team, hardware_));
  allocation.mutable_expected()->set_slowdown(slowdown);
  allocation.mutable_expected()->set_load_s(slowdown * reservation.cost.loading.count());
  allocation.mutable_expected()->set_factor_s(slowdown * reservation.cost.factoring.count());
  allocation.mutable_expected()->set_refine_s(slowdown * reservation.cost.refining.count());
  return allocation;
}

}  // namespace farsolve::scheduler
