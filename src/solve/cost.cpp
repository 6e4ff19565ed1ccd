#include "solve/cost.hpp"

#include <cmath>

#include "solve/ladder.hpp"
#include "solve/wire.hpp"

namespace farsolve::solve {
namespace {

constexpr double kFp64FlopsPerThread = 50e9;  // a second; twice that in FP32
constexpr double kLoadedBytesPerThread = 400e6;
constexpr double kBytesPerPairOfSites = 250e6;
constexpr Seconds kStepAcrossSites{0.09};
constexpr Seconds kStepAlone{0.002};
constexpr Seconds kStepPerMerge{0.004};  // for each level of the tournament inside a site
constexpr Seconds kRefinementAcrossSites{2};
constexpr Seconds kRefinementInOneSite{1};

}  // namespace

Seconds step_time(Index workers, bool across_sites) {
  return across_sites ? kStepAcrossSites : kStepAlone + kStepPerMerge * std::log2(workers);
}

Cost cost_of(const pb::Job& job, const Team& team, Index sites) {
  const pb::Attempt attempt = next_attempt(job).value();
  const double n = job.n(), scalar = scalar_bytes(attempt.precision());
  Cost cost{.loading = Seconds(n * n * sizeof(double) / (team.threads * kLoadedBytesPerThread)),
            .arithmetic =
                Seconds(2 * n * n * n / 3 / (team.threads * kFp64FlopsPerThread * sizeof(double) / scalar)),
            .latency = step_time(team.workers, team.across_sites) * ceil_div(job.n(), attempt.panel_width()) +
                       (team.across_sites ? kRefinementAcrossSites : kRefinementInOneSite)};
  // A part has a copy at two sites. One site gets the other parts from their readers, already rounded.
  if (!team.across_sites && sites > 2)
    cost.loading += Seconds(n * n * scalar * (1 - 2.0 / sites) / ((sites - 1) * kBytesPerPairOfSites));
  return cost;
}

}  // namespace farsolve::solve
