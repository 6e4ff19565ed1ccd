#include "numeric/system/plain_product.hpp"

#include <gtest/gtest.h>

#include "core/error.hpp"

namespace farsolve::numeric {
namespace {

// Of the identity, with an error in one sum.
Result<Matrix<double>> product_with_error(View<const double> x, Index column, double error) {
  const auto multiply = [&](View<const double> y, Summation) {
    const Products<double> sums{Matrix<double>::copy_of(y), Matrix<double>::copy_of(y)};
    sums.signed_sum(1, column) *= 1 + error;
    return sums;
  };
  return capture([&] { return plain_product<double>({multiply, {}, {}}, x); });
}

TEST(PlainProduct, IsRefusedIfOneSumOfAnyColumnIsWrongInItsTenthDigit) {
  for (const Index cols : {1, 3}) {
    const Matrix<double> x(2, cols);
    for (Index k = 0; k < cols; ++k) x(0, k) = 3 * std::pow(1e90, k), x(1, k) = std::pow(1e90, k);
    EXPECT_EQ(product_with_error(x, 0, 0).value()(1, cols - 1), x(1, cols - 1));
    for (Index k = 0; k <= cols; ++k) EXPECT_EQ(product_with_error(x, k, 1e-10).error().code, Code::corrupt);
  }
}

}  // namespace
}  // namespace farsolve::numeric
