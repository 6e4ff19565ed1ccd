#pragma once

#include <array>
#include <vector>

#include "numeric/entry.hpp"

namespace farsolve::numeric::low_rank {

// The last columns of every sketch. They choose nothing, so they tell the truth about what the others miss.
inline constexpr Index kProbes = 4;
inline constexpr Index kNarrowestSketch = 8 + kProbes, kWidestSketch = 1024;

// Zero stands for no sketch.
inline bool is_sketch_width(Index samples) {
  return samples == 0 || (kNarrowestSketch <= samples && samples <= kWidestSketch && samples % kProbes == 0);
}

// Y = A·Ω, for a real Ω that is the same on every machine. Each of its columns has the mean square 1, so each
// of Y's has about A's norm. The probes are dense. The others are four bands, in each of which a row of Ω has
// one entry, so their number costs nothing: the SparseStack of Kane and Nelson, "Sparser
// Johnson-Lindenstrauss transforms", J. ACM 61 (2014).
class Sketcher {
 public:
  static constexpr Index kLanes = 8, kBands = 4;

  // `samples` is a multiple of kBands, and includes the probes. A *further* sketch has the same probes, and
  // bands that are independent of a first one's, so the two may be joined.
  explicit Sketcher(Index samples, bool is_further = false);

  Index samples() const { return samples_; }

  // Sums for kLanes real rows at once, which may belong to different tiles.
  Matrix<double> begin() const { return Matrix<double>::zeros(kLanes, 2 * (samples_ - kProbes) + kProbes); }
  // Adds their columns from `first` on.
  void add(View<const double> columns, Index first, View<double> sums) const;
  // Writes the first y.rows lanes' samples, and leaves the sums as they began.
  void finish(View<double> sums, View<double> y) const;

  // A column of some lanes, and where it lies in its tile.
  struct Place {
    std::int32_t column, in_tile;
  };
  // Y += (those columns)·Ω. Y has kLanes rows with no gaps, so a tile's columns may come in any pieces.
  void add_scattered(View<const double> columns, std::span<const Place> places, double* y) const;

  // A's rows must be stored in whole lanes: see padded().
  template <Entry E>
  Matrix<E> of(View<const E> a) const;
  // A matrix whose first `rows` rows may be sketched. The others are zero.
  template <Entry E>
  static Matrix<E> padded(Index rows, Index cols);

 private:
  const Index samples_;
  std::vector<std::array<std::uint16_t, kBands>> slots_;  // by row of Ω: twice the column, and 1 for a minus
};

}  // namespace farsolve::numeric::low_rank
