#pragma once

#include <algorithm>
#include <vector>

#include "codec/low_rank/scales.hpp"

namespace farsolve::codec {

// With these bounds and that of the scales, no product overflows or is subnormal.
inline constexpr int kFinestStep = -250, kCoarsestStep = 150;

// See Factors::log_error.
inline constexpr std::int8_t kUnknownError = 127;

// The prediction of a tile, real or complex as the tile is, with no conjugate:
//
//   T[i][j] ≈ 2^(scales.rows[i] + scales.cols[j]) · Σ u(l)[i] · v(l)[j]      for l < rank
//
// The terms come roughly in falling order, so the first few are a rough copy of the tile.
struct Factors {
  Shape shape;
  Index rank = 0;
  Scales scales;
  std::vector<double> left, right;  // the vectors u and v, one after another
  // No number is further from its prediction than 2^(log_error + its row's scale + its column's). Only
  // Decoder::check() finds out whether that is true.
  std::int8_t log_error = kUnknownError;

  Index u_numbers() const { return shape.rows * shape.parts; }
  Index v_numbers() const { return shape.row_numbers(); }
  double* u(Index l) { return left.data() + l * u_numbers(); }
  double* v(Index l) { return right.data() + l * v_numbers(); }
  const double* u(Index l) const { return left.data() + l * u_numbers(); }
  const double* v(Index l) const { return right.data() + l * v_numbers(); }
};

// This bounds the decoder's time for an entry, and keeps the factors no larger than the tile.
inline Index highest_rank(Shape shape) { return std::min<Index>(std::min(shape.rows, shape.cols) / 2, 320); }

}  // namespace farsolve::codec
