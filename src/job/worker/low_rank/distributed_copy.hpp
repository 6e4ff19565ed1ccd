#pragma once

#include "job/protocol/fine_layout.hpp"
#include "job/protocol/peers.hpp"
#include "numeric/low_rank/fine/patch.hpp"
#include "numeric/system/remote_system.hpp"

namespace farsolve::job::low_rank {

// The fine copy, which lies in patches on a worker group, as a worker that refines uses it. A product
// that fails gives nothing, and the next is tried again, a few times. But if a patch has lost all its
// holders, it throws Failure: the next epoch makes that patch again, which takes less than iterating on A.
//
// The caller sends x once and receives the result once. It gives each slice of x to a *relay* in its own
// site, which passes it on to one holder in each other site. So it is there when the others fetch it, and a
// product crosses between sites only once each way. For each slice of the result it asks one holder, which
// asks the others and adds up their products. Every one of those calls has another worker to turn to, if the
// first is silent or late (journal/4362).
class DistributedCopy {
 public:
  // The layout and the analysis must outlive it. Patches may gain holders meanwhile.
  DistributedCopy(Peers& peers, Epoch epoch, const FineLayout& layout, const Analysis& analysis,
                  Index lane = 0, Index turn = 0);

  // Factors in FP64 cannot judge a matrix without their copy. So a product that fails then throws Failure.
  void insist() { is_needed_ = true; }
  bool has_failed() const { return failed_; }

  // If no helper multiplies too: each slice of the result is asked of two adders at once.
  void ask_twice() { is_alone_ = true; }
  // For a copy of another matrix than the job's, which cannot be made again.
  void go_on_after_loss() { can_be_remade_ = false; }

  // This must outlive it.
  template <numeric::Entry E>
  numeric::FineCopy<E> as_remote();

 private:
  template <numeric::Entry E>
  std::optional<numeric::Matrix<E>> multiply(numeric::Op op, numeric::View<const E> y);
  template <numeric::Entry E>
  void add_tiled_product(numeric::Op op, numeric::View<const E> x, numeric::View<E> z);
  bool has_lost_patch() const;
  Holders holders_in_turn() const;
  std::vector<WorkerId> choose_relays(Index count);
  bool is_fit_to_relay(WorkerId worker) const;
  void watch(std::set<WorkerId> workers);

  Peers& peers_;
  const Epoch epoch_;
  const FineLayout& layout_;
  const Analysis& analysis_;
  const Index lane_, turn_;
  std::optional<TiledProduct> product_;
  Semaphore preparing_{1};
  bool is_needed_ = false, can_be_remade_ = true, is_alone_ = false;
  bool failed_ = false;
  Index failures_ = 0;  // in a row
  Scope watching_;
};

}  // namespace farsolve::job::low_rank
