#include "scheduler/cost_model.hpp"

#include <algorithm>
#include <cmath>
#include <vector>

#include "core/api/precision.hpp"
#include "scheduler/low_rank_cost_model.hpp"
#include "scheduler/memory_model.hpp"

namespace farsolve::scheduler {
namespace {

constexpr double kUpdateEfficiency = 0.92;  // of the kernel's own speed, for a very wide panel
constexpr double kHalfSpeedWidth = 16;      // the d at which a product runs at half its speed
constexpr double kPanelSlowdown = 3;        // of an LU of a tall slice, against a product
constexpr double kTransferCpu = 0.6;        // the part of a thread that a worker's full bandwidth takes
constexpr double kHopsPerStep = 3;          // proposals, the decision, the winners' rows
constexpr double kHopsPerSolve = 16;        // two for each band, down and up
constexpr Seconds kHandoff{0.0015};         // until a busy worker turns to a message
constexpr Seconds kStall{0.004};            // of a step, for each holder of its panel: any may be pausing
constexpr double kEquilibratedBytesPerS = 500e6, kMultipliedBytesPerS = 3e9;  // by one reader
constexpr double kRoundTripsToStart = 12, kRoundTripsToPublish = 10;

constexpr std::array<Index, 5> kPanelWidths{256, 384, 512, 768, 1024};
// A step's multipliers and pivot rows, in FP64, may take one of so many parts of the working memory.
constexpr double kPanelsInMemory = 6;
// Pauses cost by the step, and more with more row groups. So much healthy time is given for a step less.
constexpr Seconds kPauseAllowancePerGroup{0.02};
// From this order up they would cost minutes, and only the widest panel is used.
constexpr Index kLongJob = 150'000;
// The square grid moves the fewest bytes, so another must promise this much more speed.
constexpr double kWorthAnotherGrid = 1.1;

constexpr double kMostErrorLearnt = 4, kLargestCorrection = 20;

// One attempt on a P × Q grid. Over the steps, the live rows number n/2 on average.
class Model {
 public:
  Model(const Problem& problem, const Team& team, const Hardware& hardware)
      : problem_(problem),
        hardware_(hardware),
        team_(team),
        n_(problem.n),
        d_(std::min(team.panel_width, problem.n)),
        p_(team.groups),
        q_(team.workers / p_),
        entry_(entry_bytes(problem.dtype)),
        scalar_(number_bytes(problem.precision) * numbers_per_entry(problem.dtype)),
        flops_per_s_((problem.precision == pb::FP64 ? hardware.speed.fp64 : hardware.speed.fp32) *
                     kUpdateEfficiency * d_ / (d_ + kHalfSpeedWidth) / products_per_entry(problem.dtype)) {}

  Cost cost() const {
    const Seconds working = arithmetic(own_flops()) / team_.threads + transfer_cpu(received());
    const Seconds factoring = overlapped({working, transfer(received()), over_links(), critical_path()});
    const Seconds reading = input_pass(kEquilibratedBytesPerS) + passes() * input_pass(kMultipliedBytesPerS);
    Cost cost{loading() * correction(Hardware::loading), factoring,
              refining() * correction(Hardware::refining)};
    cost.busy = std::min(cost.total(), working + transfer_cpu(tile_elements()) + reading);
    return cost;
  }

 private:
  double correction(Hardware::Term term) const { return hardware_.corrections[term]; }
  Seconds arithmetic(double flops) const {
    return Seconds(flops / flops_per_s_ * correction(Hardware::arithmetic));
  }
  Seconds transfer(double elements) const {
    return Seconds(elements * scalar_ / hardware_.worker_bytes_per_s * correction(Hardware::transfers));
  }
  Seconds transfer_cpu(double elements) const { return transfer(elements) * kTransferCpu / team_.threads; }
  Seconds link(double elements) const {
    return Seconds(elements * scalar_ / hardware_.link_bytes_per_s * correction(Hardware::links));
  }
  Seconds input_pass(double bytes_per_s) const {
    if (problem_.model) return computed_pass(problem_, team_);
    return Seconds(n_ * n_ * entry_ / hardware_.workers / bytes_per_s);
  }
  Seconds hop() const { return team_.sites > 1 ? hardware_.round_trip / 2 : Seconds(0); }
  double tile_elements() const { return n_ * n_ / team_.workers; }

