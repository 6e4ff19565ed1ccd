// What a recovery does about all that it cannot know: revocations, old disks, and the length of the outage.
#include "control/jobs/matrix_use.hpp"
#include "control/jobs/pins.hpp"
#include "control/jobs/quota.hpp"
#include "core/api/job_id.hpp"
#include "core/api/token.hpp"
#include "tests/unit/node/faults/histories.hpp"

namespace farsolve::node::histories {
namespace {

class LostKnowledge : public Histories {
 protected:
  using Disks = std::map<std::string, world::Drive::Snapshot>;

  Disks disks_of(const Names& names) {
    Disks disks;
    each(names, [&](world::Node& node) { disks.emplace(node.name(), node.drive().snapshot()); });
    return disks;
  }

  void put_back(const Disks& disks) {
    for (const auto& [name, disk] : disks) cluster.world.node(name).drive().roll_back(disk);
  }

  Result<control::Caller> caller(const std::string& user) {
    return cluster.once_at(
        via, [&](Worker& worker) { return worker.accounts().authenticate(token_of(user + "'s")); });
  }

  Names admitted() {
    Names names = users;
    std::erase_if(names, [&](const std::string& user) { return !caller(user); });
    return names;
  }

  // Of Ann's token and Bob's share, while the few are down.
  void end_access_unheard() {
    for (const std::string& user : users) add_user(user, user + "'s").value();
    solve("dam", 1), share("dam", "bob"), share("dam", "cat");
    sleep_for(kUntilAllIsQuiet);
    before_the_end = cluster.etcd.snapshot();
    leave_the_few_behind();
    change([](pb::Accounts& accounts) { control::remove_user(accounts, "ann"); }).value();
    share("dam", "bob", false);
  }

  void renew_pin(const std::string& id, double keep_s) {
    ask([&](Worker& worker) {
      const auto renew = [&](pb::Job& job) {
        return control::pin_to_change(job).set_until_s(this_runtime().cluster_time_s() + keep_s), Status();
      };
      worker.table().update(id, renew).value();
      return worker.records().secure_shares(id, [](const pb::Job&) { return true; });
    }).value();
  }

  control::Tenure tenure(const std::string& id) {
    const pb::Job job = listed(id).value();
    return ask([&](Worker& worker) {
             return capture([&] {
               const auto matrix =
                   control::as_used_by(job, worker.table().matrices().get(control::matrix_id_of(job)));
               return control::tenure_of(matrix, cluster.settings, control::time_for_expiry_s());
             });
           })
        .value();
  }

