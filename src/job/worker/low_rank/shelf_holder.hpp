#pragma once

#include "job/worker/low_rank/task_host.hpp"
#include "lu/skeleton/sweeps.hpp"

namespace farsolve::job::low_rank {

// A worker's shelves of group factors in one epoch: it fetches them, and sweeps through them for whoever
// refines. Calls wait in a fiber, and throw Failure.
class ShelfHolder {
 public:
  // `holders` is by shelf. The host's plan must have its root.
  ShelfHolder(const Services& services, Peers& peers, Factors& factors, TaskHost& host, Holders holders,
              bool expects_helpers);

  // Until the shelves that it has begun are full, or for so long.
  void await_filling(Seconds longest);
  // Of the groups, joined.
  Buffer footprints(const wire::SweepGroups& request);
  Buffer sweep(const wire::SweepGroups& request, const Buffer& rows);
  bool is_negative(const wire::GetSign& request);
  void report(wire::PollReply& poll_reply) const;

 private:
  struct Group {
    lu::skeleton::GroupFactors factors;
    lu::skeleton::Footprint footprint;
  };

  void begin_filling(Index shelf);
  void fill(Index shelf);
  std::vector<const Group*> await_groups(const wire::SweepGroups& request);
  template <numeric::Scalar T>
  Buffer sweep(const std::vector<const Group*>& groups, const wire::SweepGroups& request, const Buffer& rows);

  const Services& services_;
  Peers& peers_;
  Factors& factors_;
  TaskHost& host_;
  const Holders holders_;
  const std::vector<std::vector<Index>> shelves_ = lu::skeleton::shelves_of(host_.plan());
  std::map<Index, Group> groups_;  // by number
  std::set<Index> begun_, unfilled_;
  Status status_;
  Signal changed_;
  Scope scope_{services_.runtime};
};

}  // namespace farsolve::job::low_rank
