#include "diagnostics/predictor.hpp"

#include <cmath>
#include <set>

#include "control/jobs/provisional.hpp"
#include "core/api/dtype.hpp"
#include "scheduler/ladder.hpp"
#include "scheduler/low_rank_cost_model.hpp"
#include "scheduler/reservations.hpp"

namespace farsolve::diagnostics {
namespace {

// Of what a worker sends while it also receives, as in a calibration. The cost model takes the rate one way.
// In a dense job the bytes come in bursts, between products.
constexpr double kOneWayBandwidth = 1.5, kUsableBandwidth = 0.55;
// The cost model takes a kernel's peak, and a calibration times it on real tiles.
constexpr double kPeakOverCalibrated = 1.1;
// Of an upload's time with its parity, what its two copies take.
constexpr double kCopiesShare = 0.42;
constexpr double kRoundTripsToUpload = 20, kRoundTripsToStart = 12;
// Of A, in each pass, for each right-hand side: the residual, its bound and the triangular solves.
constexpr double kFlopsPerEntry = 6;

constexpr Index kMostPrecedents = 64;
constexpr double kSimilarOrder = 0.35, kSimilarSlowdown = 0.5;  // as logarithms of ratios
constexpr double kWeightOfOtherKind = 0.3, kWeightOfOlder = 0.7, kWeightOfModel = 0.1;
constexpr double kMostCorrection = 4;

Bytes rhs_bytes(const pb::Job& job) { return job.n() * job.rhs_count() * entry_bytes(job.dtype()); }

// From 0 to 1.
double similarity(double ratio, double width) { return std::exp(-std::pow(std::log(ratio) / width, 2) / 2); }

double similarity(const pb::Job& one, const pb::Job& other) {
  return similarity(double(one.n()) / double(other.n()), kSimilarOrder);
}

bool overlap(const pb::Job& solved, const pb::Job& other) {
  const pb::Timing &one = solved.timing(), &two = other.timing();
  return &solved != &other && control::upload_ended_at_s(two) > 0 && two.created_at_s() < one.ended_at_s() &&
         (two.ended_at_s() == 0 || two.ended_at_s() > one.started_at_s());
}

bool took_one_attempt(const pb::Job& job) {
  return job.state() == pb::SOLVED && job.attempts_size() == 1 && !job.attempts(0).reused_factors() &&
         scheduler::holders_of(job, 1) > 0;
}

// What it was expected to lose to pauses and company.
double slowdown_of(const pb::Job& job) {
  return job.attempts(0).method() == pb::DENSE
             ? 1
             : std::max(1.0, job.low_rank_allocation().expected().slowdown());
}

// The latest. A dense one must have had a healthy cluster to itself, which on a busy day no job has.
std::vector<pb::Job> precedents_among(std::span<const pb::Job> jobs) {
  std::vector<const pb::Job*> solved;
  for (const pb::Job& job : jobs) {
    if (took_one_attempt(job)) solved.push_back(&job);
  }
  std::ranges::stable_sort(solved, std::greater(), [](auto* job) { return job->timing().ended_at_s(); });
  std::vector<pb::Job> precedents;
  for (const pb::Job* job : solved) {
    if (std::ssize(precedents) == kMostPrecedents) break;
    const auto ran_beside = [&](const pb::Job& other) { return overlap(*job, other); };
    if (job->attempts(0).method() == pb::LOW_RANK
            ? scheduler::lost_little_to_faults(*job)
            : job->recoveries().empty() && std::ranges::none_of(jobs, ran_beside))
      precedents.push_back(*job);
  }
  return precedents;
}

}  // namespace

Predictor::Predictor(const wire::Calibration& calibration, std::vector<Member> workers,
                     const Settings& settings, std::span<const pb::Job> jobs)
    : workers_(std::move(workers)), settings_(settings), precedents_(precedents_among(jobs)) {
  std::set<std::string> sites;
  for (const Member& worker : workers_) {
    sites.insert(worker.site);
    threads_ += double(worker.threads) / double(workers_.size());
  }
  hardware_.workers = std::ssize(workers_);
  hardware_.sites = std::ssize(sites);
  if (!workers_.empty()) hardware_.memory = workers_.front().memory;
  if (calibration.measured_at_s() == 0) return;
  hardware_.speed = {kPeakOverCalibrated * calibration.kernels().fp64(),
                     kPeakOverCalibrated * calibration.kernels().fp32()};
  hardware_.worker_bytes_per_s = kOneWayBandwidth * calibration.worker_bytes_per_s();
  hardware_.corrections[scheduler::Hardware::transfers] = kOneWayBandwidth / kUsableBandwidth;
  if (calibration.link_bytes_per_s() > 0) hardware_.link_bytes_per_s = calibration.link_bytes_per_s();
  hardware_.round_trip = Seconds(calibration.round_trip_s());
  split_speedup_ = calibration.kernels().split() / calibration.kernels().fp32();
  stored_bytes_per_s_ = calibration.stored_bytes_per_s();
}

Predictor::Run Predictor::run(const pb::Job& job, double slowdown) const {
  const std::vector<control::QueuePlace> queue{{.id = {}, .user = {}, .reason = {}, .outline = job}};
  const scheduler::Team team =
      scheduler::Reservations(queue, workers_, settings_, hardware_).offer(queue[0]).team;
  pb::Attempt attempt = scheduler::first_attempt(job, scheduler::first_method(job, settings_));
  // As for boundary elements.
  attempt.set_split_products(attempt.method() == pb::DENSE && attempt.precision() == pb::FP32);
  Run run = modelled(job, attempt, team);
  const double factor = slowdown * correction(job, attempt, slowdown);
  run.solve *= factor, run.load_cases *= factor;
  return run;
}

Predictor::Run Predictor::modelled(const pb::Job& job, const pb::Attempt& attempt,
                                   const scheduler::Team& team) const {
  scheduler::Hardware hardware = hardware_;
  if (attempt.split_products()) hardware.speed.fp32 *= split_speedup_;
  const scheduler::Cost cost = scheduler::cost_of(
      {job.n(), attempt.precision(), job.matrix().dtype(), attempt.method(), scheduler::model_cost_of(job)},
      team, hardware);

  const double workers = double(hardware.workers), x_bytes = double(rhs_bytes(job));
  const double flops = kFlopsPerEntry * double(matrix_size_of(job)) / sizeof(double) * x_bytes /
                       double(job.n() * Bytes(sizeof(double)));
  const bool dense = attempt.method() == pb::DENSE;
  // Dense triangular solves take x to every worker. Slabs are few, which leaves the branches of a pass.
  const double copies = dense ? workers : std::sqrt(workers);
  const Seconds pass(flops / (workers * threads_ * hardware.speed.fp64) +
                     copies * x_bytes / hardware.worker_bytes_per_s *
                         hardware.corrections[scheduler::Hardware::transfers]);
  const Seconds columns =
      pass * (dense ? scheduler::refinement_passes(attempt.precision()) : scheduler::low_rank::kUsualPasses);
  return {attempt.method(), team.workers, cost.total() + columns,
          kRoundTripsToStart * hardware.round_trip + cost.refining + columns};
}

// A weighted geometric mean of measured ÷ modelled, in which the model itself counts a little, as 1.
double Predictor::correction(const pb::Job& job, const pb::Attempt& attempt, double slowdown) const {
  double sum = 0, weights = kWeightOfModel, youth = 1;
  for (const pb::Job& past : precedents_) {
    const pb::Attempt& made = past.attempts(0);
    if (made.method() != attempt.method()) continue;
    const Index sites =
        made.method() == pb::DENSE ? std::min(hardware_.sites, past.row_groups()) : hardware_.sites;
    const scheduler::Team team{scheduler::holders_of(past, hardware_.workers), threads_, sites,
                               past.row_groups(), made.panel_width()};
    const double ratio =
        Seconds(past.timing().solve_s()) / slowdown_of(past) / modelled(past, made, team).solve;
    const bool same_kind = made.precision() == attempt.precision() &&
                           past.matrix().dtype() == job.matrix().dtype() &&
                           past.matrix().has_computed() == job.matrix().has_computed();
    const double likeness = similarity(job, past) *
                            similarity(std::max(1.0, slowdown) / slowdown_of(past), kSimilarSlowdown) *
                            (same_kind ? 1 : kWeightOfOtherKind);
    sum += youth * likeness * std::log(std::clamp(ratio, 1 / kMostCorrection, kMostCorrection));
    weights += youth * likeness;
    youth *= std::pow(kWeightOfOlder, likeness);
  }
  return std::exp(sum / weights);
}

Seconds Predictor::modelled_upload(const pb::Job& job, bool defers_parity) const {
  const Bytes of_matrix =
      job.matrix().has_computed() ? job.matrix().computed().file().size() : matrix_size_of(job);
  const double bytes = double(of_matrix + rhs_bytes(job)) * (defers_parity ? kCopiesShare : 1);
  return kRoundTripsToUpload * hardware_.round_trip +
         Seconds(bytes / stored_bytes_per_s_ / double(hardware_.workers));
}

// A slow upload may have been its client's fault, so only the fastest says what the cluster can do.
Seconds Predictor::upload(const pb::Job& job) const {
  if (job.matrix().has_computed()) return modelled_upload(job, false);
  std::vector<double> ratios;
  for (const pb::Job& past : precedents_) {
    const double ended_at_s = control::upload_ended_at_s(past.timing());
    const Seconds took(ended_at_s - past.timing().created_at_s());
    if (past.matrix_of().empty() && !past.matrix().has_computed() && similarity(job, past) > 0.1)
      ratios.push_back(took / modelled_upload(past, ended_at_s != past.timing().acknowledged_at_s()));
  }
  const double ratio = ratios.empty() ? 1 : std::ranges::min(ratios);
  const bool defers_parity = scheduler::first_method(job, settings_) == pb::LOW_RANK &&
                             job.n() >= settings_.defer_parity_from_n && settings_.defer_parity_s > 0;
  return modelled_upload(job, defers_parity) * std::clamp(ratio, 1 / kMostCorrection, kMostCorrection);
}

// Fitted to measured peaks (journal/0270).
Bytes peak_memory(Bytes share, bool fp64_only) {
  return Bytes(120e6 + (fp64_only ? 1.8 : 1.3) * double(share));
}

}  // namespace farsolve::diagnostics
