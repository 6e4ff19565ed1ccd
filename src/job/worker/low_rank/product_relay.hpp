#pragma once

#include <deque>

#include "job/protocol/fine_layout.hpp"

namespace farsolve::job::low_rank {

// So few leave the workers idle most of the time. Their products then take two ways at once, at each hop.
inline constexpr Index kFewCallers = 2;

// What any worker does for the caller of a product with the fine copy: it hands out slices of x, and adds up
// patches' products. Calls wait in a fiber, and throw Failure.
class ProductRelay {
 public:
  explicit ProductRelay(Peers& peers) : peers_(peers) {}

  void keep(const wire::KeepSlice& request, const Buffer& x);
  Buffer slice(const wire::Slice& slice);
  Buffer sum(const Tiling& tiling, Dtype dtype, const wire::SumPatches& request);

 private:
  struct Product {
    std::uint64_t number;
    std::map<Index, Buffer> slices = {};  // by group
  };

  const Buffer* find(const wire::Slice& slice);
  Buffer ask(const wire::SumPatches::Term& term, Seconds longest);

  Peers& peers_;
  std::map<std::pair<WorkerId, Index>, std::deque<Product>> products_;  // by caller and lane
  std::map<std::pair<WorkerId, Index>, WorkerId> answered_;             // by caller and patch
  std::set<std::pair<WorkerId, Index>> callers_;                        // of sums, with their lanes
  std::optional<Seconds> usual_;
  Signal kept_;
};

}  // namespace farsolve::job::low_rank
