#include "node/http/transfers.hpp"

#include <gtest/gtest.h>

#include "tests/world/world.hpp"

namespace farsolve::node {
namespace {

void cut(Transfers& transfers, const Transfers::Key& key, Bytes size, Bytes offset, Bytes more) {
  EXPECT_FALSE(transfers.receive(key, size, offset, {[&](const Buffer&) { return more; }, [] {}}));
  sleep_for(Seconds(1));
}

TEST(Transfers, AUserWhoFillsThemDisplacesOnlyTheirOwnOldest) {
  world::World().run([] {
    Transfers transfers(this_runtime(), 4 * kMiB);
    cut(transfers, {"ann", "a"}, 2 * kMiB, 0, kMiB);
    for (int i = 0; i < 10; ++i) cut(transfers, {"bob", std::to_string(i)}, 2 * kMiB, 0, kMiB);
    EXPECT_EQ(transfers.arrived({"ann", "a"}), kMiB);
    for (int i = 0; i < 10; ++i) EXPECT_EQ(transfers.arrived({"bob", std::to_string(i)}), i < 7 ? 0 : kMiB);
  });
}

TEST(Transfers, ABodyAboveTheCapacityGrowsFromCutToCutUntilItIsLeftForLong) {
  world::World().run([] {
    Transfers transfers(this_runtime(), kMiB);
    for (Bytes offset = 0; offset < 4 * kMiB; offset += kMiB) {
      cut(transfers, {"ann", "a"}, 8 * kMiB, offset, kMiB);
      sleep_for(0.9 * Transfers::kKeptFor);
      EXPECT_EQ(transfers.arrived({"ann", "a"}), offset + kMiB);
    }
    sleep_for(0.3 * Transfers::kKeptFor);
    EXPECT_EQ(transfers.arrived({"ann", "a"}), 0);
  });
}

}  // namespace
}  // namespace farsolve::node
