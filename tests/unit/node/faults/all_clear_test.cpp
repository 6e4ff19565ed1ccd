// Whoever waits for the all-clear between two faults loses nothing.

#include "node/jobs/records.hpp"
#include "node/saving/pinning.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

class AllClear : public testing::TestWithParam<int> {
 protected:
  void solve(Cluster& cluster, const std::string& id, const std::string& matrix_of = {}) {
    System system{id, 160, 1, "dam"};
    system.submission.rereadable = true, system.submission.matrix_of = matrix_of;
    if (!matrix_of.empty()) system.parts.clear(), system.submission.matrix_parts.reset();
    const auto send = [&](Worker& w) {
      return capture([&] {
        w.uploads().create(id, system.submission.shape, matrix_of, {}, {}, {true}).value();
        w.uploads().put_rhs_part(system.rhs).value();
        for (const Part& part : system.parts) w.uploads().put_matrix_part(part).value();
      });
    };
    cluster.at(via, send).value();
    cluster.commit(via, system).value();
    cluster.result(via, id).value();
  }

  store::Protection await_all_clear(Cluster& cluster) {
    store::Protection shown;
    const auto is_clear = [&] {
      sleep_for(Seconds(1));
      shown = cluster.at(via, [](Worker& w) { return Result(w.required_data().protection()); }).value();
      return cluster.formed() && shown.complete && shown.tolerance >= shown.wanted_tolerance &&
             shown.under_protected + shown.weak_caches + shown.unacknowledged_jobs == 0;
    };
    EXPECT_TRUE(world::eventually(is_clear, Seconds(900)));
    return shown;
  }

  std::string via = "a1";
};

TEST_P(AllClear, ACacheOutlivesTwelveKillsAndWipesOfFourWorkers) {
  Cluster cluster(GetParam(), 1);
  cluster.settings.defer_parity_from_n = 0;
  cluster.run([&] {
    solve(cluster, "job");
    for (int round = 0; round < 12; ++round) {
      await_all_clear(cluster);
      const Index victim = cluster.world.timeline().below(4);
      world::Node& node = cluster.world.node(fmt::format("{}1", char('a' + victim)));
      via = fmt::format("{}1", char('a' + (victim + 1) % 4));
      cluster.world.timeline().below(2) ? node.wipe() : node.crash();
      Scope restart;
      restart.spawn([&] { sleep_for(Seconds(cluster.world.timeline().below(45))), node.restart(); });
      solve(cluster, fmt::format("case{}", round), "job");
      restart.join();
    }
  });
}

TEST_P(AllClear, EveryRecordCanLoseAsManyWorkersAsAreShown) {
  Cluster cluster(GetParam(), 6);
  cluster.run([&] {
    std::vector<std::string> ids;
    for (int round = 0; round < 3; ++round) {
      std::vector<world::Node*> victims;
      for (world::Node& node : cluster.world.nodes()) {
        if (node.name().size() == 2 && node.name() != via && victims.size() < 8 &&
            cluster.world.timeline().below(2))
          victims.push_back(&node);
      }
      for (world::Node* node : victims) cluster.world.timeline().below(3) ? node->crash() : node->wipe();
      solve(cluster, ids.emplace_back(fmt::format("job{}", round)));
      for (const std::string& id : ids) {
        cluster
            .at(via,
                [&](Worker& w) {
                  return capture([&] {
                    pin_matrix({w.table(), w.store(), w.members(), w.records(), w.jobs(), cluster.settings},
                               id, {.keep_s = 9000});
                  });
                })
            .value();
      }
      for (world::Node* node : victims) node->restart();
      const Index shown = await_all_clear(cluster).tolerance;
      for (const std::string& id : ids) {
        for (const store::Holding& block :
             cluster.at(via, [&](Worker& w) { return w.store().inventory(bucket_name("record", id)); })
                 .value())
          EXPECT_GE(block.tolerance, shown) << id << " block " << block.id.index;
      }
    }
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, AllClear, testing::Range(1, 3));

}  // namespace
}  // namespace farsolve::node
