// Jobs that start on one copy of their matrix.

#include <gmock/gmock.h>

#include "control/etcd/keys.hpp"
#include "core/probe.hpp"
#include "farsolve/control.pb.h"
#include "tests/unit/node/cluster.hpp"
#include "tests/world/second_copies.hpp"

namespace farsolve::node {
namespace {

using testing::Each;
using Names = std::vector<std::string>;

// No second copy is taken before it is needed.
class OneCopy : public testing::Test {
 protected:
  OneCopy() {
    system.submission.rereadable = true;
    system.submission.options.set_method(pb::LOW_RANK);
    cluster.settings.defer_parity_from_n = 0;
    cluster.world.links().set_filter(world::PutsOffSecondCopies());
  }

  void take_second_copies() { cluster.world.links().set_filter({}); }

  void send(const std::vector<Part>& parts) {
    const auto send_all = [&](Worker& worker) {
      return capture([&] {
        const auto plan = worker.uploads().create("job", system.submission.shape, "", {}, {}, {true}).value();
        if (plan.job.state() == pb::UPLOADING) worker.uploads().put_rhs_part(system.rhs).value();
        for_each_index(std::ssize(parts), 8, [&](Index i) {
          worker.uploads().put_matrix_part(parts[i]).value();
        }).value();
      });
    };
    cluster.at(via, send_all).value();
  }

  void start() {
    send(system.parts);
    ASSERT_TRUE(cluster.commit(via, system)->has_provisional());
  }

  // Returns one that holds some parts alone, and is neither the coordinator nor the worker that is asked.
  std::string start_and_await_factoring() {
    cluster.world.conditions().work_time = Seconds(0.05);
    start();
    EXPECT_TRUE(world::eventually([&] { return job().progress().phase() == "factoring"; }));
    return job().coordinator() == "c2" ? "d2" : "c2";
  }

  void await_ending() {
    while (!control::has_ended(job().state())) sleep_for(Seconds(0.005));
  }

  pb::Job job() {
    const auto entries = cluster.etcd.entries(control::kJobs.all());
    return entries.empty() ? pb::Job() : control::decode<pb::JobRecord>(entries[0]).job();
  }

  bool is_shown_as_acknowledged() {
    return cluster.at(via, [](Worker& worker) { return worker.jobs().status("job"); })->is_acknowledged();
  }

  std::vector<store::Holding> holdings() {
    return cluster
        .at(via, [](Worker& worker) { return worker.store().inventory(bucket_of(worker, "matrix", "job")); })
        .value();
  }

  std::vector<Index> copies() {
    std::vector<Index> counts;
    for (const store::Holding& holding : holdings()) counts.push_back(std::ssize(holding.holders));
    EXPECT_EQ(counts.size(), system.parts.size());
    return counts;
  }

  std::vector<Part> wanted_parts() {
    std::vector<Part> parts;
    for (const pb::Job latest = job(); const Index part : latest.wanted_parts())
      parts.push_back(system.parts[part]);
    return parts;
  }

  Index passes(const std::string& path) { return probe_counts()[path] - before[path]; }

