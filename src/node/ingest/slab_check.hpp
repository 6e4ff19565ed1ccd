#pragma once

#include <map>
#include <memory>

#include "codec/slabs/slab.hpp"
#include "core/runtime/kept_items.hpp"
#include "core/runtime/rpc.hpp"
#include "farsolve/slab_proof.pb.h"
#include "store/store.hpp"

namespace farsolve::node {

// Decodes the slabs that arrive, so that none is confirmed that could not be read, or that would put other
// numbers in the matrix than its sender has summed. It tells their digests to whoever makes the matrix's
// proof.
class SlabCheck {
 public:
  struct Findings {
    bool looks_rounded = false;
    Digest entries = {};  // their SHA-256, tile after tile
  };

  SlabCheck(Rpc& rpc, store::Store& store);

  // `see` is shown each tile while it is in the cache, off the loop, and before the slab has passed.
  // Waits in a fiber, and throws Failure.
  Findings check(const std::shared_ptr<const codec::Cut>& cut, const store::BlockId& slab,
                 const Buffer& bytes, const codec::Slab::Visit& see = {});
  // Of a stored slab, which it reads and checks unless it has lately.
  Digest entries_of(const std::shared_ptr<const codec::Cut>& cut, const store::BlockId& slab,
                    const std::vector<std::string>& holders = {});

 private:
  struct Weights {
    std::shared_ptr<const codec::Cut> cut;
    std::once_flag is_made = {};
    std::optional<codec::Identity> identity = {};
    std::map<store::BlockId, Digest> entries = {};  // of the slabs that have passed in this cut
  };

  std::shared_ptr<Weights> weights_of(const std::shared_ptr<const codec::Cut>& cut);

  pb::SlabDigests answer(const pb::AskSlabDigests& request);

  store::Store& store_;
  KeptItems weights_;  // by the addresses of their cuts
  Semaphore readings_;
  const Rpc::Registration server_;
};

}  // namespace farsolve::node
