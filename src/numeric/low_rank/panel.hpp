#pragma once

#include "numeric/low_rank/compression/joined_buffers.hpp"
#include "numeric/low_rank/compression/packing.hpp"
#include "numeric/low_rank/ordering/tiling.hpp"

namespace farsolve::numeric::low_rank {

using PanelDigest = std::uint64_t;

// What stands for the digest of the panel before the first.
PanelDigest origin_of(const Tiling& tiling);

// What a step decided. A row of the diagonal block that loses the tournament changes places with a winner
// from below. In that winner's tiles it would raise every rank, so such *displaced* rows are kept apart,
// as one dense tile, until they win or their new block's turn comes.
struct Pivots {
  Index step = 0;
  std::vector<Index> losers;     // positions in the diagonal block, in order
  std::vector<Index> winners;    // positions below it: losers[i] and winners[i] are swapped
  std::vector<Index> displaced;  // after the swaps, the sorted positions below it that hold displaced rows
  PanelDigest previous_digest = 0;
  double max_u = 0;  // in the diagonal block
  double max_multiplier = 0;
  bool zero_pivot = false;
  double usual_pivot = 0;  // what three quarters of them do not exceed, over the Frobenius norm of A11

  bool swaps_as(const Pivots& other) const;
  std::string encode() const;
  // Throws Failure unless the bytes are a step of this tiling.
  static Pivots decode(const Tiling& tiling, const std::string& bytes);
};

// Throws Failure unless these have the shapes of the step's tiles from `first` on.
void check_multipliers(const Tiling& tiling, const Pivots& pivots, const PackedTiles& tiles, Index first);

// The multipliers A21·A11⁻¹ of one step, with its pivots: all that the columns to its right need of it.
class Multipliers {
 public:
  // Throws Failure unless the bytes are a step of this tiling.
  Multipliers(const Tiling& tiling, Buffer bytes);

  const Pivots& pivots() const { return pivots_; }
  // For the displaced rows, and then for each block below the diagonal.
  const PackedTiles& tiles() const { return tiles_; }
  const Buffer& bytes() const { return tiles_.bytes(); }
  PanelDigest digest() const { return digest_; }

 private:
  PackedTiles tiles_;
  Pivots pivots_;
  PanelDigest digest_;
};

// A finished block column.
struct Panel {
  Multipliers lower;
  PackedTiles upper;    // a tile for each block above the diagonal
  PackedTiles inverse;  // of the diagonal block

  Index step() const { return lower.pivots().step; }
  Index entries() const { return lower.tiles().entries() + upper.entries() + inverse.entries(); }
  Bytes size() const { return lower.bytes().size() + upper.bytes().size() + inverse.bytes().size(); }

  Buffer encode() const;
  // Throws Failure unless the bytes are a panel of this tiling.
  static Panel decode(const Tiling& tiling, const Buffer& bytes);
};

}  // namespace farsolve::numeric::low_rank
