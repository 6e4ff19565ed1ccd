// What must stay quick as jobs pile up over the years, and as clients multiply.
#include "control/etcd/keys.hpp"
#include "farsolve/control.pb.h"
#include "node/api/documents/documents.hpp"
#include "node/api/documents/stopping.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

using world::eventually;

void solve_small_jobs(Cluster& cluster, Index count) {
  for_each_index(count, 8, [&](Index i) {
    const System system(fmt::format("job{}", i), 4, 1);
    cluster.upload("a1", system).value();
    cluster.commit("a1", system).value();
    cluster.result("a1", system.submission.job_id).value();
  }).value();
}

pb::Job tombstone(Index number) {
  pb::Job job;
  job.set_id(fmt::format("old-{}", number));
  job.set_user("ann");
  job.set_state(pb::DELETED);
  return job;
}

TEST(ManyJobs, AWorkerMayStopAlthoughTheJobTableTakesLongToRead) {
  constexpr Index kJobs = 12'000, kAtOnce = 50;
  Cluster cluster(1);
  cluster.world.conditions().least_wan_round_trip = Seconds(0.2);
  cluster.world.conditions().most_wan_round_trip = Seconds(0.25);
  cluster.run([&] {
    for_each_index(kJobs / kAtOnce, 1, [&](Index batch) {
      control::Transaction transaction;
      for (Index i = 0; i < kAtOnce; ++i) {
        pb::JobRecord record;
        *record.mutable_job() = tombstone(batch * kAtOnce + i);
        record.mutable_job()->set_recorded_state(pb::DELETED);
        transaction.puts.push_back({control::kJobs.key(record.job().id()), control::encode(record)});
      }
      cluster.at("a1", [&](Worker& worker) { return worker.etcd().commit(transaction); }).value();
    }).value();
    cluster.world.node("d2").restart();  // it has read none of them
    ASSERT_TRUE(eventually([&] { return cluster.formed(); }));

    std::string objection;
    const auto ask = [](Worker& worker) {
      return capture([&] { return objection_to_stopping({"b1"}, worker); });
    };
    EXPECT_TRUE(eventually([&] { return (objection = cluster.at("d2", ask).value()).empty(); }, Seconds(60)))
        << objection;
  });
}

TEST(ManyJobs, TheRecordsOfThreeYearsWouldBeRecoveredBeforeTheClientGivesUp) {
  constexpr Index kJobs = 200, kJobsOfThreeYears = 33'000;
  constexpr double kClientTimeoutS = 300;
  Cluster cluster(1);
  cluster.run([&] {
    const auto time_to_recover = [&](Index jobs) {
      for_each_index(jobs, 16, [&](Index i) {
        pb::JobRecord record;
        *record.mutable_job() = tombstone(i);
        const control::Transaction entry{
            .puts = {{control::kJobs.key(record.job().id()), control::encode(record)}}};
        cluster.at("a1", [&](Worker& worker) { return worker.etcd().commit(entry); }).value();
        cluster.at("a1", [&](Worker& worker) { return worker.records().secure(record.job()); }).value();
      }).value();
      cluster.etcd.rebuild();
      const Instant began = now();
      const auto ids = cluster.at("a1", [](Worker& worker) { return worker.records().recover({}); });
      EXPECT_EQ(std::ssize(ids.value()), jobs);
      return (now() - began).count();
    };
    const double few_s = time_to_recover(10), each_s = (time_to_recover(10 + kJobs) - few_s) / kJobs;
    fmt::print("a founding takes {:.1f} s, and {:.2f} ms more for each record\n", few_s, 1000 * each_s);
    EXPECT_LT(each_s * kJobsOfThreeYears, kClientTimeoutS);
  });
}

