#include "job/protocol/refinement_memory.hpp"

#include <gtest/gtest.h>

#include "core/runtime/memory_ledger.hpp"
#include "tests/world/world.hpp"

namespace farsolve::job {
namespace {

// What a worker may spend of a machine of 4 GiB.
constexpr Bytes kMemory = 3400 * kMiB;

class Batches : public testing::Test {
 protected:
  Batches() { job.set_n(250'000), attempt.set_precision(pb::FP32); }

  pb::Job job;
  pb::Attempt attempt;
  Bytes factors = 0;
  MemoryLedger ledger{kMemory};
  RefinementMemory memory{ledger, [this] { return factors; }};
  world::World world{1};
};

TEST_F(Batches, AHundredLoadCasesOfTheLargestJobFitBesideItsFactors) {
  world.run([&] {
    const Bytes share = job.n() * job.n() * 8 / 256;
    for (const auto& [precision, bytes] : {std::pair(pb::FP32, share), {pb::FP64, share + share / 4}}) {
      attempt.set_precision(precision), factors = bytes;
      const Index count = memory.acquire(job, attempt, 100).rhs_count;
      EXPECT_GE(count, 10);
      EXPECT_LT(factors + count * memory_per_rhs(job, attempt), kMemory - 350 * kMiB);
    }
    EXPECT_EQ(rhs_spill(job.n() * 100 * 8, kMemory), job.n() * 100 * 8);
  });
}

TEST_F(Batches, LowRankFactorsGetTwelveDirectionsForEachLoadAndForTheFirstBatchsThreeProbes) {
  attempt.set_method(pb::LOW_RANK), job.set_rhs_count(100);
  world.run([&] {
    for (const auto& [wanted, probes] : {std::pair(100, 3), {90, 0}}) {
      const auto grant = memory.acquire(job, attempt, wanted);
      const Index columns = grant.rhs_count + probes;
      EXPECT_GE(columns, 7);
      EXPECT_GE(grant.direction_bytes, columns * 12 * 2 * job.n() * 8);
      EXPECT_LE(columns * memory_per_rhs(job, attempt), kMemory / 6);
    }
  });
}

TEST_F(Batches, AreChargedToTheLedgerAndCachesGiveWayToThem) {
  world.run([&] {
    MemoryAccount cache(&ledger, Worth::idle, [&] { cache.set_held(0); });
    ASSERT_TRUE(cache.take(cache.room()));
    {
      const auto grant = memory.acquire(job, attempt, 100);
      EXPECT_GE(ledger.held(Worth::needed), grant.rhs_count * memory_per_rhs(job, attempt));
      EXPECT_EQ(cache.held(), 0);
    }
    EXPECT_EQ(ledger.planned(), 0);
  });
}

TEST_F(Batches, OnTheFp64RungKeepDirectionsForSoftMotionsOnAWorkerWithNothingToSpare) {
  attempt.set_method(pb::LOW_RANK), attempt.set_precision(pb::FP64);
  job.set_n(6000), factors = kMemory;
  world.run([&] {
    for (const Index wanted : {1, 100}) {
      const auto grant = memory.acquire(job, attempt, wanted, /*is_certified=*/true);
      EXPECT_GE(grant.direction_bytes / (2 * job.n() * 8), 96) << wanted;
    }
  });
}

TEST_F(Batches, AWorkerWithNothingToSpareStillSolvesOneAtATime) {
  factors = kMemory;
  world.run([&] { EXPECT_EQ(memory.acquire(job, attempt, 100).rhs_count, 1); });
}

TEST_F(Batches, WideOnesOfSeveralJobsTakeTurnsAndASmallOneWaitsForNone) {
  world.run([&] {
    Index at_once = 0, most_at_once = 0;
    const auto wide = [&](Index) {
      const auto grant = memory.acquire(job, attempt, 100);
      most_at_once = std::max(most_at_once, ++at_once);
      sleep_for(Seconds(60));
      --at_once;
    };
    const auto small = [&] {
      sleep_for(Seconds(1));
      pb::Job other;
      other.set_n(8000);
      const Instant asked = now();
      std::ignore = memory.acquire(other, attempt, 1);
      EXPECT_EQ(now(), asked);
    };
    side_by_side([&] { for_each_index(4, 4, wide).value(); }, small);
    EXPECT_EQ(most_at_once, 1);
  });
}

TEST_F(Batches, WhoseVerdictsMakeWidePassesTakeTurnsHoweverNarrowTheyAre) {
  job.set_n(20'000), job.set_rhs_count(1);
  const auto most_at_once = [&](Index columns) {
    Index at_once = 0, most = 0;
    for_each_index(8, 8, [&](Index) {
      numeric::RemoteSystem<double> system{};
      system.multiply = [&](numeric::View<const double>, numeric::Summation) {
        most = std::max(most, ++at_once);
        return sleep_for(Seconds(1)), --at_once, numeric::Products<double>();
      };
      const auto grant = memory.acquire(job, attempt, 1);
      memory.keep_within(grant, 1, system);
      for (int pass = 0; pass < 2; ++pass)
        system.multiply({nullptr, job.n(), columns, job.n()}, numeric::Summation::working);
    }).value();
    return most;
  };
  world.run([&] {
    EXPECT_EQ(most_at_once(4), 8);
    EXPECT_EQ(most_at_once(97), 1);
  });
}

TEST_F(Batches, GiveTheReadersOfAWidePassNoMoreAtOnceThanOfABatch) {
  job.set_n(100'000), job.set_rhs_count(1);
  auto x = numeric::Matrix<double>::zeros(job.n(), 97);
  for (Index j = 0; j < x.cols; ++j) x(j, j) = double(j + 1);
  numeric::RemoteSystem<double> identity{};
  identity.multiply = [](numeric::View<const double> some, numeric::Summation summation) {
    EXPECT_LE(some.rows * some.cols * Bytes(sizeof(double)), 32 * kMiB);
    auto sums = numeric::Products<double>::zeros(some.rows, some.cols, summation);
    for (Index j = 0; j < some.cols; ++j) {
      for (Index i = 0; i < 97; ++i) sums.signed_sum(i, j) = sums.absolute_sum(i, j) = some(i, j);
    }
    return sums;
  };
  world.run([&] {
    memory.keep_within(memory.acquire(job, attempt, 1), 1, identity);
    const auto sums = std::exchange(identity, {}).multiply(x, numeric::Summation::doubled);
    ASSERT_EQ(sums.remainder.cols, x.cols);
    for (Index j = 0; j < x.cols; ++j)
      EXPECT_EQ(sums.signed_sum(j, j) + sums.absolute_sum(j, j), 2 * x(j, j));
  });
}

}  // namespace
}  // namespace farsolve::job