  const Names users{"admin", "ann", "bob", "cat"};
  Snapshot before_the_end;
};

TEST_P(LostKnowledge, AForcedRecoveryEndsAllAccessAndNoImportBringsItBack) {
  cluster.run([&] {
    end_access_unheard();
    stop(most);
    cluster.etcd.roll_back(GetParam() % 2 ? empty : before_the_end);
    start(few), via = "a1";
    const control::Orders orders{.without = {most.begin(), most.end()}, .token = sha256(token_of("admin's"))};
    ask([&](Worker& worker) { return worker.records().recover(orders); }).value();
    for (int i = 0; i < 3; i++ == 0 ? lose_the_voters() : void(import({"d2"}))) {
      EXPECT_THAT(admitted(), ElementsAre("admin"));
      EXPECT_THAT(listed("dam")->shared_with(), IsEmpty());
    }
    EXPECT_THAT(caller("bob").error().message, HasSubstr("token renew bob"));
    import({"a2", "b2", "c2", "d1"});
    for (int i = 0; i < 2; ++i, lose_the_voters()) {
      EXPECT_THAT(admitted(), ElementsAre("admin"));
      EXPECT_THAT(listed("dam")->shared_with(), IsEmpty());
    }
  });
}

TEST_P(LostKnowledge, SuspendedAccessCanBeGivenAgainOrEndedForGood) {
  cluster.run([&] {
    end_access_unheard();
    go_on_with_the_few();
    change([](pb::Accounts& accounts) {
      control::renew_token(accounts, "bob", token_id(sha256(token_of("bob's"))), 0);
    }).value();
    share("dam", "cat", false), share("dam", "dan");
    for (int i = 0; i < 2; ++i, lose_the_voters()) {
      EXPECT_THAT(admitted(), ElementsAre("admin", "bob"));
      EXPECT_THAT(listed("dam")->shared_with(), ElementsAre("dan"));
    }
    share("dam", "bob"), import(most);
    EXPECT_THAT(listed("dam")->shared_with(), ElementsAre("bob", "dan"));
  });
}

TEST_P(LostKnowledge, AnImportResumesNoShareOfAJobThatItsWorkersKnowAsDeleted) {
  cluster.run([&] {
    end_access_unheard(), erase("dam"), sleep_for(GetParam() % 2 ? kTimeToCollect : Seconds(0));
    go_on_with_the_few(), share("dam", "dan"), import(most);
    for (int i = 0; i < 2; ++i, lose_the_voters()) {
      EXPECT_EQ(listed("dam")->state(), pb::DELETED);
      EXPECT_THAT(listed("dam")->shared_with(), IsEmpty());
    }
  });
}

TEST_P(LostKnowledge, ASuspendedAdminIsNoWayIn) {
  cluster.run([&] {
    add_user("dan", "dan's").value();
    change([](pb::Accounts& accounts) { control::set_admin(accounts, "dan", true); }).value();
    end_access_unheard(), go_on_with_the_few();
    EXPECT_FALSE(change([](pb::Accounts& accounts) {
      control::revoke_token(accounts, "admin", token_id(sha256(token_of("admin's"))));
    }));
  });
}

TEST_P(LostKnowledge, GivingUpAMinoritySuspendsNothingIfTheVotersHaveTheirDisks) {
  cluster.run([&] {
    end_access_unheard();
    cluster.etcd.roll_back(cluster.etcd.snapshot()), sleep_for(Seconds(1));
    const control::Orders orders{.force = true, .token = sha256(token_of("admin's")), .lacks_key = true};
    ask([&](Worker& worker) { return worker.records().recover(orders); }).value();
    EXPECT_THAT(admitted(), ElementsAre("admin", "bob", "cat"));
    EXPECT_THAT(listed("dam")->shared_with(), ElementsAre("cat"));
  });
}

TEST_P(LostKnowledge, AWorkerThatStartsNeverAdmitsATokenThatWasRevokedWhileItWasDown) {
  cluster.run([&] {
    end_access_unheard();
    each(few, &world::Node::restart), via = "a1";
    for (const Instant end = now() + Seconds(3); now() < end; sleep_for(Seconds(0.005)))
      ASSERT_FALSE(caller("ann"));
    EXPECT_TRUE(caller("bob"));
  });
}

TEST_P(LostKnowledge, AnUnshareOutlivesTheWorkersThatHadItsRecordAndThenTheVoters) {
  cluster.run([&] {
    end_access_unheard();
    stop(most), start(few), via = "a1";
    ask([&](Worker& worker) {
      return worker.records().recover({.without = {most.begin(), most.end()}});
    }).value();
    sleep_for(kUntilAllIsQuiet);
    lose_the_voters();
    EXPECT_THAT(admitted(), ElementsAre("admin", "bob", "cat"));
    EXPECT_THAT(listed("dam")->shared_with(), ElementsAre("cat"));
  });
}

TEST_P(LostKnowledge, AnUnshareOnFullDisksEndsNoOtherShareAndNoPin) {
  cluster.run([&] {
    solve("dam", 1, 3600), renew_pin("dam", kWeekS), share("dam", "ann"), share("dam", "bob");
    const double until_s = listed("dam")->pin().until_s();
    const auto try_to = [&](const std::string& reader, bool shared) {
      return cluster.once_at(via, [&](Worker& worker) { return worker.jobs().share("dam", reader, shared); })
          .ok();
    };
    each(all, [](world::Node& node) { node.drive().set_taken_by_others(node.drive().space().total); });
    for (int pages = 0; try_to("carl", pages % 2 == 0); ++pages) ASSERT_LT(pages, 100);
    for (const char* reader : {"bob", "carl"}) ASSERT_FALSE(try_to(reader, false));
    stop(all), cluster.etcd.roll_back(empty), start(all);
    EXPECT_THAT(listed("dam")->shared_with(), ElementsAre("ann"));
    EXPECT_GE(listed("dam")->pin().until_s(), until_s);
  });
}

// A worker's standing has room for sixteen. The next is not confirmed, so its owner must repeat it.
TEST_P(LostKnowledge, TheSeventeenthUnshareOnFullDisksEndsNoOtherShareAndNoPin) {
  cluster.run([&] {
    solve("dam", 1, 3600), renew_pin("dam", kWeekS), share("dam", "ann");
    const double until_s = listed("dam")->pin().until_s();
    Names readers;
    while (readers.size() < 17) share("dam", readers.emplace_back(fmt::format("reader{}", readers.size())));
    const auto try_to = [&](const std::string& reader, bool shared) {
      return cluster.once_at(via, [&](Worker& worker) { return worker.jobs().share("dam", reader, shared); })
          .ok();
    };
    each(all, [](world::Node& node) { node.drive().set_taken_by_others(node.drive().space().total); });
    for (int pages = 0; try_to(readers[0], pages % 2 == 1); ++pages) ASSERT_LT(pages, 100);
    for (const std::string& reader : readers) ASSERT_FALSE(try_to(reader, false));
    stop(all), cluster.etcd.roll_back(empty), start(all);
    EXPECT_THAT(listed("dam")->shared_with(), ElementsAre("ann", readers.back()));
    EXPECT_GE(listed("dam")->pin().until_s(), until_s);
    each(all, [](world::Node& node) { node.drive().set_taken_by_others(0); });
    share("dam", readers.back(), false), lose_the_voters();
    EXPECT_THAT(listed("dam")->shared_with(), ElementsAre("ann"));
  });
}

TEST_P(LostKnowledge, AUserIsRemovedForGoodOnFullDisks) {
  cluster.run([&] {
    for (const std::string& user : users) add_user(user, user + "'s").value();
    each(all, [](world::Node& node) { node.drive().set_taken_by_others(node.drive().space().total); });
    for (const char* user : {"ann", "bob"})
      EXPECT_TRUE(change([&](pb::Accounts& accounts) { control::remove_user(accounts, user); }));
    stop(all), cluster.etcd.roll_back(empty), start(all);
    EXPECT_THAT(admitted(), ElementsAre("admin", "cat"));
  });
}

TEST_P(LostKnowledge, TheFiguresOfProtectionCountTheRecordOfAnUnshare) {
  cluster.run([&] {
    solve("dam", 1), share("dam", "bob");
    leave_the_few_behind();
    share("dam", "bob", false);
    each(few, &world::Node::restart);
    ASSERT_TRUE(world::eventually([&] { return cluster.formed(); }));
    store::Protection figures;
    const auto count = [](Worker& worker) { return Result(worker.required_data().protection()); };
    ASSERT_TRUE(world::eventually([&] { return (figures = ask(count).value()).complete; }));
    const Names lost(most.begin(), most.begin() + std::min(figures.tolerance, std::ssize(most)));
    each(lost, &world::Node::wipe), start(lost), sleep_for(kTimeToCollect);
    lose_the_voters();
    EXPECT_THAT(listed("dam")->shared_with(), IsEmpty());
  });
}

TEST_P(LostKnowledge, ASupersededRecordOfSharesDoesNotLowerTheFiguresOnFullDisks) {
  cluster.run([&] {
    solve("dam", 1), share("dam", "bob");
    sleep_for(kUntilAllIsQuiet);
    leave_the_few_behind();
    share("dam", "bob", false);
    sleep_for(kUntilAllIsQuiet);
    for (world::Node& node : cluster.world.nodes())
      node.drive().set_taken_by_others(node.drive().space().total);
    each(few, &world::Node::restart);
    ASSERT_TRUE(world::eventually([&] { return cluster.formed(); }));
    sleep_for(Seconds(100));
    store::Protection figures;
    const auto count = [](Worker& worker) { return Result(worker.required_data().protection()); };
    ASSERT_TRUE(world::eventually([&] { return (figures = ask(count).value()).complete; }));
    EXPECT_EQ(figures.under_protected, 0);
    EXPECT_GE(figures.tolerance, figures.wanted_tolerance);
  });
}

TEST_P(LostKnowledge, ACacheComesBackWithTheWorkersThatWereGivenUp) {
  cluster.run([&] {
    System system("dam", 640, 1);
    submit(system), x_of("dam");
    sleep_for(kUntilAllIsQuiet);
    stop(few);
    go_on_with_the_few();
    sleep_for(kTimeToCollect);
    ASSERT_FALSE(tenure("dam").is_usable());
    import(most);
    EXPECT_TRUE(world::eventually([&] { return tenure("dam").is_usable(); }));
  });
}

TEST_P(LostKnowledge, AnUploadThatExpiresOnFullDisksEndsAllItsShares) {
  cluster.settings.upload_expiry_s = 600;
  cluster.run([&] {
    ask([](Worker& worker) { return worker.uploads().create("dam", {24}); }).value();
    share("dam", "ann"), share("dam", "bob");
    each(all, [](world::Node& node) { node.drive().set_taken_by_others(node.drive().space().total); });
    int pages = 0;
    const auto use_a_page = [&](Worker& worker) {
      return worker.jobs().share("dam", "carl", pages++ % 2 == 0);
    };
    while (cluster.once_at(via, use_a_page)) ASSERT_LT(pages, 100);
    stop({"d2"});  // which so misses any erasure
    sleep_for(Seconds(700));
    ASSERT_FALSE(listed("dam"));
    stop(all), cluster.etcd.roll_back(empty), start(all);
    const auto job = listed("dam");
    EXPECT_THAT((job ? job.value() : pb::Job()).shared_with(), IsEmpty());
  });
}

TEST_P(LostKnowledge, ADiskThatWasGivenUpCanBeImportedGenerationsLater) {
  cluster.settings.founding_workers = 5;
  cluster.run([&] {
    sleep_for(kUntilAllIsQuiet);
    leave_the_few_behind();
    const std::string x = solve("dam", 1);
    stop(most);
    const Disks disks = disks_of(most);
    each(most, &world::Node::wipe);
    go_on_with_the_few();
    start(most), sleep_for(kTimeToCollect), lose_the_voters(), lose_the_voters();
    stop(most), put_back(disks), start(most), sleep_for(kTimeToCollect);
    import(most);
    EXPECT_EQ(x_of("dam"), x);
  });
}

TEST_P(LostKnowledge, WorkersFromBeforeAReturnToCopiesDoNotOutvoteItIfTheVotersAreLostToo) {
  cluster.run([&] {
    each(all, &world::Node::wipe);
    cluster.etcd.roll_back(empty);
    start(few), solve("first", 1), stop(few);
    const Snapshot voters = cluster.etcd.snapshot();
    const Disks copies = disks_of(few);
    cluster.etcd.roll_back(voters);
    start(few), start(most), sleep_for(kTimeToCollect), stop(all);

    put_back(copies), cluster.etcd.roll_back(voters), start(few);
    const std::string x = solve("between", 2);
    stop(few), cluster.etcd.roll_back(empty), start(all);
    ask([](Worker& worker) { return worker.records().recover({.force = true}); }).value();
    EXPECT_EQ(x_of("between"), x);
  });
}

TEST_P(LostKnowledge, AnOutageThatLosesEveryVoterDoesNotCountAgainstAPin) {
  cluster.run([&] {
    const std::string x = solve("dam", 1, 900);
    sleep_for(Seconds(300));
    stop(all), cluster.etcd.roll_back(empty), sleep_for(Seconds(1500)), start(all);
    sleep_for(kTimeToCollect);
    EXPECT_TRUE(tenure("dam").pinned);
    expect_close(solve_load_case("wind", "dam", 1), x);
    sleep_for(Seconds(400));
    EXPECT_FALSE(tenure("dam").pinned);
  });
}

TEST_P(LostKnowledge, AnOutageDoesNotCountAgainstARenewalThatAnImportBrings) {
  cluster.run([&] {
    solve("dam", 1, 300), sleep_for(kUntilAllIsQuiet), leave_the_few_behind();
    renew_pin("dam", 700);
    sleep_for(Seconds(100)), stop(most), sleep_for(Seconds(1200));
    go_on_with_the_few(), sleep_for(Seconds(60)), import(most), sleep_for(Seconds(400));
    EXPECT_TRUE(tenure("dam").pinned);
    sleep_for(Seconds(400));
    EXPECT_FALSE(tenure("dam").pinned);
  });
}

TEST_P(LostKnowledge, AnImportKeepsThePinsThatItsWorkersRenewed) {
  cluster.run([&] {
    solve("common", 1, 600);
    leave_the_few_behind();
    solve("new", 2, 600), solve("rival", 3, 600);
    for (const char* id : {"common", "new", "rival"}) renew_pin(id, kWeekS);
    go_on_with_the_few();
    solve("rival", 4), sleep_for(kUntilAllIsQuiet);
    const std::string kept_as = import(most).at(0).kept_as.at(0);
    lose_the_voters(), sleep_for(Seconds(900));
    for (const std::string& id : Names{"common", "new", kept_as}) EXPECT_TRUE(tenure(id).pinned) << id;
    expect_close(solve_load_case("wind", kept_as, 3), x_of(kept_as));
  });
}

TEST_P(LostKnowledge, AnImportShortensNoPinOfTheCluster) {
  cluster.run([&] {
    solve("dam", 1, kWeekS);
    leave_the_few_behind(), renew_pin("dam", 1);
    go_on_with_the_few(), sleep_for(kUntilAllIsQuiet), import(most);
    EXPECT_TRUE(tenure("dam").pinned);
  });
}

TEST_P(LostKnowledge, ASecondImportNeitherGivesANewcomerTheJobsOfANameNorTakesRights) {
  cluster.run([&] {
    add_user("admin", "admin's").value();
    stop({"d2"});
    ask([](Worker& worker) { return worker.records().recover({.without = {"d2"}}); }).value();
    leave_the_few_behind();
    add_user("bob", "the first Bob's").value(), solve("bob/secret", 1);
    change([](pb::Accounts& accounts) { control::remove_user(accounts, "bob"); }).value();
    go_on_with_the_few();
    add_user("bob", "bob's").value();
    change([](pb::Accounts& accounts) { control::allow_models(accounts, "bob", true); }).value();
    for (const Names& names : {Names{"a2", "b2", "c2", "d1"}, Names{"d2"}}) {
      import(names);
      EXPECT_FALSE(listed("bob/secret"));
      EXPECT_TRUE(caller("bob")->sends_models);
    }
  });
}

TEST_P(LostKnowledge, MembersKeepTheirJobsForAnImportIfRemovedWorkersHaveFoundedWithoutThem) {
  cluster.run([&] {
    sleep_for(kUntilAllIsQuiet), stop(most);
    for (const std::string& name : most)
      ask([&](Worker& worker) { return worker.members().remove(name); }).value();
    const std::string x = solve("dam", 1);
    stop(few), cluster.etcd.roll_back(empty), start(most), via = "a2";
    ask([](Worker& worker) { return worker.records().recover({.force = true}); }).value();
    if (GetParam() % 2) lose_the_voters();
    start(few), sleep_for(kTimeToCollect), import(few);
    EXPECT_EQ(x_of("dam"), x);
  });
}

TEST_P(LostKnowledge, EitherUploadOfOneIdShowsItsOwnEviction) {
  cluster.run([&] {
    leave_the_few_behind();
    solve("dam", 1);
    go_on_with_the_few();
    solve("dam", 2);
    Names ids{import(most).at(0).kept_as.at(0), "dam"};
    if (GetParam() % 2) std::ranges::reverse(ids);
    for (const std::string& id : ids) {
      EXPECT_TRUE(tenure(id).stored) << id;
      const std::string bucket = listed(id)->matrix().bucket();
      ask([&](Worker& worker) {
        for (const std::string& name : all)
          EXPECT_TRUE(worker.table().matrices().record_erasure(bucket, Portion::everything, name, 3,
                                                               cluster.settings));
        return Status();
      }).value();
      EXPECT_FALSE(tenure(id).stored) << id;
      cluster.etcd.roll_back(cluster.etcd.snapshot()), sleep_for(kUntilAllIsQuiet);
      EXPECT_FALSE(tenure(id).stored) << id;
    }
  });
}

TEST_P(LostKnowledge, DamageToAJobOrItsChargeInTheOnlyDatabaseChangesNothing) {
  cluster.run([&] {
    System system("dam", 24, 1);
    system.submission.label = "a label", system.submission.group = "a-group";
    submit(system), x_of("dam"), sleep_for(kUntilAllIsQuiet);
    const auto told = [&] {
      const pb::Job job = listed("dam").value();
      return std::tuple(
          job.label(), job.group(), job.timing().solve_s(),
          ask([](Worker& worker) { return worker.table().usage(kFirstAdmin); })->stored_bytes());
    };
    const auto sound = told();
    ASSERT_EQ(std::get<0>(sound), "a label");
    for (const std::string place : {"a label", "a-group", "\x04", ""}) {
      Snapshot copy = cluster.etcd.snapshot();
      copy.damage(place.empty() ? control::charge_key("dam") : control::kJobs.key("dam"),
                  [&](pb::etcd::Entry& entry) {
                    std::string& value = *entry.mutable_value();
                    const std::size_t at = place.empty() ? value.size() - 1 : value.find(place);
                    if (at != value.npos) value[at] ^= 2;
                  });
      cluster.etcd.roll_back(copy), sleep_for(3 * kUntilAllIsQuiet);
      EXPECT_EQ(told(), sound) << place;
    }
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, LostKnowledge, testing::Range(1, 3));

}  // namespace
}  // namespace farsolve::node::histories
