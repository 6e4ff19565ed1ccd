#include "control/voter/seed_choice.hpp"

#include <gtest/gtest.h>

namespace farsolve::control {
namespace {

pb::DatabaseFacts database(int cluster, const std::map<std::int64_t, std::uint64_t>& contents) {
  pb::DatabaseFacts facts;
  facts.mutable_charter()->set_number(cluster);
  facts.mutable_charter()->set_token(100 - cluster);
  facts.set_revision(contents.empty() ? 0 : contents.rbegin()->first);
  facts.mutable_contents()->insert(contents.begin(), contents.end());
  return facts;
}

std::optional<int> seed_among(const std::vector<pb::DatabaseFacts>& all) {
  Databases databases;
  for (const auto& each : all) databases.emplace(int(databases.size()), each);
  return choose_seed(candidates_among(databases), 8);
}

TEST(SeedChoice, IsNoneIfNoDatabaseCanBeRead) { EXPECT_FALSE(seed_among({{}, database(3, {})})); }

TEST(SeedChoice, PrefersALaterClusterToALongerHistory) {
  EXPECT_EQ(seed_among({database(1, {{90, 1}}), database(2, {{5, 2}}), database(2, {{5, 2}, {6, 3}}),
                        database(3, {})}),
            2);
}

TEST(SeedChoice, PassesOverTheFreshestIfMoreAgreeAgainstIt) {
  const auto sound = database(1, {{5, 1}}), damaged = database(1, {{5, 8}, {6, 9}, {7, 10}});
  EXPECT_EQ(seed_among({damaged, damaged, sound, database(1, {{5, 1}, {6, 2}}), sound, sound}), 3);
  EXPECT_FALSE(seed_among({damaged, damaged, damaged, sound, sound}));
}

TEST(SeedChoice, OldDisksDoNotOutvoteADatabaseThatHasForgottenTheirRevision) {
  const auto old = database(1, {{5, 1}});
  EXPECT_EQ(seed_among({old, old, old, database(1, {{900, 2}})}), 3);
}

TEST(SeedChoice, MoreThanAMinorityOutvoteADatabaseThatTheyCannotBeComparedWith) {
  const auto sound = database(1, {{5, 1}});
  EXPECT_EQ(seed_among({database(1, {{1L << 40, 2}}), sound, sound, database(1, {{5, 1}, {6, 2}}), sound}),
            3);
}

}  // namespace
}  // namespace farsolve::control
