#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/unit/control/voter/model_voters.hpp"

namespace farsolve::control {
namespace {

constexpr Seconds kSoon{30}, kLong{300};

// Eight voters in four sites, which have founded their first cluster.
class Supervisors : public testing::Test {
 protected:
  void run(const std::function<void()>& body) {
    voters.run([&] {
      ASSERT_TRUE(voters.commit_with(8, kSoon));
      body();
    });
  }

  void restart(std::initializer_list<int> some) {
    for (const int voter : some) voters[voter].node.restart();
  }

  void expect_all_to_vote_after_foundings(Index count) {
    EXPECT_TRUE(voters.commit_with(8, kSoon));
    EXPECT_EQ(voters.clusters_started(), 1 + count);
  }

  Index seed_revision() { return std::atoll(voters.histories().back()->seed.c_str()); }

  world::World world;
  ModelVoters voters{world, {2, 2, 2, 2}};
};

TEST_F(Supervisors, RestartsOfAnyMinorityFoundNothing) {
  run([&] {
    for (int first = 0; first < 8; ++first) {
      restart({first, (first + 1) % 8, (first + 4) % 8});
      expect_all_to_vote_after_foundings(0);
    }
    EXPECT_TRUE(world::eventually([&] { return voters.histories()[0]->seats.all.size() == 8; }, kSoon));
  });
}

TEST_F(Supervisors, NoCutAndNoPauseFoundsAnything) {
  run([&] {
    for (const auto& side : {world::World::Names{"site0"}, {"site0", "site1"}}) {
      world.partition(side);
      sleep_for(kLong);
      world.heal();
      expect_all_to_vote_after_foundings(0);
    }
    for (const int count : {3, 4, 5, 8}) {
      for (int voter = 0; voter < count; ++voter) voters[voter].node.pause();
      sleep_for(kLong);
      for (int voter = 0; voter < count; ++voter) voters[voter].node.resume();
      expect_all_to_vote_after_foundings(0);
    }
    EXPECT_EQ(voters.histories()[0]->started.size(), 8u);
  });
}

TEST_F(Supervisors, AfterAPowerCutFourWaitAndFiveFoundFromTheFreshestDisk) {
  run([&] {
    const auto old_disk = voters[1].disk;
    sleep_for(kSoon);
    for (int voter = 0; voter < 8; ++voter) voters[voter].node.lose_power();
    const Index last_revision = voters[3].disk.revision();
    voters[0].disk = voters[4].disk = {};
    voters[1].disk = voters[2].disk = old_disk;
    restart({0, 1, 2, 4});
    sleep_for(kLong);
    EXPECT_EQ(voters.clusters_started(), 1);
    restart({3});
    EXPECT_TRUE(voters.commit_with(5, kSoon));
    EXPECT_EQ(seed_revision(), last_revision);
    restart({5, 6, 7});
    expect_all_to_vote_after_foundings(1);
  });
}

TEST_F(Supervisors, FoundersWithTooFewSoundDatabasesWaitForAVoterThatStartsLate) {
  run([&] {
    const auto lagging = voters[0].disk;
    sleep_for(Seconds(1));
    for (int voter = 0; voter < 8; ++voter) voters[voter].node.lose_power();
    const Index last_revision = voters[7].disk.revision();
    voters[0].disk = voters[1].disk = voters[2].disk = lagging;
    voters[3].disk.clear_revision(), voters[4].disk.clear_revision();
    restart({0, 1, 2, 3, 4});
    sleep_for(Seconds(15));
    restart({5, 6, 7});
    expect_all_to_vote_after_foundings(1);
    EXPECT_EQ(seed_revision(), last_revision);
  });
}

// A known issue: the founders cannot tell them from voters that are gone for good.
TEST_F(Supervisors, IsExpectedToFailToWaitForSoundDatabasesThatComeAMinuteLate) {
  run([&] {
    const auto lagging = voters[0].disk;
    sleep_for(Seconds(1));
    for (int voter = 0; voter < 8; ++voter) voters[voter].node.lose_power();
    const Index last_revision = voters[7].disk.revision();
    voters[0].disk = voters[1].disk = voters[2].disk = lagging;
    voters[3].disk.clear_revision(), voters[4].disk.clear_revision();
    restart({0, 1, 2, 3, 4});
    sleep_for(Seconds(60));
    restart({5, 6, 7});
    expect_all_to_vote_after_foundings(1);
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(seed_revision(), last_revision), "last_revision");
  });
}

TEST_F(Supervisors, ASilentVoterWhoseNameHasNoAddressIsRetiredBeforeAnotherJoins) {
  run([&] {
    voters[7].node.lose_power(), voters[7].has_address = false;
    voters[5].node.lose_power();
    sleep_for(kSoon);
    restart({0});
    EXPECT_TRUE(voters.commit_with(6, kSoon));
    for (const pb::Seat& seat : voters.histories()[0]->seats.all)
      EXPECT_TRUE(seat.voter() == 0 || is_retired(seat) == (seat.voter() == 7)) << seat.voter();
    restart({5, 7});
    expect_all_to_vote_after_foundings(0);
  });
}

TEST_F(Supervisors, VotersThatWereCutOffOrFrozenMoveToTheClusterThatWasFoundedWithoutThem) {
  run([&] {
    world.partition({"site0"});
    voters[2].node.pause();
    restart({5});
    EXPECT_TRUE(voters.commit_with(5, kSoon));
    world.heal();
    voters[2].node.resume();
    expect_all_to_vote_after_foundings(1);
  });
}

TEST_F(Supervisors, ADiskThatHangsHoldsUpNoFounding) {
  run([&] {
    voters[0].hangs = voters[7].hangs = true;
    restart({0, 1, 2, 3, 4});
    EXPECT_TRUE(voters.commit_with(6, 2 * kSoon));
    EXPECT_GT(seed_revision(), 0);
  });
}

TEST_F(Supervisors, FullDisksPutAFoundingOffAndNeverMakeItBeginEmpty) {
  run([&] {
    for (int voter = 0; voter < 8; ++voter) voters[voter].node.lose_power(), voters[voter].is_full = true;
    const Index last_revision = voters[7].disk.revision();
    restart({0, 1, 2, 3, 4, 5, 6, 7});
    sleep_for(kLong);
    EXPECT_EQ(voters.clusters_started(), 1);
    for (int voter = 0; voter < 5; ++voter) voters[voter].is_full = false;
    EXPECT_TRUE(voters.commit_with(5, 2 * kSoon));
    EXPECT_EQ(seed_revision(), last_revision);
  });
}

class SupervisorsWhoseDisksHang : public Supervisors, public testing::WithParamInterface<double> {};
// At the second, the caller has just stopped asking them.
INSTANTIATE_TEST_SUITE_P(For, SupervisorsWhoseDisksHang,
                         testing::Values(4 * kLong.count(), (5 * kLong + kSoon).count()));

TEST_P(SupervisorsWhoseDisksHang, PutAFoundingOffAndNeverBeginEmpty) {
  run([&] {
    for (int voter = 0; voter < 8; ++voter) voters[voter].node.lose_power(), voters[voter].hangs = true;
    const Index last_revision = voters[7].disk.revision();
    restart({0, 1, 2, 3, 4, 5, 6, 7});
    sleep_for(Seconds(GetParam()));
    for (int voter = 0; voter < 8; ++voter) voters[voter].hangs = false;
    expect_all_to_vote_after_foundings(1);
    EXPECT_EQ(seed_revision(), last_revision);
  });
}

TEST_F(Supervisors, AFoundingThatLosesHalfOfItsFoundersIsFollowedByAnother) {
  run([&] {
    restart({0, 1, 2, 3});
    ASSERT_TRUE(world::eventually([&] { return voters.clusters_started() == 2; }, kSoon));
    restart({2, 3, 4, 5});
    expect_all_to_vote_after_foundings(2);
    EXPECT_GT(seed_revision(), 0);
  });
}

TEST(UnevenSites, AMajorityOfTheVotersInOneSiteFoundsNothing) {
  world::World world;
  ModelVoters voters(world, {3, 1, 1});
  world.partition({"site0"});
  voters.run([&] {
    sleep_for(kLong);
    EXPECT_EQ(voters.clusters_started(), 0);
    world.heal();
    EXPECT_TRUE(voters.commit_with(5, kSoon));
  });
}

// Faults without any budget, many of them in the middle of a founding or a replacement.
class Storm {
 public:
  Storm(world::World& world, ModelVoters& voters) : world_(world), voters_(voters) {}

