#include "control/matrices/matrix.hpp"

#include <gtest/gtest.h>

#include <set>

#include "core/api/keep.hpp"

namespace farsolve::control {
namespace {

constexpr Index kWorkers = 5, kMinority = 2, kLongestOrder = 5;

struct Disks {
  pb::Matrix record;
  std::set<Index> without_spares = {}, without_homes = {};

  // Each pair of workers holds the two copies of some part.
  bool have_every_part(pb::Durability written) const {
    if (written == pb::PARITY && std::ssize(without_spares) <= kMinority) return true;
    return without_homes.empty() || without_spares.size() == 1;
  }
};

void try_every_order(const Disks& disks, pb::Durability written, Index steps) {
  for (Index worker = 0; worker < kWorkers && steps > 0; ++worker) {
    for (const Portion portion : {Portion::spares, Portion::everything}) {
      Disks next = disks;
      next.without_spares.insert(worker);
      if (portion == Portion::everything) next.without_homes.insert(worker);
      const auto record = after_erasure(disks.record, std::to_string(worker), portion, kMinority);
      const bool whole = record && record->state() == pb::Matrix::WHOLE;
      ASSERT_EQ(whole, next.have_every_part(written));
      ASSERT_EQ(record.has_value(), whole || portion == Portion::everything);
      if (whole) next.record = *record, try_every_order(next, written, steps - 1);
    }
  }
}

TEST(AMatrix, IsWholeExactlyIfWhatWorkersMayEraseLeavesEveryPart) {
  for (const pb::Durability written : {pb::TWO_SITES, pb::PARITY}) {
    Disks disks;
    disks.record.set_durability(written);
    try_every_order(disks, written, kLongestOrder);
  }
}

TEST(AMatrix, IsKeptForTheLongestThatAnyUseAsks) {
  const Settings settings{.cache_retention_s = 100};
  Matrix matrix{pb::Matrix()};
  for (const char* job : {"first", "case"}) matrix.uses[job].set_phase(pb::MatrixUse::DONE);
  matrix.uses["first"].set_caches(true);
  matrix.uses["case"].set_needs(pb::PARITY);
  matrix.uses["case"].set_since_s(10);
  matrix.uses["case"].set_pinned_for_s(40);
  EXPECT_EQ(tenure_of(matrix, settings, 49).retention, Retention::keep);
  EXPECT_EQ(tenure_of(matrix, settings, 49).kept_until_s, 100);
  EXPECT_EQ(tenure_of(matrix, settings, 51).retention, Retention::cache);
  EXPECT_FALSE(tenure_of(matrix, settings, 51).pinned);
  EXPECT_EQ(tenure_of(matrix, settings, 101).retention, Retention::drop);
  EXPECT_FALSE(tenure_of(matrix, settings, 101).stored);
}

TEST(Keep, IsNoneOrATimeWithAUnit) {
  EXPECT_EQ(parse_keep("none").value(), 0);
  EXPECT_EQ(parse_keep("7d").value(), 604'800);
  EXPECT_EQ(parse_keep("1.5h").value(), 5400);
  EXPECT_EQ(parse_keep("30m").value(), 1800);
  for (const char* text : {"", "7", "d", "0d", "-1d", "7 d", "7dd", "nand", "infd", "1e3d", "36501d"})
    EXPECT_FALSE(parse_keep(text)) << text;
}

}  // namespace
}  // namespace farsolve::control
