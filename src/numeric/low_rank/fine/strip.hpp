#pragma once

#include "numeric/low_rank/fine/bundle.hpp"
#include "numeric/low_rank/fine/interpolation.hpp"
#include "numeric/low_rank/fine/tile_keeper.hpp"

namespace farsolve::numeric::low_rank {

// The tolerances of a fine copy with which refinement usually needs three exact passes, and two.
inline constexpr double kSixDigits = 3e-7, kNineDigits = 1e-9;
// The width of a sketch that makes the bytes of both rounds least: nine in ten tiles then need no more. A
// complex matrix usually has waves, and so higher ranks. In bundles, spare samples cost few bytes, and save
// most strips the round of further ones (journal/4901).
inline constexpr Index samples_for(double fine_tolerance, bool is_complex = false, bool in_bundles = false) {
  return (fine_tolerance == 0                 ? 40
          : fine_tolerance < kNineDigits / 10 ? 144
          : fine_tolerance < kSixDigits       ? 96
                                              : 56) +
         (is_complex || (in_bundles && fine_tolerance >= kSixDigits) ? 32 : 0);
}
// A row's error in a product with the fine copy, to which all of its tiles add.
inline constexpr double kErrorPerTolerance = 10;

// The norm by which any run of entries may err, in any round, unless its row is tied.
double least_error_of_runs(const Tiling& tiling, const Accuracy& accuracy);

// Compresses a strip, in *rounds*. In each it says what it wants of the strip's rows, is given that, and
// works on every tile. The first round brings the tiles' sketches, which show a skeleton of rows that spans
// each. If that was too narrow for enough tiles, another brings further samples of those. The last brings the
// skeletons' rows, and all rows of a tile whose rank is still too high. Without samples there is only that
// one, with all of every tile. The result depends on nothing but the entries and the arguments.
template <Entry E>
class StripCompressor {
 public:
  // The analysis must outlive it.
  StripCompressor(const Analysis& analysis, Index strip, Accuracy accuracy);

  bool done() const { return round_ == Round::none; }
  const Order& order() const { return order_; }
  // The tiles that are wanted of this row alone, which is counted from the strip's first.
  std::span<const Index> own_tiles(Index row) const { return own_tiles_[row]; }
  bool wants(Index row) const {
    return order_.samples > 0 || !order_.whole.empty() || !own_tiles_[row].empty();
  }
  // About what this round fetches, what it takes of memory, and what any round usually takes at most.
  Bytes fetched_bytes() const;
  Bytes memory() const;
  Bytes most_memory() const { return round_ == Round::sketches ? 2 * memory() : memory(); }
  // Of the rough tiles, if even the wider sketches have been seen.
  std::optional<Index> foreseen_entries() const { return foreseen_entries_; }

  // Given each row as RowPacker made it. Throws Failure if they are not what was wanted.
  void begin_round(std::vector<Buffer> rows);
  // Once for each tile. Any number of threads may call it at once.
  void work(Index column);
  void end_round();
  // In place of a round of further samples that cannot be had. Their tiles then come whole.
  void forgo_further_samples();

  bool used_skeletons() const { return std::ranges::any_of(tiles_, &TileState::from_skeleton); }
  Strip result() &&;

 private:
  enum class Round { sketches, rows, none };

  struct TileState {
    Interpolation<E> interpolation;
    bool from_skeleton = false;
    Index foreseen_rank = 0;
    std::vector<const std::byte*> runs;  // by row, in this round
  };

  bool want_wider_sketches();
  void want_rows();
  void choose_digits();
  void read_sketch(Index column);
  Matrix<E> read_rows(Index column) const;
  Matrix<E> read_skeleton(Index column) const;

  const Tiling& tiling_;
  const Untying& untying_;
  const Index strip_, first_, height_;
  TileKeeper<E> keeper_;
  Round round_;
  Order order_;
  std::vector<std::vector<Index>> own_tiles_;  // by row
  std::vector<Buffer> rows_, first_rows_;
  SketchRuns<E> sketches_, first_sketches_;  // in those
  Index first_samples_ = 0;                  // if sketches are widened
  bool has_widened_many_ = false;
  std::vector<TileState> tiles_;
  std::optional<Index> foreseen_entries_;
};

}  // namespace farsolve::numeric::low_rank
