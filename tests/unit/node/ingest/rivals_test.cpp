// More rivals for one id than a job has uploads, on both paths, with a cancel or a deletion among them.

#include <gtest/gtest.h>

#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

class Rivals : public testing::TestWithParam<int> {
 protected:
  Result<pb::Job> submit(const std::string& worker, const System& system, bool in_one_request) {
    if (!in_one_request) {
      const Status sent = cluster.upload(worker, system);
      return sent ? cluster.commit(worker, system) : sent.error();
    }
    std::string numbers;
    for (const Part& part : system.parts) numbers += part.bytes.view();
    numbers += system.rhs.bytes.view();
    return cluster.at(worker, [&](Worker& w) {
      return w.uploads().submit(system.submission, Buffer::copy_of(numbers), {.run = system.submission.run});
    });
  }

  void withdraw() {
    sleep_for(Seconds(this_runtime().random_fraction()));
    if (GetParam() % 3 == 1) std::ignore = cluster.at("d2", [](Worker& w) { return w.jobs().cancel("job"); });
    if (GetParam() % 3 == 2) std::ignore = cluster.at("d2", [](Worker& w) { return w.jobs().erase("job"); });
  }

  Cluster cluster{std::uint64_t(GetParam())};
};

TEST_P(Rivals, AtMostOneWinsAndWithItsOwnLabel) {
  constexpr Index kRivals = 4 * kMostUploads;
  cluster.run([&] {
    Index winners = 0;
    const auto compete = [&](Index i) {
      System system = System("job", 100 + 5 * i, i).in_run(fmt::format("~{}", i));
      system.submission.label = std::to_string(i);
      sleep_for(Seconds(0.2 * this_runtime().random_fraction()));
      const std::string worker = fmt::format("{}1", char('a' + i % 4));
      Result<pb::Job> job = Error{Code::not_found};
      for (int tries = 0; !job && job.error().code != Code::conflict; ++tries) {
        ASSERT_LT(tries, 100) << job.error().message;
        job = submit(worker, system, i % 5 != 0);
      }
      if (!job) return;
      ++winners;
      EXPECT_EQ(job->n(), system.submission.shape.n);
      EXPECT_EQ(job->label(), std::to_string(i));
    };
    side_by_side([&] { for_each_index(kRivals, kRivals, compete).value(); }, [&] { withdraw(); });
    EXPECT_LE(winners, 1);
    EXPECT_GE(winners, GetParam() % 3 == 0);
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, Rivals, testing::Range(0, 12));

// Its sender finds the part stored, and does not send it again.
TEST(SecondVersions, AreNotedThoughTheirRequestIsCutShort) {
  Cluster cluster(1);
  cluster.run([&] {
    cluster.upload("a1", System("job", 20, 1).in_run("one")).value();
    const Part other = System("job", 20, 2).in_run("one").parts[0];
    const auto put_until_stored = [&](Worker& w) {
      const store::BlockId block{bucket_of(w, "matrix", "job"), 0, other.digest};
      const auto is_stored = [&] { return w.store().has_whole_copy(block); };
      const auto watch = [&] {
        while (!is_stored()) sleep_for(Seconds(0.001));
      };
      race({[&] { w.uploads().put_matrix_part(other).value(); }, watch}).value();
      EXPECT_TRUE(is_stored());
      return w.table().get("job");
    };
    EXPECT_TRUE(cluster.at("a1", put_until_stored)->uploads(0).contradicted());
  });
}

// Another sender's cut is stored before the record names it, and a raw part may have its number.
TEST(SecondVersions, AreNotSeenInACutThatHasNoNameYet) {
  Cluster cluster(1);
  cluster.run([&] {
    const System system = System("job", 20, 1).in_run("one");
    cluster.upload("a1", system).value();
    const auto put_beside_a_cut = [&](Worker& w) {
      const Buffer cut = Buffer::copy_of("a cut");
      w.store().put({bucket_of(w, "matrix", "job"), 0, sha256(cut.view())}, cut, "a", "a1").value();
      w.uploads().put_matrix_part(system.parts[0]).value();
      return w.table().get("job");
    };
    EXPECT_FALSE(cluster.at("a1", put_beside_a_cut)->uploads(0).contradicted());
  });
}

TEST(SharedUploads, OutliveTheVotersUntilTheyHaveExpired) {
  Cluster cluster(1);
  cluster.settings.upload_expiry_s = 300;
  cluster.run([&] {
    const auto after_losing_the_voters = [&] {
      cluster.etcd.rebuild();
      sleep_for(Seconds(120));
      return cluster.at("a1", [](Worker& w) { return w.jobs().confirmed("job"); });
    };
    cluster.upload("a1", System("job", 20, 1)).value();
    cluster.at("a1", [](Worker& w) { return w.jobs().share("job", "ann", true); }).value();
    EXPECT_EQ(after_losing_the_voters()->shared_with_size(), 1);
    sleep_for(Seconds(400));
    EXPECT_FALSE(after_losing_the_voters());
  });
}

}  // namespace
}  // namespace farsolve::node
