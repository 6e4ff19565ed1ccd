#include <gmock/gmock.h>

#include "control/accounts/account_edits.hpp"
#include "core/api/token.hpp"
#include "node/api/logs/audit_log.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

using testing::HasSubstr;

constexpr Seconds kUntilAllIsQuiet{20};
constexpr Seconds kLongestRevocation{5.1};

std::string token_of(const std::string& name) { return "fs_" + to_hex(sha256(name)); }

class Users : public testing::TestWithParam<int> {
 protected:
  Status change(const std::function<void(pb::Accounts&)>& edit) {
    return cluster.at("a1", [&](Worker& worker) { return worker.accounts().change(edit); });
  }

  void add(const std::string& name, Index max_jobs = 0, double expires_at_s = 0) {
    pb::Token token;
    token.set_expires_at_s(expires_at_s);
    token.set_sha256(sha256(token_of(name)));
    change([&](pb::Accounts& accounts) {
      control::enrol(accounts, name).set_max_unfinished_jobs(max_jobs);
      control::add_token(accounts, name, token);
      control::set_admin(accounts, name, true);
    }).value();
  }

  Status remove(const std::string& name) {
    return change([&](pb::Accounts& accounts) { control::remove_user(accounts, name); });
  }

  // Nothing if the token is accepted.
  std::optional<Code> refusal(const std::string& via, const std::string& name) {
    const auto caller =
        cluster.once_at(via, [&](Worker& worker) { return worker.accounts().authenticate(token_of(name)); });
    return caller ? std::nullopt : std::optional(caller.error().code);
  }

  void recover(const control::Orders& orders = {}) {
    cluster.at("a1", [&](Worker& worker) { return worker.records().recover(orders); }).value();
    sleep_for(kUntilAllIsQuiet);
  }

  Cluster cluster{std::uint64_t(GetParam())};
};

TEST_P(Users, AWorkerThatMissedAChangeLearnsItBeforeItAnswers) {
  cluster.run([&] {
    add("ann"), add("bob");
    cluster.world.node("d2").pause();
    add("cat");
    remove("bob").value();
    sleep_for(kLongestRevocation);
    cluster.world.node("d2").resume();
    EXPECT_EQ(refusal("d2", "bob"), Code::unauthenticated);
    EXPECT_EQ(refusal("d2", "cat"), std::nullopt);
  });
}

TEST_P(Users, ATokenExpiresEvenAtAWorkerThatIsCutOffAndWorksAgainOnceRenewed) {
  cluster.run([&] {
    const auto in = [](double time_s) { return this_runtime().cluster_time_s() + time_s; };
    const auto renew = [&](double time_s) {
      return change([&](pb::Accounts& accounts) {
        control::renew_token(accounts, "ann", token_id(sha256(token_of("ann"))), in(time_s));
      });
    };
    add("ann", 0, cluster.at("a1", [&](Worker&) { return Result<double>(in(10)); }).value());
    add("bob");
    EXPECT_EQ(refusal("d1", "ann"), std::nullopt);
    cluster.world.partition({"d"});
    sleep_for(kUntilAllIsQuiet);
    EXPECT_EQ(refusal("b1", "ann"), Code::unauthenticated);
    EXPECT_EQ(refusal("d1", "ann"), Code::unavailable);
    EXPECT_EQ(refusal("b1", "bob"), std::nullopt);

    renew(3600).value();
    EXPECT_EQ(renew(60).error().code, Code::invalid);
    cluster.world.heal();
    sleep_for(kUntilAllIsQuiet);
    for (const auto via : {"b1", "d1"}) EXPECT_EQ(refusal(via, "ann"), std::nullopt);
  });
}

TEST_P(Users, WithoutAQuorumAGoodTokenIsNeverCalledUnknown) {
  cluster.run([&] {
    add("ann");
    cluster.world.partition({"d"});
    add("bob");
    cluster.world.node("d1").restart();
    cluster.world.node("d2").wipe();
    cluster.world.node("d2").restart();
    sleep_for(kUntilAllIsQuiet);
    EXPECT_EQ(refusal("d1", "ann"), std::nullopt);
    EXPECT_EQ(refusal("d1", "bob"), Code::unavailable);
    EXPECT_EQ(refusal("d2", "ann"), Code::unavailable);
  });
}

