#include "core/probe.hpp"
#include "job/worker/low_rank/factors.hpp"
#include "tests/unit/node/cluster.hpp"
#include "tests/world/second_copies.hpp"

namespace farsolve::node {
namespace {

using Names = std::vector<std::string>;

// A low-rank job of 40 steps, which factors for about a minute.
class LostWorkers : public testing::TestWithParam<int> {
 protected:
  LostWorkers() {
    system.submission.options.set_method(pb::LOW_RANK);
    system.submission.options.set_panel_width(16);
  }

  pb::Job job(const std::string& id = "job") {
    return cluster.at(witness, [&](Worker& w) { return w.table().get(id); }).value();
  }

  pb::Job start_and_await(const std::string& phase) {
    cluster.upload("a1", system).value();
    cluster.world.conditions().work_time = Seconds(0.15);
    cluster.commit("a1", system).value();
    const auto is_there = [&] { return job().progress().phase() == phase && job().progress().step() > 2; };
    EXPECT_TRUE(world::eventually(is_there, Seconds(600)));
    witness = job().coordinator();
    return job();
  }

  pb::Job solved(const std::string& id = "job") {
    EXPECT_TRUE(world::eventually([&] { return job(id).state() == pb::SOLVED; }, Seconds(600)));
    return job(id);
  }

  // Each seed takes another one.
  std::string other_worker() const {
    Names others = all;
    std::erase(others, witness);
    return others[GetParam() % others.size()];
  }

  Names with_panels() {
    Names names;
    for (const std::string& name : all) {
      const auto look = [&](const job::HeldFactors& held, Epoch) {
        if (!dynamic_cast<const job::low_rank::Factors&>(held).panels.empty()) names.push_back(name);
      };
      cluster.at(name, [&](Worker& w) { return w.solver().inspect(look), Status(); }).value();
    }
    return names;
  }

  bool ran(const std::string& path) { return probe_counts()[path] > before[path]; }

