#include "numeric/refinement/bordering.hpp"

#include <gtest/gtest.h>

#include "numeric/refinement/refinement.hpp"
#include "numeric/verdict/local_system.hpp"

namespace farsolve::numeric {
namespace {

template <Entry E>
class BorderingTest : public testing::Test {};
using Entries = testing::Types<double, Complex>;
TYPED_TEST_SUITE(BorderingTest, Entries);

// Refinement would hide a correction that is only nearly right, so the old factors are exact here.
TYPED_TEST(BorderingTest, SolvesAndMultipliesAsThePatchedMatrixDoesInItsOwnScales) {
  using E = TypeParam;
  constexpr Index kOld = 30, kNew = 33;
  const std::vector<Index> rows{2, 11, 30, 31, 32}, cols{11, 12, 20, 30, 31, 32};
  Vector<E> a = random_vector<E>(kNew * kNew, 1), old_a = random_vector<E>(kOld * kOld, 2);
  const Matrix<E> of_rows(kNew, std::ssize(rows)), of_cols(std::ssize(cols), kNew);
  for (Index i = 0; i < kNew; ++i) {
    a[i * kNew + 12] *= 100;
    for (Index j = 0; j < kNew; ++j) {
      const Index row = std::ranges::find(rows, i) - rows.begin(),
                  col = std::ranges::find(cols, j) - cols.begin();
      if (row < of_rows.cols) of_rows(j, row) = a[i * kNew + j];
      if (col < of_cols.rows) of_cols(col, i) = a[i * kNew + j];
      if (row == of_rows.cols && col == of_cols.rows) old_a[i * kOld + j] = a[i * kNew + j];
    }
  }
  const RowBlock<E> block{a.data(), kNew, kNew}, old_block{old_a.data(), kOld, kOld};
  const Matrix<E> s = scaled_matrix<E>(scaling_of(block), block);
  const Matrix<E> old_s = scaled_matrix<E>(scaling_of(old_block), old_block);
  RemoteSystem<E> old{.scaling = scaling_of(old_block), .factor_roundoff = kEpsilon};
  old.solve = [lu = SquareLu<E>(old_s)](Op op, View<const E> b) {
    const auto x = Matrix<E>::copy_of(b);
    return lu.solve(op, x), x;
  };
  const auto multiply = [&](Op op, View<const E> y) {
    const auto product = Matrix<E>::zeros(y.rows, y.cols);
    subtract_product<E>(product, op, old_s, y);
    for (E& entry : std::span(product.data, y.rows * y.cols)) entry = -entry;
    return std::optional(product);
  };
  old.fine = {multiply, kEpsilon};

  Bordering<E> bordering(old, kNew, rows, cols);
  bordering.solve_for_rows();
  const RemoteSystem<E> system = bordering.finish(scaling_of(block), of_rows.buffer(), of_cols.buffer());
  EXPECT_TRUE(system.rough);
  const Vector<E> loads = random_vector<E>(2 * kNew, 3);
  const View<const E> b{loads.data(), kNew, 2, kNew};
  for (const Op op : {Op::plain, Op::adjoint}) {
    const Matrix<E> x = system.solve(op, b), image = *system.fine->multiply(op, x);
    const auto residual = Matrix<E>::copy_of(b);
    subtract_product<E>(residual, op, s, x);
    subtract_product<E>(image, op, s, x);
    EXPECT_LT(max_abs<E>(residual), 1e-12 * max_abs<E>(x));
    EXPECT_LT(max_abs<E>(image), 1e-12 * max_abs<E>(x));
  }
}

}  // namespace
}  // namespace farsolve::numeric
