#pragma once

#include <array>
#include <functional>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "control/jobs/job_table.hpp"
#include "core/config.hpp"
#include "core/directory.hpp"
#include "scheduler/cost_model.hpp"

namespace farsolve::scheduler {

// Of each method. Two more jobs fill the gaps of one, and a fourth would only slow the others. But a low-rank
// job is over long before a dense one would make way for it.
inline constexpr Index kMostJobsOnWorker = 3;

// What one job takes of the cluster. Times are from now.
struct Reservation {
  double utilisation() const;  // of its workers' threads, if it had them to itself
  // It mostly waits for its own bookkeeping.
  bool is_slight() const { return joins || (workers.size() == 1 && control::is_small(place->outline)); }
  // Of low-rank jobs on stored matrices. A heavy one keeps all the holders of its matrix busy. A minor one
  // has a small matrix, or brings only a few loads, and takes no heavy one's place.
  bool is_heavy() const;
  bool is_minor() const;
  // Of the minor ones. It has places of its own, and so waits for no job that factors.
  bool is_load_case() const;
  // It takes a place on each of these: its workers, and its readers.
  std::vector<Index> all_workers() const;

  const control::QueuePlace* place;
  std::vector<Index> workers;       // none if no room would let it start
  std::vector<Index> readers = {};  // the other holders of its matrix, which read it in every pass
  pb::Method method = pb::DENSE;
  Team team = {};
  std::vector<Index> ring_holders = {};  // of `workers`, if the method is low rank
  Cost cost = {};                        // with the cluster to itself
  Bytes memory = 0;                      // on each
  Seconds busy{};                        // what is left of its work, on each
  Seconds idle{};                        // and of its waiting
  double overrun = 1;   // how many times slower than the cost model it runs, and a job beside it would
  double crowding = 1;  // in a forecast: by so much the company that it has now stretches its times
  Seconds starts{};
  Seconds ends{};
  std::string reason = {};  // why it does not start now; empty if it can
  bool lacks_memory = false;
  bool joins = false;  // the load cases that run on its matrix, whose reservation serves it too
};

// The cluster as the running jobs have it reserved. The queue must outlive it.
class Reservations {
 public:
  Reservations(std::span<const control::QueuePlace> queue, std::vector<Member> workers,
               const Settings& settings, const Hardware& hardware);

  // The best place for a waiting job, now or later. It is now if nothing runs.
  Reservation offer(const control::QueuePlace& place) const { return offer(place, method_of(place)); }
  Reservation offer(const control::QueuePlace& place, pb::Method method) const;
  Reservation on_all_workers(const control::QueuePlace& place) const {
    return on_all_workers(place, method_of(place));
  }
  using Slowdown = std::function<double(const Reservation&)>;
  control::Allocation allocation_of(const Reservation& reservation, const Slowdown& slowdown_of) const;
  Seconds last_end() const;
  const std::vector<Reservation>& running() const { return running_; }

  // For forecasts.
  void add(Reservation reservation);
  void let_pass(Seconds time);
  void share_threads(double upload_utilisation);

 private:
  // What the running jobs have of one worker.
  struct Load {
    Index jobs = 0;
    std::array<Index, pb::Method_ARRAYSIZE> jobs_by_method{};
    Index slight_jobs = 0, minor_jobs = 0, load_cases = 0;  // which are not among those
    Index teams = 0;
    Seconds busy{};
    double utilisation = 0;
    Bytes memory = 0;
    const Reservation* first_to_end = nullptr;
    const Reservation* last_to_end = nullptr;
  };

  pb::Method method_of(const control::QueuePlace& place) const;
  Reservation reserve(const control::QueuePlace& place, pb::Method method, std::vector<Index> workers) const;
  Reservation on_all_workers(const control::QueuePlace& place, pb::Method method) const;
  Reservation on_its_allocation(const control::QueuePlace& place, pb::Method method) const;
  std::optional<Reservation> on_its_team(const control::QueuePlace& place) const;
  Bytes memory_for(const Reservation& reservation, const Problem& problem, Index equal_workers) const;
  Bytes memory_on(Index worker, const Reservation& reservation) const;
  std::vector<Index> holders_of(const control::QueuePlace& place, pb::Method method) const;
  std::optional<Reservation> where_it_lies(const control::QueuePlace& place) const;
  std::vector<Index> numbers_of(const google::protobuf::RepeatedPtrField<std::string>& names) const;
  std::vector<std::string> names_of(const std::vector<Index>& workers) const;
  std::vector<Index> ring_holders_for(const Reservation& reservation) const;
  pb::LowRankAllocation low_rank_allocation_of(const Reservation& reservation, double slowdown) const;
  Reservation reserve_running(const control::QueuePlace& place) const;
  Index jobs_with(const Reservation& running) const;
  bool may_join(const control::QueuePlace& place, pb::Method method, const Reservation& running) const;
  void count_loads();
  std::vector<Reservation> candidates(const control::QueuePlace& place, pb::Method method) const;
  void fit_in(Reservation& reservation) const;
  Reservation choose(std::vector<Reservation> candidates) const;

  const Settings& settings_;
  const bool alone_;  // there is only one job, or only one may run
  Hardware hardware_;
  std::vector<Member> workers_;
  std::vector<Index> site_of_;
  std::vector<std::vector<Index>> sites_;  // each one's workers, the least loaded first
  std::vector<Reservation> running_;
  std::map<std::string, Index> jobs_on_;  // how many run, by matrix. Only the first is among those.
  std::vector<Load> loads_;
  Seconds backlog_{};  // the work of the jobs that have their turn, if all workers shared it
  // By user, that of their further low-rank jobs. So a sweep spares workers, and costs nobody else any.
  std::map<std::string, Seconds> extra_backlogs_;
};

}  // namespace farsolve::scheduler
