#pragma once

#include <functional>

#include "numeric/low_rank/ordering/analysis.hpp"
#include "numeric/low_rank/ordering/neighbours.hpp"
#include "numeric/transposed_scaling.hpp"

namespace farsolve::numeric::low_rank {

// The matrix, wherever it lies.
struct Surveyor {
  // Each is one pass, in these scales.
  std::function<Neighbours(const Scaling&)> find_neighbours;
  std::function<ColumnSizes(const Scaling& of_rows)> measure_columns;
  // Runs arithmetic that may take a second, and makes no pass.
  std::function<void(std::function<void()>)> compute = [](const std::function<void()>& work) { work(); };
  // Of a coded matrix: the rows that its sender took for neighbours, with near sets one after another. Each
  // row is in one.
  std::vector<std::vector<Index>> strips = {};
};

// Chooses blocks of about `width` unknowns that lie close together, so that most tiles have low rank. The
// given order is kept if its blocks are nearly as compact. That takes one pass. If the equilibration by sums
// leaves many columns of the wrong scale, three to ten more find scales that take the place of both.
Analysis analyse(const Surveyor& surveyor, Scaling by_largest, const Equilibration& by_sums, Index width);
// In scales that must stay.
Analysis analyse(const Surveyor& surveyor, const TransposedScaling& scaling, Index width);
// Of a diagonal tile, which stays one block. Its balancing is also its scaling.
Analysis analyse_one_block(const Surveyor& surveyor, Scaling balancing, std::span<const Index> dense);

}  // namespace farsolve::numeric::low_rank
