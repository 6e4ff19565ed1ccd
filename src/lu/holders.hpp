#pragma once

#include <cstdint>
#include <set>
#include <span>
#include <vector>

#include "lu/worker_slot.hpp"

namespace farsolve::lu {

// For each of some items, the workers that hold it or are to, the first choice first.
using Holders = std::vector<std::vector<WorkerId>>;

// Adds holders until each item has `copies`, or every worker that takes work. Successive holders are at
// different sites, and each rank of holders is spread evenly over the threads. While a site has idle workers,
// a rank stays in it, so that its items are near each other. The `lot` decides among equals.
Holders deal(std::span<const WorkerSlot> worker_slots, Holders holders, Index copies, std::uint64_t lot);
inline Holders deal(std::span<const WorkerSlot> worker_slots, Index count, Index copies, std::uint64_t lot) {
  return deal(worker_slots, Holders(count), copies, lot);
}

bool each_has_one_left(const Holders& holders, const std::set<WorkerId>& lost);

}  // namespace farsolve::lu
