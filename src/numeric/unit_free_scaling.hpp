#pragma once

#include <functional>

#include "numeric/transposed_scaling.hpp"

// Scales that do not depend on the units of the equations or the unknowns. One sweep by maxima does: a few
// sparse rows, such as constraints, can hold whole columns down, and make a regular matrix look singular.
namespace farsolve::numeric {

// A binary logarithm in units of 2⁻¹⁶. Sums of integers are the same in any order, so every coordinator finds
// the very same scales, however the rows are shared out.
using Logarithm = std::int64_t;

// What one pass learns of the columns of A·C, with each row in a scale of its own.
class ColumnTally {
 public:
  // Over the entries that are not zero.
  struct Column {
    std::int64_t count = 0;
    Logarithm excess = 0;      // the sum of each over its row's geometric mean
    std::int64_t shares = 0;   // the sum of each over its row's sum, in units of 2⁻³⁶
    std::int64_t norm = 0;     // the sum once each row's largest is in [1, 2), likewise
    std::int64_t top = -9999;  // the exponent of the largest, after that
    // Over those of them that lie in sparse rows.
    std::int32_t sparse_count = 0;
    std::int32_t faintest = 0;                              // the exponent of the least, as for `top`
    std::int32_t least_unit = 9999, greatest_unit = -9999;  // the exponents of those rows' largest
  };

  explicit ColumnTally(Index n) : columns_(n) {}
  // Throws Failure unless C, given as `scales`, could be of this matrix.
  template <Entry E>
  void add(std::span<const Logarithm> scales, RowBlock<E> block);
  void add(const ColumnTally& other);
  const Column& operator[](Index j) const { return columns_[j]; }

  Buffer encode() const;
  // Throws Failure if the bytes are not of n columns.
  static ColumnTally decode(Index n, const Buffer& bytes);

 private:
  std::vector<Column> columns_;
};

// Over all rows of a matrix that has no flaw.
struct ScalingPasses {
  Index n;
  std::function<ColumnTally(std::span<const Logarithm> scales)> tally;
  std::function<std::vector<RowSize>(const Scaling& of_columns)> measure_rows;
  std::function<Scaling()> scaling_of_transpose;  // TransposedScaling's

  // `a` must outlive it.
  template <Entry E>
  static ScalingPasses of(RowBlock<E> a);
};

struct UnitFreeScaling {
  // The equations' Scaling, which is `of_transpose` or else `of_stored`, has their stated_row_exponents.
  TransposedScaling scales;
  // From the ordinary ones, by enough to change a verdict, and units are a likelier cause of that than noise.
  bool differs;
};

// Some fifteen passes for a full matrix, and under eighty for any. If the system is that of Aᵀ,
// `of_transpose` is its ordinary Scaling; otherwise it is null.
UnitFreeScaling unit_free_scaling(const ScalingPasses& passes, const Scaling* of_transpose);

}  // namespace farsolve::numeric
