#pragma once

#include "numeric/low_rank/fine/row_packer.hpp"

// Neighbouring rows have sketches of low rank, as their tiles have. A *bundle* is the sketches of some rows
// of one strip as a few terms for each tile, in about a quarter of the bytes (journal/4901). It stands in the
// first of those rows, where that would have its sketches' runs, and the others have only a mark there.
namespace farsolve::numeric::low_rank {

// With fewer rows, a bundle saves nothing.
inline constexpr Index kFewestBundled = 8;

// Its bytes depend on nothing but the rows' sketches and the order.
template <Entry E>
class BundleWriter {
 public:
  // The positions ascend, and none is tied.
  BundleWriter(const Tiling& tiling, const Order& order, std::span<const Index> positions);

  // Gives the samples of one row, which lie `stride` apart.
  void set(Index row, const E* samples, Index stride);
  // Once every row has been given those of the next tile.
  void end_tile();
  // What a row has in place of its sketches.
  std::span<const std::byte> bytes_of(Index row) const;

 private:
  double begin_terms();
  double take_term(Index term);
  void write(std::span<const double> numbers, double error);

  const Index rows_, samples_;
  const digits::Allowance allowance_;   // of one row
  const Matrix<double> sketch_, rest_;  // a column for every few rows
  const Matrix<E> left_, right_;
  std::vector<double> squares_;  // of the rest's rows
  std::vector<std::byte> bytes_;
  Bytes size_ = 0;
};

// Where the sketches of one round lie among a strip's rows, in runs or in bundles.
template <Entry E>
class SketchRuns {
 public:
  SketchRuns() = default;
  SketchRuns(const Order& order, Index tiles, Index height);

  // Of each row in turn. Returns the end of its sketches, whose bytes must outlive this. Throws Failure.
  const std::byte* take(Index row, const std::byte* at, const std::byte* end);
  // A column for each row. Any number of threads may call it at once.
  void read(Index tile, View<E> samples) const;

 private:
  struct Bundle {
    std::vector<Index> rows;
    std::vector<const std::byte*> tiles;  // by slot
  };

  const std::byte* take_bundle(Index row, Index count, const std::byte* at, const std::byte* end);

  Index samples_ = 0, sketched_ = 0;
  std::vector<Index> slots_;  // by tile
  std::vector<char> is_bundled_;
  std::vector<std::pair<Index, std::vector<const std::byte*>>> runs_;  // of the other rows, by slot
  std::vector<Bundle> bundles_;
};

}  // namespace farsolve::numeric::low_rank