TEST_P(Users, AnOldDiskCannotUndoARevocationAfterTheVotersAreLost) {
  cluster.run([&] {
    add("ann"), add("bob");
    cluster.world.node("d2").crash();
    remove("bob").value();
    cluster.world.node("a1").wipe();
    cluster.etcd.rebuild();
    cluster.world.node("a1").restart();
    sleep_for(kUntilAllIsQuiet);
    for (const std::string name : {"ann", "bob"}) {
      const auto caller = cluster.once_at("a1", [&](Worker& worker) {
        return worker.accounts().authenticate(token_of(name), control::Accounts::Purpose::recovery);
      });
      EXPECT_EQ(caller.ok(), name == "ann");
    }
    recover({.without = {"a1", "d2"}});
    cluster.world.node("d2").restart();
    sleep_for(kUntilAllIsQuiet);
    recover({.imports = {"d2"}});
    for (const auto via : {"a1", "c1", "d2"}) {
      EXPECT_EQ(refusal(via, "ann"), std::nullopt);
      EXPECT_EQ(refusal(via, "bob"), Code::unauthenticated);
    }
  });
}

TEST_P(Users, AStaleWorkerThatIsAloneWithRebuiltVotersTakesNoRevokedToken) {
  cluster.run([&] {
    add("ann"), add("bob");
    cluster.world.node("d2").crash();
    remove("bob").value();
    const auto others = {"a1", "a2", "b1", "b2", "c1", "c2", "d1"};
    for (const auto name : others) cluster.world.node(name).crash();
    cluster.etcd.rebuild();
    cluster.world.node("d2").restart();
    sleep_for(kUntilAllIsQuiet);
    EXPECT_EQ(refusal("d2", "bob"), Code::unavailable);
    EXPECT_TRUE(cluster.once_at("d2", [](Worker& worker) {
      return worker.accounts().authenticate(token_of("ann"), control::Accounts::Purpose::recovery);
    }));
    for (const auto name : others) cluster.world.node(name).restart();
    sleep_for(kUntilAllIsQuiet);
    EXPECT_NE(refusal("d2", "bob"), std::nullopt);
    EXPECT_EQ(refusal("d2", "ann"), std::nullopt);
  });
}

TEST_P(Users, ARecoveryWithoutTheWorkersThatKnowOfARevocationUndoesItOnlyUntilOneIsBack) {
  cluster.run([&] {
    add("ann"), add("bob");
    const auto stale = {"a2", "b2", "c2", "d2"}, informed = {"a1", "b1", "c1", "d1"};
    for (const auto name : stale) cluster.world.node(name).crash();
    sleep_for(kUntilAllIsQuiet);
    remove("bob").value();
    for (const auto name : informed) cluster.world.node(name).crash();
    cluster.etcd.rebuild();
    for (const auto name : stale) cluster.world.node(name).restart();
    sleep_for(kUntilAllIsQuiet);
    cluster.at("a2",
               [](Worker& worker) {
                 return worker.records().recover({{"a1", "b1", "c1", "d1"}});
               })
        .value();
    cluster.world.node("c1").restart();
    cluster.at("a2", [](Worker& worker) { return worker.records().recover({.imports = {"c1"}}); }).value();
    sleep_for(kUntilAllIsQuiet);
    for (const auto via : {"c1", "a2", "d2"}) {
      EXPECT_EQ(refusal(via, "bob"), Code::unauthenticated);
      EXPECT_EQ(refusal(via, "ann"), std::nullopt);
    }
  });
}

TEST_P(Users, AWorkerComparesItsCopyAfterEachRebuild) {
  cluster.run([&] {
    add("ann"), add("bob");
    cluster.etcd.rebuild();
    sleep_for(kUntilAllIsQuiet);
    EXPECT_EQ(refusal("d2", "bob"), std::nullopt);
    recover();
    cluster.world.partition({"d2"});
    remove("bob").value();
    for (const auto name : {"a1", "a2", "b1", "b2", "c1", "c2", "d1"}) cluster.world.node(name).crash();
    sleep_for(kUntilAllIsQuiet);
    cluster.etcd.rebuild();
    cluster.world.heal();
    sleep_for(kUntilAllIsQuiet);
    EXPECT_EQ(refusal("d2", "bob"), Code::unavailable);
  });
}

