#pragma once

#include "job/protocol/low_rank_wire.hpp"
#include "job/protocol/peers.hpp"
#include "numeric/refinement/remote_system.hpp"

namespace farsolve::job::low_rank {

// Finished low-rank factors, which lie in slabs on a worker group, as a worker that refines uses them.
class DistributedFactors {
 public:
  // The last two must outlive it.
  DistributedFactors(Peers& peers, Epoch epoch, std::vector<Slab> slabs, const Analysis& analysis,
                     const History& history);

  // For one of many helpers, whose sweeps queue at the holders. Every other `turn` goes to the twins.
  void share_holders(Index turn);

  // It cannot multiply yet. This must outlive it.
  template <numeric::Entry E>
  numeric::RemoteSystem<E> as_remote();
  Index solves() const { return solves_; }  // begun so far

 private:
  template <numeric::Entry E>
  numeric::Matrix<E> solve(numeric::Op op, numeric::View<const E> b);
  template <numeric::Scalar T>
  void sweep(wire::SweepSlab request, Index slab, numeric::View<T> y);

  Peers& peers_;
  const Epoch epoch_;
  std::vector<Slab> slabs_;  // the holder that answered last is first
  const Analysis& analysis_;
  const History& history_;
  std::vector<Seconds> usual_times_;  // of each slab's two sweeps
  Seconds late_margin_;
  Index solves_ = 0;
};

}  // namespace farsolve::job::low_rank
