#include "scheduler/memory_model.hpp"

#include <algorithm>
#include <numeric>

namespace farsolve::scheduler {
namespace {

// Of d x d: the proposals and decisions of two steps, and the copies that a merge works on.
constexpr Index kBlocksInTournaments = 20;
constexpr Index kCopiesToPropose = 2;  // of a tile of the panel
constexpr Bytes kFixedForTournaments = 64 * kMiB;
// Narrower panels would save little beside the tiles.
constexpr Index kNarrowestFitted = 256, kWidthGrain = 128;

}  // namespace

// The decision is one more block.
Bytes Panels::of_one_step() const { return (rows + (column_blocks + 1) * width) * width * scalar_bytes; }

Bytes Panels::of_tournaments() const {
  const Index elements = (kBlocksInTournaments * width + kCopiesToPropose * tallest_group) * width;
  return std::max<Bytes>(0, elements * scalar_bytes - kFixedForTournaments);
}

// The slabs take about a quarter of a healthy share.
Bytes working_memory(Bytes tile_bytes) { return kFixedWorkingMemory + tile_bytes / kTilesPerWindow; }

Bytes working_memory(Bytes tile_bytes, const Panels& panels, Index steps) {
  return std::max(working_memory(tile_bytes), kFixedWorkingMemory - kLeastWindow +
                                                  steps * panels.of_one_step() + panels.of_tournaments());
}

Index fitting_panel_width(Index width, Index n, Bytes scalar_bytes, Index groups, Index workers,
                          Bytes memory) {
  const Bytes tiles = n * n * scalar_bytes / workers;
  // Tiles that do not leave the usual working memory go to disk.
  const Bytes room = std::max(memory - tiles, working_memory(tiles));
  const Index rows = ceil_div(n, groups), team = std::max<Index>(1, workers / groups);
  for (; width > kNarrowestFitted; width = (width - 1) / kWidthGrain * kWidthGrain) {
    const Panels panels{rows, rows, ceil_div(ceil_div(n, width), team), width, scalar_bytes};
    if (working_memory(tiles, panels, kStepsAhead) <= room) break;
  }
  return width;
}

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
