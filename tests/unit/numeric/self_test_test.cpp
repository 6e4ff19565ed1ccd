#include <cblas.h>
#include <dlfcn.h>
#include <gmock/gmock.h>

#include "numeric/kernels.hpp"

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
  void TearDown() override { faulty_dgemm_rows = faulty_strsm_rows = INT_MAX; }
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

}  // namespace
}  // namespace farsolve::numeric
