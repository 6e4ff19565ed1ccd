// Recoveries that begin without the workers that know most, and what happens when those return.
#include <gtest/gtest-spi.h>

#include "control/jobs/matrix_use.hpp"
#include "tests/unit/node/faults/histories.hpp"

namespace farsolve::node::histories {
namespace {

class ReturningWorkers : public Histories {
 protected:
  void drain_and_stop(const Names& names) {
    for (const std::string& name : names)
      ask([&](Worker& worker) { return worker.members().set_draining(name, true); }).value();
    sleep_for(kUntilAllIsQuiet);
    for (const std::string& name : names) {
      cluster.once_at(name, [](Worker& worker) { return worker.leave(), Status(); }).value();
      cluster.world.node(name).crash();
    }
    sleep_for(kUntilAllIsQuiet);
  }

  // Returns the x of a job that only the few know.
  std::string start_removed_workers_first(bool voters_have_a_copy = false, bool some_are_drained = false) {
    sleep_for(kUntilAllIsQuiet);
    const Snapshot voters = voters_have_a_copy ? cluster.etcd.snapshot() : empty;
    if (some_are_drained) drain_and_stop({most[0], most[1]});
    stop(most);
    for (const std::string& name : most)
      ask([&](Worker& worker) { return worker.members().remove(name); }).value();
    const std::string x = solve("dam", 1);
    stop(few), cluster.etcd.roll_back(voters), start(most), sleep_for(kTimeToCollect), via = "a2";
    return x;
  }

  Code refusal_of_status(const std::string& id) {
    return cluster.once_at(via, [&](Worker& worker) { return worker.table().get(id); }).error().code;
  }

  Result<Names> recover(const control::Orders& orders) {
    return cluster.once_at(via, [&](Worker& worker) { return worker.records().recover(orders); });
  }

  // Returns whether his token may then order a recovery.
  bool revoke_an_admin_unheard(bool voters_remember) {
    for (const std::string name : {"admin", "dan"}) {
      add_user(name, name + "'s").value();
      change([&](pb::Accounts& accounts) { control::set_admin(accounts, name, true); }).value();
    }
    sleep_for(kUntilAllIsQuiet), leave_the_few_behind();
    change([](pb::Accounts& accounts) { control::remove_user(accounts, "dan"); }).value();
    stop(most), cluster.etcd.roll_back(voters_remember ? cluster.etcd.snapshot() : empty), start(few);
    const auto may_recover = [&](const std::string& secret) {
      const auto ask_for_it = [&](Worker& worker) {
        return worker.accounts().authenticate(token_of(secret), control::Accounts::Purpose::recovery);
      };
      return cluster.once_at("a1", ask_for_it).ok();
    };
    EXPECT_TRUE(may_recover("admin's"));
    return may_recover("dan's");
  }