TEST_P(Users, ARevokedTokenCannotBeAddedAgainAndNoRevocationSucceedsInVain) {
  cluster.run([&] {
    add("ann"), add("bob"), add("cat");
    const auto revoke = [&](const std::string& name, const std::string& id) {
      return change([&](pb::Accounts& accounts) { control::revoke_token(accounts, name, id); });
    };
    const std::string id = token_id(sha256(token_of("bob")));
    EXPECT_FALSE(revoke("ann", id));
    EXPECT_FALSE(revoke("bob", token_of("bob")));
    EXPECT_TRUE(revoke("bob", id) && revoke("bob", id));
    remove("cat").value();
    for (const auto name : {"bob", "cat"}) {
      pb::Token token;
      token.set_sha256(sha256(token_of(name)));
      EXPECT_FALSE(change([&](pb::Accounts& accounts) { control::add_token(accounts, "bob", token); }));
      EXPECT_EQ(refusal("b1", name), Code::unauthenticated);
    }
  });
}

TEST_P(Users, ARevocationIsNotConfirmedWhileOnlyAMinorityOfAllWorkersHaveIt) {
  cluster.run([&] {
    add("ann"), add("bob");
    for (const auto name : {"a2", "b2", "c2", "d1", "d2"}) cluster.world.node(name).crash();
    sleep_for(kUntilAllIsQuiet);
    const auto revoke = [](Worker& worker) {
      return worker.accounts().change([](pb::Accounts& accounts) { control::remove_user(accounts, "bob"); });
    };
    const Status revoked = cluster.once_at("a1", revoke);
    ASSERT_FALSE(revoked);
    EXPECT_THAT(revoked.error().message, HasSubstr("only 3 of the 8 workers"));
    EXPECT_EQ(refusal("b1", "bob"), Code::unauthenticated);
    cluster.world.node("d2").restart();
    add("cat");
  });
}

TEST_P(Users, ARevocationOutlivesAChangeThatIsTriedWhileTheVotersHaveGoneBackInTime) {
  cluster.run([&] {
    add("ann"), add("bob");
    sleep_for(kUntilAllIsQuiet);
    const auto old = cluster.etcd.snapshot();
    cluster.world.node("a1").crash();
    const auto revoke = [](Worker& worker) {
      return worker.accounts().change([](pb::Accounts& accounts) { control::remove_user(accounts, "bob"); });
    };
    cluster.at("b1", revoke).value();
    const std::vector<std::string> informed{"a2", "b1", "b2", "c1", "c2", "d1", "d2"};
    for (const std::string& name : informed) cluster.world.node(name).crash();
    cluster.etcd.roll_back(old);
    cluster.world.node("a1").restart();
    for (Index tries = 0; tries < 20; ++tries, sleep_for(Seconds(0.2))) {
      const auto enrol = [&](pb::Accounts& accounts) {
        control::enrol(accounts, fmt::format("cat{}", tries));
      };
      EXPECT_FALSE(cluster.once_at("a1", [&](Worker& worker) { return worker.accounts().change(enrol); }));
    }
    for (const std::string& name : informed) cluster.world.node(name).restart();
    sleep_for(kUntilAllIsQuiet);
    recover();
    const auto name_of_bob = [](Worker& worker) { return Result(worker.accounts().user("bob").name()); };
    for (const auto via : {"a1", "b1"}) {
      EXPECT_EQ(refusal(via, "bob"), Code::unauthenticated);
      EXPECT_EQ(cluster.at(via, name_of_bob).value(), "");
    }
  });
}

TEST_P(Users, TheLastAdminWithATokenStays) {
  cluster.run([&] {
    add("ann");
    EXPECT_THAT(remove("ann").error().message, HasSubstr("no admin"));
    EXPECT_EQ(refusal("b1", "ann"), std::nullopt);
  });
}

