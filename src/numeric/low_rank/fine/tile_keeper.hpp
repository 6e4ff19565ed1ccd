#pragma once

#include "numeric/low_rank/compression/packing.hpp"
#include "numeric/low_rank/fine/cross_approximation.hpp"
#include "numeric/low_rank/fine/fine_tile.hpp"

namespace farsolve::numeric::low_rank {

// Of a rough tile's allowed error, for the terms that it is made from.
inline constexpr double kTermsShare = 0.4;

// A *strip* is one block of rows of the tiled matrix. It has a tile for each block column.
struct Strip {
  std::vector<PackedTiles> rough;  // for the factors
  std::vector<FineTile> fine;      // none, if none were asked for or the entries have too few digits
  double fine_tolerance = 0;
};

// Makes the rough and the fine form of each tile of a strip, wherever its entries came from. The diagonal
// tile comes first. Then any number of threads may keep other tiles at once.
template <Entry E>
class TileKeeper {
 public:
  TileKeeper(Index blocks, Accuracy accuracy);

  const Accuracy& rough() const { return rough_; }
  const Accuracy& fine() const { return fine_; }
  // Of the terms that a rough tile is made from, and of all terms.
  double rough_error(double norm) const;
  double allowed_error(double norm) const;
  // With more terms, a tile is better kept dense.
  CrossGoal goal(Index height, Index width) const;
  // Of the fine copy. With too few, it gives up the copy.
  void give_up_a_digit();
  bool has_digits_to_spare() const;

  bool has(Index column) const { return tiles_[column].rough.has_value(); }
  // These two are given the tile's transpose.
  void keep_diagonal(Index column, View<const E> rows);
  void keep_whole(Index column, View<const E> rows, bool may_have_low_rank = true);
  // The tile is X·Yᵀ. Its rough form is cut from the first terms.
  void keep_terms(Index column, View<const E> x, View<const E> y, double norm, Index rough_terms);

  Strip result() &&;

 private:
  struct Forms {
    std::optional<PackedTiles> rough;
    std::optional<FineTile> fine;
  };

  template <Scalar T>
  void keep_rough(Index column, const Tile<T>& tile);

  Accuracy rough_, fine_;
  std::vector<Forms> tiles_;
};

}  // namespace farsolve::numeric::low_rank
