#include "numeric/kernel_choice.hpp"

#include <gtest/gtest.h>

namespace farsolve::numeric {
namespace {

TEST(KernelChoice, LeavesOurKernelsOnlyForAClearGain) {
  EXPECT_EQ(kernels_in_use().avx512, avx512::available());
  EXPECT_FALSE(fastest({}).avx512);
  EXPECT_TRUE(fastest({.openblas = 158, .avx512 = 150}).avx512);
  EXPECT_FALSE(fastest({.openblas = 158, .avx512 = 90}).avx512);
}

TEST(KernelChoice, SplitsOnlyIfThatClearlyBeatsBothOthers) {
  EXPECT_FALSE(kernels_in_use().split);
  EXPECT_FALSE(fastest({}).split);
  EXPECT_FALSE(fastest({.openblas = 80, .avx512 = 150, .split = 170}).split);
  EXPECT_TRUE(fastest({.openblas = 80, .avx512 = 150, .split = 300}).split);
}

}  // namespace
}  // namespace farsolve::numeric
