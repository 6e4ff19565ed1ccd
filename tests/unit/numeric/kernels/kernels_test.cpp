#include <gmock/gmock.h>
#include <lapacke.h>
#include <sys/mman.h>

#include <filesystem>
#include <future>
#include <numbers>
#include <numeric>
#include <set>

#include "numeric/kernels/blas.hpp"
#include "numeric/kernels/kernel_choice.hpp"
#include "tests/unit/numeric/matrices.hpp"

namespace farsolve::numeric {
namespace {

// With our own kernels for vectors of so many bits, or with OpenBLAS.
template <class T, Index Bits = 0>
struct With {
  using Entry = T;
  static constexpr Index kBits = Bits;
};

template <class Setting>
class Kernels : public testing::Test {
  void SetUp() override {
    const OwnKernels* own = widest_kernels(Setting::kBits);
    if (Setting::kBits > 0 && own == widest_kernels(Setting::kBits / 2)) GTEST_SKIP() << "this CPU cannot";
    use_kernels({.own = own});
  }
  void TearDown() override { use_kernels({}); }
};
using Scalars =
    testing::Types<With<float>, With<double>, With<float, 256>, With<double, 256>, With<float, 512>,
                   With<double, 512>, With<std::complex<float>>, With<std::complex<double>>,
                   With<std::complex<float>, 256>, With<std::complex<double>, 256>>;
TYPED_TEST_SUITE(Kernels, Scalars);

// A complex product rounds √2 times as far as a real one: Higham, "Accuracy and Stability", lemma 3.5.
template <class T>
constexpr double kTermError = (std::floating_point<T> ? 1 : std::numbers::sqrt2) * kEpsilonOf<T>;

TYPED_TEST(Kernels, ProductsMatchPlainLoopsOnEmptyAndRaggedShapes) {
  using T = typename TypeParam::Entry;
  for (const Index m : {0, 1, 37}) {
    for (const Index n : {0, 1, 19}) {
      for (const Index k : {0, 1, 50}) {
        const auto a = gaussian<T>(m, k, 1), b = gaussian<T>(k, n, 2);
        const auto plain = product<T>(a, b), transposed = product<T>(a, b);
        subtract_product<T>(plain, Op::plain, a, b);
        subtract_product<T>(transposed, Op::adjoint, adjoint<T>(a), b);
        EXPECT_LE(max_abs<T>(plain), 4 * k * kTermError<T>);
        EXPECT_LE(max_abs<T>(transposed), 4 * k * kTermError<T>);
      }
    }
  }
}

TYPED_TEST(Kernels, AnEntryOfAProductIsRoundedAlikeWhateverTheShapeAroundIt) {
  using T = typename TypeParam::Entry;
  for (const Index depth : {5, 256, 700}) {
    const Matrix<T> a = gaussian<T>(333, depth, 1), b = gaussian<T>(depth, 77, 2),
                    whole = gaussian<T>(333, 77, 3);
    const auto pieced = Matrix<T>::copy_of(whole);
    subtract_product<T>(whole, Multiplication::full, a, b);
    for (const auto& [top, bottom] : {std::pair(0, 1), {1, 14}, {14, 333}}) {
      for (const auto& [left, right] : {std::pair(0, 66), {66, 76}, {76, 77}}) {
        subtract_product<T>(pieced.block(top, left, bottom - top, right - left), Multiplication::full,
                            a.row_range(top, bottom), b.col_range(left, right));
      }
    }
    EXPECT_EQ(distance<T>(whole, pieced), 0) << "depth " << depth;
  }
}

TYPED_TEST(Kernels, AProductIsExactOnIntegersAndTouchesNothingAroundC) {
  using T = typename TypeParam::Entry;
  for (const auto& [m, n] : {std::pair(1, 2), {9, 2100}, {17, 9}, {49, 15}, {700, 2060}}) {
    for (const Index depth : {0, 1, 3, 17, 250, 700})
      EXPECT_TRUE(is_subtracted_exactly<T>(Multiplication::full, m, n, depth))
          << m << "×" << n << "×" << depth;
  }
}

TYPED_TEST(Kernels, MultipliersOfAWidePanelAreBackwardStable) {
  using T = typename TypeParam::Entry;
  const auto a = gaussian<T>(611, 611, 1), b = gaussian<T>(500, 611, 2), m = Matrix<T>::copy_of(b);
  SquareLu<T>(a).solve_from_right(m);
  blas::gemm<T>(-1, Op::plain, m, a, 1, b);
  EXPECT_LE(max_abs<T>(b), 611 * kTermError<T> * max_abs<T>(a) * max_abs<T>(m));
  EXPECT_LT(max_abs<T>(m), 1e4);
}

TYPED_TEST(Kernels, MaxAbsSeesOnlyItsWindowAndNeverLosesANan) {
  using T = typename TypeParam::Entry;
  const auto a = gaussian<T>(100, 3, 1);
  a(40, 1) = -50;
  for (Index i = 0; i < 99; ++i) {
    a(i, 2) = NAN;
    EXPECT_EQ(max_abs<T>(a), kInfinity);
    a(i, 2) = 0;
  }
  a(99, 0) = NAN;
  EXPECT_EQ(max_abs<T>(a.row_range(0, 99)), 50);
  EXPECT_EQ(max_abs<T>(a.row_range(0, 0)), 0);
}

TYPED_TEST(Kernels, EverySolveIsBackwardStableEvenWithNearlyDependentColumns) {
  using T = typename TypeParam::Entry;
  for (const Index d : {1, 2, 8, 9, 17, 100}) {
    for (const Index count : {0, 1, 5, 1500}) {
      const auto a = gaussian<T>(d, d, 3), b = gaussian<T>(d, count, 4), wide = adjoint<T>(b);
      for (Index i = 0; d > 1 && i < d; ++i) a(i, 1) = a(i, 0) + T(100 * kEpsilonOf<T>) * a(i, 1);
      const SquareLu<T> lu(a);
      const auto x = Matrix<T>::copy_of(b), y = Matrix<T>::copy_of(b), z = Matrix<T>::copy_of(wide);
      lu.solve(Op::plain, x);
      lu.solve(Op::adjoint, y);
      lu.solve_from_right(z);
      const double unit = 4 * d * kEpsilonOf<T> * max_abs<T>(a);
      ASSERT_LT(max_abs<T>(x) + max_abs<T>(y) + max_abs<T>(z), kInfinity);
      EXPECT_LE(distance<T>(product<T>(a, x), b), unit * max_abs<T>(x));
      EXPECT_LE(distance<T>(product<T>(adjoint<T>(a), y), b), unit * max_abs<T>(y));
      EXPECT_LE(distance<T>(product<T>(z, a), wide), unit * max_abs<T>(z));
    }
  }
}

TYPED_TEST(Kernels, AZeroPivotIsReported) {
  using T = typename TypeParam::Entry;
  const auto a = gaussian<T>(20, 20, 5);
  EXPECT_FALSE(SquareLu<T>(a).singular());
  std::fill_n(a.column(11), 20, T(0));
  EXPECT_TRUE(SquareLu<T>(a).singular());
  EXPECT_LT(SquareLu<T>(a).max_abs_u(), 100);
}

TYPED_TEST(Kernels, PivotOrderGivesDistinctRowsWhateverTheEntries) {
  using T = typename TypeParam::Entry;
  using Limits = std::numeric_limits<RealOf<T>>;
  const T poisons[] = {0, Limits::quiet_NaN(), Limits::infinity(), Limits::denorm_min(), Limits::max()};
  std::mt19937 random(6);
  for (int trial = 0; trial < 300; ++trial) {
    const Index rows = random() % 300, cols = random() % 40, one_in = 1 << (random() % 8);
    const auto a = gaussian<T>(rows, cols, trial);
    for (T& entry : std::span(a.data, rows * cols)) {
      if (random() % one_in == 0) entry = poisons[trial % 6 == 5 ? random() % 5 : trial % 6];
    }
    const std::vector<Index> order = pivot_order<T>(a);
    EXPECT_EQ(std::ssize(order), std::min(rows, cols));
    EXPECT_EQ(std::set(order.begin(), order.end()).size(), order.size());
    EXPECT_THAT(order, testing::Each(testing::AllOf(testing::Ge(0), testing::Lt(rows))));
  }
}

TEST(PivotOrder, IsLapacks) {
  for (const auto& [rows, cols] : {std::pair(1, 1), {5, 40}, {64, 64}, {1000, 1}, {1000, 77}, {1300, 650}}) {
    const auto a = gaussian(rows, cols, 7);
    const std::vector<Index> order = pivot_order<double>(a);
    std::vector<lapack_int> swaps(std::min(rows, cols));
    LAPACKE_dgetrf_work(LAPACK_COL_MAJOR, rows, cols, a.data, rows, swaps.data());
    std::vector<Index> expected(rows);
    std::iota(expected.begin(), expected.end(), 0);
    for (std::size_t k = 0; k < swaps.size(); ++k) std::swap(expected[k], expected[swaps[k] - 1]);
    expected.resize(swaps.size());
    EXPECT_EQ(order, expected);
  }
}

TEST(PivotOrder, IsUnchangedByASubnormalColumnScale) {
  const auto a = gaussian(50, 10, 8);
  const std::vector<Index> order = pivot_order<double>(a);
  for (Index i = 0; i < a.rows; ++i) a(i, 3) *= 0x1p-1040;
  EXPECT_EQ(pivot_order<double>(a), order);
}

TEST(Blas, FlushesSubnormalsOnlyInsideFp32Products) {
  const auto a = gaussian<float>(9, 9, 1);
  subtract_product<float>(Matrix<float>::zeros(9, 9), Op::plain, a, a);
  const auto flushed = Matrix<float>::zeros(2, 2), small = Matrix<float>::zeros(2, 2);
  small(0, 0) = 0x1p-70F;
  subtract_product<float>(flushed, Op::plain, small, small);
  EXPECT_EQ(flushed(0, 0), 0);
  const auto c = Matrix<double>::zeros(2, 2), tiny = Matrix<double>::zeros(2, 2);
  tiny(0, 0) = 0x1p-530;
  subtract_product<double>(c, Op::plain, tiny, tiny);
  EXPECT_EQ(std::ilogb(c(0, 0)), -1060);
}

TEST(Blas, LeavesNoThreadsBehind) {
  ASSERT_TRUE(test_kernels());
  const std::filesystem::directory_iterator threads("/proc/self/task");
  EXPECT_EQ(std::distance(begin(threads), end(threads)), 1);
}

TEST(Blas, GivesTheSameBitsFromManyThreadsAtOnce) {
  const auto a = gaussian(200, 200, 9), b = gaussian(900, 200, 10);
  const auto multipliers = [&] {
    const auto m = Matrix<double>::copy_of(b);
    SquareLu<double>(a).solve_from_right(m);
    return m;
  };
  const Matrix<double> alone = multipliers();
  std::vector<std::future<Matrix<double>>> results;
  for (int thread = 0; thread < 32; ++thread) results.push_back(std::async(std::launch::async, multipliers));
  for (auto& result : results) EXPECT_EQ(distance<double>(result.get(), alone), 0);
}

template <Scalar T>
void use_column_that_ends_at(std::byte* end) {
  constexpr Index n = 70;
  const View<T> x{reinterpret_cast<T*>(end) - n, n, 1, n};
  const auto a = Matrix<T>::zeros(n, n), y = Matrix<T>::zeros(n, 1);
  for (Index i = 0; i < n; ++i) a(i, i) = 2, x(i, 0) = 1;
  blas::trsm<T>(blas::Triangle::upper, Op::plain, a, x);
  blas::gemm<T>(1, Op::plain, a, x, 0, y);
  for (Index i = 0; i < n; ++i) EXPECT_EQ(y(i, 0), T(1));
}

TEST(Blas, ReadsNothingPastTheEndOfAColumn) {
  constexpr std::size_t kHalf = 1 << 16;
  void* const mapping = mmap(nullptr, 2 * kHalf, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  ASSERT_NE(mapping, MAP_FAILED);
  std::byte* const end = static_cast<std::byte*>(mapping) + kHalf;
  ASSERT_EQ(mprotect(end, kHalf, PROT_NONE), 0);
  use_column_that_ends_at<float>(end);
  use_column_that_ends_at<double>(end);
  use_column_that_ends_at<std::complex<float>>(end);
  use_column_that_ends_at<std::complex<double>>(end);
  munmap(mapping, 2 * kHalf);
}

}  // namespace
}  // namespace farsolve::numeric