TEST(ManyJobs, AreListedInPagesThatLeaveNoneOut) {
  Cluster cluster(1);
  cluster.run([&] {
    solve_small_jobs(cluster, 8);
    cluster.at("a1", [](Worker& worker) { return worker.jobs().erase("job2"); }).value();
    const auto wanted = [](const pb::Job& job) { return job.id() != "job5"; };
    std::multiset<std::string> ids;
    JobPage page;
    do {
      page =
          cluster.at("b1", [&](Worker& worker) { return worker.jobs().list(wanted, page.next, 2); }).value();
      EXPECT_LE(page.views.size(), 2u);
      EXPECT_NE(page.next, "job5");
      for (const JobView& view : page.views) ids.insert(view.job.id());
    } while (!page.next.empty());
    EXPECT_EQ(ids, (std::multiset<std::string>{"job0", "job1", "job3", "job4", "job6", "job7"}));
  });
}

TEST(ManyJobs, TheClusterIsShownPromptlyAfterADrain) {
  Cluster cluster(1, 3);
  cluster.run([&] {
    solve_small_jobs(cluster, 24);
    const auto show = [&] {
      return cluster.at("a1", [](Worker& worker) { return Result(cluster_document(worker)); }).value();
    };
    for (const char* name : {"a3", "b3", "c3", "d3"})
      cluster.at("a1", [&](Worker& worker) { return worker.members().set_draining(name, true); }).value();
    const auto is_drained = [](const Json& node) { return node.at("state") == "drained"; };
    ASSERT_TRUE(eventually([&] {
      sleep_for(Seconds(10));
      return std::ranges::count_if(show().at("nodes"), is_drained) == 4;
    }));

    const Instant began = now();
    show();
    EXPECT_LT((now() - began).count(), 5);
  });
}

// A client waits at every worker until a job ends.
class ManyClients : public testing::TestWithParam<Index> {
 protected:
  struct Herd {
    Index writers = 0;   // of the record. Each such write goes to every worker and probes every voter.
    Index messages = 0;  // between workers, about the record
  };

  Herd wait_everywhere(bool coordinator_dies) {
    System system("job", 96, 1);
    system.submission.options.set_panel_width(4);
    cluster.upload("a1", system).value();
    cluster.world.conditions().work_time = Seconds(0.01);
    cluster.commit("a1", system).value();
    std::set<Address> writers;
    Herd herd;
    Address victim;
    Scope faults;
    cluster.etcd.on_write([&](const Address& writer, const control::Entry& entry) {
      if (!coordinator_dies || !victim.empty() || entry.key != control::kJobs.key("job") ||
          !control::has_ended(control::decode<pb::JobRecord>(entry).job().state()))
        return;
      victim = writer;
      faults.spawn([&] { cluster.world.node(victim).crash(); });
    });
    cluster.world.links().set_filter([&](const Address& from, const Address&, const Packet& packet) {
      if (packet.payload.empty() || packet.header.find(bucket_name("record", "job")) == std::string::npos)
        return true;
      writers.insert(from);
      ++herd.messages;
      return true;
    });
    const auto wait = [](Worker& worker) { return worker.jobs().status("job", Seconds(300)); };
    for_each_index(GetParam(), GetParam(), [&](Index i) {
      const std::string name = fmt::format("{}{}", char('a' + i % 4), i / 4 + 1);
      auto view = cluster.once_at(name, wait);
      if (!view && name != victim) view = cluster.at(name, wait);
      EXPECT_TRUE(name == victim || view->job.state() == pb::SOLVED);
    }).value();
    cluster.world.links().set_filter({});
    cluster.etcd.on_write({});
    herd.writers = std::ssize(writers);
    EXPECT_GT(herd.writers, 0);
    return herd;
  }

  Cluster cluster{1, GetParam() / 4};
};

TEST_P(ManyClients, ThatWaitAtEveryWorkerDoNotHaveEachWorkerWriteTheJobsRecord) {
  cluster.run([&] {
    const Herd herd = wait_everywhere(false);
    EXPECT_LE(herd.writers, 4);
    EXPECT_LE(herd.messages, 4 * GetParam());
  });
}

TEST_P(ManyClients, HaveOneWorkerOfEachSiteWriteItIfTheCoordinatorDiesAsTheJobEnds) {
  cluster.run([&] { EXPECT_LE(wait_everywhere(true).writers, 1 + 4); });
}

INSTANTIATE_TEST_SUITE_P(Workers, ManyClients, testing::Values(32, 64));

}  // namespace
}  // namespace farsolve::node
