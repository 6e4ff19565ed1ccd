#pragma once

#include <map>

#include "tests/simulation/allowance.hpp"

namespace farsolve::simulation {

// Holds every acknowledgement to promise 1 at the instant at which the job table takes it, by looking at the
// workers' disks. It also announces the moments of a provisional job.
class AcknowledgementAuditor {
 public:
  AcknowledgementAuditor(Cluster& cluster, const Allowance& allowance)
      : cluster_(cluster), allowance_(allowance) {}

  void on_write(const Address& writer, const control::Entry& entry);

 private:
  void check(const pb::Job& job) const;
  // With those whose disks cannot be seen, or whose loss has been counted against the promise already.
  Allowance::Nodes possible_holders(const std::string& bucket, Index block) const;

  Cluster& cluster_;
  const Allowance& allowance_;
  std::map<std::string, pb::Job> jobs_;
};

}  // namespace farsolve::simulation
