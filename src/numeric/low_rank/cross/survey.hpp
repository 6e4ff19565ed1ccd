#pragma once

#include "numeric/low_rank/cross/places.hpp"
#include "numeric/low_rank/cross/tiled_entries.hpp"

// The analysis of a computed matrix, with no pass over it. The points give the blocks. Each block is then
// analysed by itself, from its diagonal tile and a sample of other columns.
namespace farsolve::numeric::low_rank {

struct BlockSurvey {
  std::vector<Index> unknowns;
  // The largest entries of a row may all lie far away: on a support, the near ones are 1e-11 in SI units.
  std::vector<Index> samples;
  std::vector<float> weights;  // the number of columns that each stands for
};

// None, if the points are of no use.
std::vector<BlockSurvey> plan_surveys(std::span<const Point> points, Index width);

// The analysis of the diagonal tile, as one block, in a matrix of order n. Nothing if it sees no entry of
// some row or column, or only extreme ones.
template <Entry E>
std::optional<Analysis> analyse_block(const Fill& fill, Index n, const BlockSurvey& survey);

// Of the whole matrix. Its scales are estimates, and its norms lower bounds.
Analysis join_blocks(std::span<const BlockSurvey> surveys, std::span<const Analysis> blocks);

// A closer bound on ‖S‖₁, from a few whole columns.
template <Entry E>
double estimate_norm1(const Fill& fill, const Scaling& scaling);

}  // namespace farsolve::numeric::low_rank
