#include "control/membership/founding_plan.hpp"

#include <gmock/gmock.h>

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

  Result<FoundingPlan> plan(Index founding_workers = 3) {
    survey.latest = survey.answers.at(best_informed(survey, {})).standing();
    return plan_founding(survey, {}, founding_workers);
  }

  const Names five{"a1", "a2", "b1", "c1", "d1"};
  const Roster grown = roster_with({"a1", "a2", "b1", "b2", "c1", "c2", "d1"});
  Survey survey;
};

TEST_F(Founding, OfASecondUpgradeGivesUpTheDisksOfTheFirst) {
  answer_in_format_2(five), answer_upgraded({"b2", "c2"}, grown);
  for (const bool voters_have_their_disks : {true, false}) {
    survey.lists_jobs = voters_have_their_disks;
    EXPECT_EQ(plan()->witnesses, five);
    EXPECT_TRUE(plan()->roster.at("b2").given_up());
    EXPECT_FALSE(survey.latest.has_root());
  }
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
  survey.lists_jobs = true;
  survey.generation.set_ballot(kUpgrade), survey.generation.add_line(kUpgrade);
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
  answer_upgraded({"a1", "b1"}, roster);
  EXPECT_TRUE(plan(2));
  for (const char* name : {"a2", "d1"}) roster[name].set_may_have_records(true);
  answer_upgraded({"a1", "b1"}, roster);
  ASSERT_FALSE(plan(2));
  answer_upgraded({"c1"}, roster);
  EXPECT_FALSE(plan(2)->roster.at("d1").given_up()) << "three of the five have heard of everything";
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
