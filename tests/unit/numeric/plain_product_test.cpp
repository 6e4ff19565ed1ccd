#include "numeric/system/plain_product.hpp"

#include <gtest/gtest.h>

#include "core/error.hpp"
#include "numeric/system/adjoint_products.hpp"
#include "numeric/system/doubled_products.hpp"
#include "tests/unit/numeric/problem.hpp"

namespace farsolve::numeric {
namespace {

// Of the identity, with an error in one sum.
Result<Matrix<double>> product_with_error(View<const double> x, Index column, double error) {
  const auto multiply = [&](View<const double> y) {
    const Products<double> sums{Matrix<double>::copy_of(y), Matrix<double>::copy_of(y)};
    sums.signed_sum(1, column) *= 1 + error;
    return sums;
  };
  return capture([&] { return plain_product<double>({multiply}, x); });
}

TEST(PlainProduct, IsRefusedIfOneSumOfAnyColumnIsWrongInItsTenthDigit) {
  for (const Index cols : {1, 3}) {
    const Matrix<double> x(2, cols);
    for (Index k = 0; k < cols; ++k) x(0, k) = 3 * std::pow(1e90, k), x(1, k) = std::pow(1e90, k);
    EXPECT_EQ(product_with_error(x, 0, 0).value()(1, cols - 1), x(1, cols - 1));
    for (Index k = 0; k <= cols; ++k) EXPECT_EQ(product_with_error(x, k, 1e-10).error().code, Code::corrupt);
  }
}

template <Entry E>
void expect_as_a_plain_loop(int a_range, int x_range, int x_shift, Index cols) {
  constexpr Index n = 70;
  const ProblemOf<E> problem(n);
  const Matrix<E> x = gaussian<E>(n, cols, 2), numbers = gaussian<E>(n, n, 3);
  std::mt19937_64 random(1);
  // Most are zeros, so that the smallest terms matter too.
  const auto size = [&](int range, int shift) {
    return random() % 6 > 0 ? 0 : power_of_two(shift + int(random() % (2 * range + 1)) - range);
  };
  for (Index i = 0; i < n; ++i) {
    for (Index j = 0; j < n; ++j) problem.a(i, j) = numbers(i, j) * (size(a_range, 0) + (i == j));
    for (Index k = 0; k < cols; ++k) x(i, k) *= size(x_range, k % 2 ? -x_shift : x_shift);
  }
  const Scaling none{std::vector<int>(n), std::vector<int>(n)};
  for (const bool is_adjoint : {false, true}) {
    const auto multiply = [&](View<const E> columns) {
      AdjointProducts<E> adjoint(none, columns);
      if (is_adjoint) return adjoint.add_rows({0, n}, 0, problem.rows()), adjoint.sums();
      const auto sums = Products<E>::zeros(n, columns.cols, Summation::working);
      multiply_rows_into<E>(without_row_scales(scaling_of(problem.rows())), {0, problem.rows()}, columns,
                            sums, 0);
      return sums;
    };
    const Matrix<E> y = plain_product<E>({multiply}, x);
    for (Index k = 0; k < cols; ++k) {
      for (Index i = 0; i < n; ++i) {
        auto error = widened(y(i, k));
        Wide terms = 0;
        for (Index j = 0; j < n; ++j) {
          const auto term =
              widened(is_adjoint ? conjugate(problem.a(j, i)) : problem.a(i, j)) * widened(x(j, k));
          error -= term, terms += magnitude(term);
        }
        ASSERT_LE(magnitude(error), 8 * kEpsilon * terms + 0x1p-1068) << i << " " << k << " " << is_adjoint;
      }
    }
  }
}

TEST(PlainProduct, IsAsAccurateAsAPlainLoopWhateverTheSizesOfItsTerms) {
  const std::array<int, 3> ranges[] = {{0, 0, 0},    {40, 40, 100}, {1000, 10, 0},
                                       {5, 1005, 0}, {500, 500, 0}, {10, 60, 940}};
  for (const auto& [a_range, x_range, x_shift] : ranges) {
    for (const Index cols : {1, 2, 20}) {
      SCOPED_TRACE(fmt::format("{} {} {} {}", a_range, x_range, x_shift, cols));
      expect_as_a_plain_loop<double>(a_range, x_range, x_shift, cols);
      expect_as_a_plain_loop<Complex>(a_range, x_range, x_shift, cols);
    }
  }
}

TEST(PlainProduct, ComesFromScaledOnesBesideAnEarlierRelease) {
  const Problem problem("scaled-both", 40);
  const Matrix<double> x = problem.natural_x(3, 1);
  const RemoteSystem<double> system = problem.factored();
  Problem aimed = problem;
  aimed.b = plain_product<double>({std::bind_front(unscaled_products<double>, system)}, x);
  EXPECT_LE(aimed.errors_of(x).componentwise, 4 * kEpsilon);
}

}  // namespace
}  // namespace farsolve::numeric
