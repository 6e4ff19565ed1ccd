#include <cblas.h>
#include <dlfcn.h>
#include <gmock/gmock.h>

#include "numeric/kernels/kernel_choice.hpp"

namespace {
// From this height up, the two routines below get their last entry slightly wrong.
blasint faulty_dgemm_rows = INT_MAX;
blasint faulty_strsm_rows = INT_MAX;
}  // namespace

// These stand in front of the library's routines, for the whole test program.
extern "C" void cblas_dgemm(CBLAS_ORDER order, CBLAS_TRANSPOSE op_a, CBLAS_TRANSPOSE op_b, blasint m,
                            blasint n, blasint k, double alpha, const double* a, blasint lda, const double* b,
                            blasint ldb, double beta, double* c, blasint ldc) {
  static const auto real = reinterpret_cast<decltype(&cblas_dgemm)>(dlsym(RTLD_NEXT, "cblas_dgemm"));
  real(order, op_a, op_b, m, n, k, alpha, a, lda, b, ldb, beta, c, ldc);
  if (m >= faulty_dgemm_rows) c[m - 1 + (n - 1) * ldc] += 1e-6;
}

extern "C" void cblas_strsm(CBLAS_ORDER order, CBLAS_SIDE side, CBLAS_UPLO half, CBLAS_TRANSPOSE op,
                            CBLAS_DIAG diagonal, blasint m, blasint n, float alpha, const float* a,
                            blasint lda, float* b, blasint ldb) {
  static const auto real = reinterpret_cast<decltype(&cblas_strsm)>(dlsym(RTLD_NEXT, "cblas_strsm"));
  real(order, side, half, op, diagonal, m, n, alpha, a, lda, b, ldb);
  if (m >= faulty_strsm_rows) b[m - 1 + (n - 1) * ldb] += 1e-3F;
}

namespace farsolve::numeric {
namespace {

using testing::HasSubstr;

class SelfTest : public testing::Test {
  void TearDown() override {
    faulty_dgemm_rows = faulty_strsm_rows = INT_MAX;
    use_kernels({});
  }
};

TEST_F(SelfTest, PassesOnThisMachine) { EXPECT_NO_THROW(test_kernels().value()); }

TEST_F(SelfTest, FindsOneWrongEntryInLargeProductsOnly) {
  faulty_dgemm_rows = 500;
  const Status status = test_kernels();
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message,
              testing::AllOf(HasSubstr("GEMM (FP64)"), HasSubstr("OPENBLAS_CORETYPE")));
}

TEST_F(SelfTest, FindsAWrongTriangularSolve) {
  faulty_strsm_rows = 100;
  const Status status = test_kernels();
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, HasSubstr("LU solve (FP32)"));
}

TEST_F(SelfTest, FindsOneWrongEntryInEachOfOurOwnKernels) {
  if (!widest_kernels()) GTEST_SKIP() << "this CPU runs none of them";
  OwnKernels product = *widest_kernels(), factor = product, solve = product;
  product.fp32.subtract_product = [](View<float> c, View<const float> a, View<const float> b) {
    widest_kernels()->fp32.subtract_product(c, a, b);
    if (c.rows > 500) c(c.rows - 1, c.cols - 1) += 1e-2F;
  };
  factor.fp64.factor = [](View<const double> a, std::span<Index> swaps) {
    const Matrix<double> lu = widest_kernels()->fp64.factor(a, swaps);
    if (a.cols > 100) lu(70, 90) += 1e-6;
    return lu;
  };
  solve.fp64.solve_from_right = [](View<const double> lu, std::span<const Index> order, View<double> b) {
    widest_kernels()->fp64.solve_from_right(lu, order, b);
    if (b.rows > 40) b(b.rows - 1, 0) += 1e-6;
  };
  for (const auto& [own, name] :
       {std::pair(&product, "GEMM (FP32)"), {&factor, "LU solve (FP64)"}, {&solve, "LU solve (FP64)"}}) {
    use_kernels({.own = own});
    const Status status = test_kernels();
    ASSERT_FALSE(status) << name;
    EXPECT_THAT(status.error().message, testing::AllOf(HasSubstr(name), HasSubstr("our own kernels")));
  }
}

}  // namespace
}  // namespace farsolve::numeric
