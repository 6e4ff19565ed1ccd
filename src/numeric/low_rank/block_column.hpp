#pragma once

#include <memory>

#include "numeric/low_rank/compression/compression.hpp"
#include "numeric/low_rank/panel.hpp"

namespace farsolve::numeric::low_rank {

// One step's multipliers, ready for use. Any number of columns may share them.
template <Scalar T>
struct Step {
  explicit Step(const Multipliers& multipliers);
  Bytes size() const;

  const Tile<T>& of_displaced() const { return tiles[0]; }
  const Tile<T>& of_block(Index i) const { return tiles[i - pivots.step]; }

  Pivots pivots;
  PanelDigest digest;
  std::vector<Tile<T>> tiles;
};

// One block column of the matrix, on its way through the factorisation: apply() each earlier step in turn,
// and then factor() it. The result depends on the tiles and the steps alone, not on when anything is called.
template <Scalar T>
class BlockColumn {
 public:
  // `tiles` has one for each block of rows. `origin` stands for the digest of the step before the first.
  BlockColumn(std::shared_ptr<const Tiling> tiling, Index number, std::vector<Tile<T>> tiles,
              Accuracy accuracy, PanelDigest origin);

  Index next_step() const { return next_step_; }
  PanelDigest last_digest() const { return last_digest_; }
  Bytes size() const;

  // Updates are put off, and then added to the tiles several steps at a time. While that is due, only
  // recompress() may be called. It does a part of the work, so that something more urgent need not wait long.
  bool must_recompress() const { return next_tile_ < tiling_->blocks(); }
  void recompress();

  void apply(std::shared_ptr<const Step<T>> step);
  // Once all earlier steps are applied. The multipliers come first, since other columns wait for them.
  Multipliers factor();
  Panel finish(Multipliers multipliers) const;

 private:
  // The current values: of a block, in which displaced rows are zero, and of any rows.
  Tile<T> current_tile(Index block) const;
  Matrix<T> current_rows(std::span<const Index> positions) const;
  std::vector<Update<T>> updates_of(Index block) const;
  std::vector<Index> displaced_in(Index block) const;
  Tile<T> pivot_rows(const Pivots& pivots) const;
  Matrix<T> displaced_rows(const Pivots& pivots) const;
  Pivots tournament() const;

  std::shared_ptr<const Tiling> tiling_;
  Index number_;
  Accuracy accuracy_;
  Index next_step_ = 0;
  PanelDigest last_digest_;
  std::vector<Tile<T>> tiles_;  // of U above next_step_; from there on, without the deferred steps
  std::vector<std::shared_ptr<const Step<T>>> deferred_;
  Index next_tile_;  // to be recompressed
  std::vector<Index> displaced_;
  Matrix<T> displaced_rows_;  // with every step applied
  std::optional<SquareLu<T>> diagonal_;
};

}  // namespace farsolve::numeric::low_rank
