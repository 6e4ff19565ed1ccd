#pragma once

#include "numeric/low_rank/ordering/matching.hpp"
#include "numeric/low_rank/ordering/untying.hpp"

namespace farsolve::numeric::low_rank {

// A Tie before there are positions. Rows are named by the columns that they are matched with.
struct LooseTie {
  std::vector<Index> members;
  std::vector<Complex> weights;
  bool of_columns = false;
};

// Small sets of nearly dependent columns, and then of rows. No unknown is in two. Plain arithmetic gives the
// weights the same bits on every CPU.
std::vector<LooseTie> find_ties(const Neighbours& neighbours, const Matching& matching);

}  // namespace farsolve::numeric::low_rank
