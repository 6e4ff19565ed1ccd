#include "node/api/upload_queue.hpp"

#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

constexpr Index kParts = 120, kThreads = 16;
constexpr Bytes kPartSize = 16 * kMiB;
constexpr Seconds kTimeToStore{2};  // with four at a time, so an upload alone takes a minute

// One worker's upload queue, and clients that each offer it sixteen parts at a time.
class UploadQueueTest : public testing::Test {
 protected:
  struct Client {
    std::string id, user;
    Seconds sending{};  // of a part, once it is asked for
    Index parts = kParts;
  };

  // The clients begin in their order. Returns the seconds until each has ended.
  std::vector<double> upload(const std::vector<Client>& clients) {
    std::vector<double> ends(clients.size());
    const auto play = [&](Worker& worker) {
      FairPool pool(4 * kPartSize, 4 * kPartSize);
      UploadQueue line(pool, worker.services().jobs, worker.members());
      for (const Client& client : clients) worker.services().jobs.create(job_of(client)).value();
      sleep_for(Seconds(1));
      const Instant began = now();
      return for_each_index(std::ssize(clients), std::ssize(clients), [&](Index i) {
        for_each_index(clients[i].parts, kThreads, [&](Index) {
          const auto permit = line.acquire(clients[i].user, clients[i].id, kPartSize);
          sleep_for(clients[i].sending + kTimeToStore);
        }).value();
        ends[i] = (now() - began).count();
      });
    };
    cluster.run([&] { cluster.at("a1", play).value(); });
    return ends;
  }

  static pb::Job job_of(const Client& client) {
    pb::Job job;
    job.set_id(client.id);
    job.set_user(client.user);
    job.mutable_claim()->set_matrix_size(8 * client.parts * kPartSize);
    job.mutable_timing()->set_created_at_s(this_runtime().cluster_time_s());
    return job;
  }

  Cluster cluster{1};
};

TEST_F(UploadQueueTest, LargeUploadsEndOneAfterAnotherAndTheLastNoLater) {
  const auto ends = upload({{"c", "cat"}, {"a", "ann"}, {"b", "bob"}});
  for (Index i = 0; i < 3; ++i) EXPECT_NEAR(ends[i], 60 * double(i + 1), 5) << i;
}

TEST_F(UploadQueueTest, ASweepTakesOneTurnAndThenJoinsTheBack) {
  const auto ends = upload({{"1", "ann"}, {"2", "ann"}, {"3", "ann"}, {"light", "bob"}});
  EXPECT_NEAR(ends[3], 120, 10);
  EXPECT_NEAR(ends[1], 180, 10);
}

TEST_F(UploadQueueTest, ASmallUploadWaitsForNoLargeOne) {
  EXPECT_LT(upload({{"large", "ann"}, {.id = "small", .user = "ann", .parts = 3}})[1], 5);
}

TEST_F(UploadQueueTest, AnOlderUploadThatCrawlsHoldsUpNoOther) {
  const auto ends =
      upload({{.id = "slow", .user = "ann", .sending = Seconds(400), .parts = 16}, {"quick", "bob"}});
  // One part at a time, from the reserve.
  EXPECT_LT(ends[1], kParts * kTimeToStore.count() + 30);
}

}  // namespace
}  // namespace farsolve::node
