#include "job/protocol/checks.hpp"

#include <gtest/gtest.h>

#include "core/validation.hpp"

namespace farsolve::job {
namespace {

const lu::Layout kLayout(4, 2, 2, {0, 1});

TEST(Checks, ANumberThatCouldOverflowASumIsRefusedAtAnyDepth) {
  wire::Prepare plan, parsed;
  plan.add_migrations()->mutable_tile()->set_step(kLargestNumber);
  EXPECT_TRUE(parse_bounded(plan.SerializeAsString(), parsed));
  plan.add_migrations()->mutable_tile()->set_step(-kLargestNumber - 1);
  EXPECT_FALSE(parse_bounded(plan.SerializeAsString(), parsed));
}

TEST(Checks, APayloadThatIsTooShortForItsMatrixIsRefused) {
  EXPECT_NO_THROW(numeric::Matrix<double>(Buffer::allocate(48), 2, 3));
  EXPECT_THROW(numeric::Matrix<double>(Buffer::allocate(47), 2, 3), Failure);
  EXPECT_THROW(numeric::Matrix<double>(Buffer(), 1, 1), Failure);
}

TEST(Checks, APlanWithAHolderOutsideItsWorkerGroupIsRefused) {
  wire::Prepare plan;
  *plan.mutable_layout() = encode(kLayout);
  plan.add_worker_group();
  plan.mutable_holders()->Resize(int(kLayout.tiles()), 0);
  EXPECT_NO_THROW(check(plan));
  plan.set_holders(3, 1);
  EXPECT_THROW(check(plan), Failure);
}

TEST(Checks, ACodedMatrixMayHaveMoreStripsThanARawOneHasParts) {
  wire::Prepare plan;
  *plan.mutable_layout() = encode(kLayout);
  plan.add_worker_group();
  plan.mutable_holders()->Resize(int(kLayout.tiles()), 0);
  plan.add_parts()->set_index(3);
  EXPECT_THROW(check(plan), Failure);
  plan.mutable_source()->mutable_matrix()->mutable_coding();
  EXPECT_NO_THROW(check(plan));
  plan.add_parts()->set_index(4);
  EXPECT_THROW(check(plan), Failure);
}

TEST(Checks, WinnersThatAreNotWholeStepsOfTheMatrixsRowsLeaveTheLogAsItWas) {
  lu::PanelLog log(kLayout);
  for (const std::vector<Index>& rows : {std::vector<Index>{0, 4}, {0, 1, 2}, {-1, 1}}) {
    wire::Winners winners;
    assign(winners.mutable_rows(), rows);
    EXPECT_THROW(extend(log, winners, kLayout), Failure);
  }
  EXPECT_EQ(log.steps(), 0);
}

}  // namespace
}  // namespace farsolve::job
