#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <cstring>

#include "control/etcd/keys.hpp"
#include "core/probe.hpp"
#include "farsolve/control.pb.h"
#include "job/protocol/wire.hpp"
#include "job/worker/session/held_factors.hpp"
#include "numeric/kernels/kernel_choice.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

using world::eventually;

// Of sixteen workers, nine round one way. The others only say that they round otherwise.
class OtherRounding : public testing::Test {
 protected:
  static constexpr std::size_t kEnvelopeSize = 17, kSubjectAt = 1, kCallAt = 9;

  // Its factorisation takes several times as long as the least budget here.
  void submit() {
    cluster.world.links().set_filter(
        [this](const Address& from, const Address& to, Packet& packet) { return pretend(from, to, packet); });
    System system("job", 192, 1);
    system.submission.options.set_panel_width(4);
    system.submission.options.set_fp64_only(true);
    cluster.upload("a1", system).value();
    cluster.world.conditions().work_time = Seconds(0.3);
    cluster.commit("a1", system).value();
  }

  void start() {
    submit();
    ASSERT_TRUE(eventually([&] { return job().progress().checkpoint_step() >= 36; }, Seconds(2000)));
    ASSERT_EQ(job().progress().workers(), 16 - std::ssize(odd));
    checkpoint = job().progress().checkpoint_step();
  }

  // Returns the recovery.
  pb::Recovery crash_and_finish(Index count) {
    for (world::Node& node : cluster.world.nodes()) {
      const bool is_usual = !node.name().starts_with("voter") && !odd.contains(node.name());
      if (is_usual && count-- > 0) node.crash();
    }
    cluster.world.conditions().work_time = Seconds(0.001);
    EXPECT_TRUE(eventually([&] { return job().state() == pb::SOLVED; })) << job().reason();
    EXPECT_EQ(job().attempts_size(), 1);
    const pb::Recovery recovery = *job().recoveries().rbegin();
    EXPECT_GE(recovery.resumed_from_step(), checkpoint);
    return recovery;
  }

  pb::Job job() {
    const auto entries = cluster.etcd.entries(control::KeyRange::only(control::kJobs.key("job")));
    return control::decode<pb::JobRecord>(entries.at(0)).job();
  }

  Index tiles() {
    Index count = 0;
    for (const world::Node& node : cluster.world.nodes()) {
      if (node.name().starts_with("voter")) continue;
      std::ignore = cluster.once_at(node.name(), [&](Worker& worker) {
        worker.solver().inspect([&](const job::HeldFactors& factors, Epoch) {
          job::wire::FoundFactors found;
          factors.describe(found);
          count += found.tiles();
        });
        return Status();
      });
    }
    return count;
  }

  Cluster cluster{1, 4};
  std::map<std::string, int> odd{{"a4", 1}, {"b3", 1}, {"b4", 1}, {"c3", 1}, {"c4", 1}, {"d3", 1}, {"d4", 1}};
  Index checkpoint = 0;

 private:
  bool pretend(const Address& from, const Address& to, Packet& packet) {
    if (packet.header.size() < kEnvelopeSize) return true;
    std::uint64_t subject = 0;
    std::memcpy(&subject, packet.header.data() + kSubjectAt, sizeof subject);
    const std::string call = packet.header.substr(kCallAt, sizeof subject);
    if (subject == message_kind<job::wire::Fence>()) return fences_.insert({to, from, call}), true;
    job::wire::SurvivingState surviving;
    if (!fences_.contains({from, to, call}) ||
        !surviving.ParseFromString(packet.header.substr(kEnvelopeSize)) ||
        surviving.rounding() != numeric::kernels_in_use().rounding)
      return true;
    if (odd.contains(from)) surviving.set_rounding(surviving.rounding() + odd.at(from));
    packet.header = packet.header.substr(0, kEnvelopeSize) + surviving.SerializeAsString();
    return true;
  }

  std::set<std::tuple<Address, Address, std::string>> fences_;
};

// Seven crash, and of the nine that are left, two are under a quarter.
TEST_F(OtherRounding, TakesOverWithinTheBudgetAndMixesNoOldTileWithItsOwn) {
  cluster.run([&] {
    start();
    const Index all = tiles();
    const pb::Recovery recovery = crash_and_finish(7);
    EXPECT_EQ(recovery.replayed_tiles(), all);
    EXPECT_LE(recovery.lost_work_s(), cluster.settings.max_lost_work_s);
    EXPECT_EQ(job().progress().workers(), 7);
  });
}

TEST_F(OtherRounding, IsLeftOutWhileAFewWorkersCanKeepTheJobWithinTheBudget) {
  cluster.settings.max_lost_work_s = 30;
  cluster.run([&] {
    start();
    const pb::Recovery recovery = crash_and_finish(7);
    EXPECT_LE(recovery.lost_work_s(), cluster.settings.max_lost_work_s);
    EXPECT_EQ(job().progress().workers(), 2);
  });
}

// A known issue: these workers are far slower than any job is judged by, so it is taken though its snapshots
// are of no use to those that are left.
TEST_F(OtherRounding, IsExpectedToFailToKeepTheBudgetWhenAllWorkersOfTheCommonestOfThreeKindsCrash) {
  cluster.settings.max_lost_work_s = 30;
  odd["a3"] = odd["b2"] = odd["c3"] = odd["d3"] = 2;
  cluster.run([&] {
    start();
    const double lost_s = crash_and_finish(7).lost_work_s();
    EXPECT_NONFATAL_FAILURE(EXPECT_LE(lost_s, cluster.settings.max_lost_work_s), "lost_s");
  });
}

// Seven real workers would need 0.07 ms for the job, and a minority could take all seven.
TEST_F(OtherRounding, OfThreeKindsRefusesAJobThatOutlastsTheBudgetBeforeItBegins) {
  cluster.settings.max_lost_work_s = 0.00005;
  odd.insert({{"a3", 2}, {"b2", 2}});
  odd["c3"] = odd["d3"] = 2;
  cluster.run([&] {
    submit();
    ASSERT_TRUE(eventually([&] { return job().state() == pb::FAILED; }));
    EXPECT_TRUE(job().reason().starts_with("this cluster is too mixed")) << job().reason();
    EXPECT_EQ(job().attempts_size(), 0);
  });
}

TEST_F(OtherRounding, OfThreeKindsKeepsTheBudgetOfAShorterJobWhenAllOfTheCommonestCrash) {
  odd.insert({{"a3", 2}, {"b2", 2}});
  odd["c3"] = odd["d3"] = 2;
  cluster.run([&] {
    start();
    EXPECT_LE(crash_and_finish(7).lost_work_s(), cluster.settings.max_lost_work_s);
  });
}

TEST_F(OtherRounding, OfThreeKindsNeverRestoresTheSnapshotsOfAnotherKind) {
  cluster.settings.max_lost_work_s = 30;
  odd.insert({{"a3", 2}, {"b2", 2}});
  odd["c3"] = odd["d3"] = 2;
  const Index saved = probe_counts()["solve.saved_snapshot"];
  cluster.run([&] {
    start();
    EXPECT_EQ(crash_and_finish(7).restored_tiles(), 0);
    EXPECT_GT(probe_counts()["solve.saved_snapshot"], saved);
  });
}

}  // namespace
}  // namespace farsolve::node
