#include "job/coordinator/dense/distributed_factors.hpp"

#include <limits>

#include "core/probe.hpp"
#include "core/validation.hpp"
#include "job/worker/dense/factors.hpp"
#include "lu/dense/triangular/substitution.hpp"
#include "numeric/refinement/determinant.hpp"

namespace farsolve::job {

using numeric::Matrix;
using numeric::Op;
using numeric::View;

DistributedFactors::DistributedFactors(WorkerGroup& worker_group, DistributedMatrix& input, Epoch epoch,
                                       const pb::Attempt& attempt, const lu::Layout& layout,
                                       const lu::Placement& placement)
    : worker_group_(worker_group),
      input_(input),
      epoch_(epoch),
      precision_(attempt.precision()),
      layout_(layout),
      bands_(layout, placement, scalar_bytes(attempt), entry_bytes(attempt.dtype())),
      columns_(column_order(attempt, layout.n())) {}

Buffer DistributedFactors::pass(wire::InputPass::Task task, Buffer payload,
                                const std::vector<Index>& empty_tiles) {
  wire::InputPass request = input_.request_for(task);
  assign(request.mutable_empty_tiles(), empty_tiles);
  return input_.pass(request, std::move(payload)).payload;
}

numeric::Scaling DistributedFactors::equilibrate(const std::vector<Index>& empty_tiles) {
  const Buffer equilibration = pass(wire::InputPass::EQUILIBRATE, {}, empty_tiles);
  equilibrated_ = !empty_tiles.empty();
  numeric::Scaling scaling;
  offload(Lane::compute,
          [&] { scaling = numeric::Equilibration::decode(layout_.n(), equilibration).scaling(); });
  return scaling;
}

void DistributedFactors::load(const numeric::Scaling& scaling, const std::vector<Index>& empty_tiles) {
  const bool filled = equilibrated_ && numeric::may_scale_columns_later(scaling);
  if (equilibrated_ && !filled) probe("solve.loaded_again_for_faint_columns");
  pass(filled ? wire::InputPass::SCALE_COLUMNS : wire::InputPass::DEAL, encode(scaling), empty_tiles);
}

void DistributedFactors::gather_slabs(const std::function<void(const lu::Growth&)>& report) {
  for_each_index(std::ssize(bands_.slabs), std::ssize(bands_.slabs), [&](Index number) {
    wire::GatherSlab request;
    request.set_epoch(epoch_);
    request.set_slab(number);
    report(decode(
        worker_group_.peers().call<wire::Growth>(bands_.slabs[number].owner, request).value().message));
  }).value();
}

template <numeric::Entry E>
numeric::RemoteSystem<E> DistributedFactors::as_remote(const numeric::Scaling& scaling,
                                                       const lu::PanelLog& log) {
  const auto with_factors_of = [&]<class T>(T) {
    return numeric::RemoteSystem<E>{
        .scaling = scaling,
        .factor_roundoff = std::numeric_limits<numeric::RealOf<T>>::epsilon() / 2,
        .solve = [this, &log](Op op, View<const E> b) { return solve<T>(op, b, winners_in(log)); }};
  };
  return precision_ == pb::FP32 ? with_factors_of(numeric::LowPrecision<E>{}) : with_factors_of(E{});
}

template numeric::RemoteSystem<double> DistributedFactors::as_remote(const numeric::Scaling&,
                                                                     const lu::PanelLog&);
template numeric::RemoteSystem<numeric::Complex> DistributedFactors::as_remote(const numeric::Scaling&,
                                                                               const lu::PanelLog&);

std::vector<Index> DistributedFactors::winners_in(const lu::PanelLog& log) const {
  std::vector<Index> rows;
  for (const Index position : log.winners_since(0)) rows.push_back(input_.shape().rows.member(position));
  return rows;
}

bool DistributedFactors::is_negative(const lu::PanelLog& log) {
  validate(std::ssize(log.winners_since(0)) == layout_.n(), "a finished factorisation has all its winners");
  bool negative = numeric::is_odd(winners_in(log)) != numeric::is_odd(columns_);
  for_each_index(std::ssize(bands_.slabs), std::ssize(bands_.slabs), [&](Index number) {
    const lu::Slab& slab = bands_.slabs[number];
    if (!slab.serves(lu::Triangle::upper)) return;
    wire::GetSign request;
    request.set_epoch(epoch_);
    request.set_number(number);
    if (worker_group_.peers().call<wire::Sign>(slab.owner, request)->message.is_negative())
      negative = !negative;
  }).value();
  return negative;
}

// P·S·Q = L·U, where P puts the winners in order and Q shuffles the columns.
template <numeric::Scalar T, numeric::Entry E>
Matrix<E> DistributedFactors::solve(Op op, View<const E> b, std::span<const Index> winners) {
  const std::span<const Index> from = op == Op::plain ? winners : columns_,
                               to = op == Op::plain ? columns_ : winners;
  validate(std::ssize(winners) == layout_.n(), "a finished factorisation has all its winners");
  wire::Substitute request;
  request.set_epoch(epoch_);
  request.set_solve(solves_++);
  request.set_adjoint(op == Op::adjoint);
  request.set_rhs_count(b.cols);

  const auto start_at = [&](Index i) {
    const WorkerId worker = bands_.workers[i];
    std::vector<Buffer> own_slabs;
    for (const lu::Slab& slab : bands_.slabs) {
      if (slab.owner != worker || !slab.serves(lu::first_triangle(op))) continue;
      const Matrix<T> part(slab.columns.size(), b.cols);
      for (Index j = 0; j < b.cols; ++j) {
        for (Index p = 0; p < part.rows; ++p) part(p, j) = T(b(from[slab.columns.first + p], j));
      }
      own_slabs.push_back(part.buffer());
    }
    const Buffer payload = concatenate(std::exchange(own_slabs, {}));
    worker_group_.peers().call<wire::Done>(worker, request, payload).value();
  };
  const Matrix<E> x(b.rows, b.cols);
  const auto fetch_from = [&](Index number) {
    const lu::Slab& slab = bands_.slabs[number];
    if (!slab.serves(lu::second_triangle(op))) return;
    const Matrix<T> part(fetch_unknowns(request, number, lu::second_triangle(op), sizeof(T)),
                         slab.columns.size(), b.cols);
    for (Index j = 0; j < b.cols; ++j) {
      for (Index p = 0; p < part.rows; ++p) x(to[slab.columns.first + p], j) = part(p, j);
    }
  };
  // Only a failure counts of the workers' replies: one of so many has nearly always paused since doing its
  // part.
  const auto until_one_fails = [&] {
    for_each_index(std::ssize(bands_.workers), std::ssize(bands_.workers), start_at).value();
    Signal().wait([] { return false; });
  };
  const auto fetch = [&] {
    for_each_index(std::ssize(bands_.slabs), std::ssize(bands_.slabs), fetch_from).value();
  };
  race({until_one_fails, fetch}).value();
  return x;
}

Buffer DistributedFactors::fetch_unknowns(const wire::Substitute& solve, Index number, lu::Triangle triangle,
                                          Bytes scalar_bytes) {
  const lu::Slab& slab = bands_.slabs[number];
  wire::Contribute request;
  *request.mutable_solve() = solve;
  request.set_lower(triangle == lu::Triangle::lower);
  request.set_slab(number);
  assign(request.mutable_needs(), lu::positions_in(slab.columns));
  const Buffer unknowns = worker_group_.peers().call<wire::Done>(slab.owner, request).value().payload;
  validate(unknowns.size() == slab.columns.size() * solve.rhs_count() * scalar_bytes,
           "an owner returns its slab's unknowns");
  return unknowns;
}

}  // namespace farsolve::job
