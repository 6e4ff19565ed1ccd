#pragma once

#include <map>

#include "tests/simulation/faults/fault_budget.hpp"

namespace farsolve::simulation {

// Holds every acknowledgement to promise 1 at the instant at which the job table takes it, by looking at the
// workers' disks. It also announces the moments of a provisional job.
class AcknowledgementAuditor {
 public:
  AcknowledgementAuditor(Cluster& cluster, const Scenario& scenario, const FaultBudget& fault_budget)
      : cluster_(cluster), scenario_(scenario), fault_budget_(fault_budget) {}

  void on_write(const Address& writer, const control::Entry& entry);
  [[noreturn]] void watch_copies();

 private:
  void check(const pb::Job& job) const;
  void note_copies(const pb::Job& job);
  // With those whose disks cannot be seen, or whose loss has been counted against the promise already.
  FaultBudget::Nodes possible_holders(const std::string& bucket, Index block) const;

  Cluster& cluster_;
  const Scenario& scenario_;
  const FaultBudget& fault_budget_;
  std::map<std::string, pb::Job> jobs_;
  std::set<std::pair<std::string, double>> acknowledged_;  // ids and times
  // By job and part: where a running worker has had a whole copy since the job ended, and before it was
  // acknowledged.
  std::map<std::string, std::map<Index, std::set<std::string>>> sites_;
};

}  // namespace farsolve::simulation