  const std::string via = "a1";
  Cluster cluster{1};
  System system{"job", 640, 1, "dam"};
  std::map<std::string, std::int64_t> before = probe_counts();
};

TEST_F(OneCopy, IdleWorkersSendEachSecondCopyOnceAndAllToTheirTwins) {
  system = System("job", 2560, 1, "dam");
  for (Part& part : system.parts) part.home = part.index % 2 == 0 ? "b1" : "b2";
  take_second_copies();
  cluster.run([&] {
    send(system.parts);
    sleep_for(Seconds(60));
    std::map<std::string, std::set<std::string>> twins;
    for (const store::Holding& holding : holdings()) {
      ASSERT_EQ(holding.holders.size(), 2u);
      EXPECT_EQ(holding.holders[0], system.parts[holding.id.index].home);
      EXPECT_NE(holding.holders[1][0], 'b');
      twins[holding.holders[0]].insert(holding.holders[1]);
    }
    EXPECT_EQ(twins["b1"].size(), 1u);
    EXPECT_EQ(twins["b2"].size(), 1u);
    EXPECT_NE(twins["b1"], twins["b2"]);
  });
  EXPECT_EQ(passes("store.second_copy_sent"), std::ssize(system.parts));
}

TEST_F(OneCopy, AJobWhoseRowsStayedInOneSiteIsCoordinatedThere) {
  cluster.run([&] {
    const auto holder = cluster.at(
        via, [](Worker& worker) -> Result<std::string> { return worker.members().quorum().coordinator; });
    const std::string site = holder->starts_with("b") ? "c" : "b";
    for (Part& part : system.parts) part.home = site + std::to_string(1 + part.index % 2);
    start();
    await_ending();
    EXPECT_EQ(job().state(), pb::SOLVED);
    EXPECT_THAT(job().coordinator(), testing::StartsWith(site));
  });
}

TEST_F(OneCopy, AHomeThatHasRestartedIsRemindedOfItsSecondCopies) {
  cluster.run([&] {
    send(system.parts);
    cluster.world.node("c2").restart();
    sleep_for(Seconds(60));
    EXPECT_THAT(copies(), Each(1));
    take_second_copies();
    EXPECT_TRUE(world::eventually([&] { return std::ranges::min(copies()) == 2; }));
  });
}

TEST_F(OneCopy, TheManifestHasItsParityFromTheCommitOn) {
  cluster.run([&] {
    start();
    const auto found = cluster.at(
        via, [](Worker& worker) { return worker.store().inventory(bucket_name("manifest", "job")); });
    ASSERT_EQ(found->size(), 1u);
    EXPECT_TRUE(found->front().protected_fully);
    EXPECT_THAT(copies(), Each(1));
  });
}

TEST_F(OneCopy, SecondCopiesSetOutBesideTheSolve) {
  cluster.run([&] {
    start_and_await_factoring();
    take_second_copies();
    while (passes("store.second_copy_sent") == 0) sleep_for(Seconds(0.01));
    EXPECT_EQ(job().state(), pb::RUNNING);
  });
}

TEST_F(OneCopy, TheAcknowledgementDoesNotWaitForCopiesThatCrawlInTheUploadsClass) {
  // Such a copy never arrives, and nobody hears of that: it is taken for a message that has no listener.
  cluster.world.links().set_filter([](const Address&, const Address&, Packet& packet) {
    constexpr char kRequestOfAnUpload = 0x22, kOneWay = 1;
    if (world::request_in<pb::StoreWrite>(packet) && packet.header[0] == kRequestOfAnUpload)
      packet.header[0] = kOneWay;
    return true;
  });
  cluster.run([&] {
    start();
    await_ending();
    EXPECT_EQ(passes("store.second_copy_sent"), 0);
    const Instant ended_at = now();
    while (job().has_provisional()) sleep_for(Seconds(0.01));
    EXPECT_LT(now() - ended_at, Seconds(10));
    EXPECT_GT(passes("store.second_copy_hurried"), 0);
    EXPECT_THAT(copies(), Each(2));
  });
}

TEST_F(OneCopy, TheAnswerWaitsForNoSecondCopyAndTheAcknowledgementWaitsForAll) {
  cluster.run([&] {
    start_and_await_factoring();
    while (job().progress().phase() != "refining") sleep_for(Seconds(0.01));
    EXPECT_EQ(passes("store.second_copy_sent"), 0);
    await_ending();
    EXPECT_TRUE(job().has_provisional());
    while (job().has_provisional()) sleep_for(Seconds(0.001));
    EXPECT_EQ(passes("store.second_copy_sent"), std::ssize(system.parts));
    EXPECT_THAT(copies(), Each(2));
    const Bytes size = system.submission.shape.matrix_size();
    EXPECT_GE(job().traffic().upload_wan_bytes() + job().parity_wan_bytes(), size);
  });
}

TEST_F(OneCopy, AJobThatLosesOnlyCopiesAsksForThoseAndGoesOnWithItsAttempt) {
  cluster.run([&] {
    const std::string victim = start_and_await_factoring();
    std::vector<Index> lost;
    for (const store::Holding& holding : holdings()) {
      if (holding.holders == Names{victim}) lost.push_back(holding.id.index);
    }
    ASSERT_FALSE(lost.empty());
    const Instant struck_at = now();
    cluster.world.node(victim).crash();
    while (!job().takes_parts_again()) sleep_for(Seconds(0.01));
    EXPECT_LT(now() - struck_at, Seconds(2));
    EXPECT_THAT(job().wanted_parts(), testing::ElementsAreArray(lost));
    send(wanted_parts());
    const Instant sent_at = now();
    while (job().takes_parts_again()) sleep_for(Seconds(0.01));
    EXPECT_LT(now() - sent_at, Seconds(1));
    await_ending();
    EXPECT_EQ(job().state(), pb::SOLVED);
    EXPECT_EQ(job().attempts_size(), 1);
    EXPECT_TRUE(world::eventually([&] { return is_shown_as_acknowledged(); }));
  });
  EXPECT_EQ(passes("solve.paused_for_input"), 0);
}

TEST_F(OneCopy, ACommitThatMeetsALossIsNotToldThatItsInputIsBad) {
  system.submission.assembled = true;
  cluster.run([&] {
    cluster.world.node(start_and_await_factoring()).crash();
    while (!job().takes_parts_again()) sleep_for(Seconds(0.01));
    system.submission.matrix_parts.reset();
    Result<pb::Job> again = Error{Code::unavailable, ""};
    while (!again && again.error().code == Code::unavailable) again = cluster.commit(via, system);
    ASSERT_FALSE(again);
    EXPECT_EQ(again.error().code, Code::corrupt) << again.error().message;
    send(wanted_parts());
    EXPECT_TRUE(cluster.commit(via, system));
  });
}

class OneCopyWhile : public OneCopy, public testing::WithParamInterface<const char*> {
 protected:
  void expect_lost_parts_to_end_no_epoch();
};

void OneCopyWhile::expect_lost_parts_to_end_no_epoch() {
  cluster.settings.sketch_from_n = cluster.settings.skeleton_from_n = 1;
  system.submission.options.set_panel_width(32);
  cluster.run([&] {
    cluster.world.conditions().work_time = Seconds(0.1);
    start();
    while (!(job().progress().phase() + " " + job().progress().activity()).starts_with(GetParam()))
      sleep_for(Seconds(0.01));
    const Epoch epoch = job().epoch();
    cluster.world.node(job().coordinator() == "c2" ? "d2" : "c2").crash();
    ASSERT_TRUE(world::eventually([&] { return job().takes_parts_again(); }));
    sleep_for(Seconds(8));
    send(wanted_parts());
    cluster.world.conditions().work_time = Seconds(0.001);
    await_ending();
    EXPECT_EQ(job().state(), pb::SOLVED);
    EXPECT_EQ(job().epoch(), epoch);
  });
  EXPECT_EQ(passes("low_rank.got_parts_again"), 1);
}

TEST_P(OneCopyWhile, LostOnlyCopiesComeBackWithinTheEpoch) { expect_lost_parts_to_end_no_epoch(); }

TEST_P(OneCopyWhile, PartsThatHaveComeBackCountOnceInTheScalesOfATranspose) {
  system.submission.options.set_transpose(true);
  expect_lost_parts_to_end_no_epoch();
}

INSTANTIATE_TEST_SUITE_P(Phases, OneCopyWhile,
                         testing::Values("loading ordering", "loading compressing", "factoring"));

TEST_F(OneCopy, AFewPartsAreReadFromAWorkerThatHasRestartedSinceTheEpochBegan) {
  cluster.run([&] {
    world::Node& victim = cluster.world.node(start_and_await_factoring());
    const Epoch epoch = job().epoch();
    victim.crash();
    ASSERT_TRUE(world::eventually([&] { return job().takes_parts_again(); }));
    victim.restart();
    await_ending();
    EXPECT_EQ(job().state(), pb::SOLVED);
    EXPECT_EQ(job().epoch(), epoch);
  });
  EXPECT_GT(passes("low_rank.found_part_outside_epoch"), 0);
}

TEST_F(OneCopy, AHolderThatPausesForLongOnlyDelaysAJobWhoseSenderHasGone) {
  cluster.run([&] {
    world::Node& holder = cluster.world.node(start_and_await_factoring());
    holder.pause();
    sleep_for(Seconds(12));
    holder.resume();
    await_ending();
    EXPECT_EQ(job().state(), pb::SOLVED);
    EXPECT_EQ(job().attempts_size(), 1);
  });
  EXPECT_EQ(passes("solve.waited_for_senders"), 1);
}

TEST_F(OneCopy, TheCommitWaitsForNoHolderThatPauses) {
  cluster.run([&] {
    send(system.parts);
    cluster.world.node("c2").pause();
    const Instant began = now();
    EXPECT_TRUE(cluster.commit(via, system)->has_provisional());
    EXPECT_LT(now() - began, Seconds(1));
    cluster.world.node("c2").resume();
    await_ending();
    EXPECT_EQ(job().state(), pb::SOLVED);
  });
}

TEST_F(OneCopy, ACommitOfPartsThatWereNeverSentIsRefusedThoughAWorkerPauses) {
  cluster.run([&] {
    send({system.parts.begin(), system.parts.begin() + std::ssize(system.parts) / 2});
    cluster.world.node("c2").pause();
    EXPECT_EQ(cluster.commit(via, system).error().code, Code::corrupt);
    cluster.world.node("c2").resume();
  });
}

TEST_F(OneCopy, AnAnswerIsNoAcknowledgementEvenAfterTheVotersAreLost) {
  cluster.run([&] {
    const auto empty = cluster.etcd.snapshot();
    const std::string victim = start_and_await_factoring();
    await_ending();
    cluster.world.node(victim).wipe(), cluster.world.node(victim).restart();
    const std::string answer = cluster.result(via, "job").value();
    cluster.etcd.roll_back(empty);
    sleep_for(Seconds(120));
    EXPECT_EQ(cluster.result(via, "job").value(), answer);
    EXPECT_FALSE(is_shown_as_acknowledged());
    EXPECT_EQ(cluster.commit(via, System("job", 640, 2)).error().code, Code::conflict);

    send(system.parts);
    ASSERT_FALSE(cluster.commit(via, system)->has_provisional());
    EXPECT_THAT(copies(), Each(testing::Ge(2)));
    cluster.etcd.roll_back(empty);
    ASSERT_TRUE(world::eventually([&] { return job().state() == pb::SOLVED; }));
    EXPECT_FALSE(job().has_provisional());
  });
}

TEST_F(OneCopy, AJobThatPinsItsMatrixStartsAtOnceAndIsAcknowledgedOnlyWithParity) {
  system.submission.options.set_keep_s(3600);
  cluster.run([&] {
    start();
    await_ending();
    EXPECT_TRUE(job().has_provisional());
    while (job().has_provisional()) sleep_for(Seconds(0.001));
    EXPECT_THAT(holdings(), Each(testing::Field(&store::Holding::protected_fully, true)));
  });
}

TEST_F(OneCopy, AMatrixThatIsKeptAtOneSiteIsSolvedThere) {
  for (Part& part : system.parts) part.home = part.index % 2 == 0 ? "b1" : "b2";
  cluster.run([&] {
    start();
    await_ending();
    EXPECT_EQ(job().state(), pb::SOLVED);
    EXPECT_THAT(job().allocation(),
                testing::AllOf(testing::Not(testing::IsEmpty()), Each(testing::StartsWith("b"))));
  });
}

}  // namespace
}  // namespace farsolve::node
