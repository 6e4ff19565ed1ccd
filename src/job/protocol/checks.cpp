#include "job/protocol/checks.hpp"

#include <set>

#include "core/api/parts.hpp"
#include "core/validation.hpp"

namespace farsolve::job {
namespace {

constexpr Index kMostGroups = 1 << 14;

bool is_order(Index size) { return 0 < size && size <= kMaxOrder; }

}  // namespace

void check(const wire::Layout& layout) {
  validate(is_order(layout.n()) && is_order(layout.panel_width()) && is_order(layout.rows_per_part()),
           "a layout's sizes are those of a matrix");
  validate(layout.group_of_part_size() == ceil_div(layout.n(), layout.rows_per_part()) &&
               all_below(layout.group_of_part(), kMostGroups),
           "every part has a row group");
}

void check(const wire::TileState& tile, const lu::Layout& layout) {
  validate(is_below(tile.number(), layout.tiles()), "a tile is in the layout");
  validate(tile.step() >= 0 && is_below(tile.retired(), lu::Tile::kMostRetired + 1) &&
               history_of(tile) <= layout.tile(tile.number()).column + 1,
           "a tile has not gone past its own column");
}

void check(const wire::Prepare& plan) {
  const lu::Layout layout = decode(plan.layout());
  validate(plan.holders_size() == layout.tiles() && all_below(plan.holders(), plan.worker_group_size()) &&
               is_below(plan.self(), plan.worker_group_size()),
           "every tile has a holder in the worker group");
  validate(plan.first_steps_size() == layout.tiles() ||
               (plan.log().first_step() == 0 && plan.log().rows().empty()),
           "a recovery says where every tile starts");
  // A coded matrix's parts are the strips of its cut, which may be single rows.
  const Index parts = plan.source().matrix().has_coding() ? layout.n() : plan.layout().group_of_part_size();
  for (const wire::StoredBlock& part : plan.parts())
    validate(plan.source().borrows() || is_below(part.index(), parts), "a part is in the matrix");
  for (const wire::StoredBlock& snapshot : plan.snapshots())
    validate(snapshot.index() >= 0, "a snapshot has a name");
  for (const wire::Migration& migration : plan.migrations()) {
    check(migration.tile(), layout);
    validate(is_below(migration.from(), plan.worker_group_size()), "a tile comes from a peer");
  }
}

void check(const wire::Prepared& prepared, const lu::Layout& layout) {
  for (const wire::TileState& tile : prepared.restored()) check(tile, layout);
  validate(all_below(prepared.empty(), layout.tiles()), "a tile is in the layout");
}

void check(const wire::InputPass& request, const wire::Prepare& plan) {
  validate(all_below(request.empty_tiles(), plan.holders_size()), "a tile is in the layout");
}

void check(const wire::PartRows& rows, const lu::Shard& shard) {
  const auto& group_of_part = shard.layout.group_of_part();
  validate(is_below(rows.part(), std::ssize(group_of_part)), "a part is in the matrix");
  const lu::Layout& layout = shard.layout;
  std::set<Index> blocks(rows.columns().begin(), rows.columns().end());
  if (rows.rows() != 0) {
    validate(is_below(rows.first_row(), layout.n()) &&
                 rows.first_row() / layout.rows_per_part() == rows.part() &&
                 is_below(rows.rows(),
                          layout.height(group_of_part[rows.part()]) - layout.place_of(rows.first_row()) + 1),
             "the rows are in one group");
  }
  validate(all_below(rows.single_columns(), layout.n()), "a column is in the matrix");
  for (const Index column : rows.single_columns()) blocks.insert(column / layout.panel_width());
  for (const Index column : blocks) {
    const auto tile = shard.tiles.find({group_of_part[rows.part()], column});
    validate(tile != shard.tiles.end() && tile->second.history() == 0,
             "the input goes only into tiles at step 0");
  }
}

}  // namespace farsolve::job
