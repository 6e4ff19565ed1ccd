#pragma once

#include "matrix/rows.hpp"

namespace farsolve::matrix {

// What such a scan shows of the parts, with a column for each row, and the entries in the order of the tiles.
// Waits in a fiber, and throws Failure.
template <numeric::Entry E>
numeric::Matrix<E> read_sample(const Rows& rows, const TileScan& scan);

}  // namespace farsolve::matrix
