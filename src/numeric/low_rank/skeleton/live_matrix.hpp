#pragma once

#include <map>

#include "numeric/low_rank/skeleton/sketch.hpp"
#include "numeric/low_rank/skeleton/task.hpp"

namespace farsolve::numeric::low_rank::skeleton {

// A group's rows and columns of the matrix as it stands when the group's turn comes.
//
// It knows nothing of what groups that are not neighbours have eliminated, and need not: the rows that span
// all of such a group's columns span its skeleton's too.
template <Scalar T>
class LiveMatrix {
 public:
  // All must outlive it.
  LiveMatrix(const Level& level, const Surroundings<T>& surroundings, std::span<const Piece> pieces);

  const Matrix<T>& diagonal() const { return diagonal_; }
  // The neighbours' live unknowns to which the group is coupled least smoothly.
  std::vector<Part> choose_halo(Index count) const;
  // A sketch of [A_gf, A_fgᵀ], where f is all that lies outside the group and the halo.
  Matrix<T> far_field(std::span<const Part> halo, Random& random) const;
  // A_gh and A_hgᵀ, where h is a part of the halo.
  Tile<T> in_row(const Part& part) const { return sum_of<T>(in_row_, diagonal_.rows, part); }
  Tile<T> in_column(const Part& part) const { return sum_of<T>(in_column_, diagonal_.rows, part); }

 private:
  // By neighbour, for each of its unknowns. One that has been eliminated weighs nothing.
  using Weights = std::map<Index, std::vector<float>>;

  const Surroundings<T>& surroundings_;
  Matrix<T> diagonal_;
  std::vector<Term<T>> in_row_, in_column_;
  Weights weights_;
};

}  // namespace farsolve::numeric::low_rank::skeleton
