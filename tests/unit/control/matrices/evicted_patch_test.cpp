#include <gtest/gtest.h>

#include "control/jobs/matrix_use.hpp"
#include "control/matrices/matrix_table.hpp"

namespace farsolve::control {
namespace {

TEST(AnEvictedPatch, IsStoredAgainOnceItsJobHasCheckedItsParts) {
  pb::Job waiting;
  waiting.set_id("patch"), waiting.set_state(pb::QUEUED), waiting.set_input_digest("digest");
  waiting.mutable_patch();
  waiting.mutable_matrix()->set_bucket(bucket_name("matrix", "root"));
  for (const int number : {7, 8})
    waiting.mutable_matrix()->mutable_patched()->add_patches()->set_number(number);
  pb::Job checked = waiting, uploading = waiting;
  waiting.set_takes_parts_again(true);
  uploading.set_state(pb::UPLOADING), uploading.clear_input_digest();

  const auto clears_mark = [](const pb::Job& before, const pb::Job& after, std::uint64_t patch) {
    Transaction transaction;
    keep_matrix_in_step(before, after, transaction);
    return std::ranges::count(transaction.erasures, eviction_key("root", patch), &KeyRange::begin) == 1;
  };
  EXPECT_TRUE(clears_mark(waiting, checked, 8));
  EXPECT_TRUE(clears_mark(uploading, checked, 8));
  EXPECT_FALSE(clears_mark(waiting, checked, 7));
  EXPECT_FALSE(clears_mark(checked, waiting, 8));
}

}  // namespace
}  // namespace farsolve::control
