#include "cli/time_report.hpp"

#include <algorithm>
#include <vector>

#include "cli/report.hpp"

namespace farsolve::cli {
namespace {

using client::Json;

constexpr std::size_t kMostLines = 4;
constexpr double kLeastShare = 0.05;

struct Share {
  const char* what;
  double seconds;
};

// Each phase gets no more than what is left of the one that it is part of, since their clocks differ.
std::vector<Share> shares_of(const Json& seconds) {
  std::vector<Share> shares;
  const auto take = [&](double& from, const char* key) {
    const double taken = std::clamp(seconds.value(key, 0.0), 0.0, from);
    return from -= taken, taken;
  };
  double all = number_in(seconds, "answered");
  double solve = take(all, "solve"), load = take(solve, "load");
  shares.push_back({"uploading", take(all, "upload")});
  shares.push_back({"waiting to start", all});
  shares.push_back({"ordering the unknowns", take(load, "order")});
  shares.push_back({"compressing", take(load, "compress")});
  shares.push_back({"in skeleton rounds", take(load, "skeleton")});
  shares.push_back({"loading A", load});
  shares.push_back({"factoring", take(solve, "factor")});
  shares.push_back({"refining and checking x", take(solve, "refine")});
  shares.push_back({"between the phases, or paused", solve});
  return shares;
}

}  // namespace

std::string time_report(const Json& job) {
  const double all = number_in(job.at("seconds"), "answered");
  if (!(all > 0)) return "";
  std::vector<Share> shares = shares_of(job.at("seconds"));
  std::ranges::stable_sort(shares, std::greater(), &Share::seconds);
  std::string report;
  const auto tell = [&](double seconds, std::string_view what) {
    report += line(report.empty() ? "where the time went" : "",
                   fmt::format("{:>3.0f}% {} ({})", 100 * seconds / all, what, format_duration(seconds)));
  };
  for (std::size_t i = 0; i < kMostLines && shares[i].seconds >= kLeastShare * all; ++i)
    tell(shares[i].seconds, shares[i].what);
  if (const Json& recoveries = job.at("recoveries"); !recoveries.empty()) {
    double seconds = 0;
    for (const Json& recovery : recoveries) seconds += number_in(recovery, "recovery_s");
    // Recoveries can overlap.
    report += line("", fmt::format("of which up to {} in recovering from {} fault{}",
                                   format_duration(std::min(seconds, all)), recoveries.size(),
                                   recoveries.size() == 1 ? "" : "s"));
  }
  return report;
}

}  // namespace farsolve::cli
