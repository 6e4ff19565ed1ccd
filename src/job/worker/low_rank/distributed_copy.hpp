#pragma once

#include "job/protocol/fine_layout.hpp"
#include "job/protocol/peers.hpp"
#include "numeric/low_rank/fine/patch.hpp"
#include "numeric/system/remote_system.hpp"

namespace farsolve::job::low_rank {

// The fine copy, which lies in patches on a worker group, as a worker that refines uses it. Once a patch
// cannot be had, it gives nothing more.
//
// The caller sends x once and receives the result once. It gives each slice of x to a *relay* in its own
// site, which passes it on to one holder in each other site. So it is there when the others fetch it, and a
// product crosses between sites only once each way. For each slice of the result it asks one holder, which
// asks the others and adds up their products. Every one of those calls has another worker to turn to, if the
// first is silent or late (journal/4362).
class DistributedCopy {
 public:
  // The analysis must outlive it.
  DistributedCopy(Peers& peers, Epoch epoch, FineLayout layout, const Analysis& analysis, Index lane = 0,
                  Index turn = 0);

  // Factors in FP64 cannot judge a matrix without their copy. So a product that fails then throws Failure.
  void insist() { is_needed_ = true; }
  bool has_failed() const { return failed_; }

  // This must outlive it.
  template <numeric::Entry E>
  numeric::FineCopy<E> as_remote();

 private:
  template <numeric::Entry E>
  std::optional<numeric::Matrix<E>> multiply(numeric::Op op, numeric::View<const E> y);
  template <numeric::Entry E>
  void add_tiled_product(numeric::Op op, numeric::View<const E> x, numeric::View<E> z);
  std::vector<WorkerId> choose_relays(Index count);
  bool is_fit_to_relay(WorkerId worker) const;
  void watch(std::set<WorkerId> workers);

  Peers& peers_;
  const Epoch epoch_;
  FineLayout layout_;
  const Analysis& analysis_;
  const Index lane_, turn_;
  std::optional<TiledProduct> product_;
  Semaphore preparing_{1};
  bool is_needed_ = false;
  bool failed_ = false;
  Scope watching_;
};

}  // namespace farsolve::job::low_rank
