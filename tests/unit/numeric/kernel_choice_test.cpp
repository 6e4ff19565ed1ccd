#include "numeric/kernel_choice.hpp"

#include <dlfcn.h>
#include <gmock/gmock.h>
#include <oneapi/dnnl/dnnl.h>

#include <filesystem>
#include <future>

#include "numeric/kernels.hpp"
#include "tests/unit/numeric/matrices.hpp"

namespace {
bool faulty_sgemm = false;
}

// Stands in front of the library's routine, and can get its last entry slightly wrong.
extern "C" dnnl_status_t dnnl_sgemm(char op_a, char op_b, dnnl_dim_t m, dnnl_dim_t n, dnnl_dim_t k,
                                    float alpha, const float* a, dnnl_dim_t lda, const float* b,
                                    dnnl_dim_t ldb, float beta, float* c, dnnl_dim_t ldc) {
  static const auto real = reinterpret_cast<decltype(&dnnl_sgemm)>(dlsym(RTLD_NEXT, "dnnl_sgemm"));
  const dnnl_status_t status = real(op_a, op_b, m, n, k, alpha, a, lda, b, ldb, beta, c, ldc);
  if (faulty_sgemm) c[(m - 1) * ldc + n - 1] += 1e-3F;
  return status;
}

namespace farsolve::numeric {
namespace {

using testing::HasSubstr;

std::ptrdiff_t thread_count() {
  const std::filesystem::directory_iterator threads("/proc/self/task");
  return std::distance(begin(threads), end(threads));
}

TEST(KernelChoice, LeavesOpenBlasOnlyForAClearGain) {
  EXPECT_EQ(kernels_in_use().fp32, Library::openblas);
  EXPECT_EQ(fastest({}).fp32, Library::openblas);
  EXPECT_EQ(fastest({.openblas = 150, .onednn = 158}).fp32, Library::openblas);
  EXPECT_EQ(fastest({.openblas = 105, .onednn = 158}).fp32, Library::onednn);
}

TEST(KernelChoice, SplitsOnlyIfThatClearlyBeatsBothLibraries) {
  EXPECT_FALSE(kernels_in_use().split);
  EXPECT_FALSE(fastest({}).split);
  EXPECT_FALSE(fastest({.openblas = 80, .onednn = 150, .split = 170}).split);
  EXPECT_TRUE(fastest({.openblas = 80, .onednn = 150, .split = 300}).split);
}

class OneDnn : public testing::Test {
  void SetUp() override { use_kernels({.fp32 = Library::onednn}); }
  void TearDown() override {
    use_kernels({});
    faulty_sgemm = false;
  }
};

TEST_F(OneDnn, PassesTheSelfTest) { EXPECT_NO_THROW(test_kernels().value()); }

TEST_F(OneDnn, IsWhatTheSelfTestChecks) {
  faulty_sgemm = true;
  const Status status = test_kernels();
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, HasSubstr("GEMM (FP32) with oneDNN"));
}

TEST_F(OneDnn, AcceptsEmptyMatrices) {
  const auto c = gaussian<float>(5, 4, 1), before = Matrix<float>::copy_of(c);
  subtract_product<float>(c, Op::plain, Matrix<float>(5, 0), Matrix<float>(0, 4));
  subtract_product<float>(c.row_range(0, 0), Op::plain, Matrix<float>(0, 5), before);
  EXPECT_EQ(distance<float>(c, before), 0);
}

TEST_F(OneDnn, FlushesSubnormals) {
  const auto c = Matrix<float>::zeros(2, 2), tiny = Matrix<float>::zeros(2, 2);
  tiny(0, 0) = 0x1p-70F;
  subtract_product<float>(c, Op::plain, tiny, tiny);
  EXPECT_EQ(c(0, 0), 0);
}

TEST_F(OneDnn, StartsNoThreadsWhicheverThreadCalls) {
  const auto a = gaussian<float>(600, 600, 1), c = Matrix<float>::zeros(600, 600);
  const auto threads_started = [&] {
    const auto before = thread_count();
    subtract_product<float>(c, Op::plain, a, a);
    return thread_count() - before;
  };
  EXPECT_LE(threads_started(), 0);
  EXPECT_LE(std::async(std::launch::async, threads_started).get(), 0);
}

}  // namespace
}  // namespace farsolve::numeric
