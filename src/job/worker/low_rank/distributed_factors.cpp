#include "job/worker/low_rank/distributed_factors.hpp"

#include "core/probe.hpp"
#include "job/passes/hedged_request.hpp"

namespace farsolve::job::low_rank {
namespace {

using numeric::Matrix;
using numeric::Op;
using numeric::View;

// The twin is asked too once a sweep has taken this much of its usual time, and this much more.
constexpr double kLateFactor = 1.5;
constexpr Seconds kLateMargin{0.1}, kLateMarginInQueue{1};

}  // namespace

DistributedFactors::DistributedFactors(Peers& peers, Epoch epoch, std::vector<Slab> slabs,
                                       const Analysis& analysis, const History& history)
    : peers_(peers),
      epoch_(epoch),
      slabs_(std::move(slabs)),
      analysis_(analysis),
      history_(history),
      usual_times_(2 * slabs_.size()),
      late_margin_(kLateMargin) {}

void DistributedFactors::share_holders(Index turn) {
  late_margin_ = kLateMarginInQueue;
  for (Slab& slab : slabs_) {
    if (!slab.holders.empty())
      std::ranges::rotate(slab.holders, slab.holders.begin() + turn % std::ssize(slab.holders));
  }
}

template <numeric::Entry E>
numeric::RemoteSystem<E> DistributedFactors::as_remote() {
  return {.scaling = analysis_.scaling,
          .factor_roundoff = std::numeric_limits<float>::epsilon() / 2,
          .solve = [this](Op op, View<const E> b) { return solve<E>(op, b); },
          .rough = true};
}

// Forwards through the slabs, and then backwards. The last does both at once.
template <numeric::Entry E>
Matrix<E> DistributedFactors::solve(Op op, View<const E> b) {
  using T = numeric::LowPrecision<E>;
  ++solves_;
  Matrix<T> y;
  offload(Lane::compute, [&] { y = analysis_.to_positions<E>(op, b); });
  wire::SweepSlab request;
  request.set_epoch(epoch_);
  request.set_adjoint(op == Op::adjoint);
  request.set_rhs_count(b.cols);
  const Index last = std::ssize(slabs_) - 1;
  for (Index hop = 0; hop <= 2 * last; ++hop) {
    request.set_forward(hop <= last);
    request.set_backward(hop >= last);
    sweep<T>(request, hop <= last ? hop : 2 * last - hop, y);
  }
  Matrix<E> x;
  offload(Lane::compute, [&] { x = analysis_.from_positions<E>(op, y); });
  return x;
}

template <numeric::Scalar T>
void DistributedFactors::sweep(wire::SweepSlab request, Index slab, View<T> y) {
  request.set_slab(slab);
  request.set_digest(history_.digests()[slabs_[slab].end - 1]);
  const Positions positions = positions_for(analysis_.tiling, slabs_[slab], request);
  const View<T> rows = y.row_range(positions.first, positions.end);
  const Buffer sent = Matrix<T>::copy_of(rows).buffer();
  const std::vector<WorkerId> holders = slabs_[slab].holders;
  // A slab has more of one triangle than of the other.
  Seconds& usual = usual_times_[2 * slab + (request.forward() != request.adjoint())];
  const Buffer swept =
      hedged_request(std::ssize(holders), kLateFactor * usual + late_margin_, [&](Index i) {
        const Instant began = now();
        const Buffer reply = peers_.call_unless_lost<wire::Done>(holders[i], request, sent)->payload;
        if (i > 0) probe("low_rank.twin_slab_was_first");
        usual = usual > Seconds(0) ? std::min(now() - began, kLateFactor * usual) : now() - began;
        std::iter_swap(slabs_[slab].holders.begin(), std::ranges::find(slabs_[slab].holders, holders[i]));
        return reply;
      }).value();
  numeric::copy<T>(Matrix<T>(swept, rows.rows, rows.cols), rows);
}

template numeric::RemoteSystem<double> DistributedFactors::as_remote();
template numeric::RemoteSystem<numeric::Complex> DistributedFactors::as_remote();

}  // namespace farsolve::job::low_rank
