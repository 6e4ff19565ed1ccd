#include "checkup/predictor.hpp"

#include <gtest/gtest.h>

namespace farsolve::checkup {
namespace {

class PredictorTest : public testing::Test {
 protected:
  PredictorTest() {
    rehearsal_.set_measured_at_s(1);
    rehearsal_.mutable_kernels()->set_fp64(45e9);
    rehearsal_.mutable_kernels()->set_fp32(90e9);
    rehearsal_.mutable_kernels()->set_split(190e9);
    rehearsal_.set_round_trip_s(0.034);
    rehearsal_.set_worker_bytes_per_s(550e6);
    rehearsal_.set_link_bytes_per_s(150e6);
    rehearsal_.set_stored_bytes_per_s(35e6);
    for (Index i = 0; i < 16; ++i)
      workers_.push_back(
          {.name = fmt::format("w{:02}", i), .site = std::to_string(i / 4), .memory = 8 * kGiB});
  }

  static pb::Job job_of(Index n) {
    pb::Job job;
    job.set_n(n);
    job.set_rhs_count(1);
    job.mutable_options()->set_fp64_only(true);
    return job;
  }

  Predictor predictor() const { return {rehearsal_, workers_, settings_, history_}; }
  double solve_s(const pb::Job& job) const { return predictor().run(job).solve.count(); }

  pb::Job& add_solved(Index n, double upload_s, double solve_s) {
    pb::Job& job = history_.emplace_back(job_of(n));
    job.set_state(pb::SOLVED);
    job.add_attempts()->set_panel_width(512);
    job.set_row_groups(4);
    job.mutable_progress()->set_workers(16);
    pb::Timing& timing = *job.mutable_timing();
    timing.set_created_at_s(1e4 * double(history_.size()));
    timing.set_acknowledged_at_s(timing.created_at_s() + upload_s);
    timing.set_started_at_s(timing.acknowledged_at_s());
    timing.set_ended_at_s(timing.started_at_s() + solve_s);
    timing.set_solve_s(solve_s);
    return job;
  }

  wire::Rehearsal rehearsal_;
  std::vector<Member> workers_;
  Settings settings_;
  std::vector<pb::Job> history_;
};

TEST_F(PredictorTest, OneJobCorrectsItForThatSizeAndNotForAFarOne) {
  const double before = solve_s(job_of(32'000)), small = solve_s(job_of(4000));
  add_solved(32'000, 20, 2 * before);
  EXPECT_NEAR(solve_s(job_of(32'000)) / before, 2, 0.2);
  EXPECT_NEAR(solve_s(job_of(4000)) / small, 1, 0.01);
}

TEST_F(PredictorTest, JobsThatRecoveredOrHadCompanyTeachNothing) {
  add_solved(32'000, 20, 500).add_recoveries();
  add_solved(32'000, 20, 500);
  history_.push_back(history_.back());
  EXPECT_EQ(predictor().precedents(), 0);
}

TEST_F(PredictorTest, OnlyTheFastestUploadSaysWhatTheClusterCanStore) {
  add_solved(32'000, 12, 50);
  add_solved(32'000, 900, 50);
  EXPECT_NEAR(predictor().upload(job_of(32'000)).count(), 12, 0.01);
}

TEST_F(PredictorTest, ComplexEntriesAndMoreLoadCasesCostMore) {
  pb::Job complex = job_of(32'000), many = job_of(32'000);
  complex.set_dtype(pb::COMPLEX128);
  complex.mutable_matrix()->set_dtype(pb::COMPLEX128);
  many.set_rhs_count(1000);
  EXPECT_NEAR(solve_s(complex) / solve_s(job_of(32'000)), 3.5, 0.5);
  EXPECT_GT(predictor().run(many).load_cases, 10 * predictor().run(job_of(32'000)).load_cases);
}

}  // namespace
}  // namespace farsolve::checkup
