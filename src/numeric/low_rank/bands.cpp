#include "numeric/low_rank/bands.hpp"

namespace farsolve::numeric::low_rank {
namespace {

// Each band costs every holder a few messages.
constexpr Index kLeastHeight = 2, kMostBands = 18;

}  // namespace

Bands::Bands(std::shared_ptr<const Tiling> tiling, Index blocks_in_each)
    : tiling_(std::move(tiling)), height_(std::max<Index>(blocks_in_each, 1)) {}

Bands Bands::whole(std::shared_ptr<const Tiling> tiling) { return {tiling, tiling->blocks()}; }

Bands Bands::of_root(std::shared_ptr<const Tiling> tiling) {
  return {tiling, std::max(kLeastHeight, ceil_div(tiling->blocks(), kMostBands))};
}

// A head has the block below the diagonal, from which the next step's pivots mostly come.
Index Bands::end(Index step, Index band) const {
  return std::min(tiling_->blocks(), round_up(step + 2, height_) + band * height_);
}

Index Bands::count(Index step) const { return 1 + ceil_div(tiling_->blocks() - end(step, 0), height_); }

std::vector<Band> Bands::split(Index step, Index first_band, const PackedTiles& tiles) const {
  const Index first = first_tile(step, first_band);
  std::vector<Band> bands;
  for (Index band = first_band, from = 0; bands.empty() || from < tiles.size(); ++band) {
    const Index to = end(step, band) - step - first;
    validate(band < count(step) && to <= tiles.size(), "a band has a tile for each block");
    const Band& added = bands.emplace_back(Band(*tiling_, tiles.slice(from, to)));
    validate(added.pivots().step == step, "a source sends the step that was asked for");
    check_multipliers(*tiling_, added.pivots(), added.tiles(), first + std::exchange(from, to));
  }
  return bands;
}

PackedTiles Bands::rest_of(const Multipliers& multipliers, Index first_band) const {
  return multipliers.tiles().slice(first_tile(multipliers.pivots().step, first_band),
                                   multipliers.tiles().size());
}

PackedTiles Bands::tiles_of(std::span<const Band> bands) {
  std::vector<PackedTiles> lists;
  for (const Band& band : bands) lists.push_back(band.tiles());
  return PackedTiles::join(lists);
}

Multipliers Bands::join(std::span<const Band> bands) const { return {*tiling_, tiles_of(bands).bytes()}; }

}  // namespace farsolve::numeric::low_rank
