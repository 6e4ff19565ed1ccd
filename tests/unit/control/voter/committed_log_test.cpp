#include "control/voter/committed_log.hpp"

#include <gtest/gtest.h>

#include "tests/unit/control/voter/log_writer.hpp"
#include "tests/world/world.hpp"

namespace farsolve::control {
namespace {

class CommittedLogs : public testing::Test {
 protected:
  // As two voters find out, whichever of them asks.
  bool differ(const LogWriter& one, const LogWriter& other) {
    node.disk().remove("logs").value();
    one.save(node.disk(), "logs/one"), other.save(node.disk(), "logs/other");
    CommittedLog a(node.disk(), "logs/one"), b(node.disk(), "logs/other");
    a.read_on(), b.read_on();
    const bool verdict = a.contradicts(b.nearest_to(a.last().index()));
    EXPECT_EQ(b.contradicts(a.nearest_to(b.last().index())), verdict);
    return verdict;
  }

  void on_node(const std::function<void()>& body) {
    world.run([&] { node.run(body); });
  }

  static LogWriter common() { return LogWriter().snapshot(0, 0).entries(1, 10, 2, "common").commit(10); }

  world::World world;
  world::Node& node = world.add_node("voter", "a");
};

TEST_F(CommittedLogs, DifferInTheirTermsOrOnlyInTheirEntries) {
  on_node([&] {
    const LogWriter lost = common().entries(11, 30, 3, "lost").commit(30);
    for (const std::uint64_t last : {11, 30, 50}) {
      EXPECT_TRUE(differ(lost, common().entries(11, last, 4, "lost").commit(last)));
      EXPECT_TRUE(differ(lost, common().entries(11, last, 3, "new").commit(last)));
    }
    // The entries of that time are in a file that is no longer read.
    EXPECT_TRUE(
        differ(lost, common().entries(11, 40, 2, "new").cut().cut().entries(41, 50, 2, "new").commit(50)));
  });
}

TEST_F(CommittedLogs, DoNotDifferWithinOneHistory) {
  on_node([&] {
    const LogWriter ahead = common().entries(11, 30, 4, "kept").commit(30);
    const LogWriter deposed = common().entries(11, 20, 3, "never committed");
    EXPECT_FALSE(differ(ahead, LogWriter()));
    EXPECT_FALSE(differ(ahead, common()));
    EXPECT_FALSE(differ(ahead, deposed));
    EXPECT_FALSE(differ(ahead, LogWriter(deposed).cut().entries(11, 15, 4, "kept").commit(15)));
    EXPECT_FALSE(differ(ahead, LogWriter(deposed).snapshot(18, 4).commit(18)));
    EXPECT_FALSE(differ(ahead, LogWriter(deposed).snapshot(25, 4).commit(25)));
    EXPECT_FALSE(differ(ahead, LogWriter(deposed).snapshot(40, 4).entries(41, 45, 5, "later").commit(45)));
  });
}

TEST_F(CommittedLogs, NoFlippedBitMakesThemDiffer) {
  on_node([&] {
    const LogWriter sound =
        common().entries(11, 13, 3, "never committed").entries(11, 12, 4, "kept").cut().commit(12);
    for (std::size_t bit = 0; bit < 8 * sound.files[0].size(); ++bit) {
      LogWriter damaged = sound;
      damaged.files[0][bit / 8] ^= char(1 << bit % 8);
      ASSERT_FALSE(differ(sound, damaged)) << bit;
    }
  });
}

TEST_F(CommittedLogs, AreReadOnFromARecordThatWasHalfWritten) {
  on_node([&] {
    CommittedLog log(node.disk(), kEtcdLogFolder);
    LogWriter whole = common().entries(11, 12, 2, std::string(100 * kKiB, 'x')).commit(12), torn = whole;
    torn.files[0].replace(150 * kKiB, 512, 512, '\0');
    torn.save(node.disk());
    log.read_on();
    EXPECT_EQ(log.last().index(), 10);
    whole.snapshot(11, 2).cut().entries(13, 14, 2, "next").commit(13).save(node.disk());
    log.read_on();
    EXPECT_EQ(log.last().index(), 13);
    EXPECT_EQ(log.nearest_to(5).index(), 5);
  });
}

}  // namespace
}  // namespace farsolve::control
