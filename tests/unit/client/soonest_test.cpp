#include "client/upload/soonest.hpp"

#include <gmock/gmock.h>

namespace farsolve::client {
namespace {

constexpr double kGbit = 125e6;
constexpr codec::Trial kDam{0.29, 1, 2e-9};

Circumstances dam(Index n, Index sender_cores, Index workers) {
  return {n * n * 8, n / 512, sender_cores, workers, workers * 3 * kGiB, workers * 100 * kGiB};
}

TEST(Soonest, ALineThatOutrunsTheCodingGetsRawParts) {
  const Circumstances one_machine = dam(48'000, 16, 16);
  EXPECT_TRUE(is_raw_sooner(one_machine, 24 * kGbit, kDam));
  EXPECT_TRUE(is_raw_sooner(one_machine, 24 * kGbit, kBestTrial));
  EXPECT_FALSE(is_raw_sooner(one_machine, kGbit, kDam));
  EXPECT_FALSE(is_raw_sooner(one_machine, 0, kDam));
}

TEST(Soonest, ASenderWithFewCoresGivesUpCodingAtASlowerLine) {
  EXPECT_FALSE(is_raw_sooner(dam(48'000, 8, 256), 5 * kGbit, kDam));
  EXPECT_TRUE(is_raw_sooner(dam(48'000, 1, 256), 5 * kGbit, kDam));
}

TEST(Soonest, AMatrixThatWouldCrowdTheWorkersIsCodedOnAnyLine) {
  EXPECT_FALSE(is_raw_sooner(dam(250'000, 8, 256), 100 * kGbit, kDam));
  Circumstances short_disks = dam(48'000, 16, 16);
  short_disks.free_disk = 100 * kGiB;
  EXPECT_FALSE(is_raw_sooner(short_disks, 100 * kGbit, kDam));
}

TEST(Soonest, TheFullSizeIsCodedFromEightCoresEvenWhereItWouldFit) {
  Circumstances roomy = dam(250'000, 8, 256);
  roomy.worker_memory *= 10;
  EXPECT_FALSE(is_raw_sooner(roomy, 8 * kGbit, {0.17, 1, 2.7e-9}));
}

}  // namespace
}  // namespace farsolve::client