  void rage() {
    for (int round = 0; round < 30; ++round) {
      const int kind = draw(10);
      for (int count = draw(3) ? 1 : 1 + draw(2 * voters_.size()); count > 0; --count) strike(kind, any());
      for (int count = draw(voters_.size()); count > 0; --count) mend(any());
      sleep_for(Seconds(0.02 * std::pow(1000, this_runtime().random_fraction())));
    }
    world_.heal();
  }

  static void mend(ModelVoters::Voter& voter) {
    voter.hangs = false;
    voter.node.up() ? voter.node.resume() : voter.node.restart();
  }

 private:
  static int draw(int below) { return int(this_runtime().random() % below); }
  ModelVoters::Voter& any() { return voters_[draw(voters_.size())]; }

  void strike(int kind, ModelVoters::Voter& voter) {
    old_disks_.push_back(voter.disk);
    if (kind <= 1) voter.node.restart();
    if (kind == 2) voter.node.lose_power();
    if (kind == 3) voter.node.restart(), voter.disk = old_disks_[draw(2) * draw(int(old_disks_.size()))];
    if (kind == 4 && voter.node.up()) voter.node.pause();
    if (kind == 5) voter.hangs = true;
    if (kind == 6) world_.partition({voter.node.site()});
    if (kind == 7) world_.partition_one_way({voter.node.address()}, {any().node.address()});
    if (kind >= 8) world_.heal();
  }

  world::World& world_;
  ModelVoters& voters_;
  std::vector<pb::DatabaseFacts> old_disks_{1};  // the first is empty
};

class Storms : public testing::TestWithParam<std::vector<int>> {};

INSTANTIATE_TEST_SUITE_P(VotersPerSite, Storms,
                         testing::Values(std::vector{2}, std::vector{2, 2}, std::vector{1, 1, 1},
                                         std::vector{2, 2, 2, 2}));

TEST_P(Storms, BreakNoInvariantAndAnyMajorityComesBackByItself) {
  const char* setting = std::getenv("FARSOLVE_STORMS");
  const int storms = setting ? std::atoi(setting) : 20;
  Index histories = 0;
  for (int seed = 1; seed <= storms && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    world::World world(seed);
    ModelVoters voters(world, GetParam());
    voters.run([&] {
      Storm(world, voters).rage();
      const int majority = voters.size() / 2 + 1;
      for (int i = 0; i < majority; ++i) Storm::mend(voters[(seed + i) % voters.size()]);
      EXPECT_TRUE(voters.commit_with(majority, kLong));
      for (int i = 0; i < voters.size(); ++i) Storm::mend(voters[i]);
      EXPECT_TRUE(voters.commit_with(voters.size(), kLong));
    });
    histories += std::ssize(voters.histories());
  }
  RecordProperty("histories", int(histories));
  EXPECT_GT(histories, 2 * storms);
}

}  // namespace
}  // namespace farsolve::control
