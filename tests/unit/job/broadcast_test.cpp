#include "job/passes/broadcast.hpp"

#include <gtest/gtest.h>

#include <numeric>

#include "tests/world/world.hpp"

namespace farsolve::job {
namespace {

// Every size and rate is this part of a real one.
constexpr Index kScale = 512;

// Workers in four sites, each of which serves chunks.
class Cluster {
 public:
  explicit Cluster(Index count, std::uint64_t seed = 1)
      : world(seed, {.node_bytes_per_s = 120e6 / kScale}), members_(count), workers_(count) {
    for (WorkerId worker = 0; worker < count; ++worker) {
      members_[worker].set_address(std::to_string(worker)), members_[worker].set_site(worker % 4);
      world.add_node(members_[worker].address(), std::string(1, char('a' + worker % 4)));
    }
    for (WorkerId worker = 0; worker < count; ++worker) node(worker).boot([=, this] { serve(worker); });
  }

  world::Node& node(WorkerId worker) { return world.nodes()[worker]; }

  // From a fiber. The `told` workers take part, and each gives `take` its outcome.
  void share(WorkerId root, Bytes size, const std::function<bool(WorkerId)>& told,
             const std::function<void(WorkerId, const Status&)>& take) {
    sleep_for(Seconds(0.001));
    const Buffer bytes = Buffer::allocate(size / kScale);
    std::ranges::generate(bytes.as<char>(), [] { return char(this_runtime().random()); });
    std::vector<WorkerId> all(members_.size());
    std::iota(all.begin(), all.end(), 0);
    const BroadcastTree tree(Peers(node(root).rpc(), members_, root), {1, root, 512 * kKiB / kScale}, 1,
                             bytes, all);
    for_each_index(std::ssize(all), std::ssize(all), [&](WorkerId worker) {
      if (!told(worker)) return;
      wire::Shared shared;
      const Buffer payload = tree.address(worker, shared);
      take(worker, node(worker).try_run([&] {
        EXPECT_TRUE(workers_[worker].broadcast->receive(shared, payload).view() == bytes.view());
      }));
    }).value();
  }

  Bytes sent_by(WorkerId worker) const { return workers_[worker].sent * kScale; }

  world::World world;

 private:
  struct Worker {
    Broadcast* broadcast = nullptr;
    Bytes sent = 0;
  };

  void serve(WorkerId self) {
    Rpc& rpc = node(self).rpc();
    Peers peers(rpc, members_, self);
    Broadcast broadcast(peers);
    workers_[self].broadcast = &broadcast;
    const auto pings =
        rpc.serve<wire::Ping, wire::Done>([](const wire::Ping&, Buffer) { return With<wire::Done>(); });
    const auto chunks = rpc.serve<wire::GetChunk, wire::Done>([&](const wire::GetChunk& request, Buffer) {
      const Buffer chunk = broadcast.chunk(request);
      workers_[self].sent += chunk.size();
      return With<wire::Done>{{}, chunk};
    });
    world::sleep_forever();
  }

  std::vector<wire::GroupMember> members_;
  std::vector<Worker> workers_;
};

bool everybody(WorkerId) { return true; }
void expect_success(WorkerId worker, const Status& status) { EXPECT_TRUE(status) << worker; }

TEST(Broadcast, ReachesEveryWorkerAndNoneSendsFarMoreThanItReceives) {
  for (const Index count : {2, 3, 17, 250}) {
    Cluster cluster(count);
    cluster.world.run([&] { cluster.share(0, 8 * kMiB, everybody, expect_success); });
    EXPECT_LE(cluster.sent_by(0), (count < 4 ? count - 1 : 1) * 8 * kMiB);
    for (WorkerId worker = 0; worker < count; ++worker) EXPECT_LE(cluster.sent_by(worker), 20 * kMiB);
  }
}

TEST(Broadcast, PassesByRelaysThatArePausedOrDead) {
  Cluster cluster(120);
  const auto is_well = [](WorkerId worker) { return worker % 7 < 5; };
  cluster.world.run([&] {
    sleep_for(Seconds(1));
    for (WorkerId worker = 0; worker < 120; ++worker) {
      if (!is_well(worker)) worker % 7 == 5 ? cluster.node(worker).pause() : cluster.node(worker).crash();
    }
    const Instant began = now();
    cluster.share(0, 2 * kMiB, is_well, expect_success);
    EXPECT_LT(Seconds(now() - began).count(), 1);
  });
}

TEST(Broadcast, NeedsNoRelayToHaveHeardOfThePass) {
  Cluster cluster(40);
  cluster.world.run([&] {
    cluster.share(
        0, 2 * kMiB, [](WorkerId worker) { return worker < 2; }, expect_success);
  });
}

TEST(Broadcast, WaitsForTheRootHoweverLongItPauses) {
  Cluster cluster(12);
  cluster.world.run([&] {
    sleep_for(Seconds(1));
    cluster.node(0).pause();
    side_by_side([&] { cluster.share(0, 2 * kMiB, everybody, expect_success); },
                 [&] { sleep_for(Seconds(40)), cluster.node(0).resume(); });
  });
}

TEST(Broadcast, FailsEverywhereIfTheRootDiesOrLosesItsOwnRequest) {
  for (const bool dies : {false, true}) {
    Cluster cluster(12);
    cluster.world.run(
        [&] {
          sleep_for(Seconds(1));
          if (dies) cluster.node(0).crash();
          cluster.share(
              0, 2 * kMiB, [](WorkerId worker) { return worker > 0; },
              [](WorkerId, const Status& status) { EXPECT_EQ(status.error().code, Code::unavailable); });
        },
        Seconds(60));
  }
}

}  // namespace
}  // namespace farsolve::job
