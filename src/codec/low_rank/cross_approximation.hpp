#pragma once

#include "codec/base/scratch.hpp"
#include "codec/kernels/kernels.hpp"
#include "codec/low_rank/factors.hpp"

namespace farsolve::codec {

// Factors, and what a sample of the entries says of them. Bits are for each number of the tile.
struct Approximation {
  Factors factors;   // of rank 0 if none were found
  double noise = 0;  // the log₂ of a usual error, before the scales
  bool has_zeros = false;
  double factor_bits = 0, residual_bits = 64;
  double cost = 64;  // those bits, and a price for the time that each term takes
};

// Adaptive cross approximation (Bebendorf, Numer. Math. 86, 2000), which stops where the cost is least.
// It reads only the rows and columns of its pivots, and the sample.
class CrossApproximator {
 public:
  explicit CrossApproximator(const Kernels& kernels) : kernels_(kernels) {}

  Approximation approximate(ConstTile tile);

 private:
  const Kernels& kernels_;
  Scratch<double> left_, right_;
};

}  // namespace farsolve::codec
