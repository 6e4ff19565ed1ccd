#include <gmock/gmock.h>

#include "diagnostics/examiner.hpp"
#include "node/api/documents/overview_documents.hpp"
#include "node/api/documents/resource_meter.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

class Overviews : public testing::Test {
 protected:
  std::map<std::string, pb::JobState> states_at(const std::string& name) {
    std::map<std::string, pb::JobState> states;
    const auto listing = cluster.at(name, [](Worker& worker) { return worker.overview().jobs(); }).value();
    for (const JobView& view : listing->views()) states[view.job.id()] = view.job.state();
    return states;
  }

  // Calls to etcd in a minute, while so many people look at one worker every two seconds.
  Index etcd_calls_with(Index viewers) {
    const Index before = cluster.etcd.calls();
    const Instant end = now() + Seconds(60);
    const auto look = [](Worker& worker) { return worker.overview().cluster(), worker.overview().jobs(); };
    for_each_index(viewers, 40, [&](Index i) {
      for (sleep_for(Seconds(2.0 * i / viewers)); now() < end; sleep_for(Seconds(2)))
        cluster.at("d2", look).value();
    }).value();
    sleep_for(end - now());
    return cluster.etcd.calls() - before;
  }

  Cluster cluster{1};
  System system{"job", 40, 1};
};

TEST_F(Overviews, CostTheVotersLittleMoreForFortyViewersThanForOne) {
  cluster.run([&] {
    sleep_for(Seconds(60));
    const Index idle = etcd_calls_with(0), one = etcd_calls_with(1), forty = etcd_calls_with(40);
    EXPECT_GT(one - idle, 30);
    EXPECT_LT(forty - idle, 2 * (one - idle));
  });
}

TEST_F(Overviews, FollowAJobFromItsUploadToItsDeletion) {
  cluster.run([&] {
    const auto comes_to = [&](const std::map<std::string, pb::JobState>& states) {
      return world::eventually([&] { return states_at("d2") == states; }, Seconds(60));
    };
    EXPECT_TRUE(comes_to({}));
    cluster.upload("a1", system).value();
    EXPECT_TRUE(comes_to({{"job", pb::UPLOADING}}));
    cluster.commit("a1", system).value();
    EXPECT_TRUE(comes_to({{"job", pb::SOLVED}}));
    cluster.at("a1", [](Worker& worker) { return worker.jobs().erase("job"); }).value();
    EXPECT_TRUE(comes_to({}));
  });
}

TEST_F(Overviews, KeepOnlyTheLatestJobsToEndOfATableOfManyPages) {
  cluster.run([&] {
    constexpr Index kJobs = 1100;
    for_each_index(kJobs, 50, [&](Index i) {
      pb::Job job;
      job.set_id(std::to_string(i));
      job.set_state(pb::FAILED);
      job.set_recorded_state(pb::FAILED);
      job.mutable_timing()->set_ended_at_s(1 + i);
      cluster.at("a1", [&](Worker& worker) { return worker.table().restore(job); }).value();
    }).value();
    sleep_for(Seconds(5));
    const auto states = states_at("d2");
    EXPECT_EQ(std::ssize(states), JobCache::kEndedKept);
    for (const auto& [id, state] : states) EXPECT_GE(std::stoll(id), kJobs - JobCache::kEndedKept);
  });
}

TEST_F(Overviews, AnswerWithinASecondAtAWorkerThatHasJustBeenCutOff) {
  cluster.run([&] {
    states_at("d2");
    cluster.world.partition({"d2"});
    for (int look = 0; look < 10; ++look, sleep_for(Seconds(2))) {
      const Instant began = now();
      std::ignore = cluster.once_at("d2", [](Worker& worker) { return worker.overview().jobs(); });
      EXPECT_LT(now() - began, Seconds(1.1));
    }
  });
}

