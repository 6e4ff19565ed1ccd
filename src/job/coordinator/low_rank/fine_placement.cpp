#include "job/coordinator/low_rank/fine_placement.hpp"

#include <cmath>
#include <map>

namespace farsolve::job::low_rank {
namespace {

// A holder multiplies by so many in a few milliseconds. With fewer, its messages would take longer than that.
constexpr Bytes kSmallestPatch = 32 * kMiB;
constexpr Index kFewestPatches = 4;
// So many can each be sent a whole vector, for less than it costs to move the tiles onto a grid.
constexpr Index kMostPatchesInPlace = 24;

Index patches_for(FineSize size, Index workers) {
  return std::max<Index>(
      1, std::min(std::max(kFewestPatches, size.bytes / kSmallestPatch), workers / size.copies));
}

// A patch for each compressor, of its own strips.
std::optional<FineLayout> in_place(const Holders& strips, FineSize size) {
  std::map<WorkerId, Index> groups;
  FineLayout layout{{}, 1, size.tolerance};
  for (const std::vector<WorkerId>& holders : strips)
    layout.row_group.push_back(groups.try_emplace(holders[0], std::ssize(groups)).first->second);
  if (layout.patches() > std::min(kMostPatchesInPlace, size.bytes / kSmallestPatch)) return std::nullopt;
  layout.holders.resize(layout.patches());
  return layout;
}

}  // namespace

FineLayout lay_out_fine_copy(std::span<const lu::WorkerSlot> worker_slots, const Holders& strips,
                             FineSize size) {
  if (auto layout = in_place(strips, size)) return std::move(*layout);
  const Index blocks = std::ssize(strips);
  std::map<lu::SiteId, std::vector<Index>> by_site;
  for (Index strip = 0; strip < blocks; ++strip)
    by_site[worker_slots[strips[strip][0]].site].push_back(strip);
  const auto takes_work = [&](const lu::WorkerSlot& slot) {
    return slot.threads > 0 && by_site.contains(slot.site);
  };
  const Index patches = patches_for(size, std::ranges::count_if(worker_slots, takes_work));
  FineLayout layout{std::vector<Index>(blocks), 1, size.tolerance};
  Index groups = 0;
  for (const auto& [site, own] : by_site) {
    const Index count = std::ssize(own);
    const Index more =
        std::clamp<Index>(std::lround(std::sqrt(patches) * double(count) / double(blocks)), 1, count);
    for (Index i = 0; i < count; ++i) layout.row_group[own[i]] = groups + i % more;
    groups += more;
  }
  layout.column_groups = std::clamp<Index>(patches / groups, 1, blocks);
  layout.holders.resize(layout.patches());
  return layout;
}

void deal_patches(std::span<const lu::WorkerSlot> worker_slots, const Holders& strips, Index copies,
                  WorkerId coordinator, FineLayout& layout) {
  std::vector<WorkerId> takers;
  for (WorkerId worker = 0; worker < std::ssize(worker_slots); ++worker) {
    if (worker_slots[worker].threads > 0) takers.push_back(worker);
  }
  std::vector<Index> dealt(worker_slots.size());
  for (const std::vector<WorkerId>& holders : layout.holders) {
    for (const WorkerId holder : holders) ++dealt[holder];
  }
  for (Index patch = 0; patch < layout.patches(); ++patch) {
    std::vector<WorkerId>& holders = layout.holders[patch];
    const std::vector<Index> own = layout.strips_of(patch);
    if (!holders.empty() || own.empty()) continue;
    const lu::SiteId site = worker_slots[strips[own[0]][0]].site;
    const WorkerId maker = strips[own[0]][0];
    const bool is_in_place = layout.column_groups == 1 &&
                             std::ranges::all_of(own, [&](Index strip) { return strips[strip][0] == maker; });
    // Its maker, and the next at that site.
    for (Index i = 0; is_in_place && i < std::ssize(worker_slots) && std::ssize(holders) < copies; ++i) {
      const WorkerId worker = (maker + i) % std::ssize(worker_slots);
      if (worker_slots[worker].site == site && worker_slots[worker].threads > 0)
        holders.push_back(worker), ++dealt[worker];
    }
    while (std::ssize(holders) < std::min(copies, std::ssize(takers))) {
      holders.push_back(std::ranges::min(takers, {}, [&](WorkerId worker) {
        return std::tuple(std::ranges::count(holders, worker), worker_slots[worker].site != site,
                          dealt[worker] / worker_slots[worker].threads, worker == coordinator,
                          worker_slots[worker].reserved, dealt[worker]);
      }));
      ++dealt[holders.back()];
    }
  }
}

std::optional<FineLayout> surviving_fine_layout(std::span<const wire::SurvivingState> surviving,
                                                std::span<const WorkerId> with_analysis, Index blocks) {
  std::map<std::uint64_t, FineLayout> layouts;
  for (const WorkerId worker : with_analysis) {
    const wire::LowRankSurvivingState& held = surviving[worker].low_rank();
    if (held.patches().empty()) continue;
    const FineLayout grid = FineLayout::decode(held.fine_layout(), blocks, 0);
    FineLayout& layout = layouts.try_emplace(grid.digest(), grid).first->second;
    validate(all_below(held.patches(), layout.patches()), "a patch is in its layout");
    layout.holders.resize(layout.patches());
    for (const Index patch : held.patches()) layout.holders[patch].push_back(worker);
  }
  if (layouts.empty()) return std::nullopt;
  return std::ranges::min_element(layouts, {},
                                  [](const auto& entry) {
                                    return std::ranges::count(entry.second.holders, std::vector<WorkerId>());
                                  })
      ->second;
}

void add_late_holder(FineLayout& layout, WorkerId worker, const wire::LowRankSurvivingState& held) {
  if (held.patches().empty() ||
      FineLayout::decode(held.fine_layout(), std::ssize(layout.row_group), 0).digest() != layout.digest())
    return;
  validate(all_below(held.patches(), layout.patches()), "a patch is in its layout");
  for (const Index patch : held.patches()) {
    if (std::ranges::count(layout.holders[patch], worker) == 0) layout.holders[patch].push_back(worker);
  }
}

}  // namespace farsolve::job::low_rank