  bool is_stored(const std::string& id) {
    const auto look = [&](Worker& worker) {
      return capture([&] {
        const control::Tenure tenure = control::tenure_of(worker.table().matrices().get(id), cluster.settings,
                                                          control::time_for_expiry_s());
        return tenure.stored && !tenure.unreadable;
      });
    };
    return ask(look).value();
  }
};

TEST_P(ReturningWorkers, ThatWereDrainedAndRemovedWaitForTheMembers) {
  cluster.run([&] {
    sleep_for(kUntilAllIsQuiet);
    for (const std::string& name : most)
      ask([&](Worker& worker) { return worker.members().set_draining(name, true); }).value();
    const std::string x = start_removed_workers_first();
    EXPECT_EQ(refusal_of_status("dam"), Code::unavailable);
    start(few), sleep_for(kUntilAllIsQuiet);
    EXPECT_EQ(x_of("dam"), x);
  });
}

TEST_P(ReturningWorkers, ThatWereRemovedWithoutADrainWaitForTheMembers) {
  cluster.run([&] {
    const std::string x = start_removed_workers_first();
    EXPECT_EQ(refusal_of_status("dam"), Code::unavailable);
    EXPECT_THAT(recover({}).error().message, HasSubstr("`farsolve recover --without a1 b1 c1`"));
    start(few), sleep_for(kUntilAllIsQuiet), via = "a1";
    EXPECT_EQ(x_of("dam"), x);
  });
}

TEST_P(ReturningWorkers, ThatWereRemovedTakeNoEmptyDiskForAMembers) {
  cluster.run([&] {
    start_removed_workers_first();
    each(few, &world::Node::wipe), start(few), sleep_for(kTimeToCollect);
    EXPECT_EQ(refusal_of_status("dam"), Code::unavailable);
    EXPECT_THAT(recover({}).error().message, HasSubstr("a1, b1, c1 have empty disks"));
  });
}

TEST_P(ReturningWorkers, DoWithoutAMinorityIfTheVotersHaveTheirDisksEvenIfTheyAllDrain) {
  cluster.run([&] {
    const std::string x = solve("dam", 1);
    for (const std::string& name : most)
      ask([&](Worker& worker) { return worker.members().set_draining(name, true); }).value();
    sleep_for(kUntilAllIsQuiet), stop(all), cluster.etcd.roll_back(cluster.etcd.snapshot());
    start(most), via = "a2";
    EXPECT_EQ(x_of("dam"), x);
  });
}

TEST_P(ReturningWorkers, ThatRemovedOnesHaveLeftOutKeepTheirJobsUntilAnOperatorImportsThem) {
  cluster.run([&] {
    const bool voters_have_a_copy = GetParam() % 2;
    const std::string x = start_removed_workers_first(voters_have_a_copy);
    if (!voters_have_a_copy) recover({.without = {few.begin(), few.end()}}).value();
    const std::string other_x = solve("other", 2);
    start(few), sleep_for(kTimeToCollect);
    EXPECT_FALSE(listed("dam"));
    import(few);
    for (int i = 0; i < 2; ++i, lose_the_voters()) {
      for (const std::string& name : all) EXPECT_EQ(cluster.result(name, "dam").value(), x);
      EXPECT_EQ(x_of("other"), other_x);
    }
  });
}

TEST_P(ReturningWorkers, ThatWereDrainedAndStoppedWaitEvenIfAllVotersGoBackToCopiesFromBefore) {
  cluster.run([&] {
    const std::string x = start_removed_workers_first(true, true);
    EXPECT_EQ(refusal_of_status("dam"), Code::unavailable);
    EXPECT_THAT(recover({}).error().message, HasSubstr("may have been removed"));
    start(few), sleep_for(kUntilAllIsQuiet), via = "a1";
    EXPECT_EQ(x_of("dam"), x);
  });
}

TEST_P(ReturningWorkers, ThatWereDrainedAndStoppedCountAgainOnceTheyHaveBeenBack) {
  cluster.run([&] {
    const std::string x = solve("dam", 1);
    drain_and_stop(most), start(most), sleep_for(3 * kUntilAllIsQuiet);
    stop(all), cluster.etcd.roll_back(cluster.etcd.snapshot()), start(most), via = "a2";
    EXPECT_EQ(x_of("dam"), x);
  });
}

TEST_P(ReturningWorkers, ThatWereDrainedAndStoppedHoldNobodyUpAsPartOfAMinority) {
  cluster.run([&] {
    const std::string x = solve("dam", 1);
    drain_and_stop({"a2", "b2"}), stop(all), cluster.etcd.roll_back(cluster.etcd.snapshot());
    start({all.begin(), all.end() - 1});
    EXPECT_EQ(x_of("dam"), x);
  });
}

// A known issue: every disk that starts is then as after a power cut with a minority lost.
TEST_P(ReturningWorkers, ThatHadDiedAreExpectedToFailToWaitIfAllVotersGoBackToCopiesFromBefore) {
  cluster.run([&] {
    start_removed_workers_first(true);
    const Code refusal = refusal_of_status("dam");
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refusal, Code::unavailable), "refusal");
  });
}

TEST_P(ReturningWorkers, TakeNoOrdersFromAnAdminWhomTheVotersKnowAsRevoked) {
  cluster.run([&] { EXPECT_FALSE(revoke_an_admin_unheard(true)); });
}

TEST_P(ReturningWorkers, TakeOrdersFromATokenThatOnlyTheVotersKnow) {
  cluster.run([&] {
    add_user("admin", "old").value(), sleep_for(kUntilAllIsQuiet), leave_the_few_behind();
    add_user("admin", "admin's").value();
    stop(most), cluster.etcd.roll_back(cluster.etcd.snapshot()), start(few);
    const auto ask_for_it = [](Worker& worker) {
      return worker.accounts().authenticate(token_of("admin's"), control::Accounts::Purpose::recovery);
    };
    EXPECT_TRUE(cluster.once_at("a1", ask_for_it));
  });
}

