#include "core/data_format.hpp"

#include <gmock/gmock.h>

#include "control/etcd/keys.hpp"
#include "control/etcd/value_checksum.hpp"
#include "control/voter/published_sites.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

using testing::HasSubstr;

const std::string kLater = stamped("what a later release writes", kDataFormat + 1);
constexpr Seconds kTimeToCollect{900};

struct SolvedJob : testing::Test {
  void run(const std::function<void()>& body) {
    cluster.run([&] {
      const System system("job", 20, 1);
      cluster.upload("a1", system).value();
      cluster.commit("a1", system).value();
      answer = cluster.result("a1", "job").value();
      sleep_for(Seconds(5));  // in which its ending goes on record
      body();
    });
  }

  std::string stored(const std::string& key) {
    return cluster.etcd.entries(control::KeyRange::only(key)).at(0).value;
  }

  void commit(const control::Transaction& transaction) {
    world::Node& node = cluster.world.node("a1");
    node.run([&] { cluster.etcd.connect(node)->commit(transaction).value(); });
  }

  Cluster cluster{1, 1};
  std::string answer;
};

TEST_F(SolvedJob, WhoseRecordIsOfALaterFormatIsRefusedAndNeitherOverwrittenNorCollected) {
  run([&] {
    const std::string key = control::kJobs.key("job"), record = stored(key);
    commit({.puts = {{key, kLater}}});
    sleep_for(Seconds(1));
    const Status erased = cluster.once_at("b1", [](Worker& worker) { return worker.jobs().erase("job"); });
    ASSERT_FALSE(erased);
    EXPECT_THAT(erased.error().message, HasSubstr("Upgrade farsolve"));
    sleep_for(kTimeToCollect);
    EXPECT_EQ(stored(key), kLater);

    commit({.puts = {{key, record}}});
    EXPECT_EQ(cluster.result("c1", "job").value(), answer);
  });
}

TEST_F(SolvedJob, KeepsItsBlocksWhileEtcdIsOfALaterFormatThatHasItsRecordElsewhere) {
  run([&] {
    const std::string key = control::kJobs.key("job"), record = stored(key);
    const std::string lineage = stored(control::kGenerationKey);
    commit({.puts = {{control::kGenerationKey, kLater}}, .erasures = {control::KeyRange::only(key)}});
    cluster.world.node("b1").restart();
    sleep_for(kTimeToCollect);
    for (const char* name : {"a1", "b1"}) {
      const Status working =
          cluster.once_at(name, [](Worker& worker) { return worker.members().quorum().check(); });
      ASSERT_FALSE(working);
      EXPECT_THAT(working.error().message,
                  HasSubstr(fmt::format("etcd is in data format {}", kDataFormat + 1)));
    }
    EXPECT_EQ(stored(control::kGenerationKey), kLater);

    commit({.puts = {{control::kGenerationKey, lineage}, {key, record}}});
    for (const char* name : {"a1", "b1", "c1", "d1"}) cluster.world.node(name).restart();
    EXPECT_EQ(cluster.result("c1", "job").value(), answer);
  });
}

TEST_F(SolvedJob, IsServedFromAnEarlierFormatButNothingIsWrittenWhileAnEarlierWorkerRuns) {
  run([&] {
    const auto names = {"a1", "b1", "c1", "d1"};
    for (const char* name : {"b1", "c1", "d1"}) cluster.world.node(name).crash();
    const std::string earlier =
        stamped(control::without_checksum({.value = stored(control::kGenerationKey)}), 1);
    commit({.puts = {{control::kGenerationKey, earlier}}});
    const auto beat = [&] {
      commit({.puts = {{control::kBeats.key("earlier"), ""}}});
      sleep_for(Seconds(1));
    };
    const auto latest_write = [&] {
      control::Revision latest = 0;
      for (const control::Entry& entry : cluster.etcd.entries({"a", "z"})) {
        if (entry.key.starts_with(control::kReceipts.prefix)) continue;  // which no earlier release reads
        if (entry.key != control::kBeats.key("earlier")) latest = std::max(latest, entry.modified);
      }
      return latest;
    };
    for (int i = 0; i < 5; ++i) beat();
    const control::Revision before = latest_write();
    for (const char* name : names) cluster.world.node(name).restart();
    for (int i = 0; i < 60; ++i) beat();
    EXPECT_EQ(latest_write(), before);
    const Status working =
        cluster.once_at("b1", [](Worker& worker) { return worker.members().quorum().check(); });
    ASSERT_FALSE(working);
    EXPECT_THAT(working.error().message, HasSubstr("etcd is in data format 1"));

    sleep_for(Seconds(60));
    EXPECT_EQ(latest_write(), before) << "nor while the voters are of the earlier release";
    commit({.puts = {{control::kSitesKey, "\ta\tb\tc\td\t"}}});
    EXPECT_EQ(cluster.result("c1", "job").value(), answer);
    EXPECT_EQ(format_of_record(stored(control::kGenerationKey)), kPlainFormat);
  });
}

TEST_F(SolvedJob, MayUseTheNewestFeaturesInANewClusterAndAfterTheVotersHaveLostEverything) {
  run([&] {
    for (int round = 0; round < 2; ++round) {
      EXPECT_EQ(cluster.result("c1", "job").value(), answer);
      EXPECT_EQ(format_of_record(stored(control::kGenerationKey)), kDataFormat);
      cluster
          .once_at("c1",
                   [](Worker& worker) {
                     EXPECT_TRUE(worker.members().may_write(Feature::coded_matrices));
                     return Status();
                   })
          .value();
      cluster.etcd.rebuild();
      for (const char* name : {"a1", "b1", "c1", "d1"}) cluster.world.node(name).restart();
    }
  });
}

TEST(DataFormat, AFlippedBitInAValueOfAnyKnownFormatIsDamage) {
  for (Index format = kPlainFormat; format <= kDataFormat; ++format) {
    const control::Entry whole{.key = "key", .value = control::with_checksum("some fields", format)};
    EXPECT_EQ(control::without_checksum(whole), "some fields");
    for (std::size_t bit = 0; bit < 8 * whole.value.size(); ++bit) {
      control::Entry entry = whole;
      entry.value[bit / 8] ^= char(1 << bit % 8);
      EXPECT_TRUE(control::is_damaged(entry)) << "bit " << bit << " in format " << format;
    }
  }
}

TEST(DataFormat, ARecordWithoutAStampIsOfTheFirstFormat) {
  EXPECT_EQ(unstamped("record", "It").value(), "record");
  EXPECT_EQ(unstamped(stamped("record"), "It").value(), "record");
}

}  // namespace
}  // namespace farsolve::node
