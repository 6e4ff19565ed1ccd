#include <numeric>

#include "job/worker/dense/band_solver.hpp"
#include "scheduler/memory_model.hpp"
#include "tests/unit/job/services.hpp"

namespace farsolve::job {
namespace {

constexpr Index kN = 512, kPanel = 16;

// The first of two workers in a solved job's next epoch. Each has two of the four slabs.
class Slabs : public testing::Test {
 protected:
  Slabs() {
    plan.mutable_attempt()->set_precision(pb::FP64);
    for (const std::string& name : cluster.names()) plan.add_worker_group()->set_address(name);
    for (Index number = 0; number < layout.tiles(); ++number) plan.add_holders(number % 2);
    factors.attempt = plan.attempt();
    std::iota(winners.begin(), winners.end(), 0);
    factors.shard.log.extend(winners);
    cluster.member(self).memory = kGiB;
  }

  std::vector<lu::Slab> slabs() const {
    return lu::BandPlan(layout, decode_placement(plan), sizeof(double)).slabs;
  }

  void keep_all_slabs() {
    for (const lu::Slab& slab : slabs()) factors.slabs[slab] = Buffer::allocate(slab.elements());
  }

  void run(const std::function<void(const Services&, Peers&)>& body) {
    run_with_services(cluster, etcd, [&](const Services& services) {
      Peers peers(services.rpc, {plan.worker_group().begin(), plan.worker_group().end()}, 0);
      body(services, peers);
    });
  }

  store::Cluster cluster{1, {2}};
  world::SimulatedEtcd etcd{cluster.world, {"site0"}};
  const std::string self = cluster.names()[0];
  const lu::Layout layout{kN, kPanel, kN, {0}};
  std::vector<Index> winners = std::vector<Index>(kN);
  wire::Prepare plan;
  Factors factors{{}, "", layout};
};

TEST_F(Slabs, OneIsKeptOnlyIfItsWinnersArePartOfTheNewHistory) {
  keep_all_slabs();
  const lu::Slab first = slabs()[0];
  std::swap(winners[first.band.end], winners.back());
  lu::PanelLog log(layout);
  log.extend(winners);
  *plan.mutable_log() = winners_since(log, 0);
  run([&](const Services& services, Peers&) { adopt_plan(factors, plan, services); });
  EXPECT_EQ(factors.slabs.size(), 1u);
  EXPECT_TRUE(factors.slabs.contains(first));
}

TEST_F(Slabs, AWorkerDropsThoseThatAreNowAnothers) {
  keep_all_slabs();
  run([&](const Services& services, Peers& peers) { BandSolver::create(services, peers, factors, plan); });
  EXPECT_EQ(factors.slabs.size(), 2u);
  for (const auto& [slab, elements] : factors.slabs) EXPECT_EQ(slab.owner, 0);
}

TEST_F(Slabs, ThoseThatAreGatheredSideBySideDoNotCountOnTheSameMemory) {
  std::vector<Index> own;
  Bytes largest = 0;
  for (Index number = 0; number < std::ssize(slabs()); ++number) {
    if (slabs()[number].owner != 0) continue;
    own.push_back(number);
    largest = std::max(largest, slabs()[number].elements() * Bytes(sizeof(double)));
  }
  cluster.member(self).memory = scheduler::working_memory(0) / 2 + largest;
  const store::Probe spilled("solve.spilled_slab");
  run([&](const Services& services, Peers& peers) {
    const auto bands = BandSolver::create(services, peers, factors, plan);
    // Nobody serves patches, so neither slab is ever whole.
    for (const Index number : own) EXPECT_FALSE(capture([&] { bands->gather(number); }));
  });
  EXPECT_EQ(spilled.count(), 1);
}

}  // namespace
}  // namespace farsolve::job
