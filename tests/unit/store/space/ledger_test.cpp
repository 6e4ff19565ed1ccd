#include "store/space/ledger.hpp"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

namespace farsolve::store {
namespace {

constexpr Index kWorkers = 16;
constexpr Bytes kMatrix = 8 * kGiB, kDisk = 32 * kGiB;
const Settings kSettings;

// Of workers whose memory holds every job.
Ledger ledger_with(Line line = {}) {
  std::vector<Member> workers;
  for (Index i = 0; i < kWorkers; ++i) {
    Member& worker = workers.emplace_back(Member{fmt::format("w{:02}", i), std::to_string(i % 4)});
    worker.live = true, worker.threads = 1000, worker.memory = 1000 * kGiB, worker.disk_total = kDisk;
  }
  const Spills spills{
      [](std::vector<Bytes> sizes, Bytes, Index) { return std::reduce(sizes.begin(), sizes.end()); },
      [](std::vector<Bytes>, std::vector<Member>, double) { return Bytes(0); },
      [](Bytes, const std::vector<Member>&) { return Bytes(0); }};
  return {{workers, spills}, kSettings, std::move(line)};
}

pb::Claim claim_of(Bytes matrix, bool deferred = false, pb::Claim::State state = pb::Claim::GRANTED) {
  pb::Claim claim;
  claim.set_state(state);
  claim.set_matrix_size(matrix);
  claim.set_rhs_size(kMiB);
  claim.set_parity_deferred(deferred);
  return claim;
}

Room with_free(Bytes on_each, Bytes stored = 0) {
  Room room{.free = kWorkers * on_each, .stored = stored};
  for (Index i = 0; i < kWorkers; ++i) room.free_by_worker[fmt::format("w{:02}", i)] = on_each;
  return room;
}

TEST(Ledger, CountsThoseThatHoldRoomAndOnlyTheWaitersAhead) {
  const pb::Claim waiting = claim_of(kMatrix, false, pb::Claim::WAITING);
  const Line line = Line::of("own",
                             {{"ahead", 0, waiting},
                              {"lapsed", 0, claim_of(kMatrix, false, pb::Claim::LAPSED)},
                              {"own", 0, waiting},
                              {"granted", 0, claim_of(kMatrix)},
                              {"behind", 0, waiting}},
                             {});
  ASSERT_EQ(line.uploads().size(), 2u);
  EXPECT_EQ(line.granted.at(0).id, "granted");
  EXPECT_EQ(line.waiting_ahead.at(0).id, "ahead");
}

TEST(Ledger, GrantsAClaimOnlyWholeAndCountsWhatItHasStored) {
  const Ledger ledger = ledger_with();
  const pb::Claim own = claim_of(kMatrix);
  const Bytes needed = ledger.needed(own), share = ceil_div(needed, kWorkers);
  // Copies and parity with their headers, and the multipliers.
  EXPECT_NEAR(double(needed) / kMatrix, 3.75 * 1.05 + 0.5, 0.01);
  EXPECT_FALSE(ledger.shortage(own, with_free(share)));
  EXPECT_GE(ledger.shortage(own, with_free(share - 1)), share);
  EXPECT_FALSE(ledger.shortage(own, with_free(share - kGiB, kWorkers * kGiB)));
}

TEST(Ledger, KeepsTheSnapshotsRoomFromALaterPin) {
  const Settings settings{.max_lost_work_s = 0.01};
  const pb::Claim job = claim_of(kMatrix, true);
  pb::Claim pin = claim_of(kMatrix / 8, true);
  pin.set_parity_granted(true), pin.set_pins(true);
  const Ledger ledger{ledger_with().disks, settings, {{job}}};
  ASSERT_TRUE(ledger.lacks_room_to_run(job));
  const Bytes left = ledger.needed(pin) - ledger.disks.on_all(stored_size(pin));
  const Bytes parity = kWorkers * ledger.disks.parity_on_each(StoredBytes(kMatrix)),
              snapshots = ledger.disks.on_all(StoredBytes(kMatrix));
  EXPECT_GE(left, parity + snapshots);
}

TEST(Ledger, KeepsRoomForOneDeferredParityAmongAll) {
  const pb::Claim deferred = claim_of(kMatrix, true);
  Ledger ledger = ledger_with({.granted = {{"one", 0, deferred}, {"two", 0, deferred}}});
  const Bytes with_parity = ledger.needed(deferred);
  ledger.line.keeps_reserve = false;
  EXPECT_EQ(with_parity - ledger.needed(deferred),
            kWorkers * ledger.disks.parity_on_each(StoredBytes(kMatrix)));
}

TEST(Ledger, NeverNeedsLessForAnotherClaim) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 200; ++trial) {
    const auto any = [&](pb::Claim::State state) {
      return claim_of(Bytes(random() % kMatrix), trial % 3 == 0 || random() % 2, state);
    };
    const pb::Claim own = any(pb::Claim::WAITING);
    Ledger ledger = ledger_with();
    for (int others = 0; others < 6; ++others) {
      const Bytes before = ledger.needed(own);
      if (others % 3 == 0) ledger.line.committed.push_back(any(pb::Claim::GRANTED));
      if (others % 3 == 1) ledger.line.granted.push_back({"", 0, any(pb::Claim::GRANTED)});
      if (others % 3 == 2) ledger.line.waiting_ahead.push_back({"", 0, any(pb::Claim::WAITING)});
      ASSERT_GT(ledger.needed(own), before);
    }
  }
}

TEST(Ledger, EvictsNothingForAJobThatEmptyDisksCouldNotHold) {
  const Ledger ledger = ledger_with();
  EXPECT_EQ(ledger.shortage_alone(claim_of(kWorkers * kDisk / 3), false, with_free(0)), 0);
  EXPECT_GT(ledger.shortage_alone(claim_of(kMatrix), false, with_free(0)), 0);
  EXPECT_FALSE(ledger_with({{claim_of(2 * kMatrix)}}).shortage_alone(claim_of(kMatrix), false, with_free(0)));
}

}  // namespace
}  // namespace farsolve::store
