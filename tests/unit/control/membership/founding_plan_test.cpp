#include "control/membership/founding_plan.hpp"

#include <gmock/gmock.h>

#include "farsolve/voter.pb.h"

namespace farsolve::control {
namespace {

using testing::HasSubstr;

constexpr Ballot kUpgrade = Ballot{1} << 32 | 7;

Roster roster_with(const Names& names) {
  Roster roster;
  for (const std::string& name : names) roster[name].set_site(name.substr(0, 1));
  return roster;
}

struct Founding : testing::Test {
  void answer(const Names& names, const pb::Standing& standing) {
    for (const auto& [name, record] : roster_in(standing.roster())) survey.listed[name] = {record, 1, 1};
    for (const std::string& name : names) *survey.answers[name].mutable_standing() = standing;
  }

  void answer_in_format_2(const Names& names) {
    pb::Standing standing;
    standing.set_lineage("lineage");
    *standing.mutable_roster() = saved_roster(roster_with(five), 1);
    answer(names, standing);
  }

  void answer_upgraded(const Names& names, const Roster& roster) {
    pb::Standing standing;
    standing.set_promise(kUpgrade), standing.set_joined(kUpgrade),
        standing.mutable_root()->add_line(kUpgrade);
    *standing.mutable_roster() = saved_roster(roster, 1);
    answer(names, standing);
  }

  void let_voters_keep_the_upgrade() {
    survey.lists_jobs = survey.hints_are_current = true;
    survey.generation.set_ballot(kUpgrade), survey.generation.add_line(kUpgrade);
  }

  Result<FoundingPlan> plan(Index founding_workers = 3) {
    survey.latest = survey.answers.at(best_informed(survey, {})).standing();
    return plan_founding(survey, given, founding_workers);
  }

