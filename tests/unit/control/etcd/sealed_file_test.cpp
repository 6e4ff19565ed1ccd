#include "control/etcd/sealed_file.hpp"

#include <gtest/gtest.h>

#include "tests/world/world.hpp"

namespace farsolve::control {
namespace {

TEST(SealedFile, IsSavedOnADiskThatStaysFullAndOutlivesAPowerLossAtAnyMoment) {
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    world::World world(seed);
    world::Node& node = world.add_node("a1", "a");
    world.run([&] {
      Index saved = 0;
      node.run([&] { save_sealed_in_own_room(node.disk(), "file", "0").value(); });
      node.drive().set_taken_by_others(node.drive().space().total);
      const auto keep_saving = [&] {
        for (;; ++saved) ASSERT_TRUE(save_sealed_in_own_room(node.disk(), "file", std::to_string(saved + 1)));
      };
      const auto cut_power = [&] {
        ASSERT_TRUE(world::eventually([&] { return saved > 2; }));
        sleep_for(Seconds(1e-4 * double(seed)));
        node.lose_power();
      };
      side_by_side([&] { std::ignore = node.try_run(keep_saving); }, cut_power);
      node.restart();
      node.run([&] { EXPECT_GE(std::stoll(load_sealed_from_own_room(node.disk(), "file").value()), saved); });
      node.run([&] {
        for (const char* next : {"a", "b"})
          EXPECT_TRUE(save_sealed_in_own_room(node.disk(), "file", next)) << seed;
        EXPECT_EQ(load_sealed_from_own_room(node.disk(), "file").value(), "b");
      });
    });
  }
}

TEST(SealedFile, IsSavedAgainAfterASyncHasFailedAtAnyMoment) {
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    world::World world(seed);
    world::Node& node = world.add_node("a1", "a");
    world.run([&] {
      node.run([&] {
        const auto save = [&](const char* text) {
          return save_sealed_in_own_room(node.disk(), "file", text);
        };
        save("0").value();
        const Bytes total = node.drive().space().total;
        node.drive().set_taken_by_others(total - kMiB);
        const auto fail_syncs = [&] {
          sleep_for(Seconds(1e-4 * double(seed)));
          node.drive().set_errors({.syncs = true});
        };
        side_by_side(
            [&] {
              while (save("1")) continue;
            },
            fail_syncs);
        node.drive().set_errors({});
        if (seed % 2 == 0) node.drive().set_taken_by_others(0);
        std::ignore = save("2");  // its draft may be the file whose sync has failed
        for (const char* next : {"a", "b"}) {
          EXPECT_TRUE(save(next)) << seed;
          EXPECT_EQ(load_sealed_from_own_room(node.disk(), "file").value(), next) << seed;
        }
      });
    });
  }
}

}  // namespace
}  // namespace farsolve::control
