#include "control/jobs/lifecycle.hpp"

#include <gtest/gtest.h>

namespace farsolve::control {
namespace {

pb::Job job_in(pb::JobState state, bool is_provisional = false) {
  pb::Job job;
  job.set_id("job"), job.set_state(state), job.set_input_digest("input");
  if (is_provisional) job.mutable_provisional();
  return job;
}

TEST(Lifecycle, OnlyAProvisionalJobBecomesAnUploadAgain) {
  for (const pb::JobState state : {pb::QUEUED, pb::RUNNING}) {
    EXPECT_TRUE(check_change(job_in(state, true), job_in(pb::UPLOADING)));
    EXPECT_FALSE(check_change(job_in(state), job_in(pb::UPLOADING)));
  }
  EXPECT_FALSE(check_change(job_in(pb::SOLVED, true), job_in(pb::UPLOADING)));
}

TEST(Lifecycle, NoAcknowledgementIsTakenBack) {
  for (const pb::JobState to : {pb::QUEUED, pb::RUNNING, pb::SOLVED, pb::FAILED}) {
    EXPECT_TRUE(check_change(job_in(pb::RUNNING, true), job_in(to, true)));
    EXPECT_FALSE(check_change(job_in(pb::RUNNING), job_in(to, true)));
  }
}

TEST(Lifecycle, AnEndingCanOnlyBeDeleted) {
  for (const pb::JobState from : {pb::SOLVED, pb::FAILED, pb::CANCELLED, pb::DELETED}) {
    for (int to = pb::JobState_MIN; to <= pb::JobState_MAX; ++to)
      EXPECT_EQ(check_change(job_in(from), job_in(pb::JobState(to))).ok(), to == from || to == pb::DELETED);
  }
}

TEST(Lifecycle, ACommittedJobKeepsItsInput) {
  pb::Job other = job_in(pb::QUEUED, true);
  other.set_input_digest("other");
  EXPECT_TRUE(check_change(job_in(pb::UPLOADING), other));
  EXPECT_FALSE(check_change(job_in(pb::QUEUED, true), other));
}

}  // namespace
}  // namespace farsolve::control