  const Names five{"a1", "a2", "b1", "c1", "d1"};
  const Roster grown = roster_with({"a1", "a2", "b1", "b2", "c1", "c2", "d1"});
  Survey survey;
  Orders given;
};

TEST_F(Founding, OfASecondUpgradeGivesUpTheDisksOfTheFirst) {
  answer_in_format_2(five), answer_upgraded({"b2", "c2"}, grown);
  for (const bool voters_have_their_disks : {true, false}) {
    survey.lists_jobs = survey.hints_are_current = voters_have_their_disks;
    if (!voters_have_their_disks) {
      EXPECT_THAT(plan().error().message, HasSubstr("b2, c2 have disks of another history"));
      given.without = {"b2", "c2"};
    }
    EXPECT_EQ(plan()->witnesses, five);
    EXPECT_TRUE(plan()->roster.at("b2").given_up());
    EXPECT_FALSE(survey.latest.has_root());
  }
}

TEST_F(Founding, OfASecondUpgradeWithoutTheVotersIsNotOutvotedByTheWorkersOfTheFirst) {
  const Names added{"a3", "b2", "b3", "c2", "c3", "d2"};
  Roster all = roster_with(added);
  all.merge(roster_with(five));
  answer_in_format_2(five), answer_upgraded(added, all);
  EXPECT_FALSE(plan());
  given.force = true;
  EXPECT_EQ(plan()->witnesses, five);

  for (const std::string& name : added) {
    pb::Root& root = *survey.answers[name].mutable_standing()->mutable_root();
    root.set_lineage("lineage"), root.set_bookmark_revision(7);
  }
  EXPECT_EQ(plan()->witnesses.size(), all.size()) << "the copies have done nothing since";
  for (const std::string& name : five) survey.answers[name].mutable_standing()->set_bookmark_revision(8);
  EXPECT_EQ(plan()->witnesses, five);
  for (const char* name : {"a2", "b1", "c1", "d1"}) survey.answers.erase(name);
  EXPECT_TRUE(plan()->roster.at("a1").given_up()) << "so its records stay for an import";
}

TEST_F(Founding, OfASecondUpgradeWaitsWhileOnlyTheFirstOnesDisksMakeAMajority) {
  answer_in_format_2({"a1", "d1"}), answer_upgraded({"b2", "c2"}, grown);
  for (const bool voters_have_their_disks : {true, false}) {
    survey.lists_jobs = voters_have_their_disks;
    ASSERT_FALSE(plan());
    EXPECT_THAT(plan().error().message, HasSubstr("no word from a2, b1, c1"));
  }
}

TEST_F(Founding, CountsWorkersThatMissedTheUpgradeIfTheVotersHaveIt) {
  answer_in_format_2({"a1", "b1"}), answer_upgraded({"c1"}, roster_with(five));
  let_voters_keep_the_upgrade();
  EXPECT_EQ(plan()->intact, Names({"a1", "b1", "c1"}));
  EXPECT_TRUE(survey.latest.has_root());
}

TEST_F(Founding, IsNotTurnedBackByOldVotersAndAMinorityOfOldDisks) {
  answer_in_format_2({"a1", "b1"}), answer_upgraded({"a2", "c1", "d1"}, roster_with(five));
  survey.lists_jobs = true;
  EXPECT_EQ(plan()->witnesses, five);
  EXPECT_TRUE(survey.latest.has_root());
}

TEST_F(Founding, WaitsForEveryMemberIfRemovedWorkersMayHaveHadTheOtherCopies) {
  Roster roster = roster_with(five);
  for (const char* name : {"a2", "d1"}) roster[name].set_removed(true);
  answer_upgraded({"a1", "b1"}, roster), let_voters_keep_the_upgrade();
  EXPECT_TRUE(plan(2));
  for (const char* name : {"a2", "d1"}) roster[name].set_may_have_records(true);
  answer_upgraded({"a1", "b1"}, roster);
  ASSERT_FALSE(plan(2));
  answer_upgraded({"c1"}, roster);
  EXPECT_FALSE(plan(2)->roster.at("d1").given_up()) << "three of the five have heard of everything";
}

TEST_F(Founding, CountsEmptyDisksTogetherWithTheAbsent) {
  answer_upgraded({"a1", "b1", "c1"}, grown), answer({"a2", "b2", "c2"}, {});
  let_voters_keep_the_upgrade();
  ASSERT_FALSE(plan());
  const auto without_the_dead = plan_founding(survey, {.without = {"d1"}}, 3);
  ASSERT_FALSE(without_the_dead);
  EXPECT_THAT(without_the_dead.error().message, HasSubstr("a2, b2, c2 have empty disks"));
  EXPECT_EQ(plan_founding(survey, {.force = true}, 3)->unread, Names({"a2", "b2", "c2", "d1"}));
}

TEST_F(Founding, TakesNoWipedDiskForIntactBecauseAnOldRosterCallsItsWorkerNew) {
  Roster roster = grown;
  for (auto& [name, record] : roster) record.set_joining(name != "a1");
  answer_upgraded({"a1", "b1", "c1"}, roster), answer({"a2", "b2"}, {});
  let_voters_keep_the_upgrade();
  ASSERT_FALSE(plan());
  EXPECT_THAT(plan().error().message, HasSubstr("no word from c2, d1"));
}

TEST_F(Founding, TakesAMajorityForTheLatestOnlyBesideTheVotersKeys) {
  answer_upgraded({"a1", "b1", "c1", "d1"}, roster_with(five));
  ASSERT_FALSE(plan());
  EXPECT_THAT(plan().error().message, HasSubstr("`farsolve recover --without a2`"));
  EXPECT_EQ(plan_founding(survey, {.without = {"a2"}, .lacks_key = true}, 3).error().code, Code::denied);
  EXPECT_TRUE(plan_founding(survey, {.without = {"a2"}}, 3)->is_in_doubt);

  let_voters_keep_the_upgrade();
  EXPECT_FALSE(plan()->is_in_doubt);
}

TEST_F(Founding, NeedsNoKeysOfVotersWhoseForebearSawTheFounding) {
  answer_upgraded({"a1", "b1", "c1"}, roster_with(five));
  for (auto& [name, answer] : survey.answers)
    answer.mutable_standing()->mutable_root()->add_items(item_of_etcd(77));
  survey.forebears = {78};
  EXPECT_FALSE(plan());
  survey.forebears = {77, 78};
  EXPECT_FALSE(plan().value().is_in_doubt);
}

TEST_F(Founding, DistrustsAStaleSeedThroughFurtherPowerCuts) {
  answer_upgraded({"a1", "b1", "c1"}, roster_with(five)), let_voters_keep_the_upgrade();
  survey.generation.set_cluster(77), survey.generation.set_ballot(last_of(survey.generation.line()));
  survey.generation.set_founded(true);
  pb::Charter charter;
  charter.set_token(1), charter.set_cluster(78);
  charter.mutable_seed()->add_forebears(77);
  survey.forebears = forebears_after(charter);
  EXPECT_TRUE(plan());

  charter.mutable_seed()->Clear(), charter.mutable_seed()->set_may_be_stale(true);
  survey.forebears = forebears_after(charter);
  EXPECT_FALSE(plan());
  survey.generation.set_cluster(78), survey.generation.set_founded(false);
  EXPECT_FALSE(plan()) << "a founding that was only begun there proves nothing";
}

TEST_F(Founding, GoesByALoweredFoundingWorkers) {
  Roster roster = grown;
  for (auto& [name, record] : roster) record.set_plan(9), record.set_removed(name[1] == '2');
  answer_upgraded({"a1", "b1", "c1", "d1"}, roster);
  EXPECT_FALSE(plan(5));
  EXPECT_TRUE(plan(3));
}

}  // namespace
}  // namespace farsolve::control
