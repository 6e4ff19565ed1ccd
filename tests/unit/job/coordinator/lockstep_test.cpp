#include "job/coordinator/epoch/lockstep.hpp"

#include <gtest/gtest.h>

#include "tests/world/world.hpp"

namespace farsolve::job {
namespace {

// Each member works for these seconds before each of its passes, and then leaves. A pass is told as
// "second:company". Negative seconds lead to a light one.
std::vector<std::string> departures(const std::vector<std::vector<double>>& work_s) {
  std::vector<std::string> told(work_s.size());
  world::World world(1);
  world.run([&] {
    Lockstep all(Seconds(10));
    std::list<Lockstep::Member> members;
    while (members.size() < work_s.size()) members.emplace_back(all);
    const Instant began = now();
    auto next = members.begin();
    for_each_index(std::ssize(work_s), std::ssize(work_s), [&](Index i) {
      const auto member = next++;
      for (const double seconds : work_s[i]) {
        sleep_for(Seconds(std::abs(seconds)));
        const Index company = member->await_departure(seconds < 0).size();
        told[i] += fmt::format(" {:.0f}:{}", Seconds(now() - began).count(), company);
      }
      sleep_for(Seconds(3));
      members.erase(member);
    }).value();
  });
  return told;
}

using Told = std::vector<std::string>;

TEST(Lockstep, APassDepartsWithItsLastMember) {
  EXPECT_EQ(departures({{1, 4}, {5, 1}, {2, 2}}), Told(3, " 5:3 9:3"));
}

TEST(Lockstep, AMemberThatLeavesIsNotWaitedFor) {
  EXPECT_EQ(departures({{1}, {1, 1}}), Told({" 1:2", " 1:2 4:1"}));
}

TEST(Lockstep, AStragglerCostsTheOthersTheirPatienceOnlyOnceAndThenJoinsTheirNextPass) {
  EXPECT_EQ(departures({{1, 1, 20}, {30}}), Told({" 11:1 12:1 32:2", " 32:2"}));
}

TEST(Lockstep, AHeavyPassWaitsForThoseThatNeedMoreLightOnes) {
  EXPECT_EQ(departures({{-1, 1}, {-1, -8, 8}, {-2, -7, -7, 7}}),
            Told({" 2:3 25:3", " 2:3 10:2 25:3", " 2:3 10:2 18:1 25:3"}));
}

TEST(Lockstep, StragglersShareAPass) {
  EXPECT_EQ(departures({{1, 20}, {24}, {26}, {28}}), Told({" 11:1 31:4", " 31:4", " 31:4", " 31:4"}));
}

TEST(Lockstep, AMemberWaitsForAsLongAsItsOwnWayTook) {
  EXPECT_EQ(departures({{30}, {55}, {70}}), Told({" 60:2", " 60:2", " 70:1"}));
}

TEST(Lockstep, AStragglerJoinsThoseThatAreWaiting) {
  EXPECT_EQ(departures({{1, 5}, {1, 9}, {18}}), Told({" 11:2 20:3", " 11:2 20:3", " 20:3"}));
}

}  // namespace
}  // namespace farsolve::job
