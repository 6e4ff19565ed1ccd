#pragma once

#include "numeric/low_rank/fine/digits.hpp"
#include "numeric/low_rank/fine/sketch.hpp"
#include "numeric/low_rank/ordering/analysis.hpp"

namespace farsolve::numeric::low_rank {

// What a strip's compressor wants of each of the strip's rows. A *run* is a row's part of one tile, or of
// that tile's sketch. Tiles are named by their block columns.
struct Order {
  // Unless zero, the runs of sketches come first.
  Index samples = 0;
  // Then come those of these tiles, and last those that are wanted of one row alone.
  std::vector<Index> whole;
  // The rounding errors of a tile are to be well within tolerance·max(its norm, least_norm).
  double tolerance = 0;
  double least_norm = 0;
  // The tiles that are sketched, in ascending order. None stands for all, and for the diagonal tile whole.
  std::vector<Index> sketched = {};
  // As the release before asks: runs are in whole bytes, and a later sketch is not joined to the first.
  bool is_plain = false;
  // See bundle.hpp. Whoever makes the runs may do without.
  bool takes_bundles = false;

  bool is_first() const { return samples > 0 && sketched.empty(); }
  bool is_further() const { return !sketched.empty() && !is_plain; }  // see Sketcher
  bool sketches(Index tile) const { return is_first() || std::ranges::binary_search(sketched, tile); }
  bool operator==(const Order&) const = default;
};

// Writes the runs of one row, each with the digits that the order calls for. The sketches come first.
class RunWriter {
 public:
  // The arguments must outlive it.
  RunWriter(const Analysis& analysis, const Order& order, Index position, std::span<const Index> own_tiles,
            Index reals_per_entry);

  // Those of which it has the entries, in their turn.
  static std::vector<Index> tiles_for(const Order& order, Index strip, std::span<const Index> own_tiles);
  const std::vector<Index>& tiles() const { return tiles_; }

  // The norm by which any run of entries may err, unless its row is tied.
  static double least_error(const Order& order, Index height);
  // Of a run of so many samples, or of entries if that is 1. Likewise.
  static digits::Allowance allowance_for(const Order& order, double tolerance, Index samples, Index height);

  void write_sketch(std::span<const double> samples);
  void write_entries(Index tile, std::span<const double> numbers);
  // After what stands for the sketches, if those are in a bundle.
  Buffer result(std::span<const std::byte> of_bundle = {}) const;

 private:
  digits::Allowance allowance_for(double tolerance, Index samples) const;
  void write(std::span<const double> numbers, digits::Allowance allowance);

  const Order& order_;
  const Index strip_, height_;
  const std::optional<double> magnification_;
  const std::vector<Index> tiles_;
  Buffer packed_;
  std::byte* end_;
};

// Makes runs from rows of A, where those are stored. A row's bytes depend on nothing but the row and the
// order. Any number of threads may call it at once.
class RowPacker {
 public:
  // The analysis must outlive it.
  RowPacker(const Analysis& analysis, Index reals_per_entry);

  // An order, and what all of its rows share.
  struct Prepared {
    explicit Prepared(Order given);

    Order order;
    std::optional<Sketcher> sketcher;
  };

  // The runs of the row at this position: balanced and permuted, with its columns untied but not yet itself.
  template <Entry E>
  Buffer pack(const Prepared& prepared, Index position, std::span<const Index> own_tiles,
              std::span<const E> of_a) const;

 private:
  // Where in a row of A some entries lie, and their columns' factors.
  struct Places {
    std::vector<std::int32_t> columns;
    std::vector<float> factors;
  };

  template <Entry E>
  void pack_sketches(const Prepared& prepared, const E* row, double row_factor, RunWriter& writer) const;

  const Analysis& analysis_;
  const Untying column_mixing_;  // turns a row a into a·Qᴴ
  std::vector<double> mixing_factors_;
  bool has_extreme_columns_ = false;  // their factors are then 1
  Places by_position_;
  // For a few tiles at a time, entry after entry, so that each tile has its lanes of a vector.
  Places in_lanes_;
  std::vector<Index> lane_starts_{0};
};

}  // namespace farsolve::numeric::low_rank
