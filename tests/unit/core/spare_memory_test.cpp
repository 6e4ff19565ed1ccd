#include "core/spare_memory.hpp"

#include <gtest/gtest.h>

#include <optional>

namespace farsolve {
namespace {

TEST(SpareMemory, AllSharesTogetherTakeAThirdOfTheWorker) {
  SpareMemory budget(300);
  SpareMemory::Share first(&budget, 60, [] {});
  std::optional<SpareMemory::Share> second(std::in_place, &budget, 60, [] {});
  EXPECT_TRUE(second->take(60));
  EXPECT_FALSE(second->take(1));
  EXPECT_FALSE(first.take(41));
  second->give_back(10);
  EXPECT_EQ(first.room(), 50);
  second.reset();
  EXPECT_EQ(first.room(), 60);
}

TEST(SpareMemory, TheLargestShareIsReclaimedFirstAndStaysEmpty) {
  SpareMemory budget(300);
  std::string dropped;
  SpareMemory::Share small(&budget, 60, [&] { dropped += "small"; }),
      large(&budget, 60, [&] { dropped += "large"; });
  ASSERT_TRUE(small.take(10) && large.take(20));
  while (budget.reclaim()) continue;
  EXPECT_EQ(dropped, "largesmall");
  EXPECT_FALSE(large.take(1));
}

}  // namespace
}  // namespace farsolve
