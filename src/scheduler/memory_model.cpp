#include "scheduler/memory_model.hpp"

#include <algorithm>
#include <numeric>

namespace farsolve::scheduler {

// The slabs take about a quarter of a healthy share.
Bytes working_memory(Bytes tile_bytes) { return kFixedWorkingMemory + tile_bytes / kTilesPerWindow; }

Bytes memory_needed(Bytes matrix_size, Index workers) {
  const Bytes share = ceil_div(matrix_size, workers);
  return workers * (share + working_memory(share));
}

Bytes most_running(std::vector<Bytes> sizes, Bytes memory, Index workers) {
  std::erase(sizes, 0);
  if (sizes.empty()) return 0;
  std::ranges::sort(sizes);
  const Bytes capacity = (memory - workers * kFixedWorkingMemory) / (kTilesPerWindow + 1) * kTilesPerWindow;
  if (sizes.size() == 1 || sizes[0] + sizes[1] > capacity) return sizes.back();
  return std::min(std::reduce(sizes.begin(), sizes.end()), std::max(sizes.back(), capacity));
}

}  // namespace farsolve::scheduler
