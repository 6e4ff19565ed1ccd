// What an import leaves as it is, what it tells the operator, and whom its workers admit meanwhile.
#include "control/jobs/provisional.hpp"
#include "node/api/documents/doctor.hpp"
#include "node/api/documents/stopping.hpp"
#include "tests/unit/node/faults/histories.hpp"
#include "tests/world/second_copies.hpp"

namespace farsolve::node::histories {
namespace {

using testing::Not;

class Imports : public Histories {
 protected:
  // No job is acknowledged without a look at its b.
  bool looks_at_provisional_rhs(const Packet& packet, const std::string& id) {
    const auto look = world::request_in<pb::StoreInventory>(packet);
    if (!look) return false;
    const auto entries = cluster.etcd.entries(control::KeyRange::only(control::kJobs.key(id)));
    return std::ranges::any_of(entries, [&](const control::Entry& entry) {
      const pb::Job job = control::decode<pb::JobRecord>(entry).job();
      return job.has_provisional() && job.rhs().bucket() == look->bucket();
    });
  }

  void commit_and_lose(System system) {
    const std::string& id = system.submission.job_id;
    system.submission.rereadable = true;
    const auto commit = [&](Worker& worker) {
      worker.uploads().create(id, system.submission.shape, {}, {}, {}, {.rereadable = true}).value();
      for (const Part& part : system.parts) worker.uploads().put_matrix_part(part).value();
      worker.uploads().put_rhs_part(system.rhs).value();
      ASSERT_TRUE(worker.uploads().commit(system.submission)->has_provisional());
      worker.table().update(id, [](pb::Job& job) { return control::unbind(job), Status(); }).value();
    };
    cluster.world.links().set_filter([this, id](const Address&, const Address&, Packet& packet) {
      return !looks_at_provisional_rhs(packet, id);
    });
    ask([&](Worker& worker) { return capture([&] { commit(worker); }); }).value();
    cluster.world.links().set_filter({});
  }

  // Nothing if the token is admitted.
  std::optional<Code> refusal_of(const std::string& user, const std::string& name) {
    const auto caller = cluster.once_at(
        name, [&](Worker& worker) { return worker.accounts().authenticate(token_of(user + "'s")); });
    return caller ? std::nullopt : std::optional(caller.error().code);
  }

  void order_import() {
    ask([&](Worker& worker) {
      return worker.records().recover({.imports = {most.begin(), most.end()}});
    }).value();
  }

  void remove(const Names& names, bool drains) {
    for (const std::string& name : drains ? names : Names())
      ask([&](Worker& worker) { return worker.members().set_draining(name, true); }).value();
    sleep_for(kUntilAllIsQuiet), stop(names);
    for (const std::string& name : names)
      ask([&](Worker& worker) { return worker.members().remove(name); }).value();
  }

  void start_the_removed_without_the_few() {
    stop(few), cluster.etcd.roll_back(empty), start(most), via = "a2";
    ask([](Worker& worker) { return worker.records().recover({.force = true}); }).value();
  }

  // Only c2, d1 and d2 know of the revocation, and they are never imported.
  bool admits_a_revoked_token_once_the_retired_are_imported(bool were_drained) {
    const Names retired{"b1", "c1", "a2", "b2"};
    add_user("admin", "admin's").value(), add_user("dan", "dan's").value(), sleep_for(kUntilAllIsQuiet);
    stop({"a1"}), via = "d1", remove(retired, were_drained);
    change([](pb::Accounts& accounts) { control::remove_user(accounts, "dan"); }).value();
    stop({"c2", "d1", "d2"}), cluster.etcd.roll_back(empty), start({"a1"}), via = "a1";
    const control::Orders orders{.force = true, .token = sha256(token_of("admin's"))};
    ask([&](Worker& worker) { return worker.records().recover(orders); }).value();
    import(retired);
    EXPECT_FALSE(refusal_of("admin", via));
    return !refusal_of("dan", via);
  }

