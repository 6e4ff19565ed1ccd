#pragma once

#include "codec/base/scratch.hpp"
#include "codec/kernels/kernels.hpp"
#include "codec/low_rank/factors.hpp"

namespace farsolve::codec {

// The product of the factors, a few rows at a time. Each number is one chain of fused multiply-adds, from the
// last term to the first, so no blocking or instruction set changes a bit. A complex term u·v is two real
// ones: Re u · v, and after it Im u · (i·v).
class Prediction {
 public:
  explicit Prediction(const Kernels& kernels) : kernels_(kernels) {}

  // The factors must stay as they are meanwhile.
  void start(const Factors& factors);
  // Padded to whole runs with zeros. Ask for every row, in order.
  const double* row(Index i);

 private:
  const Kernels& kernels_;
  const Factors* factors_ = nullptr;
  Index depth_ = 0, padded_ = 0;
  Scratch<double> u_, v_, scales_, panel_;
};

}  // namespace farsolve::codec
