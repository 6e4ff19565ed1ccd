#pragma once

#include <list>
#include <memory>

#include "codec/slabs/slab.hpp"

namespace farsolve::node {

// Decodes the slabs that arrive, so that none is confirmed that could not be read, or that would put other
// numbers in the matrix than its sender has summed.
class SlabCheck {
 public:
  struct Findings {
    bool looks_rounded = false;
  };

  // `see` is shown each tile while it is in the cache, off the loop, and before the slab has passed.
  // Waits in a fiber, and throws Failure.
  Findings check(const std::shared_ptr<const codec::Cut>& cut, Index index, const Buffer& bytes,
                 const codec::Sum& stated, const codec::Slab::Visit& see = {});

 private:
  struct Weights {
    std::shared_ptr<const codec::Cut> cut;
    std::once_flag is_made = {};
    std::optional<codec::Identity> identity = {};
  };

  std::shared_ptr<Weights> weights_of(const std::shared_ptr<const codec::Cut>& cut);

  std::list<std::shared_ptr<Weights>> weights_;  // the latest first
};

}  // namespace farsolve::node
