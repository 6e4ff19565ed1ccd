#include "job/protocol/checks.hpp"

#include "core/api/parts.hpp"
#include "core/validation.hpp"

namespace farsolve::job {
namespace {

constexpr Index kMostGroups = 1 << 14;

bool is_order(Index size) { return 0 < size && size <= kMaxOrder; }

}  // namespace

void check(const wire::Layout& layout) {
  demand(is_order(layout.n()) && is_order(layout.panel_width()) && is_order(layout.rows_per_part()),
         "a layout's sizes are those of a matrix");
  demand(layout.group_of_part_size() == ceil_div(layout.n(), layout.rows_per_part()) &&
             all_below(layout.group_of_part(), kMostGroups),
         "every part has a row group");
}

void check(const wire::TileState& tile, const lu::Layout& layout) {
  demand(is_below(tile.number(), layout.tiles()), "a tile is in the layout");
  demand(tile.step() >= 0 && is_below(tile.retired(), lu::Tile::kMostRetired + 1) &&
             history_of(tile) <= layout.tile(tile.number()).column + 1,
         "a tile has not gone past its own column");
}

void check(const wire::Prepare& plan) {
  const lu::Layout layout = decode(plan.layout());
  demand(plan.holders_size() == layout.tiles() && all_below(plan.holders(), plan.crew_size()) &&
             is_below(plan.self(), plan.crew_size()),
         "every tile has a holder in the crew");
  demand(plan.first_steps_size() == layout.tiles() ||
             (plan.log().first_step() == 0 && plan.log().rows().empty()),
         "a recovery says where every tile starts");
  for (const wire::StoredBlock& part : plan.parts())
    demand(is_below(part.index(), plan.layout().group_of_part_size()), "a part is in the matrix");
  for (const wire::StoredBlock& snapshot : plan.snapshots())
    demand(snapshot.index() >= 0, "a snapshot has a name");
  for (const wire::Handover& handover : plan.handovers()) {
    check(handover.tile(), layout);
    demand(is_below(handover.from(), plan.crew_size()), "a tile comes from a crewmate");
  }
}

void check(const wire::Prepared& prepared, const lu::Layout& layout) {
  for (const wire::TileState& tile : prepared.restored()) check(tile, layout);
  demand(all_below(prepared.empty(), layout.tiles()), "a tile is in the layout");
}

void check(const wire::InputPass& request, const wire::Prepare& plan) {
  demand(all_below(request.empty_tiles(), plan.holders_size()), "a tile is in the layout");
}

void check(const wire::PartRows& rows, const lu::Shard& shard) {
  const auto& group_of_part = shard.layout.group_of_part();
  demand(is_below(rows.part(), std::ssize(group_of_part)), "a part is in the matrix");
  for (const Index column : rows.columns()) {
    const auto tile = shard.tiles.find({group_of_part[rows.part()], column});
    demand(tile != shard.tiles.end() && tile->second.history() == 0,
           "the input goes only into tiles at step 0");
  }
}

}  // namespace farsolve::job
