#include "tests/unit/control/cluster.hpp"

namespace farsolve::control {
namespace {

constexpr Index kJobs = 24;
constexpr Index kSteps = 12;

class UnderFaults : public testing::TestWithParam<std::uint64_t> {
 protected:
  template <class Items>
  auto any_of(const Items& items) {
    return items[world.timeline().below(std::ssize(items))];
  }

  Node& victim() {
    switch (world.timeline().below(4)) {
      case 0:
        return cluster.etcd.leader();
      case 1:
        return *any_of(cluster.etcd.voters());
      case 2:
        return world.node(cluster.runs.empty() ? "a1" : cluster.runs.back().worker);
      default:
        return world.node(any_of(cluster.names));
    }
  }

  void inflict_faults() {
    for (;; sleep_for(Seconds(5 * world.timeline().fraction()))) {
      Node& node = victim();
      const std::vector<std::function<void()>> faults{[&] { node.crash(); },
                                                      [&] { node.lose_power(); },
                                                      [&] { node.wipe(); },
                                                      [&] { node.pause(); },
                                                      [&] { world.partition({node.site()}); },
                                                      [&] {
                                                        world.partition({"a", "c"});
                                                      },
                                                      [&] { world.partition_one_way({node.site()}, {}); },
                                                      [&] { world.partition_one_way({}, {node.name()}); }};
      any_of(faults)();
      sleep_for(Seconds(12 * world.timeline().fraction()));
      world.heal();
      if (node.paused()) node.resume();
      if (!node.up()) node.restart();
    }
  }

  // As a client would: through any worker, until one gives a definite answer.
  Result<pb::Job> ask(const std::function<Result<pb::Job>(JobTable&)>& request) {
    for (;; sleep_for(Seconds(0.1))) {
      const std::string via = any_of(cluster.names);
      const auto reply = capture([&] {
        if (!cluster.booted(via)) throw Failure(error(Code::unavailable, "down"));
        return cluster.on(via, [&](Worker& worker) { return request(worker.jobs); }).value();
      });
      if (refusal(reply) != Code::unavailable) return reply;
    }
  }

  void submit_and_follow(Index number) {
    pb::Job job = job_named(fmt::format("job-{}", number), pb::QUEUED, fmt::format("user-{}", number % 3));
    job.set_n(kSteps);
    pb::Job last = ask([&](JobTable& jobs) { return jobs.create(job); }).value();
    const auto get = [&](JobTable& jobs) { return jobs.get(job.id()); };
    while (!has_ended(last.state())) {
      const pb::Job seen = ask(get).value();  // an acknowledged job is never lost
      EXPECT_GE(seen.epoch(), last.epoch());
      EXPECT_GE(seen.progress().step(), last.progress().step());
      last = seen;
      if (world.timeline().happens(0.01))
        (void)ask([&](JobTable& jobs) { return jobs.update(job.id(), become(pb::CANCELLED)); });
      sleep_for(Seconds(0.5));
    }
    EXPECT_TRUE(last.state() == pb::CANCELLED ||
                (last.state() == pb::SOLVED && last.progress().step() == kSteps));
    outcomes[job.id()] = last.SerializeAsString();
  }

  std::map<std::string, std::string> outcomes;
  Cluster cluster{GetParam()};
  world::World& world = cluster.world;
};

INSTANTIATE_TEST_SUITE_P(Seeds, UnderFaults, testing::Range<std::uint64_t>(1, 41));

TEST_P(UnderFaults, EveryJobEndsOnceAndEveryStepCountsOnce) {
  cluster.run([&] {
    world.conditions().reset_chance = 0.02;
    const auto clients = [&] {
      for_each_index(kJobs, 6, [&](Index number) { submit_and_follow(number); }).value();
      sleep_for(Seconds(20));  // for deposed coordinators to do their worst
      for (const auto& [id, outcome] : outcomes) {
        EXPECT_EQ(ask([&, id = id](JobTable& jobs) { return jobs.get(id); })->SerializeAsString(), outcome);
      }
    };
    race({clients, [&] { inflict_faults(); }}).value();
    EXPECT_EQ(std::ssize(outcomes), kJobs);
  });
}

}  // namespace
}  // namespace farsolve::control
