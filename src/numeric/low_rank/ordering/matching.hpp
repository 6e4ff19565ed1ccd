#pragma once

#include "numeric/low_rank/ordering/neighbours.hpp"

namespace farsolve::numeric::low_rank {

inline constexpr Index kUnmatched = -1;

// Pairs rows with columns in which they have large entries, and which so lie at the same place.
struct Matching {
  std::vector<Index> row_of;     // by column
  std::vector<Index> column_of;  // by row
  // Columns that find no row in which their entry is strong, though they have entries that are large in their
  // own scale. With them, all the columns that they compete with for those rows.
  std::vector<Index> crowded;
  Index without_strong_entry = 0;  // of those, so many are left over

  static Matching of(const Neighbours& neighbours);
};

// Powers of two by which to multiply rows and columns further.
struct Rescaling {
  std::vector<int> rows, columns;
  std::vector<Index> stuck = {};  // columns that are still crowded, and have no known entry elsewhere
};

// An equilibration leaves many scalings open. If an equation t₁ + t₂ = 0 sets the scales of two tractions,
// their other entries stay at 1e-11, and the matrix looks singular. Yet in any regular matrix, every column
// can have a row of its own in which it is the largest: Olschowka and Neumaier, Linear Algebra Appl. 240
// (1996). This raises columns until that nearly holds, by the Hungarian method on whole exponents.
// It knows only the entries that passes have shown. A pass in the scales that it proposes shows any that it
// has made too large, and with those it begins again.
class Rescaler {
 public:
  // In the scales that all rescalings start from.
  Rescaler(const Neighbours& neighbours, const Matching& matching);

  // Neighbours that were found after this rescaling. Returns how many rows have outgrown their scale.
  Index learn(const Neighbours& neighbours, const Rescaling& rescaling);
  // It gives up on the last `few` columns, which would only make it raise all others.
  Rescaling propose(Index few) const;

 private:
  struct Known {
    std::int32_t row, column, exponent;
  };

  std::vector<Known> known_;
  std::vector<int> top_;  // the exponent of each row's largest entry
  std::vector<Index> row_of_;
};

}  // namespace farsolve::numeric::low_rank
