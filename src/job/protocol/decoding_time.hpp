#pragma once

#include "matrix/sources/shape.hpp"

namespace farsolve::job {

// Roughly what one core takes to decode so many rows: nothing, unless the matrix is coded.
inline Seconds time_to_decode(const matrix::Shape& shape, Index rows) {
  constexpr double kBytesPerSecond = 1.5e9;
  return Seconds(shape.is_coded() ? double(rows * shape.row_size()) / kBytesPerSecond : 0);
}

}  // namespace farsolve::job
