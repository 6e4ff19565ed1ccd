#pragma once

#include <cstdint>

#include "numeric/scaling.hpp"

namespace farsolve::numeric::low_rank {

// In a boundary-element matrix, the large entries of a row belong to the unknowns that lie near its own.
// They are all that the analysis looks at.
inline constexpr Index kNeighbours = 20;

// The largest entries of every row of a scaled matrix, the largest first, with all their digits. Copies share
// them.
class Neighbours {
 public:
  // A row's record: its entries, with zeros for those that it lacks, and then their columns.
  static Bytes record_size(Index reals_per_entry) { return kNeighbours * (reals_per_entry * 8 + 4); }

  // All rows are empty at first.
  Neighbours(Index n, Index reals_per_entry);
  // Throws Failure unless these are records of rows of the matrix.
  void set(Index first_row, std::span<const std::byte> records);
  // Keeps the row's largest.
  void offer(Index row, Index column, Complex value);

  Index n() const { return std::ssize(counts_); }
  Index reals_per_entry() const { return reals_; }
  std::span<const std::int32_t> columns(Index row) const { return {columns_.column(row), counts_[row]}; }
  Complex value(Index row, Index k) const {
    const double* const number = &numbers_(k * reals_, row);
    return {number[0], reals_ == 2 ? number[1] : 0};
  }
  // Within a factor √2 of the modulus.
  double size(Index row, Index k) const {
    return std::abs(value(row, k).real()) + std::abs(value(row, k).imag());
  }

 private:
  void put(Index row, Index k, Index column, Complex value);

  Index reals_;
  std::vector<std::uint8_t> counts_;
  Matrix<std::int32_t> columns_;  // a column for each row. They are not cleared, since fresh memory is dear.
  Matrix<double> numbers_;
};

// Those of constraints' multipliers, say. They would be every row's neighbours, although they have no place.
// Given the 1-norms of the scaled columns.
std::vector<Index> dense_columns(const std::vector<double>& norms);

// Finds the largest entries of rows. The result does not depend on the CPU.
class NeighbourSearch {
 public:
  // It must outlive this.
  explicit NeighbourSearch(const Scaling& scaling);

  // Writes a record for each row of the block.
  template <Entry E>
  void find(Index first_row, RowBlock<E> block, std::span<std::byte> records) const;
  // The same for rows that come in tiles, in any order: the records, which are zeros at first, take in the
  // tile's entries. Its columns have these numbers, which go into the records and break ties, and they begin
  // at `first_col` in the scaling.
  template <Entry E>
  void extend(Index first_row, Index first_col, std::span<const Index> numbers, RowBlock<E> tile,
              std::span<std::byte> records) const;
  // Whether scaled entries within these bounds, one for each row, could enter the records.
  template <Entry E>
  static bool may_change(std::span<const std::byte> records, std::span<const double> bounds);

 private:
  const Scaling& scaling_;
  std::vector<double> factors_;  // of the columns; all 1 if any is extreme
  bool has_extreme_columns_;
};

}  // namespace farsolve::numeric::low_rank
