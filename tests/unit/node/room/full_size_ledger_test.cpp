// The ledger with the service's own model of memory, for 256 workers of one core, 4 GiB and 24 GB of disk.
#include <gtest/gtest.h>

#include <random>

#include "node/jobs/promised_room.hpp"
#include "store/space/ledger.hpp"

namespace farsolve::node {
namespace {

constexpr Index kWorkers = 256;
constexpr Bytes kDisks = kWorkers * Bytes(24.4e9);

class FullSizeLedger : public testing::Test {
 protected:
  static std::vector<Member> workers() {
    std::vector<Member> all;
    for (Index i = 0; i < kWorkers; ++i)
      all.push_back(
          {.name = fmt::format("{:03}", i), .site = std::to_string(i % 4), .memory = 4 * kGiB * 5 / 6});
    return all;
  }

  static pb::Claim claim_of(Index n) {
    pb::Claim claim;
    claim.set_matrix_size(n * n * kNumberBytes);
    claim.set_rhs_size(24 * n * kNumberBytes);
    claim.set_parity_deferred(true);
    return claim;
  }

  Bytes copies_of(const pb::Claim& claim) const {
    return ledger.disks.on_all(store::stored_size(claim), store::Redundancy::two_copies);
  }

  Bytes free() const {
    Bytes left = kDisks;
    for (const pb::Claim& claim : jobs) left -= copies_of(claim);
    return left;
  }

  bool admit(Index n) {
    if (ledger.needed(claim_of(n)) > free()) return false;
    jobs.push_back(claim_of(n));
    std::ranges::sort(jobs, {}, &pb::Claim::matrix_size);
    return true;
  }

  bool could_go_dense(pb::Claim claim) const {
    store::Ledger asked = ledger;
    asked.line.keeps_reserve = false;
    claim.clear_parity_deferred();
    return asked.needed(claim) <= free() + copies_of(claim);
  }

  const Settings settings;
  store::Ledger ledger{disks_of(workers()), settings};
  std::vector<pb::Claim>& jobs = ledger.line.committed;
};

TEST_F(FullSizeLedger, AdmitsABurstOfSixAtOnce) {
  for (Index n = 250'000; n >= 150'000; n -= 20'000) EXPECT_TRUE(admit(n)) << n;
  EXPECT_FALSE(admit(250'000));
}

TEST_F(FullSizeLedger, WhateverItAdmitsCanAllGoDenseInTurnWithParityAndSnapshots) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 100; ++trial) {
    for (int i = 0; i < 16; ++i) admit(110'000 + Index(random() % 150'000));
    ASSERT_GE(jobs.size(), 4u);
    for (; !jobs.empty(); jobs.erase(jobs.begin())) {
      const Bytes size = jobs[0].matrix_size();
      ASSERT_TRUE(could_go_dense(jobs[0]));
      ASSERT_GE(free() + copies_of(jobs[0]), 2 * ledger.disks.on_all(store::StoredBytes(size)) + size / 2);
    }
  }
}

TEST_F(FullSizeLedger, KeepsTheRoomOfAnAcknowledgedJobAndOfAnyThatIsFactoredDensely) {
  pb::Claim acknowledged = claim_of(250'000), model;
  acknowledged.clear_parity_deferred();
  model.set_factored_size(acknowledged.matrix_size());
  for (const pb::Claim& claim : {acknowledged, model}) {
    jobs = {claim};
    EXPECT_GT(ledger.needed(claim_of(100)), ledger.disks.on_all(store::stored_size(acknowledged)));
  }
}

TEST_F(FullSizeLedger, NewcomersDoNotKeepALargeJobFromGoingDense) {
  for (const Index n : {250'000, 200'000, 200'000, 200'000}) ASSERT_TRUE(admit(n));
  jobs.back().set_paused(true);
  ASSERT_FALSE(could_go_dense(jobs.back()));
  EXPECT_FALSE(ledger.is_stuck(jobs.back()));
  EXPECT_FALSE(admit(120'000));
  jobs.erase(jobs.begin(), jobs.begin() + 2);
  EXPECT_TRUE(admit(120'000));
  EXPECT_TRUE(could_go_dense(jobs.back()));
}

TEST_F(FullSizeLedger, OnlyTheSmallestOfJobsThatAllWaitIsStuck) {
  for (const Index n : {250'000, 200'000}) ASSERT_TRUE(admit(n));
  for (pb::Claim& claim : jobs) claim.set_paused(true);
  EXPECT_TRUE(ledger.is_stuck(jobs[0]));
  EXPECT_FALSE(ledger.is_stuck(jobs[1]));
}

TEST_F(FullSizeLedger, NeverNeedsLessForAnotherUpload) {
  std::mt19937_64 random(2);
  for (int trial = 0; trial < 100; ++trial, ledger.line.granted.clear()) {
    const auto any = [&] { return claim_of(Index(random() % 250'000)); };
    const pb::Claim own = any();
    for (int others = 0; others < 8; ++others) {
      const Bytes before = ledger.needed(own);
      ledger.line.granted.push_back({"", 0, any()});
      ASSERT_GE(ledger.needed(own), before);
    }
  }
}

}  // namespace
}  // namespace farsolve::node
