#include <gtest/gtest.h>

#include "examples/models/designs.hpp"
#include "numeric/low_rank/cross/cross_strip.hpp"
#include "numeric/low_rank/reference.hpp"
#include "numeric/verdict/answer.hpp"
#include "tests/unit/numeric/kernels/kernel_matrices.hpp"

namespace farsolve::numeric::low_rank {
namespace {

namespace bem = examples::bem;

// A stored matrix that poses as a model.
template <Entry E>
struct Posed {
  LocalMatrix<E> matrix() const { return LocalMatrix<E>::of({rows.data, rows.rows, rows.rows}); }
  LocalModel model() {
    const auto fill = [this](std::span<const Index> some, std::span<const Index> cols,
                             std::span<double> out) {
      evaluated += std::ssize(some) * std::ssize(cols);
      for (E* to = reinterpret_cast<E*>(out.data()); const Index row : some) {
        for (const Index col : cols) *to++ = rows(col, row);
      }
    };
    return {fill, points};
  }
  Answer<E> solve(Index width) {
    const ReferenceLu<E> lu(matrix(), model(), analyse<E>(model(), width).value(),
                            {.fine_tolerance = kNineDigits});
    return find_answer(lu.as_system(), Matrix<E>::copy_of(b));
  }

  Matrix<E> rows, b;
  std::vector<Point> points;
  Index evaluated = 0;
};

// Two components that do not feel each other, along a line, in a scrambled order.
template <Entry E>
Posed<E> wire(Index n) {
  Posed<E> posed{Matrix<E>::zeros(n, n), gaussian<E>(n, 1, 1), {}};
  for (Index i = 0; i < n; ++i) posed.points.push_back({double(i / 2 * 7919 % (n / 2)), 0, 0});
  for (Index i = 0; i < n; ++i) {
    for (Index j = i % 2; j < n; j += 2) {
      const double r = std::abs(posed.points[i][0] - posed.points[j][0]);
      posed.rows(j, i) = i == j ? 3 : i % 2 == 0 ? 1 / r : 0.01 / (r + 1);
      if constexpr (!std::floating_point<E>) posed.rows(j, i) *= std::polar(1.0, r / 10);
    }
  }
  return posed;
}

// Each unknown lies at the first element that has it.
Posed<double> engineered(const bem::Model& model) {
  const Index n = std::ssize(model.unknowns);
  Posed<double> posed{{n, n}, {n, 1}, std::vector<Point>(n)};
  std::map<Index, Point> by_place;
  for (const auto& equation : model.equations) {
    if (!equation.element) continue;
    const bem::Vec centre = model.regions[equation.label.region].elements[*equation.element].shape.centroid();
    by_place[equation.label.place] = {centre.x, centre.y, centre.z};
  }
  for (Index i = 0; i < n; ++i) {
    const Index place = model.unknowns[i].place;
    posed.points[i] = by_place.contains(place) ? by_place[place]
                                               : posed.points[model.equations[i].sum.terms.back().unknown];
  }
  const std::vector<Index> order = Tiling::natural(n, n).rows;
  bem::assemble(model, {order, order})
      ->fill(0, posed.rows.buffer().as<double>(), posed.b.buffer().as<double>());
  return posed;
}

template <class E>
class CrossApproximation : public testing::Test {};
using Entries = testing::Types<double, Complex>;
TYPED_TEST_SUITE(CrossApproximation, Entries);

TYPED_TEST(CrossApproximation, APartOfTheEntriesGivesACopyThatNeedsFewPasses) {
  constexpr Index n = 4800;
  Posed<TypeParam> posed = wire<TypeParam>(n);
  const auto answer = posed.solve(160);
  EXPECT_EQ(answer.verdict, Verdict::solved);
  EXPECT_LE(answer.passes, 3);
  EXPECT_LT(posed.evaluated, 0.8 * n * n);
}

TYPED_TEST(CrossApproximation, AWholeTileLosesNoOddEntry) {
  using E = TypeParam;
  const Matrix<E> a = low_rank::product<E>(gaussian<E>(203, 40, 1), gaussian<E>(40, 190, 2));
  a(77, 13) += 1e-5;
  const Cross<E> cross = cross_of<E>(a, {[](double) { return 1e-8; }, 80});
  EXPECT_EQ(cross.rank_for(1e-8), 41);
  multiply<E>(a, Accumulation::subtract, cross.x(41), transposed<E>(cross.y(41)));
  EXPECT_LT(max_abs<E>(a), 1e-8);
}

TEST(Cross, EntriesThatNoSampleSeesAreStillInTheAnswer) {
  constexpr Index n = 1600;
  Posed<double> posed = wire<double>(n);
  for (Index k = 1; k <= 3; ++k) posed.rows(k * 311, k * 97) += 0.5;
  const auto answer = posed.solve(100);
  ASSERT_EQ(answer.verdict, Verdict::solved);
  multiply<double>(posed.b, Accumulation::subtract, transposed<double>(posed.rows), answer.x);
  EXPECT_LT(max_abs<double>(posed.b), 1e-12);
}

TEST(Cross, TheEstimatedNormIsNeverAboveTheTrueOne) {
  Posed<double> posed = wire<double>(1000);
  const Scaling estimated = analyse<double>(posed.model(), 100)->scaling,
                exact = analyse(posed.matrix(), 100).scaling;
  const double ratio =
      std::ldexp(estimated.norm_inf / exact.norm_inf, estimated.norm_inf_exponent - exact.norm_inf_exponent);
  EXPECT_TRUE(estimated.estimated);
  EXPECT_LT(ratio, 1 + 1e-12);
  EXPECT_GT(ratio, 0.9);
}

TEST(Cross, UselessPointsAreFoundOutEarly) {
  constexpr Index n = 2400;
  Posed<double> posed = wire<double>(n);
  std::ranges::sort(posed.points);
  const LocalModel unrelated = posed.model();
  const Analysis analysis = analyse<double>(unrelated, 240).value();
  EXPECT_FALSE(CrossStrip<double>(analysis, unrelated.points, 0, {}).begin(unrelated.fill));
  posed.evaluated = 0;
  posed.points[n - 1][2] = std::nan("");
  EXPECT_FALSE(analyse<double>(posed.model(), 240));
  posed.points.assign(n, {1, 2, 3});
  EXPECT_FALSE(analyse<double>(posed.model(), 240));
  EXPECT_EQ(posed.evaluated, 0);
}

TEST(Cross, ClustersHaveEveryUnknownAndCutNoNode) {
  for (const Index nodes : {1, 2, 11, 400, 1234}) {
    std::vector<Point> points;
    for (Index i = 0; i < 3 * nodes; ++i) points.push_back({double(i / 3 % 20), double(i / 60), 0});
    for (const Index width : {1, 2, 5, 64, 1024}) {
      std::set<Index> seen;
      for (const std::vector<Index>& cluster : clusters_of(points, width)) {
        seen.insert(cluster.begin(), cluster.end());
        EXPECT_TRUE(!cluster.empty() && std::ssize(cluster) <= width + width / 4);
        EXPECT_TRUE(width < 64 || cluster.size() % 3 == 0);
      }
      EXPECT_EQ(seen.size(), points.size());
    }
  }
}

TEST(Cross, InterfacesSpringsAndCracksAreFoundBlockByBlock) {
  constexpr Index n = 2400;
  for (const auto design : {bem::layers, bem::slit, bem::contact_springs}) {
    Posed<double> posed = engineered(design(n, examples::Noise(1)));
    const auto answer = posed.solve(300);
    EXPECT_EQ(answer.verdict, Verdict::solved) << answer.reason;
  }
}

}  // namespace
}  // namespace farsolve::numeric::low_rank
