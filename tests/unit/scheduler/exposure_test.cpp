#include "scheduler/exposure.hpp"

#include <gtest/gtest.h>

namespace farsolve::scheduler {
namespace {

TEST(Exposure, AComputedMatrixNeedsDiskOnlyForItsSnapshots) {
  std::vector<Member> workers;
  for (const std::string name : {"a", "b", "c", "d"})
    workers.push_back(
        {.name = name, .site = name, .threads = 1, .memory = 16 * kGiB, .disk_total = 50 * kGiB});
  const auto one_copy_each = [](Bytes size) { return size; };
  Problem attempt{100'000, pb::FP32};
  EXPECT_TRUE(objection_to(attempt, workers, one_copy_each, {}));
  attempt.model.emplace();
  EXPECT_FALSE(objection_to(attempt, workers, one_copy_each, {}));
  attempt.precision = pb::FP64;
  EXPECT_TRUE(objection_to(attempt, workers, one_copy_each, {}));
}

}  // namespace
}  // namespace farsolve::scheduler
