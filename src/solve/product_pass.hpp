#pragma once

#include "solve/crew.hpp"

namespace farsolve::solve {

// A part of the stored matrix, and the workers that can read it from their own disks.
struct PlacedPart {
  wire::StoredBlock block;
  std::vector<WorkerId> readers;  // the usual one first
};

// Is given some parts, and their sums one after another.
using TakeSums = std::function<void(std::span<const Index> parts, const Buffer& sums)>;

// One product with the stored matrix. Each part's usual reader multiplies it. The parts of a reader that is
// late or lost go to the holders of their other copies, so `take` may see a part twice. Returns only once it
// has seen every part. `request` has the epoch, the pass and the size. Throws Failure.
void run_product_pass(Crew& crew, std::span<const PlacedPart> parts, const wire::Multiply& request,
                      const Buffer& x, const TakeSums& take);

}  // namespace farsolve::solve
