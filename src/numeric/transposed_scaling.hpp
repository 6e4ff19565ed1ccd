#pragma once

#include "numeric/scaling.hpp"

// The Scaling that Aᵀ would have if it were stored as it stands, from two passes over A's rows. It is not A's
// with rows and columns exchanged, since it matters which are scaled first.
namespace farsolve::numeric {

// What the first pass learns of A's columns, which are the equations.
class ColumnSizes {
 public:
  explicit ColumnSizes(Index n) : largest_(n), sums_(n) {}
  // Each row is first multiplied by 2^exponent, if there are exponents. The block may be a tile.
  template <Entry E>
  void add(RowBlock<E> block, std::span<const int> exponents = {}, Index first_col = 0);
  void add(const ColumnSizes& other);

  // Of A: it leaves the rows alone, and brings each column's largest entry into [1, 2).
  Scaling scaling() const;
  Wide largest_sum() const { return std::ranges::max(sums_); }
  // The same, once the columns are scaled.
  double scaled_norm1() const;

  // So many bytes for each column in turn.
  static constexpr Bytes kEncodedBytes = 2 * sizeof(double);
  Buffer encode() const;
  // Throws Failure if the bytes are not of n finite columns.
  static ColumnSizes decode(Index n, const Buffer& bytes);

 private:
  std::vector<Wide> largest_;  // counting a complex entry as the larger of its parts
  std::vector<Wide> sums_;     // of the moduli
};

// What the second pass learns of a row of A, once the columns are scaled.
struct RowSize {
  Index exponent;  // brings its largest entry into [1, 2)
  double sum;      // of its moduli, after that

  // Throws Failure unless it is of a finite row that is not all zeros.
  void check() const;
  // Of the same row, in other columns. Either may be all zeros.
  void add(const RowSize& other);
  int exponent_by_sum() const { return int(exponent) - std::ilogb(sum); }
};

template <Entry E>
void measure_rows(const Scaling& of_columns, RowBlock<E> block, std::span<RowSize> sizes);

struct TransposedScaling {
  // Throws Failure unless these are of a finite matrix with no row of zeros.
  TransposedScaling(const ColumnSizes& columns, std::span<const RowSize> rows);
  TransposedScaling(Scaling transpose, Scaling stored, Scaling by_sums)
      : of_transpose(std::move(transpose)), of_stored(std::move(stored)), balancing(std::move(by_sums)) {}
  template <Entry E>
  static TransposedScaling of(RowBlock<E> a);

  Scaling of_transpose;  // T = R·Aᵀ·C
  Scaling of_stored;     // Tᵀ = C·A·R. It has no norms.
  Scaling balancing;     // the same, but A's rows are scaled as by RowNorm::sum
};

}  // namespace farsolve::numeric
