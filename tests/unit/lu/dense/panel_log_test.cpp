#include "lu/dense/layout/panel_log.hpp"

#include <gtest/gtest.h>

#include "core/error.hpp"

namespace farsolve::lu {
namespace {

// Once in a checkpoint, such a step would stop every worker of every later epoch.
TEST(PanelLog, RefusesAStepInWhichARowWinsAgainAndStaysAsItWas) {
  PanelLog log(Layout(6, 2, 6, {0}));
  log.extend(std::vector<Index>{4, 1});
  EXPECT_THROW(log.extend(std::vector<Index>{0, 4}), Failure);
  EXPECT_THROW(log.extend(std::vector<Index>{0, 0}), Failure);
  EXPECT_EQ(log.steps(), 1);
  log.extend(std::vector<Index>{0, 2, 3, 5});
  EXPECT_EQ(log.steps(), 3);
}

}  // namespace
}  // namespace farsolve::lu
