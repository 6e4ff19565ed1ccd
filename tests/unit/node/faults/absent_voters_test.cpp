#include "node/api/documents/stopping.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

class AbsentVoters : public testing::TestWithParam<int> {
 protected:
  Cluster cluster{std::uint64_t(GetParam())};
  const std::vector<std::string> all{"a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"};
};

INSTANTIATE_TEST_SUITE_P(Seeds, AbsentVoters, testing::Range(1, 5));

TEST_P(AbsentVoters, LeaveAJobInTheQueueAcknowledged) {
  cluster.settings.max_running_jobs = 1;
  cluster.run([&] {
    System slow("slow", 96, 1), waiting("waiting", 24, 2);
    slow.submission.options.set_panel_width(1);
    for (const System* system : {&slow, &waiting}) cluster.upload("a1", *system).value();
    cluster.commit("a1", slow).value();
    cluster.world.conditions().work_time = Seconds(0.05);
    cluster.commit("a1", waiting).value();
    sleep_for(Seconds(5));
    std::ranges::for_each(cluster.etcd.voters(), &world::Node::crash);
    sleep_for(Seconds(10));
    for (const std::string& name : all) {
      const JobView view =
          cluster.once_at(name, [](Worker& w) { return w.jobs().status("waiting", Seconds(0)); }).value();
      EXPECT_TRUE(view.paused && view.job.state() == pb::QUEUED) << name;
      EXPECT_TRUE(view.is_acknowledged()) << name;
    }
  });
}

TEST_P(AbsentVoters, LeaveAJobAcknowledgedThoughTheyGoAtOnce) {
  cluster.run([&] {
    System slow("slow", 96, 1);
    slow.submission.options.set_panel_width(1);
    cluster.upload("a1", slow).value();
    cluster.commit("a1", slow).value();
    cluster.world.conditions().work_time = Seconds(0.05);
    std::ranges::for_each(cluster.etcd.voters(), &world::Node::crash);
    sleep_for(Seconds(10));
    Index unacknowledged = 0;
    for (const std::string& name : all) {
      const auto view = cluster.once_at(name, [](Worker& w) { return w.jobs().status("slow", Seconds(0)); });
      if (view && !view->is_acknowledged()) ++unacknowledged;
    }
    EXPECT_EQ(unacknowledged, 0);
  });
}

TEST_P(AbsentVoters, AreBackForEveryWorkerOnceOneSaysThatAnotherMayStop) {
  cluster.run([&] {
    const auto objection = [&](const std::string& via) {
      return cluster
          .at(via, [](Worker& w) { return capture([&] { return objection_to_stopping({"voter1"}, w); }); })
          .value();
    };
    const auto is_listed_as_back = [&](const std::string& via) {
      return cluster.once_at(via, [](Worker& w) { return Result<bool>(w.members().quorum().voters[2].live); })
          .value();
    };
    cluster.world.node("voter3").crash();
    sleep_for(Seconds(20));
    EXPECT_EQ(objection("a1"), "no word from voter3");
    cluster.world.node("voter3").restart();
    while (std::ranges::none_of(all, is_listed_as_back)) sleep_for(Seconds(0.01));
    for_each_index(std::ssize(all), std::ssize(all), [&](Index i) {
      EXPECT_EQ(objection(all[i]), "") << all[i];
    }).value();
  });
}

}  // namespace
}  // namespace farsolve::node
