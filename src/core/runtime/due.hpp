#pragma once

#include <vector>

#include "core/units.hpp"

// The order between jobs, within the solves' TrafficClass. A job is a chain of steps, each of which waits for
// the busiest of its workers. If they all prefer the same job, jobs end one after another and not all late.
namespace farsolve {

// When a job should have ended, by the cluster's clock. Only the order counts.
using Due = double;
// Of all other work, such as a load case or a dense job.
inline constexpr Due kNotDue = 0;

// The calling fiber's. It orders its tasks in the compute lane and its bulk on the links.
Due due();
// From now on it is that of the calling fiber, and of the fibers of each Scope that this makes.
void adopt_due(Due due);

// Says whose turn it is at one thing, by start-time fair queueing (Goyal, Vin and Cheng, 1996). Of the jobs
// that wait, the one that is due first has the weight 1, the next a quarter, and each other a sixteenth. All
// that is not due has the weight 1 together. So whoever asks for little gets it at once, and nobody starves.
class DueShares {
 public:
  // Nobody is passed by more than `most_passed` of any other's use, in the unit of the costs.
  explicit DueShares(double most_passed) : most_passed_(most_passed) {}

  // Once for each thing that waits.
  void add(Due due) { ++account_of(due).waiting; }
  void remove(Due due) { --account_of(due).waiting; }
  // Something must wait.
  Due next() const;
  void charge(Due due, double cost);
  // Whether it has nothing waiting, and would go before those that do.
  bool would_pass(Due due) const;

 private:
  struct Account {
    Due due;
    double starts;  // in virtual time
    Index waiting = 0;
  };

  Account& account_of(Due due);
  const Account* first_waiting() const;
  double weight_of(Due due) const;

  const double most_passed_;
  double virtual_time_ = 0;
  std::vector<Account> accounts_;  // by their dues
};

// On a link. One core sends that in a few tenths of a second.
inline constexpr double kMostBytesPassed = 16 * kMiB;

}  // namespace farsolve
