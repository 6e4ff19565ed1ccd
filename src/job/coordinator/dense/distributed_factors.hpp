#pragma once

#include "job/passes/distributed_matrix.hpp"
#include "lu/dense/triangular/bands.hpp"
#include "numeric/verdict/answer.hpp"

namespace farsolve::job {

// Dense factors, which lie spread over a worker group, as the coordinator uses them.
class DistributedFactors {
 public:
  DistributedFactors(WorkerGroup& worker_group, DistributedMatrix& input, Epoch epoch,
                     const pb::Attempt& attempt, const lu::Layout& layout, const lu::Placement& placement);

  // Fills the empty tiles from the input as well, which load() then only has to scale.
  numeric::Scaling equilibrate(const std::vector<Index>& empty_tiles);
  // Fills the empty tiles from the input, and tells every worker the scaling.
  void load(const numeric::Scaling& scaling, const std::vector<Index>& empty_tiles);
  // Ends only after the factorisation. Reports the growth inside the steps' diagonal blocks, slab by slab.
  void gather_slabs(const std::function<void(const lu::Growth&)>& report);
  // For finished factors, whose slabs are gathered or will be. It cannot multiply yet. `log` and this must
  // outlive it.
  template <numeric::Entry E>
  numeric::RemoteSystem<E> as_remote(const numeric::Scaling& scaling, const lu::PanelLog& log);
  bool is_negative(const lu::PanelLog& log);  // the determinant of real ones
  Index solves() const { return solves_; }    // begun so far

 private:
  // In the user's numbering.
  std::vector<Index> winners_in(const lu::PanelLog& log) const;
  Buffer pass(wire::InputPass::Task task, Buffer payload, const std::vector<Index>& empty_tiles);
  template <numeric::Scalar T, numeric::Entry E>
  numeric::Matrix<E> solve(numeric::Op op, numeric::View<const E> b, std::span<const Index> winners);
  Buffer fetch_unknowns(const wire::Substitute& solve, Index number, lu::Triangle triangle,
                        Bytes scalar_bytes);

  WorkerGroup& worker_group_;
  DistributedMatrix& input_;
  const Epoch epoch_;
  const pb::Precision precision_;
  const lu::Layout& layout_;
  const lu::BandPlan bands_;
  const std::vector<Index> columns_;
  bool equilibrated_ = false;
  Index solves_ = 0;
};

}  // namespace farsolve::job
