// These assert on the unrefined factors: one step of refinement would hide a bad merge.
#include <gtest/gtest.h>

#include <numeric>

#include "tests/unit/numeric/problem.hpp"

namespace farsolve::numeric {
namespace {

// max |P·A − L·U|
template <Scalar T>
double factor_residual(View<const T> a, const ReferenceLu<T>& lu, Index d) {
  const Index n = a.rows;
  const auto l = Matrix<T>::zeros(n, n), u = Matrix<T>::zeros(n, n), residual = Matrix<T>(n, n);
  for (Index j = 0; j < n; ++j) {
    l(j, j) = 1;
    for (Index i = 0; i < n; ++i) {
      (i / d > j / d ? l : u)(i, j) = lu.factors()(i, j);
      residual(i, j) = a(lu.order()[i], j);
    }
  }
  subtract_product<T>(residual, Op::plain, l, u);
  return max_abs<T>(residual);
}

// max |U| by LAPACK's partial pivoting.
double partial_pivoting_growth(View<const double> a) {
  const auto lu = Matrix<double>::copy_of(a);
  std::vector<lapack_int> swaps(a.rows);
  LAPACKE_dgetrf_work(LAPACK_COL_MAJOR, a.rows, a.rows, lu.data, a.rows, swaps.data());
  return LAPACKE_dlantr_work(LAPACK_COL_MAJOR, 'M', 'U', 'N', a.rows, a.rows, lu.data, a.rows, nullptr);
}

template <Scalar T>
void expect_stable(View<const T> s, Index d, const RowDistribution& distribution, double partial_growth) {
  const ReferenceLu<T> lu(s, d, distribution);
  EXPECT_LE(std::max(lu.growth().winners, lu.growth().diagonal_u), 3 * partial_growth);
  EXPECT_LE(lu.growth().multipliers, 30);
  EXPECT_LE(factor_residual(s, lu, d), 4 * std::sqrt(s.rows) * kEpsilonOf<T> * partial_growth);
}

class UnrefinedFactors : public testing::TestWithParam<const char*> {};
INSTANTIATE_TEST_SUITE_P(Families, UnrefinedFactors, testing::Values("random", "dam", "bridge"),
                         [](const auto& info) { return info.param; });

TEST_P(UnrefinedFactors, GrowLikePartialPivotingsAndReproduceTheMatrix) {
  constexpr Index n = 1500;
  const Problem problem(GetParam(), n);
  const Scaling scaling = scaling_of(problem.rows());
  const Matrix<double> fp64 = scaled_matrix<double>(scaling, problem.rows());
  const Matrix<float> fp32 = scaled_matrix<float>(scaling, problem.rows());
  const double partial_growth = partial_pivoting_growth(fp64);
  for (const auto& [d, groups, run] : {std::array<Index, 3>{16, 256, 1},
                                       {16, 4, 375},
                                       {64, 16, 8},
                                       {128, 256, 6},
                                       {256, 4, 8},
                                       {1024, 16, 8}}) {
    SCOPED_TRACE(testing::Message() << "d = " << d << ", " << groups << " groups, runs of " << run);
    const RowDistribution distribution = RowDistribution::cyclic(n, run, groups, 4);
    expect_stable<double>(fp64, d, distribution, partial_growth);
    expect_stable<float>(fp32, d, distribution, partial_growth);
  }
}

TEST(UnrefinedFactors, ReproduceMatricesWhoseDiagonalBlocksAreIllConditioned) {
  for (const char* family :
       {"condition-1e12", "one-large-value", "twin-rows", "deficient-slices", "lehmer"}) {
    SCOPED_TRACE(family);
    const Problem problem(family, 400);
    const Matrix<double> s = scaled_matrix<double>(scaling_of(problem.rows()), problem.rows());
    expect_stable<double>(s, 64, RowDistribution::cyclic(400, 8, 4, 4), partial_pivoting_growth(s));
  }
}

// 256 proposals of d rows each, which a square matrix of a test's size cannot give for a wide panel.
TEST(UnrefinedFactors, HaveSmallMultipliersAfter256FullProposals) {
  constexpr Index d = 128, kSliceRows = 160;
  const auto panel = gaussian(256 * kSliceRows, d, 1);
  std::vector<Index> ids(panel.rows);
  std::iota(ids.begin(), ids.end(), 0);
  std::vector<Proposal<double>> of_groups, of_sites;
  for (Index first = 0; first < panel.rows; first += kSliceRows) {
    of_groups.push_back(propose<double>(panel.row_range(first, first + kSliceRows),
                                        std::span(ids).subspan(first, kSliceRows)));
  }
  for (Index site = 0; site < 4; ++site)
    of_sites.push_back(merge<double>(std::span(of_groups).subspan(64 * site, 64)));
  const SquareLu<double> a11(merge<double>(of_sites).rows), partial(propose<double>(panel, ids).rows);
  a11.solve_from_right(panel);
  EXPECT_LE(a11.max_abs_u(), 3 * partial.max_abs_u());
  EXPECT_LE(max_abs<double>(panel), 30);
}

template <class T>
class Reference : public testing::Test {};
using Scalars = testing::Types<float, double, std::complex<float>, std::complex<double>>;
TYPED_TEST_SUITE(Reference, Scalars);

TYPED_TEST(Reference, SolvesBothWaysAtRaggedSizes) {
  using T = TypeParam;
  for (const Index n : {1, 5, 67}) {
    for (const Index d : {1, 16, 100}) {
      const auto a = gaussian<T>(n, n, 2), b = gaussian<T>(n, 3, 3);
      const ReferenceLu<T> lu(a, d, RowDistribution::cyclic(n, 3, 7, 4));
      for (const Op op : {Op::plain, Op::adjoint}) {
        const auto x = Matrix<T>::copy_of(b);
        lu.solve(op, x);
        EXPECT_LE(distance<T>(product<T>(op == Op::plain ? a : adjoint<T>(a), x), b) / max_abs<T>(x),
                  10 * n * kEpsilonOf<T>);
      }
    }
  }
}

}  // namespace
}  // namespace farsolve::numeric