TEST_P(Users, RacingWorkersAdmitExactlyTheQuotaThroughAnElection) {
  cluster.run([&] {
    add("ann", 5);
    Index admitted = 0;
    for_each_index(25, 25, [&](Index i) {
      if (i == 24) return sleep_for(Seconds(0.1 * GetParam())), cluster.etcd.leader().crash();
      const auto plan =
          cluster.at(fmt::format("{}{}", char('a' + i % 4), i % 8 / 4 + 1),
                     [&](Worker& worker) { return worker.uploads().create(fmt::format("ann/{}", i), {10}); });
      plan ? void(++admitted) : [&] { EXPECT_EQ(plan.error().code, Code::over_quota); }();
    }).value();
    EXPECT_EQ(admitted, 5);
    EXPECT_EQ(cluster.at("a1", [](Worker& worker) { return worker.table().usage("ann"); })->unfinished_jobs(),
              5);
  });
}

TEST(Uploads, ThatAreOpenAtOnceAreBoundedEvenWithoutAQuota) {
  Cluster cluster(1, 1);
  const auto open = [&](const std::string& id) {
    return cluster.at("a1", [&](Worker& worker) { return worker.uploads().create(id, {10}); });
  };
  cluster.run([&] {
    for (Index i = 0; i < Uploads::kMostOpenUploads; ++i) open(fmt::format("ann/{}", i)).value();
    const auto listed = [](Worker& worker) { return worker.table().uploads(); };
    ASSERT_TRUE(world::eventually(
        [&] { return std::ssize(cluster.at("a1", listed).value()) == Uploads::kMostOpenUploads; }));
    const auto refused = open("ann/more");
    EXPECT_TRUE(!refused && refused.error().code == Code::over_quota);
    EXPECT_TRUE(open("ann/0"));
    EXPECT_TRUE(open("bob/0"));
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, Users, testing::Range(1, 6));

TEST(Uploads, ThatAreOpenedAtTheSameMomentKeepTheBound) {
  Cluster cluster(1, 1);
  const auto open = [&](Index i) {
    return cluster.at(
        "a1", [&](Worker& worker) { return worker.uploads().create(fmt::format("ann/{}", i), {10}); });
  };
  cluster.run([&] {
    Index opened = 0;
    for (; opened < Uploads::kMostOpenUploads - 2; ++opened) open(opened).value();
    for_each_index(12, 12, [&](Index i) {
      if (open(1000 + i)) ++opened;
    }).value();
    EXPECT_LE(opened, Uploads::kMostOpenUploads);
    const auto listed = [](Worker& worker) { return worker.table().uploads(control::Freshness::confirmed); };
    EXPECT_EQ(std::ssize(cluster.at("a1", listed).value()), opened);
  });
}

TEST(Uploads, OfOneIdThatRaceForTheLastPlaceAreNeverToldThatThereIsNoSuchJob) {
  Cluster cluster(1, 1);
  const auto open = [&](Index id, Index site) {
    return cluster.at(fmt::format("{}1", char('a' + site)),
                      [&](Worker& w) { return w.uploads().create(fmt::format("ann/{}", id), {10}); });
  };
  cluster.run([&] {
    for (Index i = 0; i < Uploads::kMostOpenUploads - 1; ++i) open(i, 0).value();
    for_each_index(16, 16, [&](Index i) {
      const auto plan = open(1000 + i / 4, i % 4);
      EXPECT_TRUE(plan || plan.error().code == Code::over_quota) << plan.error().message;
    }).value();
  });
}

TEST(AuditLog, ShowsNoLineAlteredWhicheverBitFlips) {
  Cluster cluster(1, 1);
  cluster.run([&] {
    const auto flip_each_bit = [&](Worker& worker) -> Status {
      const job::Services services = worker.services();
      ClusterLog kept(services.runtime, services.rpc, services.disk, worker.members());
      AuditLog log(kept);
      log.note({.user = "ann", .request = "DELETE /v1/jobs/precious", .changes = true});
      sleep_for(Seconds(2));
      pb::ReadAudit query;
      query.set_until_s(1e18), query.set_limit(10), query.set_user("ann");
      const std::vector<std::string> entries = kept.read(query).entries;
      EXPECT_EQ(entries.size(), 1);

      const Disk::Entry file = services.disk.list("audit")->at(0);
      const std::string path = "audit/" + file.name;
      const std::string line(services.disk.read(path, 0, file.size)->view());
      for (std::size_t bit = 0; bit < 8 * line.size() && !testing::Test::HasFailure(); ++bit) {
        std::string damaged = line;
        damaged[bit / 8] ^= char(1 << bit % 8);
        services.disk.write(path, 0, {Buffer::copy_of(damaged)}, Reuse::soon).value();
        EXPECT_THAT(kept.read(query).entries, testing::IsSubsetOf(entries));
      }

      // As data format 1 had it.
      std::string old = entries.at(0);
      old.replace(old.find("precious"), 8, "an-older");
      services.disk.write(path, 0, {Buffer::copy_of(fmt::format("{:\n<{}}", old, line.size()))}, Reuse::soon)
          .value();
      EXPECT_THAT(kept.read(query).entries, testing::ElementsAre(old));
      return {};
    };
    cluster.at("a1", flip_each_bit).value();
  });
}

// What the log has after a clean stop right after these requests.
std::vector<std::string> entries_after(const std::vector<std::string>& requests) {
  Cluster cluster(1, 1);
  std::vector<std::string> entries;
  const auto note_and_stop = [&](Worker& worker) -> Status {
    const job::Services services = worker.services();
    {
      ClusterLog kept(services.runtime, services.rpc, services.disk, worker.members());
      AuditLog log(kept);
      for (const std::string& request : requests) log.note({.user = "ann", .request = request});
      kept.settle();
    }
    pb::ReadAudit query;
    query.set_until_s(1e18), query.set_limit(100), query.set_user("ann");
    entries = ClusterLog(services.runtime, services.rpc, services.disk, worker.members()).read(query).entries;
    return {};
  };
  cluster.run([&] { cluster.at("a1", note_and_stop).value(); });
  return entries;
}

TEST(AuditLog, KeepsItsLastEntriesAtACleanStop) {
  EXPECT_THAT(entries_after({"DELETE /v1/jobs/precious"}), testing::ElementsAre(HasSubstr("precious")));
}

TEST(AuditLog, KeepsNoTokenInAnotherSpelling) {
  const std::string secret = token_of("ann").substr(3), revoke = "DELETE /v1/users/ann/tokens/";
  const std::vector<std::string> entries =
      entries_after({"GET /a/fs_" + secret, "GET /b/fs%5F" + secret, "GET /c/fs%5f" + secret,
                     "GET /d/FS_" + secret, "GET /e/Fs_" + secret, "GET /f/FS%255F" + secret,
                     "GET /g/fs_" + secret + "fs_" + secret, revoke + secret});
  EXPECT_THAT(entries, testing::SizeIs(8));
  EXPECT_THAT(entries, testing::Each(testing::Not(HasSubstr(secret))));
  for (const std::string& harmless : {revoke + token_id(sha256("")), "DELETE /v1/jobs/" + secret})
    EXPECT_THAT(entries_after({harmless}), testing::ElementsAre(HasSubstr(harmless)));
}

TEST(AuditLog, StaysBoundedAndNobodyPushesOutTheEntriesOfAnother) {
  Cluster cluster(1, 1);
  cluster.run([&] {
    const auto flood = [&](Worker& worker) -> Status {
      const job::Services services = worker.services();
      ClusterLog kept(services.runtime, services.rpc, services.disk, worker.members());
      AuditLog log(kept);
      log.note({.user = "ann", .request = "DELETE /v1/jobs/precious", .changes = true});
      for (Index i = 0; i < 30'000; ++i) {
        const std::string request = fmt::format("{:x>300}", i);
        log.note({.request = request});
        log.note({.user = "ann", .request = request});
        log.note({.user = "bob", .request = request, .changes = true});
        if (i % 200 == 0) sleep_for(Seconds(1));
      }
      pb::ReadAudit query;
      query.set_until_s(1e18), query.set_limit(10'000), query.set_user("ann");
      EXPECT_THAT(kept.read(query).entries.at(0), HasSubstr("precious"));
      Bytes size = 0;
      const auto files = services.disk.list("audit");
      for (const Disk::Entry& file : files.value()) size += file.size;
      EXPECT_LT(size, 4 * kMiB);
      return {};
    };
    cluster.at("a1", flood).value();
  });
}

}  // namespace
}  // namespace farsolve::node