  // Of the busiest worker, which has half a column block more than the average.
  double own_flops() const {
    const double updates = 2 * n_ * n_ * n_ / (3 * p_ * q_) + n_ * n_ * d_ * (q_ - 1) / (2 * p_ * q_);
    return updates + kPanelSlowdown * n_ * n_ * d_ / (2 * p_ * q_);
  }

  // Multipliers from its own row of the grid, and winners' rows from its own column.
  double received() const { return n_ * n_ / 2 * ((q_ - 1) / q_ / p_ + (p_ - 1) / p_ / q_); }

  // Each site sends its share of the winners' rows to each other site.
  Seconds over_links() const { return team_.sites > 1 ? link(n_ * n_ / 2 / team_.sites) : Seconds(0); }

  // Each step: update a slice, factor it, merge twice, invert A11, then form and send the multipliers.
  Seconds critical_path() const {
    const double slice = n_ / 2 / p_, merged = p_ / team_.sites + team_.sites;
    const double flops = ((4 + kPanelSlowdown) * slice + kPanelSlowdown * (merged + 1) * d_) * d_ * d_;
    const double elements = (p_ > 1 ? merged * d_ * d_ : 0) + (q_ > 1 ? slice * d_ : 0);
    const Seconds waits = kHopsPerStep * hop() + kHandoff * q_ + kStall * p_;
    return std::ceil(n_ / d_) *
           (arithmetic(flops) + transfer(elements) + waits * correction(Hardware::steps));
  }

  // A part has whole copies at two sites. If the team has neither, it comes over a link, already rounded.
  Seconds loading() const {
    const double all = hardware_.sites, own = team_.sites, others = all - own;
    const Seconds fetching =
        others >= 2 ? link(n_ * n_ * (others - 1) / (all * (all - 1) * own)) : Seconds(0);
    return kRoundTripsToStart * hardware_.round_trip + input_pass(kEquilibratedBytesPerS) +
           overlapped({transfer(tile_elements()), fetching});
  }

  double passes() const { return refinement_passes(scalar_ == entry_ ? pb::FP64 : pb::FP32); }

  // Each pass is a residual from the stored input, and two triangular solves.
  Seconds refining() const {
    const Seconds solves =
        kHopsPerSolve * (hop() + kHandoff) + Seconds(tile_elements() * scalar_ / kMultipliedBytesPerS);
    return passes() * (solves + input_pass(kMultipliedBytesPerS) + 2 * hardware_.round_trip) +
           kRoundTripsToPublish * hardware_.round_trip;
  }