  // Of the members a1, a2, b1 and d1, only a1 and b1 know of the revocation.
  bool admits_a_token_that_half_have_revoked(bool survivor_missed_a_retirement) {
    add_user("admin", "admin's").value(), add_user("dan", "dan's").value(), via = "a1";
    remove({"b2", "c2", "d2"}, true), sleep_for(kUntilAllIsQuiet);
    if (survivor_missed_a_retirement) stop({"d1"});
    remove({"c1"}, true), sleep_for(kUntilAllIsQuiet);
    stop(survivor_missed_a_retirement ? Names{"a2"} : Names{"a2", "d1"});
    change([](pb::Accounts& accounts) { control::remove_user(accounts, "dan"); }).value();
    stop({"a1", "b1"}), cluster.etcd.roll_back(empty), start({"d1"}), via = "d1";
    const control::Orders orders{.force = true, .token = sha256(token_of("admin's"))};
    ask([&](Worker& worker) { return worker.records().recover(orders); }).value();
    import(survivor_missed_a_retirement ? Names{"a2", "c1"} : Names{"a2"});
    EXPECT_FALSE(refusal_of("admin", via));
    return !refusal_of("dan", via);
  }

  std::string findings() {
    const auto examine = [](Worker& worker) {
      return capture([&] { return doctor_document(worker, false)["findings"].dump(); });
    };
    return ask(examine).value();
  }
};

TEST_P(Imports, LeaveAnIdBoundToTheClustersOwnNumbers) {
  cluster.settings.defer_parity_from_n = 0;
  cluster.run([&] {
    const System theirs("dam", 64, 1), own("dam", 64, 2);
    // So their copy of the key looks the later.
    sleep_for(kUntilAllIsQuiet), leave_the_few_behind();
    for (int i = 0; i < 2; ++i) cluster.etcd.roll_back(cluster.etcd.snapshot()), sleep_for(kUntilAllIsQuiet);
    commit_and_lose(theirs), commit_and_lose(System("theirs", 64, 1));
    go_on_with_the_few(), commit_and_lose(own), import(most);
    for (int i = 0; i < 2; ++i, lose_the_voters()) {
      for (const System& other : {theirs, System("theirs", 64, 2)}) {
        cluster.upload(via, other).value();
        const auto refused = cluster.commit(via, other);
        ASSERT_FALSE(refused) << other.submission.job_id << " " << i;
        EXPECT_EQ(refused.error().code, Code::conflict);
      }
    }
    submit(own), x_of("dam");
  });
}

TEST_P(Imports, HaveTheDoctorNameTheJobsThatLostTheirIds) {
  cluster.run([&] {
    remove(most, false);
    const std::string x = solve("dam", 1);
    start_the_removed_without_the_few(), solve("dam", 2), import(few);
    const std::string said = findings();
    ASSERT_THAT(said, HasSubstr("dam.imported-"));
    const std::string id = said.substr(said.find("dam.imported-"), std::strlen("dam.imported-1a2b3c4d"));
    EXPECT_EQ(x_of(id), x);
    erase(id);
    EXPECT_THAT(findings(), Not(HasSubstr("imported")));
  });
}

TEST_P(Imports, ThatBringAJobWithoutItsXHaveMayStopNameIt) {
  cluster.run([&] {
    sleep_for(kUntilAllIsQuiet), leave_the_few_behind(), solve("dam", 1), sleep_for(kUntilAllIsQuiet);
    const pb::Blob x = listed("dam")->result();
    ask([&](Worker& worker) {
      return worker.store().erase({x.bucket(), 0, x.digests(0)}), Status();
    }).value();
    sleep_for(kUntilAllIsQuiet), go_on_with_the_few(), solve("sound", 2), import(most);
    const auto objection = [&] {
      return ask([](Worker& w) { return capture([&] { return objection_to_stopping({"b1"}, w); }); }).value();
    };
    for (int i = 0; i < 60 && objection().find("cannot be read") == std::string::npos; ++i)
      sleep_for(Seconds(1));
    EXPECT_THAT(objection(),
                testing::AllOf(HasSubstr("dam"), HasSubstr("--import"), Not(HasSubstr("sound"))));
    erase("dam");
    EXPECT_TRUE(world::eventually([&] { return objection().empty(); }, Seconds(60))) << objection();
  });
}

TEST_P(Imports, NeverKeepAWorkerFromSayingThatATokenIsRevoked) {
  cluster.run([&] {
    add_user("admin", "admin's").value(), sleep_for(kUntilAllIsQuiet), leave_the_few_behind();
    add_user("ann", "ann's").value();
    change([](pb::Accounts& accounts) { control::remove_user(accounts, "ann"); }).value();
    go_on_with_the_few(), start(most);
    std::set<std::optional<Code>> replies;
    const auto keep_asking = [&] {
      for (;; sleep_for(Seconds(0.01))) replies.insert(refusal_of("ann", "a2"));
    };
    race({[&] { order_import(), sleep_for(Seconds(3)); }, keep_asking}).value();
    EXPECT_THAT(replies, ElementsAre(Code::unauthenticated));
  });
}

TEST_P(Imports, ReviveNoTokenAtAWorkerThatRestartsBeforeItHasTheClustersUsers) {
  cluster.run([&] {
    add_user("admin", "admin's").value(), sleep_for(kUntilAllIsQuiet), leave_the_few_behind();
    add_user("ghost", "ghost's").value(), go_on_with_the_few(), start(most);
    order_import(), stop(most);
    for (const std::string& name : most) {
      cluster.world.node(name).restart();
      while (!cluster.once_at(name, [](Worker&) { return Status(); })) sleep_for(Seconds(0.001));
      EXPECT_TRUE(refusal_of("ghost", name)) << name;
    }
    sleep_for(kUntilAllIsQuiet);
    EXPECT_FALSE(refusal_of("admin", "a2"));
  });
}

TEST_P(Imports, ReviveNoTokenAtAWorkerThatHasRunAllAlong) {
  cluster.run([&] {
    add_user("admin", "admin's").value(), add_user("dan", "dan's").value(), sleep_for(kUntilAllIsQuiet);
    for (const std::string& name : most) EXPECT_FALSE(refusal_of("dan", name));
    each(most, &world::Node::pause), sleep_for(kUntilAllIsQuiet), cluster.etcd.roll_back(empty);
    const control::Orders orders{.force = true, .token = sha256(token_of("admin's"))};
    ask([&](Worker& worker) { return worker.records().recover(orders); }).value();
    change([](pb::Accounts& accounts) { control::remove_user(accounts, "dan"); }).value();
    each(most, &world::Node::resume), sleep_for(kUntilAllIsQuiet);
    // So the import ends before their next look at the voters.
    world::Conditions& conditions = cluster.world.conditions();
    conditions.least_wan_round_trip = conditions.most_wan_round_trip = conditions.site_round_trip;
    conditions.straggler_chance = 0;
    const auto ask_once_it_has_joined = [&](Index i) {
      const auto generation = [](Worker& worker) { return Result(worker.members().generation()); };
      while (cluster.once_at(most[i], generation).value() == 0) sleep_for(Seconds(0.001));
      EXPECT_TRUE(refusal_of("dan", most[i])) << most[i];
    };
    side_by_side([&] { order_import(); },
                 [&] { for_each_index(std::ssize(most), std::ssize(most), ask_once_it_has_joined).value(); });
  });
}

TEST_P(Imports, LeaveTheirUsersWithoutAccessUntilAnAdminGivesThemAToken) {
  cluster.run([&] {
    add_user("admin", "admin's").value(), sleep_for(kUntilAllIsQuiet), leave_the_few_behind();
    for (const std::string user : {"ann", "eve"}) add_user(user, user + "'s").value();
    change([](pb::Accounts& accounts) {
      control::set_admin(accounts, "ann", true), control::remove_user(accounts, "eve");
    }).value();
    go_on_with_the_few(), import(most);
    EXPECT_EQ(refusal_of("ann", "a2"), Code::unauthenticated);
    const auto give_token = [&](const std::string& user) {
      pb::Token token;
      token.set_sha256(sha256(token_of("new " + user + "'s")));
      return change([&](pb::Accounts& accounts) { control::add_token(accounts, user, token); }).ok();
    };
    EXPECT_FALSE(give_token("eve"));
    ASSERT_TRUE(give_token("ann"));
    EXPECT_FALSE(ask([](Worker& w) { return w.accounts().authenticate(token_of("new ann's")); })->admin);
  });
}

TEST_P(Imports, OfRetiredWorkersEndNoSuspension) {
  cluster.run([&] { EXPECT_FALSE(admits_a_revoked_token_once_the_retired_are_imported(true)); });
}

TEST_P(Imports, OfWorkersThatWereRemovedWithoutADrainEndNoSuspension) {
  cluster.run([&] { EXPECT_FALSE(admits_a_revoked_token_once_the_retired_are_imported(false)); });
}

TEST_P(Imports, EndNoSuspensionWhileHalfAreUnheard) {
  cluster.run([&] { EXPECT_FALSE(admits_a_token_that_half_have_revoked(false)); });
}

TEST_P(Imports, EndNoSuspensionWhileHalfOfAShrunkRosterAreUnheard) {
  cluster.run([&] { EXPECT_FALSE(admits_a_token_that_half_have_revoked(true)); });
}

TEST_P(Imports, OfEveryMemberEndNoSuspension) {
  cluster.run([&] {
    for (const std::string user : {"admin", "bob", "dan"}) add_user(user, user + "'s").value();
    sleep_for(kUntilAllIsQuiet), stop({"a1"}), via = "d1", remove({"a2", "b2", "c2"}, true);
    change([](pb::Accounts& accounts) { control::remove_user(accounts, "dan"); }).value();
    stop({"b1", "c1", "d1", "d2"}), cluster.etcd.roll_back(empty), start({"a1"}), via = "a1";
    const control::Orders orders{.force = true, .token = sha256(token_of("admin's"))};
    ask([&](Worker& worker) { return worker.records().recover(orders); }).value();
    import({"b1", "c1"});
    EXPECT_TRUE(refusal_of("bob", via));
    import({"d1", "d2"});
    EXPECT_EQ(refusal_of("bob", via), Code::unauthenticated);
    EXPECT_EQ(refusal_of("dan", via), Code::unauthenticated);
  });
}

TEST_P(Imports, AreNotOrderedByWorkersThatTheOperatorHasGivenUp) {
  cluster.run([&] {
    remove({"d1", "d2"}, true), sleep_for(kUntilAllIsQuiet);
    const Names given_up{"a2", "b2", "c2"};
    stop(given_up);
    const control::Orders orders{.without = {given_up.begin(), given_up.end()}};
    ask([&](Worker& worker) { return worker.records().recover(orders); }).value();
    const auto members = [&] { return ask([](Worker& w) { return Result(w.members().workers().size()); }); };
    start(given_up), sleep_for(3 * kUntilAllIsQuiet);
    EXPECT_EQ(members().value(), 3);
    import(given_up);
    EXPECT_EQ(members().value(), 6);
  });
}

TEST_P(Imports, GiveNobodyAccess) {
  cluster.run([&] {
    for (const std::string user : {"admin", "bob", "dan"}) add_user(user, user + "'s").value();
    remove(most, false);
    for (const std::string user : {"ann", "cat", "eve"}) add_user(user, user + "'s").value();
    add_user("bob", "laptop's").value(), add_user("dan", "phone's").value();
    change([](pb::Accounts& accounts) { control::remove_user(accounts, "eve"); }).value();
    start_the_removed_without_the_few(), add_user("cat", "namesake's").value();
    change([](pb::Accounts& accounts) { control::remove_user(accounts, "dan"); }).value();
    import(few);
    for (int i = 0; i < 2; ++i, lose_the_voters()) {
      for (const char* token : {"admin", "bob", "namesake"}) EXPECT_FALSE(refusal_of(token, "a1")) << token;
      for (const char* token : {"ann", "laptop", "cat", "dan", "phone", "eve"})
        EXPECT_EQ(refusal_of(token, "a1"), Code::unauthenticated) << token;
    }
  });
}

TEST_P(Imports, BringNoTokenToAClusterWhoseAccountsHaveNeverChanged) {
  cluster.run([&] {
    const Names members(few.begin(), few.end() - 1), stale{few.back()};
    via = members[0], remove(most, false), add_user("admin", "admin's").value();
    add_user("eve", "eve's").value(), sleep_for(kUntilAllIsQuiet);
    stop(stale), change([](pb::Accounts& accounts) { control::remove_user(accounts, "eve"); }).value();
    start_the_removed_without_the_few(), import(stale);
    for (int i = 0; i < 2; ++i, lose_the_voters()) {
      for (const std::string& name : {via, stale[0]})
        EXPECT_EQ(refusal_of("eve", name), Code::unauthenticated);
    }
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, Imports, testing::Range(1, 3));

}  // namespace
}  // namespace farsolve::node::histories
