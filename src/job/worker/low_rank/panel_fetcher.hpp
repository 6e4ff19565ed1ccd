#pragma once

#include <set>

#include "job/protocol/low_rank_wire.hpp"
#include "job/protocol/peers.hpp"
#include "lu/low_rank/routes.hpp"

namespace farsolve::job::low_rank {

// Gets a panel from the first of its sources, unless that one is late: then from whichever has it.
class PanelFetcher {
 public:
  explicit PanelFetcher(Peers& peers) : peers_(peers) {}

  // Waits for as long as some source may yet have it. Fails once none does.
  Result<Buffer> fetch(const wire::GetPanel& request, std::vector<Source> sources);
  void avoid(std::set<WorkerId> lost) { lost_ = std::move(lost); }

 private:
  // Until the source has it.
  Bytes await_size(wire::GetPanel request, WorkerId source);

  Peers& peers_;
  std::set<WorkerId> lost_;
  std::set<WorkerId> late_;  // they were passed by, and have not been heard from since
};

}  // namespace farsolve::job::low_rank