TEST_P(ReturningWorkers, AreNotGivenUpByAnAdminWhoLacksTheKey) {
  cluster.run([&] {
    revoke_an_admin_unheard(false), via = "a1";
    const Digest dan = sha256(token_of("dan's"));
    for (const control::Orders& orders :
         {control::Orders{.force = true, .token = dan, .lacks_key = true},
          control::Orders{.without = {most.begin(), most.end()}, .token = dan, .lacks_key = true}})
      EXPECT_EQ(recover(orders).error().code, Code::denied);
    EXPECT_EQ(refusal_of_status("dam"), Code::unavailable);
  });
}

TEST_P(ReturningWorkers, AreGivenUpAndImportedWithoutTheKeyWhileTheClusterServes) {
  cluster.run([&] {
    solve("dam", 1), stop({"d2"});
    recover({.without = {"d2"}, .lacks_key = true}).value(), start({"d2"});
    EXPECT_TRUE(recover({.imports = {"d2"}, .lacks_key = true}));
  });
}

TEST_P(ReturningWorkers, OnReplacementDisksReviveNoTokenByTheirImport) {
  cluster.settings.founding_workers = 5;
  cluster.run([&] {
    revoke_an_admin_unheard(false), each(most, &world::Node::wipe), go_on_with_the_few();
    start(most), sleep_for(kTimeToCollect);
    const Names away = GetParam() % 2 ? Names{"a2", "b2"} : most;
    if (away == most) {
      go_on_with_the_few();
    } else {
      stop(away);
      ask([](Worker& worker) { return worker.records().recover({.without = {"a2", "b2"}}); }).value();
    }
    import(away);
    const auto sign_in = [](Worker& worker) { return worker.accounts().authenticate(token_of("dan's")); };
    const auto caller = cluster.once_at(via, sign_in);
    ASSERT_FALSE(caller);
    EXPECT_THAT(caller.error().message, HasSubstr("suspended"));
  });
}

TEST_P(ReturningWorkers, ThatAreKeptOutAdmitNoTokenThatTheClusterDoesNotKnow) {
  cluster.run([&] {
    add_user("admin", "admin's").value(), sleep_for(kUntilAllIsQuiet), leave_the_few_behind();
    add_user("ghost", "ghost's").value(), go_on_with_the_few(), start(most);
    for (const std::string user : {"admin", "ghost"}) {
      const auto sign_in = [&](Worker& worker) {
        return worker.accounts().authenticate(token_of(user + "'s"));
      };
      EXPECT_EQ(cluster.once_at("a2", sign_in).ok(), user == "admin") << user;
    }
  });
}

TEST_P(ReturningWorkers, BringBackAPinAgainstWhichTheirAbsenceDoesNotCount) {
  cluster.run([&] {
    sleep_for(kUntilAllIsQuiet), leave_the_few_behind();
    const std::string x = solve("dam", 1, 900);
    sleep_for(Seconds(100)), stop(most), sleep_for(Seconds(1500));
    go_on_with_the_few(), sleep_for(Seconds(60)), import(most), lose_the_voters(), sleep_for(kTimeToCollect);
    ASSERT_TRUE(is_stored("dam"));
    expect_close(solve_load_case("wind", "dam", 1), x);
  });
}

TEST_P(ReturningWorkers, ReviveNoTokenWhileLaterMembersAreUnheard) {
  cluster.run([&] {
    each(all, &world::Node::wipe), cluster.etcd.roll_back(empty), start({"a1", "b1", "c1", "a2", "b2"});
    add_user("dan", "dan's").value(), solve("dam", 1), sleep_for(kUntilAllIsQuiet);
    stop({"a1", "b1"}), via = "a2", start({"c2", "d1"}), sleep_for(kTimeToCollect), stop({"c1"});
    add_user("admin", "admin's").value();
    change([](pb::Accounts& accounts) { control::remove_user(accounts, "dan"); }).value();
    stop(most), cluster.etcd.roll_back(empty), start({"a1", "b1"}), via = "a1";
    const control::Orders orders{.force = true, .token = sha256(token_of("admin's"))};
    ask([&](Worker& worker) { return worker.records().recover(orders); }).value();
    import({"c1"});
    const auto sign_in = [](Worker& worker) { return worker.accounts().authenticate(token_of("dan's")); };
    EXPECT_FALSE(cluster.once_at(via, sign_in));
  });
}

