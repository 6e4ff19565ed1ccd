#include "here/solve.hpp"

#include <gmock/gmock.h>

#include "client/rows/generated_rows.hpp"
#include "client/rows/steady_rows.hpp"
#include "client/rows/viewed_rows.hpp"
#include "here/pool.hpp"

namespace farsolve::here {
namespace {

using testing::HasSubstr;

constexpr Index kOrder = 2400;
constexpr Bytes kSize = kOrder * kOrder * kNumberBytes;

struct Generated {
  explicit Generated(const char* family, Index n = kOrder)
      : a(examples::make_example(family, n, 1).value()) {}

  Outcome solve_in(
      Bytes memory, const char* method, const client::RowSource* instead = nullptr,
      const Observer& observer = [](const std::string&, double) {}) const {
    client::Submission submission;
    submission.matrix = instead ? instead : &a, submission.rhs = &a.rhs();
    submission.rhs_comes_with_rows = true, submission.method = method;
    return solve(submission, {}, {3, memory}, observer);
  }

  std::vector<double> entries() const {
    std::vector<double> all(a.rows() * a.rows());
    a.read(0, all);
    return all;
  }

  double backward_error(Outcome& outcome) const {
    const std::vector<double> all = entries();
    double worst = 0;
    for (Index i = 0; i < a.rows(); ++i) {
      double rest = a.rhs().numbers()[i], size = std::abs(rest);
      for (Index j = 0; const double x : outcome.x.value().numbers()) {
        const double term = all[i * a.rows() + j++] * x;
        rest -= term, size += std::abs(term);
      }
      worst = std::max(worst, std::abs(rest) / size);
    }
    return worst;
  }

  client::GeneratedRows a;
};

TEST(Here, AComputedMatrixThatIsLargerThanMemoryIsCompressedInOneReading) {
  const Generated dam("dam");
  Outcome outcome = dam.solve_in(kSize * 9 / 10, "low-rank");
  EXPECT_LT(dam.backward_error(outcome), 1e-13);
  // One for the scales, one for the order, and one to compress.
  EXPECT_EQ(outcome.readings, 3 + outcome.record.attempts(0).passes());
}

TEST(Here, AMatrixByColumnsThatIsLargerThanMemoryIsReadOnce) {
  const Generated dam("dam");
  std::vector<double> entries = dam.entries();
  for (Index i = 0; i < kOrder; ++i) {
    for (Index j = 0; j < i; ++j) std::swap(entries[i * kOrder + j], entries[j * kOrder + i]);
  }
  const client::ViewedRows by_columns({entries.data(), pb::FLOAT64, kOrder, kOrder, 1, kOrder});
  Outcome outcome = dam.solve_in(kSize * 9 / 10, "low-rank", &by_columns);
  EXPECT_LT(dam.backward_error(outcome), 1e-13);
  EXPECT_EQ(outcome.readings, 1);
}

TEST(Here, WhatNeitherCompressesNorFitsIsRefusedWithAdvice) {
  const auto outcome = capture([] { return Generated("random", 4000).solve_in(32 * kMiB, "auto"); });
  EXPECT_THAT(outcome.error().message, HasSubstr("Solve it on a cluster"));
  EXPECT_THAT(outcome.error().message, HasSubstr("does not compress"));
}

TEST(Here, AnEntryThatChangesAfterTheFactorisationIsNoticed) {
  const Generated system("random", 300);
  std::vector<double> entries = system.entries();
  const client::SteadyRows a(
      "A",
      std::make_unique<client::ViewedRows>(client::ArrayView{entries.data(), pb::FLOAT64, 300, 300, 300, 1}),
      client::SteadyRows::Origin::memory);
  const auto change = [&](const std::string& activity, double) { entries[777] += activity == "refining"; };
  EXPECT_THAT(capture([&] { return system.solve_in(kSize, "auto", &a, change); }).error().message,
              HasSubstr("changed"));
}

TEST(Pool, NestedLoopsRunEachTurnOnceAndPassOnAnException) {
  Pool pool(4);
  std::vector<std::atomic<int>> turns(50 * 50);
  pool.for_each(50, [&](Index i) { pool.for_each(50, [&](Index j) { ++turns[i * 50 + j]; }); });
  EXPECT_EQ(std::count(turns.begin(), turns.end(), 1), 2500);
  const auto fail = [](Index j) { j == 7 ? throw std::runtime_error("seven") : void(); };
  EXPECT_THROW(pool.for_each(9, [&](Index) { pool.for_each(9, fail); }), std::runtime_error);
}

}  // namespace
}  // namespace farsolve::here
