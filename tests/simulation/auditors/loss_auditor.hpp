#pragma once

#include "tests/simulation/faults/fault_budget.hpp"

namespace farsolve::simulation {

// A job may give up its checkpoint, and a provisional job its id, only while that data is out of reach. This
// looks at the disks and the links to see that it was.
class LossAuditor {
 public:
  LossAuditor(Cluster& cluster, const Scenario& scenario, const FaultBudget& fault_budget)
      : cluster_(cluster), scenario_(scenario), fault_budget_(fault_budget) {}

  void on_write(const Address& writer, const control::Entry& entry);
  [[noreturn]] void watch();

 private:
  struct Followed {
    pb::Job job;
    Instant asks_for_parts_since;
  };
  // When a worker last could not have read something.
  using Times = std::map<Address, Instant>;

  void check_unbinding(const Address& writer, const Followed& before);
  FaultBudget::Nodes sound_workers_near(const world::Node& observer) const;
  bool lacks_a_part(const pb::Job& job, const FaultBudget::Nodes& workers) const;

  Cluster& cluster_;
  const Scenario& scenario_;
  const FaultBudget& fault_budget_;
  Index etcd_rebuilds_ = 0;
  std::map<std::string, Followed> jobs_;
  Times saw_no_majority_;
  std::map<std::string, Times> missed_a_part_;  // by job
};

}  // namespace farsolve::simulation
