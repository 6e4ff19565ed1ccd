#pragma once

#include "codec/low_rank/cross_approximation.hpp"
#include "codec/low_rank/prediction.hpp"
#include "codec/low_rank/products.hpp"

namespace farsolve::codec {

// A cross approximation is exact in its pivots' rows and columns, so it spreads their noise over the whole
// tile. One sweep of alternating least squares takes that out again. With R = T − U·V:
//
//   U += R·Vᴴ·(V·Vᴴ)⁻¹,  and then with the new R,  V += (Uᴴ·U)⁻¹·Uᴴ·R
//
// Before that the vectors are made orthogonal. Each is then shorter, and its partner can be coarser.
class Polisher {
 public:
  explicit Polisher(const Kernels& kernels) : kernels_(kernels), prediction_(kernels), products_(kernels) {}

  // It also lowers the noise.
  void polish(ConstTile tile, Approximation& approximation);

 private:
  Tile basis_of(Index rank, Index parts, const std::vector<double>& vectors);
  void orthogonalise(Index rank, Index parts, std::vector<double>& own, std::vector<double>& partners);
  Tile residual_of(ConstTile tile, const Approximation& approximation);
  void refit(Tile residual, Index every, const std::vector<double>& fixed, double unit,
             std::vector<double>& corrected);

  const Kernels& kernels_;
  Prediction prediction_;
  Products products_;
  Scratch<double> residual_, transposed_, basis_, gram_, weights_;
};

}  // namespace farsolve::codec