  const Problem& problem_;
  const Hardware& hardware_;
  const Team& team_;
  const double n_, d_, p_, q_, entry_, scalar_, flops_per_s_;
};

// Every site has the same number of row groups. The square grid comes first.
std::vector<Index> group_counts(const Team& team) {
  if (team.groups > 0) return {team.groups};
  const double per_site = std::sqrt(team.workers) / team.sites;
  std::vector<Index> counts;
  for (const double stretch : {1.0, 2.0, 0.5}) {
    const Index count = team.sites * std::max<Index>(1, std::llround(per_site * stretch));
    if (counts.empty() || (count <= team.workers && count != counts[0])) counts.push_back(count);
  }
  return counts;
}

bool panels_fit(const Problem& problem, const Team& team) {
  const Index n = problem.n;
  const Bytes entry = entry_bytes(problem.dtype);
  const double rows_and_columns = double(n) / team.groups + double(n) * team.groups / team.workers;
  return kPanelsInMemory * rows_and_columns * team.panel_width * entry <=
         working_memory(n * n * entry / team.workers);
}

}  // namespace

Seconds overlapped(std::initializer_list<Seconds> activities) {
  double cubes = 0;
  for (const Seconds each : activities) cubes += each.count() * each.count() * each.count();
  return Seconds(std::cbrt(cubes));
}

std::optional<ModelCost> model_cost_of(const pb::Job& job) {
  if (!job.matrix().has_computed()) return std::nullopt;
  const pb::ComputedMatrix& model = job.matrix().computed();
  return ModelCost{model.ns_per_entry() > 0 ? std::min(model.ns_per_entry(), 1e6) : 0, model.has_points(),
                   memory_of(model, 1)};
}

// The file is held as it came, and sealed for the sandbox.
Bytes memory_of(const pb::ComputedMatrix& model, Index threads) {
  return threads * std::clamp<Bytes>(model.process_bytes(), 0, 1024 * kGiB) + 2 * model.file().size();
}

Seconds computed_pass(const Problem& problem, const Team& team) {
  constexpr double kNsPerNumber = 0.6;  // for the checksum and the product
  const double ns = problem.model->ns_per_entry + kNsPerNumber * double(numbers_per_entry(problem.dtype));
  return Seconds(1e-9 * ns * double(problem.n) * double(problem.n) / double(team.workers) / team.threads);
}

Cost cost_of(const Problem& problem, const Team& team, const Hardware& hardware) {
  if (problem.method == pb::LOW_RANK) return low_rank::cost_of(problem, team, hardware);
  return Model(problem, team, hardware).cost();
}

Index holders_of(const pb::Job& job, Index workers) {
  if (job.attempts(0).method() == pb::LOW_RANK)
    return job.allocation().empty() ? workers : job.allocation_size();
  return job.row_groups() > 0 && job.progress().workers() >= job.row_groups() ? job.progress().workers() : 0;
}

bool lost_little_to_faults(const pb::Job& job) {
  constexpr double kMostRecovering = 0.25;
  double recovering_s = 0;
  for (const pb::Recovery& recovery : job.recoveries()) recovering_s += recovery.recovery_s();
  return recovering_s <= kMostRecovering * job.timing().solve_s();
}

// Dense tiles count in FP64, since any job may fall back to it, even from its refinement.
Bytes memory_of(const Problem& problem, Index workers) {
  const Bytes of_model = problem.model ? problem.model->memory : 0;
  if (problem.method == pb::LOW_RANK) return of_model + low_rank::memory_of(problem, workers);
  return of_model + memory_needed(problem.n * problem.n * entry_bytes(problem.dtype), workers) / workers;
}

// Either precision gives the same, since FP64 has half the speed and twice the bytes. A complex element has
// twice the bytes too, but its arithmetic takes four times as long.
double flops_per_element(const Hardware& hardware, Dtype dtype) {
  return hardware.speed.fp32 * sizeof(float) * kTransferCpu / hardware.worker_bytes_per_s /
         numbers_per_entry(dtype);
}

Seconds pause_allowance(Index n, Index groups, Index panel_width) {
  return kPauseAllowancePerGroup * (groups - 1) * n / panel_width;
}

Team arrange(const Problem& problem, Team team, const Hardware& hardware) {
  if (problem.method == pb::LOW_RANK) return team;
  const Index asked = team.panel_width;
  const std::vector<Index> counts = group_counts(team);
  const Index narrowest = problem.n >= kLongJob ? kPanelWidths.back() : kPanelWidths.front();
  Team best;
  Seconds shortest = Seconds::max();
  for (const Index groups : counts) {
    team.groups = groups;
    for (const Index width : kPanelWidths) {
      team.panel_width = asked > 0 ? asked : width;
      if (width < narrowest) continue;
      if (width > narrowest && (asked > 0 || !panels_fit(problem, team))) break;
      const Seconds time =
          cost_of(problem, team, hardware).factoring * (groups == counts[0] ? 1 : kWorthAnotherGrid) +
          pause_allowance(problem.n, counts[0], team.panel_width);
      if (time < shortest) {
        shortest = time;
        best = team;
      }
    }
  }
  return best;
}

// One step of normalised least mean squares, on the logarithms of the times and of the corrections.
void learn(Hardware& hardware, const Problem& problem, const Team& team, const Cost& measured,
           double weight) {
  constexpr double kNudge = 1.01;
  for (const auto phase : {&Cost::factoring, &Cost::loading, &Cost::refining}) {
    const Seconds predicted = cost_of(problem, team, hardware).*phase;
    std::array<double, Hardware::kTerms> slopes;
    double norm = 0;
    for (Index term = 0; term < Hardware::kTerms; ++term) {
      Hardware nudged = hardware;
      nudged.corrections[term] *= kNudge;
      slopes[term] = std::log(cost_of(problem, team, nudged).*phase / predicted) / std::log(kNudge);
      norm += slopes[term] * slopes[term];
    }
    const double ratio = std::clamp(measured.*phase / predicted, 1 / kMostErrorLearnt, kMostErrorLearnt);
    for (Index term = 0; term < Hardware::kTerms; ++term) {
      double& correction = hardware.corrections[term];
      correction = std::clamp(correction * std::pow(ratio, weight * slopes[term] / norm),
                              1 / kLargestCorrection, kLargestCorrection);
    }
  }
}

}  // namespace farsolve::scheduler
