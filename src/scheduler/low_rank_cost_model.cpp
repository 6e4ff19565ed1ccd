#include "scheduler/low_rank_cost_model.hpp"

#include <algorithm>
#include <cmath>

#include "core/config.hpp"
#include "lu/low_rank/team.hpp"
#include "scheduler/memory_model.hpp"

namespace farsolve::scheduler::low_rank {
namespace {

// Fitted in journal/0510. Flops are those of the FP32 kernel that would take as long.
constexpr double kFittedOrder = 64'000, kFittedTile = 512;
constexpr double kFactorBytes = 420e6, kFactorGrowth = 1.27;  // at that order, and as a power of it
constexpr double kUpdateFlops = 10e12, kUpdateGrowth = 1.9;
constexpr double kChainFlops = 2e9;  // of a step
constexpr double kOrderingFlopsPerRow = 2.2e6, kCompressingFlopsPerEntry = 3000;
constexpr double kScannedBytesPerS = 1.6e9, kDiskBytesPerS = 780e6, kSweptBytesPerS = 2e9;
constexpr double kEquilibrations = 2, kPackedNumberBytes = 2;
// Of what whole rows would take.
constexpr double kSketchedBytes = 0.19, kSketchedFlops = 0.7;
// A worker sends as much as it receives, on the same core.
constexpr double kWays = 2;
// Rows are read from the page cache while they take less than this part of a worker's memory.
constexpr double kCachedShare = 0.5;
constexpr double kRoundTripsToStart = 12, kRoundTripsPerPass = 3, kRoundTripsToPublish = 6;
constexpr Seconds kHandoff{0.003};
// Of the usual size of the factors, what a team has room for: its columns, and then the slabs.
constexpr double kRoomForFactors = 5;

double factor_bytes(const Problem& problem) {
  const double n = double(problem.n);
  return numbers_per_entry(problem.dtype) *
         std::min(kFactorBytes * std::pow(n / kFittedOrder, kFactorGrowth), kPackedNumberBytes * n * n);
}

double ring_of(Index workers) { return double(std::clamp<Index>(workers / 2, 1, lu::low_rank::kUsualRing)); }

class Model {
 public:
  Model(const Problem& problem, const Team& team, const Hardware& hardware)
      : problem_(problem),
        team_(team),
        hardware_(hardware),
        n_(problem.n),
        steps_(std::ceil(n_ / team.panel_width)),
        sketched_(problem.n >= Settings().sketch_from_n),
        gathered_(n_ * n_ * kPackedNumberBytes * numbers_per_entry(problem.dtype) *
                  (sketched_ ? kSketchedBytes : 1)) {}

  Cost cost() const {
    const Seconds reading = kEquilibrations * input_pass(),
                  gathering = (sketched_ ? 2 : 1) * input_pass() + compressing();
    const Seconds loading = kRoundTripsToStart * hardware_.round_trip + reading + ordering() +
                            std::max(gathering, over_links(gathered_));
    const Seconds sweeps(factor_bytes(problem_) / kSweptBytesPerS);
    const Seconds refining =
        kUsualPasses * (input_pass() + sweeps + kRoundTripsPerPass * hardware_.round_trip) +
        kRoundTripsToPublish * hardware_.round_trip;
    const double in_rings = std::min(1.0, 2 * ring_of(team_.workers) / team_.workers);
    return {.loading = loading * correction(Hardware::compressing),
            .factoring = overlapped({chain(), holder_work()}) * correction(Hardware::ring),
            .refining = refining * correction(Hardware::passes),
            .busy = (reading + gathering) * correction(Hardware::compressing) +
                    in_rings * holder_work() * correction(Hardware::ring) +
                    kUsualPasses * input_pass() * correction(Hardware::passes)};
  }

 private:
  double correction(Hardware::Term term) const { return hardware_.corrections[term]; }
  Seconds arithmetic(double flops) const {
    return Seconds(flops * products_per_entry(problem_.dtype) / hardware_.speed.fp32);
  }
  Seconds transfer(double bytes) const { return Seconds(kWays * bytes / hardware_.worker_bytes_per_s); }
  Seconds ordering() const { return Seconds(kOrderingFlopsPerRow * n_ / hardware_.speed.fp32); }

  Seconds input_pass() const {
    const double share = n_ * n_ * entry_bytes(problem_.dtype) / hardware_.workers;
    const bool cached = share < kCachedShare * double(hardware_.memory);
    return Seconds(share / (cached ? kScannedBytesPerS * team_.threads : kDiskBytesPerS));
  }

  // Of the worker that has the most strips.
  Seconds compressing() const {
    const double part = std::ceil(steps_ / team_.workers) / steps_;
    return transfer(part * gathered_) +
           arithmetic(kCompressingFlopsPerEntry * (sketched_ ? kSketchedFlops : 1) * part * n_ * n_) /
               team_.threads;
  }

  // Bytes that come from all sites alike, and go to the team's.
  Seconds over_links(double bytes) const {
    return Seconds(hardware_.sites > 1 ? bytes / (hardware_.sites * team_.sites) / hardware_.link_bytes_per_s
                                       : 0);
  }

  // Half of the factors are multipliers, and each holder receives them all and passes them on.
  Seconds holder_work() const {
    const double flops = kUpdateFlops * std::pow(n_ / kFittedOrder, kUpdateGrowth);
    return transfer(factor_bytes(problem_) / 2) +
           arithmetic(flops / std::min(ring_of(team_.workers), steps_)) / team_.threads;
  }

  // Each step: receive the multipliers, update the next column, and choose its pivots.
  Seconds chain() const {
    const double flops = kChainFlops * std::pow(team_.panel_width / kFittedTile, 3);
    const double flops_below = kUpdateFlops * std::pow(n_ / kFittedOrder, kUpdateGrowth) * 2 / steps_;
    const Seconds hops = hardware_.round_trip / 2 * (team_.sites > 2 ? 2 / ring_of(team_.workers) : 0);
    return steps_ * (arithmetic(flops) + kHandoff + hops) + arithmetic(flops_below) / team_.threads +
           2 * transfer(factor_bytes(problem_) / 2);
  }

  const Problem& problem_;
  const Team& team_;
  const Hardware& hardware_;
  const double n_, steps_;
  const bool sketched_;
  const double gathered_;
};

}  // namespace

Cost cost_of(const Problem& problem, const Team& team, const Hardware& hardware) {
  return Model(problem, team, hardware).cost();
}

// The gathered rows are gone before the team begins.
Bytes memory_of(const Problem& problem, Index workers) {
  const double gathered =
      double(problem.n * problem.n * numbers_per_entry(problem.dtype)) * kPackedNumberBytes;
  const auto held =
      Bytes(std::max(gathered / workers, kRoomForFactors * factor_bytes(problem) / ring_of(workers)));
  return held + working_memory(0);
}

}  // namespace farsolve::scheduler::low_rank
