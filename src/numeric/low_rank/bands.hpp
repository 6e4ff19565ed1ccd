#pragma once

#include "numeric/low_rank/panel.hpp"

// A step's multipliers are made and sent in *bands* of a few blocks of rows. The first, the *head*, has the
// pivots, and is all that the next step's head waits for. So the steps overlap, and many holders work on the
// columns that are next in turn (journal/4040).
namespace farsolve::numeric::low_rank {

// Some of one step's tiles, with its pivots. Only the last band is sure to have their previous digest and
// their largest multiplier.
class Band {
 public:
  const Pivots& pivots() const { return pivots_; }
  const PackedTiles& tiles() const { return tiles_; }
  const Buffer& bytes() const { return tiles_.bytes(); }

 private:
  friend class Bands;
  Band(const Tiling& tiling, PackedTiles tiles)
      : tiles_(std::move(tiles)), pivots_(Pivots::decode(tiling, tiles_.note())) {}

  PackedTiles tiles_;
  Pivots pivots_;
};

// Where the steps of one matrix are cut.
class Bands {
 public:
  // Each step is one band. Then a column is seldom partway through a step, and so outlives its epoch.
  static Bands whole(std::shared_ptr<const Tiling> tiling);
  // A root is factored in seconds, so its chain matters more than that.
  static Bands of_root(std::shared_ptr<const Tiling> tiling);
  Bands(std::shared_ptr<const Tiling> tiling, Index blocks_in_each);

  const Tiling& tiling() const { return *tiling_; }
  Index count(Index step) const;
  // The block of rows before which a band ends.
  Index end(Index step, Index band) const;

  // Throws Failure unless the tiles are one or more whole bands, from that one on.
  std::vector<Band> split(Index step, Index first_band, const PackedTiles& tiles) const;
  // The bands from that one on, and the reverse of split().
  PackedTiles rest_of(const Multipliers& multipliers, Index first_band) const;
  static PackedTiles tiles_of(std::span<const Band> bands);
  // All of one step. Throws Failure if they do not fit together.
  Multipliers join(std::span<const Band> bands) const;

 private:
  // Among a step's tiles, of which the first is that of the displaced rows.
  Index first_tile(Index step, Index band) const { return band == 0 ? 0 : end(step, band - 1) - step; }

  std::shared_ptr<const Tiling> tiling_;
  Index height_;
};

}  // namespace farsolve::numeric::low_rank
