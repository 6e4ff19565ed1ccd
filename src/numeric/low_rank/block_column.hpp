#pragma once

#include <map>

#include "numeric/low_rank/bands.hpp"
#include "numeric/low_rank/compression/compression.hpp"

namespace farsolve::numeric::low_rank {

// Some of one step's multipliers, ready for use. Any number of columns may share them.
template <Scalar T>
struct Step {
  explicit Step(const Multipliers& multipliers);
  Step(const Band& band, std::optional<PanelDigest> digest);
  Bytes size() const;

  Pivots pivots;
  std::optional<PanelDigest> digest;  // of all, if these are the last
  std::vector<Tile<T>> tiles;
};

enum class ColumnWork { none, update, recompress, factor, finish };

// One block column of the matrix, on its way through the factorisation: it receives each earlier step, and
// does its next work until it is finished. The result depends on the tiles and the steps alone, not on when
// anything is called.
template <Scalar T>
class BlockColumn {
 public:
  // `tiles` has one for each block of rows. `origin` stands for the digest of the step before the first.
  BlockColumn(Bands bands, Index number, std::vector<Tile<T>> tiles, Accuracy accuracy, PanelDigest origin);

  // The steps that it has all of, and the digest of the last.
  Index whole_steps() const { return whole_steps_; }
  PanelDigest last_digest() const { return last_digest_; }
  // It has no use yet for later ones.
  Index next_step() const { return next_step_; }
  Bytes size() const;

  // The tiles that follow those that it has of that step. Steps become whole in turn.
  void receive(const Step<T>& more);

  // The most urgent, for which it has the multipliers. Each of these four may be called only in its turn.
  ColumnWork next_work(bool may_factor = true) const;
  void update();
  // Updates are put off, and then added to the tiles several steps at a time. This does a part of that.
  void recompress();
  // The next band. Without one, it has found that it needs more of the earlier steps.
  std::optional<Band> factor();
  Panel finish() const;

  // For callers that have whole steps, one after another: all the work for one, and for its own.
  void apply(const Step<T>& step);
  Panel factor_whole();

 private:
  // Of a tile: the step before which its next recompression comes, if it has got there.
  std::optional<Index> due_recompression(Index block) const;
  bool has_updates(Index block, Index end_step) const;
  std::optional<Index> tile_to_recompress() const;
  // Whether their current values can be had.
  bool are_current(Index first_block, Index end_block) const;
  bool can_update() const;
  bool can_factor() const;

  // The current values: of a block, in which displaced rows are zero, and of any rows.
  Tile<T> current_tile(Index block) const;
  Matrix<T> current_rows(std::span<const Index> positions) const;
  std::vector<Update<T>> updates_of(Index block, Index end_step) const;
  std::vector<Index> rows_in(Index block, const std::vector<Index>& positions) const;
  Tile<T> pivot_rows(const Pivots& pivots) const;
  Matrix<T> displaced_rows(const Pivots& pivots) const;
  Pivots tournament() const;
  bool choose_pivots();
  void divide(std::span<Tile<T>> lower);

  const Bands bands_;
  const Tiling& tiling_ = bands_.tiling();
  const Index number_;
  Accuracy accuracy_;
  Index next_step_ = 0, whole_steps_ = 0;
  PanelDigest last_digest_;
  std::vector<Tile<T>> tiles_;         // of U above next_step_; from there on, without the deferred steps
  std::vector<Index> first_deferred_;  // by block
  std::map<Index, Step<T>> deferred_;
  std::vector<Index> displaced_;
  Matrix<T> displaced_rows_;  // with every step applied

  Index end_of_rivals_ = bands_.end(number_, 0);  // the blocks before it are in the tournament
  Matrix<T> sketch_;                              // of the column as it was at first, unless those are all
  std::optional<SquareLu<T>> diagonal_;
  Pivots pivots_;
  std::vector<Band> made_;
};

}  // namespace farsolve::numeric::low_rank
