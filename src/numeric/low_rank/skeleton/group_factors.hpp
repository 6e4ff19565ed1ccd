#pragma once

#include "numeric/low_rank/compression/packing.hpp"
#include "numeric/low_rank/skeleton/level.hpp"

namespace farsolve::numeric::low_rank::skeleton {

// One group's step of the factors. Its unknowns are the skeleton s and the redundant ones r. The *near*
// unknowns n are s and the *halo*, which lies in the neighbours. X is the matrix once Tᵀ times the rows s has
// been subtracted from the rows r, and the columns s times T from the columns r.
//
// A solve is, in each level, where every group holds its own rows y of the right-hand sides:
//   1. add to y what forward() of each earlier neighbour gave, by ascending group, and call forward();
//   2. likewise add what the later neighbours gave, and pass Merger::ascend() to the next matrix;
//   3. when that is solved, Merger::descend();
//   4. backward(), with the earlier neighbours' rows after their 3, and the later neighbours' after their 4.
class GroupFactors {
 public:
  // Throws Failure unless the bytes are the factors of one of the level's groups.
  GroupFactors(const Level& level, Buffer bytes);

  template <Scalar T>
  struct Blocks {
    Matrix<T> interpolation;     // T
    Matrix<T> inverse;           // X_rr⁻¹
    std::vector<Tile<T>> lower;  // X_nr·X_rr⁻¹: for the skeleton, and then for each part of the halo
    std::vector<Tile<T>> upper;  // X_rn, likewise
  };
  template <Scalar T>
  static GroupFactors pack(const Level& level, const Survivors& survivors, std::span<const Part> halo,
                           const Blocks<T>& blocks);

  Index group() const { return survivors_.group; }
  const Survivors& survivors() const { return survivors_; }
  // By ascending group. A neighbour that has no part in it is left out.
  const std::vector<Part>& halo() const { return halo_; }
  const Buffer& bytes() const { return bytes_; }
  const PackedTiles& inverse() const { return inverse_; }
  Index entries() const { return tiles_.entries() + inverse_.entries(); }

  // Returns what must be added to the rows of each part of the halo.
  template <Scalar T>
  std::vector<Matrix<T>> forward(Op op, View<T> y) const;
  // Given the rows of each part of the halo.
  template <Scalar T>
  void backward(Op op, View<T> y, std::span<const Matrix<T>> of_halo) const;

 private:
  Buffer bytes_;
  PackedTiles tiles_, inverse_;
  Survivors survivors_;
  std::vector<Index> redundant_;
  std::vector<Part> halo_;
};

}  // namespace farsolve::numeric::low_rank::skeleton