TEST_P(ReturningWorkers, BringBackACacheThatWasLostWithThem) {
  cluster.run([&] {
    const std::string x = solve("dam", 1);
    sleep_for(kUntilAllIsQuiet), leave_the_few_behind();
    solve("later", 1), sleep_for(kUntilAllIsQuiet), stop(most), start(few), via = "a1";
    ask([&](Worker& worker) {
      return worker.records().recover({.without = {most.begin(), most.end()}});
    }).value();
    sleep_for(kTimeToCollect);
    ASSERT_FALSE(is_stored("later"));
    import(most), sleep_for(kTimeToCollect);
    ASSERT_TRUE(is_stored("later"));
    expect_close(solve_load_case("wind", "later", 1), x);
  });
}

TEST_P(ReturningWorkers, FindThePartsThatTheSurvivorsHeldOfAJobThatThoseDidNotKnow) {
  cluster.run([&] {
    System system("dam", 24, 1);
    system.submission.options.set_keep_s(kWeekS);
    cluster.upload(via, system).value();
    const auto buckets = [&] {
      return ask([](Worker& worker) { return worker.store().buckets(bucket_name("matrix", "dam")); }).value();
    };
    sleep_for(kUntilAllIsQuiet), leave_the_few_behind();
    cluster.commit(via, system).value();
    const std::string x = x_of("dam");
    go_on_with_the_few(), sleep_for(kTimeToCollect);
    EXPECT_EQ(buckets().size(), 1);
    import(most);
    expect_close(solve_load_case("wind", "dam", 1), x);
  });
}

TEST_P(ReturningWorkers, MakeNoVoidRecordCountByTheirImport) {
  cluster.run([&] {
    solve("dam", 1), stop({"d2"});
    const auto ended = ask([](Worker& worker) { return Result(worker.members().generation()); }).value();
    ask([](Worker& worker) { return worker.records().recover({.without = {"d2"}}); }).value();
    pb::Job late = listed("dam").value();
    const std::array states{pb::QUEUED, pb::SOLVED, pb::CANCELLED};
    for (const pb::JobState state : states) {
      late.set_id(pb::JobState_Name(state)), late.set_state(state), late.set_recorded_state(state);
      late.mutable_result()->set_bucket(bucket_name("result", late.id()));
      late.mutable_rhs()->set_bucket(bucket_name("rhs", late.id()));
      const std::string bytes = record_bytes(late, ended);
      store::BlockId block = record_on_file(late).value();
      block.digest = sha256(bytes);
      ask([&](Worker& worker) { return worker.store().put(block, Buffer::copy_of(bytes)); }).value();
    }
    import({"d2"});
    for (const pb::JobState state : states) EXPECT_FALSE(listed(pb::JobState_Name(state))) << state;
  });
}

TEST_P(ReturningWorkers, BringBackNoShareOfAnOpenUpload) {
  cluster.run([&] {
    cluster.upload(via, System("dam", 24, 1)).value();
    share("dam", "bob"), share("dam", "cat"), sleep_for(kUntilAllIsQuiet);
    leave_the_few_behind(), share("dam", "bob", false), go_on_with_the_few(), import(most);
    for (int i = 0; i < 2; ++i, lose_the_voters()) {
      const auto job = listed("dam");
      EXPECT_THAT((job ? job.value() : pb::Job()).shared_with(), IsEmpty());
    }
  });
}

TEST_P(ReturningWorkers, BringBackNoShareOfAnUploadThatItsAdmittedSenderHasOpenedSince) {
  cluster.run([&] {
    const auto open = [&](const Sender& sender) {
      ask([&](Worker& worker) { return worker.uploads().create("dam", {24}, {}, {}, {}, sender); }).value();
    };
    open({.admit_only = true}), share("dam", "bob"), share("dam", "cat"), sleep_for(kUntilAllIsQuiet);
    leave_the_few_behind(), share("dam", "bob", false), go_on_with_the_few();
    open({.was_admitted = true}), sleep_for(kUntilAllIsQuiet);
    EXPECT_THAT(listed("dam")->shared_with(), IsEmpty());
    import(most);
    EXPECT_THAT(listed("dam")->shared_with(), IsEmpty());
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReturningWorkers, testing::Range(1, 3));

}  // namespace
}  // namespace farsolve::node::histories
