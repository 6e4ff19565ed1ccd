#pragma once

#include "numeric/scaling.hpp"

namespace farsolve::numeric {

// A patch of S stays in the cache, and a sum over its rows is short enough to need no compensation.
inline constexpr Index kPatchRows = 64, kPatchCols = 256;

// patch ← the adjoint of S(first_row…, first_col…), where `block` begins at that row, and at column `origin`.
template <Entry E>
void fill_patch(const Scaling& scaling, Index first_row, Index first_col, RowBlock<E> block, View<E> patch,
                Index origin = 0);

}  // namespace farsolve::numeric
