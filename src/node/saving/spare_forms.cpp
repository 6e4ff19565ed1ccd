#include "node/saving/spare_forms.hpp"

#include "core/probe.hpp"
#include "store/coding/block_name.hpp"

namespace farsolve::node {

// An inventory is sorted, and a slab's name has its size right after its content.
std::vector<store::Holding> shed_spare_forms(store::Store& store, const std::vector<store::Holding>& holdings,
                                             Bytes charged) {
  Bytes stored = 0;
  for (const store::Holding& holding : holdings) stored += holding.size;
  if (stored <= charged) return holdings;
  std::vector<store::Holding> staying;
  for (const store::Holding* kept = nullptr; const store::Holding& holding : holdings) {
    if (kept && kept->id.index == holding.id.index &&
        store::content_of(kept->id.digest) == store::content_of(holding.id.digest)) {
      probe("node.spare_form_erased"), store.erase(holding.id);
      continue;
    }
    if (holding.protected_fully && holding.id.digest.size() > store::kDigestSize) kept = &holding;
    staying.push_back(holding);
  }
  return staying;
}

}  // namespace farsolve::node
