#pragma once

#include "numeric/last_digits.hpp"
#include "numeric/system/remote_system.hpp"

// What the verdict sees of the matrix's own numbers. It rides on the first pass, as a few more columns of X:
// one of ones, and unit vectors if the entries may be short. Nothing in it depends on the factors or a seed.
namespace farsolve::numeric {

// Columns of A as the user sent them, from the products R·A·X with unit vectors. Both steps are exact.
template <Entry E>
Matrix<E> unscaled_columns(const Scaling& scaling, View<const E> scaled);

template <Entry E>
class Look {
 public:
  // Takes the system's `multiply`. A certificate that serves it spares the look. Either way, the rounding
  // that every entry shows enters the system's entry errors, by the end of the first pass.
  explicit Look(RemoteSystem<E>& system);

  Products<E> multiply(View<const E> x, Summation summation);

  bool was_made() const { return sums_.signed_sum.cols > 0; }
  // Of all columns up to n = 724, and then of 2¹⁹ entries in evenly spread ones, but at least eight.
  const MatrixRounding& rounding() const { return rounding_; }
  // R·A·1 and R·|A|·1.
  const Products<E>& sums() const { return sums_; }

 private:
  void take(const Products<E>& products, Index first, Index count);
  void count_in(double shown);

  RemoteSystem<E>& system_;
  const Multiply<E> multiply_;
  bool is_wanted_;
  MatrixRounding rounding_;
  Products<E> sums_;
};

// So many, which are spread evenly over the matrix and over a node's unknowns.
std::vector<Index> spread_columns(Index n, Index count);

}  // namespace farsolve::numeric
