#pragma once

#include <map>
#include <set>
#include <vector>

#include "job/protocol/peers.hpp"
#include "job/protocol/services.hpp"

// Workers that all answer the coordinator may still not reach each other, as when the link between just two
// sites is down. Their epochs would fail one after another with nobody to blame.
namespace farsolve::job {

// Tries a worker's links on request: to the peers that it has lost of late, and to one in each other site.
class LinkTester {
 public:
  explicit LinkTester(const Services& services);

 private:
  wire::Links test(const wire::TestLinks& request);
  bool answers(const Address& peer, Seconds timeout);

  const Services& services_;
  std::map<Address, Instant> lost_at_;
  std::vector<Rpc::Registration> registrations_;
};

// Few workers, and never the coordinator, without which every tested link works. `links` is by worker.
std::set<WorkerId> workers_to_leave_out(const Peers& worker_group, const std::vector<wire::Links>& links);

}  // namespace farsolve::job
