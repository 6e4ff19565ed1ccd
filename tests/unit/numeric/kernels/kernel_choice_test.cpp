#include "numeric/kernels/kernel_choice.hpp"

#include <gmock/gmock.h>

#include "tests/unit/numeric/matrices.hpp"

namespace farsolve::numeric {
namespace {

class Choice : public testing::Test {
  void TearDown() override { use_kernels({}); }
};

// Entries fall off towards the subnormal range of FP32, as they do in some models.
template <Scalar T>
std::string bits_of_a_step(const OwnKernels* own, Index rows, Index d) {
  use_kernels({.own = own});
  const Matrix<T> m = gaussian<T>(rows, d, 1), a22 = gaussian<T>(rows, 21, 2);
  for (Index i = 0; i < rows; ++i) {
    for (Index j = 0; j < d; ++j) m(i, j) *= std::ldexp(1.0F, -int(i % 15) * 10);
  }
  SquareLu<T>(gaussian<T>(d, d, 3)).solve_from_right(m);
  subtract_product<T>(a22, Multiplication::full, m, gaussian<T>(d, 21, 4));
  return fmt::format("{}{}", m.buffer().view(), a22.buffer().view());
}

template <Scalar T>
void expect_the_same_bits() {
  for (const auto& [rows, d] :
       {std::pair<Index, Index>{1, 1}, {7, 5}, {50, 64}, {401, 257}, {99, 521}, {30, 1024}}) {
    EXPECT_TRUE(bits_of_a_step<T>(avx2_kernels(), rows, d) == bits_of_a_step<T>(avx512_kernels(), rows, d))
        << rows << " × " << d << ", in scalars of " << sizeof(T) << " bytes";
  }
}

TEST_F(Choice, Avx2AndAvx512GiveTheSameBits) {
  if (!avx512_kernels()) GTEST_SKIP() << "this CPU has no AVX-512";
#define EXPECT_FOR(T) expect_the_same_bits<T>();
  FARSOLVE_FOR_EACH_SCALAR(EXPECT_FOR)
}

TEST_F(Choice, TheDigestTellsKernelsApartOnlyIfTheyRoundDifferently) {
  if (!avx2_kernels()) GTEST_SKIP() << "this CPU has no AVX2";
  const std::uint64_t widest = rounding_digest();
  use_kernels({.own = avx2_kernels()});
  EXPECT_EQ(rounding_digest(), widest);
  use_kernels({.own = nullptr});
  EXPECT_NE(rounding_digest(), widest);
}

TEST_F(Choice, TheKernelsThatAreTimedAndLoggedAreThoseInUse) {
  if (!avx2_kernels()) GTEST_SKIP() << "this CPU has no AVX2";
  use_kernels({.own = widest_kernels(256)});
  const KernelChoice measured = measure_kernels();
  EXPECT_GT(measured.full_rate, 0);
  EXPECT_THAT(describe(measured), testing::HasSubstr("our AVX2 kernels"));
}

TEST_F(Choice, ByDefaultTheWidestKernelsRunAndNothingIsSplit) {
  EXPECT_EQ(kernels_in_use().own, widest_kernels());
  EXPECT_FALSE(kernels_in_use().split);
  EXPECT_FALSE(KernelChoice{}.gains_from_splitting());
}

TEST_F(Choice, SplittingMustClearlyBeatFullProducts) {
  EXPECT_FALSE((KernelChoice{.split = true, .full_rate = 150, .split_rate = 170}.gains_from_splitting()));
  EXPECT_TRUE((KernelChoice{.split = true, .full_rate = 150, .split_rate = 300}.gains_from_splitting()));
}

}  // namespace
}  // namespace farsolve::numeric
