// Fits the cost model to measured runs, and predicts with it. `bench/run model` gives it JSON on standard
// input.
#include <iostream>
#include <nlohmann/json.hpp>

#include "scheduler/reservations.hpp"

namespace farsolve::bench {
namespace {

using Json = nlohmann::json;

constexpr Index kSites = 4, kFittingRounds = 200;
constexpr double kBytesPerGigabit = 125e6;

// The table of runs has the method in place of the precision, if it is low rank.
pb::Method method_in(const Json& row) { return row.at("precision") == "low-rank" ? pb::LOW_RANK : pb::DENSE; }

struct Run {
  Run(const Json& row, scheduler::Hardware hardware)
      : problem{row.at("n"), row.at("precision") == "fp64" ? pb::FP64 : pb::FP32, pb::FLOAT64,
                method_in(row)},
        team(scheduler::arrange(problem,
                                {row.at(problem.method == pb::DENSE ? "workers" : "machines"), 1,
                                 row.at("sites"), row.at("row_groups"), row.at("panel_width")},
                                hardware)),
        machines(row.at("machines")),
        healthy(row.at("conditions") == "healthy") {
    const double load_s = row.at("load_s"), factor_s = row.at("factor_s"), solve_s = row.at("solve_s");
    measured = {Seconds(load_s), Seconds(factor_s), Seconds(solve_s - load_s - factor_s)};
  }

  scheduler::Problem problem;
  scheduler::Team team;
  Index machines;
  bool healthy;
  scheduler::Cost measured;
};

// Returns each run's fitted seconds. Only the healthy ones are learnt from.
std::vector<double> fit(scheduler::Hardware& hardware, const std::vector<Run>& runs) {
  for (Index round = 0; round < kFittingRounds; ++round) {
    for (const Run& run : runs) {
      hardware.workers = run.machines;
      if (run.healthy) scheduler::learn(hardware, run.problem, run.team, run.measured, 1 / (2 + round / 4.0));
    }
  }
  std::vector<double> fitted;
  for (const Run& run : runs) {
    hardware.workers = run.machines;
    fitted.push_back(scheduler::cost_of(run.problem, run.team, hardware).total().count());
  }
  return fitted;
}

std::vector<Member> small_machines(Index count) {
  std::vector<Member> machines;
  for (Index i = 0; i < count; ++i)
    machines.push_back(
        {.name = std::to_string(i), .site = std::to_string(i % kSites), .memory = 4 * kGiB * 5 / 6});
  return machines;
}

// A job that has the cluster to itself.
Json predict(const Json& point, const scheduler::Hardware& hardware) {
  std::vector<control::QueuePlace> queue(1);
  queue[0].outline.set_n(point.at("n"));
  queue[0].outline.mutable_options()->set_fp64_only(point.at("precision") == "fp64");
  queue[0].outline.mutable_options()->set_method(method_in(point));
  const Settings settings;
  const scheduler::Reservations reservations(queue, small_machines(point.at("machines")), settings, hardware);
  const scheduler::Reservation chosen = reservations.offer(queue[0]);
  return {{"on_all_s", reservations.on_all_workers(queue[0]).ends.count()},
          {"chosen_s", chosen.ends.count()},
          {"chosen_workers", chosen.team.workers}};
}

Json answer(const Json& request) {
  scheduler::Hardware hardware{.speed = {request.at("fp64_flops_per_s"), request.at("fp32_flops_per_s")},
                               .worker_bytes_per_s = request.at("worker_bytes_per_s"),
                               .link_bytes_per_s = request.at("link_gbit").get<double>() * kBytesPerGigabit,
                               .sites = kSites,
                               .memory = small_machines(1)[0].memory};
  std::vector<Run> runs;
  for (const Json& row : request.at("runs")) runs.emplace_back(row, hardware);
  Json reply;
  reply["fitted_s"] = fit(hardware, runs);
  reply["corrections"] = hardware.corrections;
  for (const Json& point : request.at("points")) reply["points"].push_back(predict(point, hardware));
  return reply;
}

}  // namespace
}  // namespace farsolve::bench

int main() { std::cout << farsolve::bench::answer(nlohmann::json::parse(std::cin)) << '\n'; }
