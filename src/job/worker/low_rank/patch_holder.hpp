#pragma once

#include <set>

#include "job/protocol/peers.hpp"
#include "job/protocol/services.hpp"
#include "job/worker/low_rank/factors.hpp"

namespace farsolve::job::low_rank {

// A worker's patches of the fine copy, in one epoch. Calls wait in a fiber, and throw Failure.
class PatchHolder {
 public:
  PatchHolder(const Services& services, Peers& peers, Factors& factors)
      : services_(services), peers_(peers), factors_(factors) {}

  // The worker must have the analysis.
  // It calls `give_way`, which may wait, before each transfer.
  void fill(const wire::FillPatch& request, const std::function<void()>& give_way);
  // Until `fill` takes over. What it cannot get is left to that.
  void gather(const wire::GatherPatch& request);
  Buffer multiply(const wire::MultiplyPatch& request);

 private:
  struct Gathered {
    std::vector<Index> columns;
    std::map<Index, Buffer> strips;  // their tiles, joined
    Bytes size = 0;
  };

  // The requests that wait for one patch share a pass over it.
  struct Batch {
    std::vector<Buffer> packed;    // each one's x
    std::vector<Index> starts{0};  // and its first column
    std::optional<Result<std::vector<Buffer>>> products;
  };

  // A caller's latest product with a patch, which a second adder may ask for too.
  struct Latest {
    std::uint64_t product;
    Semaphore turn{1};
    std::optional<Buffer> result = {};
  };

  Buffer multiply_in_batch(const std::shared_ptr<const Patch>& patch, const wire::MultiplyPatch& request);
  std::shared_ptr<const Patch> find(const wire::MultiplyPatch& request);
  bool has_few_callers() const;
  Buffer fetch_slice(const wire::MultiplyPatch& request);
  template <numeric::Entry E>
  std::vector<Buffer> multiply(const Patch& patch, bool adjoint, const Batch& batch, double tolerance) const;

  const Services& services_;
  Peers& peers_;
  Factors& factors_;
  std::map<Index, std::shared_ptr<Gathered>> gathered_;                         // by patch
  std::set<Index> begun_, ended_;                                               // the patches' filling
  std::map<std::pair<const Patch*, bool>, std::weak_ptr<Batch>> open_batches_;  // by patch and adjoint
  std::map<Index, std::pair<WorkerId, Instant>> last_passes_;  // by patch: for whom, and when it began
  std::map<std::tuple<WorkerId, Index, Index>, std::shared_ptr<Latest>> latest_;  // by caller, lane and patch
  Semaphore multiplying_{services_.directory.self().threads};
  Signal changed_;
};

}  // namespace farsolve::job::low_rank
