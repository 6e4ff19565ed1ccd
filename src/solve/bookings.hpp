#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "control/job_table.hpp"
#include "core/config.hpp"
#include "core/directory.hpp"
#include "solve/cost.hpp"

namespace farsolve::solve {

// What one job takes of the cluster, and for how long from now.
struct Booking {
  const control::QueuePlace* place;
  std::vector<Index> workers;
  bool wide = false;  // it has all of them
  Bytes memory = 0;   // on each
  Cost cost = {};
  Seconds tail{};  // from when it leaves room for the next wide job
  Seconds ends{};
};

// The cluster as the running jobs have it booked. The queue must outlive it.
class Bookings {
 public:
  Bookings(std::span<const control::QueuePlace> queue, std::vector<Member> workers, const Settings& settings);

  // Where a waiting job could start now, or the reason why it cannot. It always can if nothing runs.
  Result<Booking> find_room(const control::QueuePlace& place) const;
  Booking on_all_workers(const control::QueuePlace& place) const;
  control::Berth berth_of(const Booking& booking) const;
  Seconds last_end() const;

  // For forecasts. The second goes to the next tail or end, and returns how far that was.
  void add(Booking booking) { running_.push_back(std::move(booking)); }
  Seconds skip_to_next_change();

 private:
  Booking book(const control::QueuePlace& place, std::vector<Index> workers) const;
  Booking book_running(const control::QueuePlace& place) const;
  std::optional<Booking> best_in_one_site(const control::QueuePlace& place,
                                          std::span<const Booking> others) const;
  std::vector<Bytes> free_memory(std::span<const Booking> others) const;
  Status check_overlap(const Booking& wide) const;

  const Settings& settings_;
  const bool alone_;  // there is only one job, or only one may run
  std::vector<Member> workers_;
  std::map<std::string, std::vector<Index>> sites_;
  std::vector<Booking> running_;
};

}  // namespace farsolve::solve
