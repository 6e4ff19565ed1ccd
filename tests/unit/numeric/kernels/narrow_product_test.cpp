#include "numeric/kernels/narrow_product.hpp"

#include <gtest/gtest.h>

#include "tests/unit/numeric/matrices.hpp"

namespace farsolve::numeric {
namespace {

template <class T>
void check_shape(Index rows, Index cols, Index count, Op op) {
  const Matrix<T> around = gaussian<T>(rows + 3, cols, 1);
  const View<const T> a = around.row_range(2, 2 + rows);
  const Matrix<T> left = op == Op::plain ? Matrix<T>::copy_of(a) : adjoint<T>(a);
  const Matrix<T> b = gaussian<T>(left.cols, count, 2), c = product<T>(left, b);
  subtract_narrow_product<T>(c, op, a, b);
  EXPECT_LE(max_abs<T>(c), 20 * (left.cols + 1) * kEpsilonOf<T>) << rows << " x " << cols << ", " << count;
}

TEST(NarrowProduct, AgreesWithPlainLoopsOnRaggedShapes) {
  for (const Index rows : {0, 1, 16, 32, 77, 300}) {
    for (const Index cols : {0, 7, 8, 29}) {
      for (const Index count : {1, 2, 8, 9}) {
        for (const Op op : {Op::plain, Op::adjoint}) {
          check_shape<float>(rows, cols, count, op);
          check_shape<double>(rows, cols, count, op);
          check_shape<std::complex<float>>(rows, cols, count, op);
          check_shape<std::complex<double>>(rows, cols, count, op);
        }
      }
    }
  }
}

}  // namespace
}  // namespace farsolve::numeric
