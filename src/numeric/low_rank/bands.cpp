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

Band Bands::check(Index step, Index band, PackedTiles tiles) const {
  const Band checked(*tiling_, std::move(tiles));
  const Index first = first_tile(step, band);
  validate(checked.pivots().step == step, "a source sends the step that was asked for");
  validate(first + checked.tiles().size() == end(step, band) - step, "a band has a tile for each block");
  check_multipliers(*tiling_, checked.pivots(), checked.tiles(), first);
  return checked;
}

Band Bands::cut(const Multipliers& multipliers, Index band) const {
  const Index step = multipliers.pivots().step;
  return {*tiling_, multipliers.tiles().slice(first_tile(step, band), end(step, band) - step)};
}

Multipliers Bands::join(std::span<const Band> bands) const {
  std::vector<PackedTiles> lists;
  for (const Band& band : bands) lists.push_back(band.tiles());
  return {*tiling_, PackedTiles::join(lists).bytes()};
}

}  // namespace farsolve::numeric::low_rank
