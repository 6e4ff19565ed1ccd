#pragma once

#include "core/directory.hpp"
#include "job/protocol/rounds_wire.hpp"
#include "lu/skeleton/sweeps.hpp"
#include "numeric/system/remote_system.hpp"

namespace farsolve::job::low_rank {

// Finished low-rank factors, which lie in slabs and shelves on a worker group, as a worker that refines uses
// them.
class DistributedFactors {
 public:
  // `rounds` is null if there were none. The last four must outlive it.
  DistributedFactors(Peers& peers, Epoch epoch, const Team& team, const Plan* rounds,
                     const Analysis& analysis, const History& history, Accuracy accuracy);

  // For one of many helpers, whose sweeps queue at the holders. Every other `turn` goes to the twins.
  void share_holders(Index turn);

  // See lu/skeleton/packed_rows.hpp.
  void pack_if_it_pays(const Directory& directory, const Settings& settings);

  // It cannot multiply yet. This must outlive it.
  template <numeric::Entry E>
  numeric::RemoteSystem<E> as_remote();
  template <numeric::Entry E>
  numeric::Matrix<E> solve(numeric::Op op, numeric::View<const E> b);
  bool is_negative();                       // the determinant of real ones
  Index solves() const { return solves_; }  // begun so far

 private:
  using Round = std::map<Index, std::vector<Index>>;  // the groups of each shelf, by their numbers
  using Errors = std::vector<double>;                 // see pack_rows()
  struct ShelfPace {
    Seconds waited{};   // in this solve
    Index changes = 0;  // of its first holder
  };

  template <numeric::Scalar T>
  bool solve_level(Index level, numeric::Op op, numeric::View<T> y, const Errors& errors);
  template <numeric::Scalar T>
  void sweep_round(const Round& round, numeric::Op op, Sweep sweep, numeric::View<T> y, const Errors& errors);
  template <numeric::Scalar T>
  void solve_root(numeric::Op op, numeric::View<T> y);
  template <numeric::Scalar T>
  void sweep_slab(wire::SweepSlab request, Index slab, numeric::View<T> y);
  void learn_footprints();
  void leave_slow_holders();
  wire::SweepGroups request_for(Index shelf, const std::vector<Index>& groups) const;
  std::vector<WorkerId> in_order(std::vector<WorkerId> holders, Index turn) const;
  Buffer ask(const std::vector<WorkerId>& holders, Index turn, const auto& request, const Buffer& rows,
             const char* if_twin);

  Peers& peers_;
  const Epoch epoch_;
  const Team& team_;
  const Plan* const rounds_;
  const Analysis& analysis_;
  const History& history_;
  const Accuracy accuracy_;
  std::vector<std::vector<Round>> levels_;
  std::vector<lu::skeleton::Footprint> footprints_;  // by group, from the first solve on
  std::vector<ShelfPace> paces_;
  Semaphore learning_{1};
  Index turn_ = 0;
  Patience patience_;
  bool packs_ = false;
  Index solves_ = 0;
  Index spare_requests_ = 0;  // to the twins of late shelves
};

}  // namespace farsolve::job::low_rank