TEST(OverviewDocuments, TakeUnder160BytesForEachOfAThousandWorkers) {
  ClusterView cluster{.sites = {"north"}};
  pb::Utilisation utilisation;
  utilisation.set_busy(1 / 3.0f), utilisation.set_pace(2 / 3.0f);
  for (Index i = 0; i < 1000; ++i) {
    const Member member{
        fmt::format("worker{}", i), "north", "", "10.100.100.100:12000", 64, kGiB, 3 * kGiB, kGiB};
    cluster.workers.push_back({member, utilisation});
  }
  const Json document = cluster_overview_document(cluster);
  EXPECT_EQ(document["sites"][0]["workers"].size(), 1000u);
  EXPECT_LT(document.dump().size(), 160'000u);
}

TEST(ResourceMeter, CallsNoLinkSilentForOneLateAnswer) {
  namespace wire = diagnostics::wire;
  Cluster cluster(1, 1);
  Index links = 0;
  const auto measure = [&](Worker& worker) -> Status {
    const job::Services services = worker.services();
    ResourceMeter meter(services.runtime, services.rpc, worker.members());
    const Instant busy_until = now() + Seconds(3.5);
    const auto service = services.rpc.serve<wire::TimeRoundTrips, wire::RoundTrips>([&](const auto&, Buffer) {
      if (now() < busy_until) sleep_for(busy_until - now());
      wire::RoundTrips reply;
      reply.add_seconds(0.06);
      return With{reply};
    });
    sleep_for(Seconds(1));
    if (worker.members().is_coordinator()) {
      pb::Resources shown;
      while ((shown = meter.resources()).links().empty()) sleep_for(Seconds(0.1));
      for (const pb::Resources::Link& link : shown.links()) links += link.round_trip_s() > 0;
    }
    sleep_for(Seconds(10));
    return {};
  };
  cluster.run([&] {
    sleep_for(Seconds(5));
    for_each_index(4, 4, [&](Index i) {
      cluster.once_at(fmt::format("{}1", char('a' + i)), measure).value();
    }).value();
  });
  EXPECT_EQ(links, 12);
}

// How many links the coordinator shows as answering, if it looks half a second after `trouble` has begun.
Index answering_links(
    const std::function<void(world::World&, const std::vector<std::string>& others)>& trouble) {
  Cluster cluster(1, 1);
  Index links = 0;
  std::vector<std::string> others;
  const auto measure = [&](Worker& worker) -> Status {
    const job::Services services = worker.services();
    ResourceMeter meter(services.runtime, services.rpc, worker.members());
    const diagnostics::Examiner examiner(services, {});
    if (!worker.members().is_coordinator()) others.push_back(worker.members().self().name);
    sleep_for(Seconds(1.5));
    if (worker.members().is_coordinator()) {
      pb::Resources shown;
      while ((shown = meter.resources()).links().empty()) sleep_for(Seconds(0.1));
      for (const pb::Resources::Link& link : shown.links()) links += link.round_trip_s() > 0;
    }
    sleep_for(Seconds(15));
    return {};
  };
  const auto run_meter = [&](Index i) {
    cluster.once_at(fmt::format("{}1", char('a' + i)), measure).value();
  };
  cluster.run([&] {
    sleep_for(Seconds(5));
    side_by_side([&] { for_each_index(4, 4, run_meter).value(); },
                 [&] { sleep_for(Seconds(1)), trouble(cluster.world, others); });
  });
  return links;
}

TEST(ResourceMeter, CallsNoLinkSilentForAWorkerThatPausesBriefly) {
  const auto pause = [](world::World& world, const std::vector<std::string>& others) {
    world.node(others[0]).pause();
    sleep_for(Seconds(2.7));
    world.node(others[0]).resume();
  };
  EXPECT_EQ(answering_links(pause), 12);
}

TEST(ResourceMeter, CallsOnlyTheLinkSilentThatIsCut) {
  const auto cut = [](world::World& world, const std::vector<std::string>& others) {
    world.partition({others[0]}, {others[1]});
  };
  EXPECT_EQ(answering_links(cut), 10);
}

}  // namespace
}  // namespace farsolve::node
