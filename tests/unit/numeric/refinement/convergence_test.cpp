#include "numeric/verdict/convergence.hpp"

#include <gtest/gtest.h>

namespace farsolve::numeric {
namespace {

struct Step {
  double error, stiffness;
};

// The step at which factors with such a probe give way, or zero.
std::size_t gives_way_at(const std::vector<Step>& trace, Index n, bool has_copy = false) {
  std::vector<RefinementStep> steps;
  for (const Step& step : trace) {
    steps.push_back(
        {{.scaled_normwise = step.stiffness / 30, .size = step.error, .stiffness = step.stiffness}});
    if (passes_left(steps, has_copy) > passes_of_next_rung(n)) return steps.size();
  }
  return 0;
}

TEST(Convergence, AProbeThatStandsStillOrGrowsGivesWayAtItsFourthPass) {
  const std::vector<Step> bearing{{1, 3}, {2, 2e-3}, {70, 1e-3}, {4, 1e-3}, {2, 1e-3}, {0.9, 7e-4}};
  EXPECT_EQ(gives_way_at(bearing, 16'000, /*has_copy=*/true), 4u);
  EXPECT_EQ(gives_way_at(bearing, 30'000), 4u);
  EXPECT_EQ(gives_way_at(bearing, 16'000), 0u) << "an iteration on the stored matrix is cheaper";
}

TEST(Convergence, ASoftMotionGivesWayOnceItsStiffnessIsKnown) {
  const std::vector<Step> springs{{1, 2}, {0.4, 5e-4}, {0.4, 7e-7}, {0.4, 1e-8}, {0.4, 1e-8}, {0.4, 1e-8}};
  EXPECT_EQ(gives_way_at(springs, 10'000), 5u);
}

TEST(Convergence, ASlowStartIsBorne) {
  const std::vector<Step> raft{{1, 1}, {0.2, 6e-3}, {6e-2, 5e-3}, {1e-2, 4e-3}, {1e-3, 4e-3}, {3e-5, 4e-3}};
  EXPECT_EQ(gives_way_at(raft, 250'000), 0u);
}

TEST(Convergence, AFloatingBodyIsLeftToShowItsNullVector) {
  const std::vector<Step> noisy{{1, 2},       {0.3, 6e-4},  {0.3, 4e-7},  {0.3, 3e-9},
                                {0.3, 1e-11}, {0.3, 2e-13}, {0.3, 2e-13}, {0.3, 2e-13}};
  EXPECT_EQ(gives_way_at(noisy, 250'000), 0u);
}

TEST(Convergence, ASteadyCrawlGivesWayOnlyWherePassesAreDear) {
  const std::vector<Step> crawl{{1, 1}, {0.6, 1e-2}, {0.36, 1e-2}, {0.22, 1e-2}, {0.13, 1e-2}};
  EXPECT_EQ(gives_way_at(crawl, 250'000), 4u);
  EXPECT_EQ(gives_way_at(crawl, 16'000), 0u);
}

}  // namespace
}  // namespace farsolve::numeric
