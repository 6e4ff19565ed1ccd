#include "diagnostics/predictor.hpp"

#include <gtest/gtest.h>

namespace farsolve::diagnostics {
namespace {

class PredictorTest : public testing::Test {
 protected:
  PredictorTest() {
    calibration_.set_measured_at_s(1);
    calibration_.mutable_kernels()->set_fp64(45e9);
    calibration_.mutable_kernels()->set_fp32(90e9);
    calibration_.mutable_kernels()->set_split(190e9);
    calibration_.set_round_trip_s(0.034);
    calibration_.set_worker_bytes_per_s(550e6);
    calibration_.set_link_bytes_per_s(150e6);
    calibration_.set_stored_bytes_per_s(35e6);
    hire(16);
  }

  void hire(Index count) {
    workers_.clear();
    for (Index i = 0; i < count; ++i)
      workers_.push_back(
          {.name = fmt::format("w{:02}", i), .site = std::to_string(i % 4), .memory = 8 * kGiB});
  }

  static pb::Job job_of(Index n) {
    pb::Job job;
    job.set_n(n);
    job.set_rhs_count(1);
    job.mutable_options()->set_fp64_only(true);
    return job;
  }

  Predictor predictor() const { return {calibration_, workers_, settings_, history_}; }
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

  wire::Calibration calibration_;
  std::vector<Member> workers_;
  Settings settings_;
  std::vector<pb::Job> history_;
};

// Calibrations, and the `dam` jobs that followed them on new clusters.
TEST_F(PredictorTest, RecordedRunsAreWithinAFifth) {
  struct Run {
    Index workers, n;
    double fp32, split, worker_bytes, link_bytes, stored_bytes, upload_s, solve_s;
  };
  for (const Run& run : {Run{16, 13'000, 89e9, 164e9, 384e6, 231e6, 51e6, 2.55, 6.06},
                         Run{16, 32'000, 75e9, 75e9, 500e6, 220e6, 56e6, 10.0, 25.9},
                         Run{16, 32'000, 85e9, 85e9, 800e6, 210e6, 54e6, 9.15, 26.1},
                         Run{64, 64'000, 104e9, 104e9, 74.9e6, 384e6, 9.37e6, 56.9, 100.6}}) {
    calibration_.mutable_kernels()->set_fp64(run.fp32 / 2);
    calibration_.mutable_kernels()->set_fp32(run.fp32);
    calibration_.mutable_kernels()->set_split(run.split);
    calibration_.set_worker_bytes_per_s(run.worker_bytes);
    calibration_.set_link_bytes_per_s(run.link_bytes);
    calibration_.set_stored_bytes_per_s(run.stored_bytes);
    hire(run.workers);
    pb::Job job = job_of(run.n);
    job.clear_options();
    job.mutable_options()->set_method(pb::DENSE);
    EXPECT_NEAR(predictor().upload(job).count() / run.upload_s, 1, 0.2) << run.n;
    EXPECT_NEAR(solve_s(job) / run.solve_s, 1, 0.2) << run.n;
  }
}

TEST_F(PredictorTest, RecordedLowRankRunsAreWithinAFifth) {
  calibration_.mutable_kernels()->set_fp64(77e9);
  calibration_.mutable_kernels()->set_fp32(140e9);
  calibration_.set_worker_bytes_per_s(86e6);
  calibration_.set_link_bytes_per_s(450e6);
  calibration_.set_stored_bytes_per_s(10.8e6);
  hire(64);
  for (Member& worker : workers_) worker.memory = 4 * kGiB * 5 / 6;
  for (const auto& [n, upload_s] : {std::pair(64'000, 20.8), {125'000, 65.5}}) {
    pb::Job job = job_of(n);
    job.clear_options();
    EXPECT_EQ(predictor().run(job).method, pb::LOW_RANK);
    EXPECT_NEAR(predictor().upload(job).count() / upload_s, 1, 0.2) << n;
  }

  // The full size, on machines whose figures are known from other runs (journal/1281).
  calibration_.mutable_kernels()->set_fp64(100e9);
  calibration_.mutable_kernels()->set_fp32(200e9);
  calibration_.set_worker_bytes_per_s(120e6);
  calibration_.set_link_bytes_per_s(1250e6);
  hire(248);
  for (Member& worker : workers_) worker.memory = 4 * kGiB * 5 / 6;
  pb::Job job = job_of(250'000);
  job.clear_options();
  EXPECT_EQ(predictor().run(job).method, pb::LOW_RANK);
  EXPECT_NEAR(solve_s(job) / 48.8, 1, 0.2);
}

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
}  // namespace farsolve::diagnostics