  const Names all{"a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"};
  Cluster cluster{std::uint64_t(GetParam())};
  System system{"job", 640, 1, "dam"};
  std::string witness = "a1";
  std::map<std::string, std::int64_t> before = probe_counts();
};

TEST_P(LostWorkers, ACrashWhileFactoringEndsNoEpoch) {
  cluster.run([&] {
    const Epoch epoch = start_and_await("factoring").epoch();
    cluster.world.node(other_worker()).crash();
    const pb::Job ended = solved();
    EXPECT_EQ(ended.epoch(), epoch);
    EXPECT_EQ(ended.recoveries_size(), 1);
  });
}

TEST_P(LostWorkers, PartsWhoseHoldersHaveBothRestartedEndNoEpoch) {
  cluster.settings.ring_size = 1;
  cluster.run([&] {
    const Epoch epoch = start_and_await("factoring").epoch();
    // Twins hold the same panels, and without both the epoch must end.
    const Names team = with_panels();
    const auto is_in_team = [&](const std::string& name) { return std::ranges::count(team, name) > 0; };
    const std::string bucket = job().matrix().bucket();
    const auto parts = cluster.at(witness, [&](Worker& w) { return w.store().inventory(bucket); }).value();
    const auto part = std::ranges::find_if(parts, [&](const store::Holding& one) {
      return std::ranges::count(one.holders, witness) == 0 &&
             std::ranges::count_if(one.holders, is_in_team) < 2;
    });
    ASSERT_NE(part, parts.end());
    for (const std::string& name : part->holders) cluster.world.node(name).restart();
    EXPECT_EQ(solved().epoch(), epoch);
    EXPECT_TRUE(ran("solve.read_part_without_holder"));
  });
}

TEST_P(LostWorkers, ASilentDeathWhileRefiningEndsNoEpoch) {
  cluster.run([&] {
    const Epoch epoch = start_and_await("refining").epoch();
    cluster.world.node(other_worker()).lose_power();
    EXPECT_EQ(solved().epoch(), epoch);
  });
}

TEST_P(LostWorkers, ATransposedJobRepeatsAtMostThePassThatLostAWorker) {
  system.submission.options.set_transpose(true);
  cluster.run([&] {
    const Epoch epoch = start_and_await("refining").epoch();
    const auto is_multiplying = [&, passes = job().attempts(0).passes()] {
      return job().attempts(0).passes() > passes;
    };
    ASSERT_TRUE(world::eventually(is_multiplying));
    cluster.world.node(other_worker()).lose_power();
    EXPECT_EQ(solved().epoch(), epoch);
    EXPECT_TRUE(ran("solve.asked_other_copy_of_late_part") || ran("solve.repeated_adjoint_pass"));
  });
}

TEST_P(LostWorkers, ATransposedJobFindsItsScalesWhileItFactorsThoughAReaderDies) {
  system.submission.options.set_transpose(true);
  cluster.run([&] {
    bool was_asked = false;
    cluster.world.links().set_filter([&](const Address& from, const Address& to, Packet& packet) {
      const bool asks = from != to && world::request_in<job::wire::InputPass>(packet);
      if (asks && cluster.world.node(to).name() != "a1" && !std::exchange(was_asked, true))
        cluster.world.timeline().after(Seconds(0), [this, to] { cluster.world.node(to).crash(); });
      return true;
    });
    const Epoch epoch = start_and_await("factoring").epoch();
    EXPECT_TRUE(was_asked);
    const pb::Job ended = solved();
    cluster.world.links().set_filter({});
    EXPECT_EQ(ended.epoch(), epoch);
    EXPECT_EQ(ended.recoveries_size(), 1);
  });
}

TEST_P(LostWorkers, ANewCoordinatorStartsFromTheIteratesOfTheOldOne) {
  cluster.run([&] {
    start_and_await("refining");
    ASSERT_TRUE(world::eventually([&] { return job().attempts(0).passes() >= 3; }));
    cluster.world.node(std::exchange(witness, other_worker())).crash();
    EXPECT_EQ(solved().attempts_size(), 1);
    EXPECT_TRUE(ran("solve.started_from_kept_iterates"));
  });
}

TEST_P(LostWorkers, ASiteThatIsCutOffAndHealsIsUsedAgainInTheSameEpoch) {
  cluster.run([&] {
    const Epoch epoch = start_and_await("factoring").epoch();
    const std::string site = witness.starts_with("d") ? "c" : "d";
    Names cut, rest;
    for (const std::string& name : all) (name.starts_with(site) ? cut : rest).push_back(name);
    cluster.world.links().block(cut, rest), cluster.world.links().block(rest, cut);
    ASSERT_TRUE(world::eventually([&] { return job().recoveries_size() > 0; }));
    cluster.world.links().heal();
    EXPECT_EQ(solved().epoch(), epoch);
    EXPECT_TRUE(ran("solve.took_worker_back"));
  });
}

TEST_P(LostWorkers, ASiteThatWasCutOffForLongIsNotGivenUpAgain) {
  cluster.run([&] {
    const Epoch epoch = start_and_await("factoring").epoch();
    cluster.world.conditions().work_time = Seconds(1);
    const std::string site = witness.starts_with("d") ? "c" : "d";
    Names cut, rest;
    for (const std::string& name : all) (name.starts_with(site) ? cut : rest).push_back(name);
    cluster.world.links().block(cut, rest), cluster.world.links().block(rest, cut);
    sleep_for(Seconds(GetParam() % 2 == 0 ? 40 : 80));
    cluster.world.links().heal();
    sleep_for(Seconds(40));
    ASSERT_EQ(job().state(), pb::RUNNING);
    cluster.world.conditions().work_time = Seconds(0.001);
    EXPECT_EQ(solved().epoch(), epoch);
    EXPECT_EQ(probe_counts()["solve.took_worker_back"] - before["solve.took_worker_back"], std::ssize(cut));
    EXPECT_FALSE(ran("solve.worker could not be reached by other workers"));
  });
}

TEST_P(LostWorkers, FactorsOutliveARestartOfAllWorkers) {
  cluster.run([&] {
    start_and_await("factoring");
    ASSERT_TRUE(solved().attempts(0).has_saved_factors());
    sleep_for(Seconds(120));  // for the collection of what the job needs no more
    for (const std::string& name : all) cluster.world.node(name).restart();
    ASSERT_TRUE(world::eventually([&] { return cluster.formed(); }));

    System load_case{"load", 640, 2, "dam"};
    load_case.parts.clear();
    load_case.submission.matrix_parts.reset();
    load_case.submission.matrix_of = "job";
    before = probe_counts();
    cluster.upload("a1", load_case).value();
    cluster.commit("a1", load_case).value();
    const pb::Job ended = solved("load");
    ASSERT_EQ(ended.attempts_size(), 1);
    EXPECT_TRUE(ended.attempts(0).reused_factors());
    EXPECT_TRUE(ran("low_rank.restored_panel"));
    EXPECT_FALSE(ran("low_rank.compressed_strip_again"));
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, LostWorkers, testing::Range(0, 7));

}  // namespace
}  // namespace farsolve::node
