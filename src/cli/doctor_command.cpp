#include "cli/report.hpp"
#include "cli/session.hpp"

namespace farsolve::cli {
namespace {

// Empty if it was not measured.
std::string figure(const Json& document, const char* key, double unit, const char* name) {
  return document.at(key).is_null() ? "" : fmt::format("{:.1f} {}", number_in(document, key) / unit, name);
}

std::string readings_report(const Json& outcome) {
  const Json &median = outcome.at("median"), &workers = outcome.at("workers");
  const auto answers =
      std::ranges::count_if(workers, [](const Json& worker) -> bool { return worker.at("answers"); });
  std::string report =
      fmt::format("the median of the {} workers that answer, of {}\n", answers, workers.size()) +
      line("FP64 products", figure(median, "fp64_flops_per_s", 1e9, "Gflop/s a thread")) +
      line("disk, writing", figure(median, "disk_bytes_per_s", 1e6, "MB/s")) +
      line("disk, to sync", figure(median, "disk_sync_s", 1e-3, "ms")) +
      line("network in a site", figure(median, "network_bytes_per_s", 1e6, "MB/s"));
  if (!outcome.at("links").empty()) report += "links\n";
  for (const Json& link : outcome.at("links")) {
    report += line(link.at("from").get<std::string>() + " to " + link.at("to").get<std::string>() + " ",
                   fmt::format("{:>9}  {:>14}", figure(link, "round_trip_s", 1e-3, "ms"),
                               figure(link, "bytes_per_s", 125e3, "Mbit/s")));
  }
  if (!outcome.at("thorough"))
    report +=
        "Speeds were not measured, so as not to slow any job down. With a quorum, --force measures them.\n";
  return report;
}

std::string releases_report(const Json& outcome) {
  std::string report = "releases\n";
  const Json releases = outcome.value("releases", Json::object()),
             active = outcome.value("active_format", Json());
  for (const auto& [release, nodes] : releases.items())
    report += line(release, fmt::format("{} node{}", nodes.size(), nodes.size() == 1 ? "" : "s"));
  return report + line("data format", active.is_null() ? "" : active.dump());
}

std::string doctor_report(const Json& outcome) {
  std::string report = readings_report(outcome) + releases_report(outcome);
  for (const Json& finding : outcome.at("findings")) {
    report += fmt::format("\n{}: {}\n  {}\n", finding.at("severity") == "problem" ? "PROBLEM" : "warning",
                          finding.at("what").get<std::string>(), finding.at("advice").get<std::string>());
  }
  return outcome.at("findings").empty() ? report + "\nNothing is wrong.\n" : report;
}

}  // namespace

void add_doctor_command(CLI::App& app, Invocation& invocation) {
  const auto forced = std::make_shared<bool>();
  CLI::App& command =
      *app.add_subcommand("doctor", "Measure links, disks and kernels, and say what is wrong");
  // Gains: speeds without waiting for an idle cluster. Off, since the test and the jobs slow each other, by
  // how much was not measured (journal/0272). Turn it on to examine a cluster that is never idle.
  command.add_flag("--force", *forced, "Measure speeds even while jobs run, which slows both down");
  command.callback([forced, &invocation] {
    const Json outcome =
        connect(invocation)->call({"GET", fmt::format("/v1/doctor?force={}", *forced)}).value();
    print_outcome(invocation, outcome, doctor_report(outcome));
    if (!outcome.at("healthy")) invocation.exit_code = int(Code::failed);
  });
}

}  // namespace farsolve::cli
