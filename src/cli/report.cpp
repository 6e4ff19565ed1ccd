#include "cli/report.hpp"

#include <fmt/chrono.h>

#include "cli/time_report.hpp"

namespace farsolve::cli {
namespace {

using client::Json;

std::string text(const Json& document, const char* key) {
  const auto value = document.find(key);
  if (value == document.end() || value->is_null()) return "";
  return value->is_string() ? value->get<std::string>() : value->dump();
}

std::string measure(const Json& document, const char* key) {
  return document.at(key).is_number() ? fmt::format("{:.2g}", number_in(document, key)) : "unknown";
}

std::string senders_of(const Json& job) {
  if (!job.contains("senders")) return "";
  const Json& senders = job.at("senders");
  if (senders.at("silent")) {
    return fmt::format("; no sender has been heard for {}. If it has died, repeat its command",
                       format_duration(number_in(senders, "silent_s")));
  }
  const double left_s = number_in(senders, "remaining_s");
  return left_s > 0 ? "; the rest takes about " + format_duration(left_s) : "";
}

std::string progress_of(const Json& job) {
  if (job.at("state") == "uploading") {
    if (!job.at("fraction").is_number()) return "`status` says how much of A has arrived";
    return fmt::format("{}% of A has arrived{}", int(100 * number_in(job, "fraction")), senders_of(job));
  }
  if (job.at("steps") == 0) return text(job, "phase");
  if (text(job, "phase").empty())
    return fmt::format("checkpoint {} of {} steps", text(job, "checkpoint_step"), text(job, "steps"));
  return fmt::format("{}: {} (checkpoint {}){}", text(job, "phase"), text(job, "activity"),
                     text(job, "checkpoint_step"),
                     job.at("workers") == 0 ? "" : fmt::format(" on {} workers", text(job, "workers")));
}

std::string expected_start(const Json& job) {
  if (text(job, "estimated_start_s").empty()) return "";
  const std::string start = "in about " + format_duration(number_in(job, "estimated_start_s"));
  if (text(job, "estimated_finish_s").empty()) return start;
  return start + ", to finish in " + format_duration(number_in(job, "estimated_finish_s"));
}

std::string gist_of(const std::string& words) {
  return words.substr(0, std::min(words.find(" ("), words.find(". ")));
}

std::string detail_of(const Json& job) {
  if (job.at("state") == "running" || (job.at("state") == "uploading" && text(job, "reason").empty()))
    return progress_of(job);
  const std::string start = expected_start(job), reason = text(job, "reason");
  if (job.at("state") == "failed") return gist_of(reason);
  return reason + (start.empty() ? "" : " Starts " + start + ".");
}

const char* transposition_of(const Json& job) {
  return job.value("conjugate", false) ? "A^H x = b, " : job.value("transpose", false) ? "A^T x = b, " : "";
}

std::string planned_stop_summary(const Json& cluster) {
  if (!cluster.contains("planned_stop")) return "";
  const Json& stop = cluster.at("planned_stop");
  if (!stop.at("holds_repair"))
    return fmt::format("repair no longer waits for it, since {} has had a fault", text(stop, "ended_by"));
  const Json& names = stop.at("nodes");
  const auto is_away = [&](const Json& node) {
    return node.at("live") == false && std::count(names.begin(), names.end(), node.at("name")) > 0;
  };
  return fmt::format("{} of its {} nodes are down; repair waits for them for {} more",
                     std::count_if(cluster.at("nodes").begin(), cluster.at("nodes").end(), is_away),
                     names.size(), format_duration(number_in(stop, "left_s")));
}

std::string factors_summary(const Json& job) {
  if (job.at("attempts").empty()) return "";
  const Json& attempt = job.at("attempts").back();
  const double size = attempt.value("factor_bytes", 0.0), n = number_in(job, "n");
  const double matrix_size = n * n * (text(job, "matrix_dtype") == "complex128" ? 16 : 8);
  return fmt::format("{}, {:.3g}% of the size of A{}; refined in {} passes over A", format_bytes(size),
                     100 * size / matrix_size, attempt.value("twins", false) ? ", held twice" : "",
                     text(attempt, "passes"));
}

std::string matrix_summary(const Json& job) {
  const Json matrix = job.value("matrix", Json());
  if (matrix.is_null() || job.at("state") == "uploading") return "";
  if (!matrix.at("stored")) return "no longer stored";
  if (matrix.at("kept_until_s").is_null())
    return "stored while a job needs it, or for a program while there is room";
  return fmt::format("stored until {:%F %R} UTC{}",
                     fmt::gmtime(std::time_t(number_in(matrix, "kept_until_s"))),
                     matrix.at("pinned") ? "" : ", if there is room");
}

std::string system_summary(const Json& job) {
  const auto if_complex = [&](const char* key) { return text(job, key) == "complex128" ? "complex " : ""; };
  return fmt::format("{}{}n = {}, {} {}right-hand side{}", transposition_of(job), if_complex("matrix_dtype"),
                     text(job, "n"), text(job, "rhs_count"), if_complex("dtype"),
                     job.at("rhs_count") == 1 ? "" : "s");
}

std::string solve_time(const Json& job) {
  const auto took = [&](const char* key) { return format_duration(number_in(job.at("seconds"), key)); };
  return fmt::format("solve {} (load {}, factor {}, refine {})", took("solve"), took("load"), took("factor"),
                     took("refine"));
}

std::string attempts_report(const Json& job) {
  std::string report;
  for (const Json& attempt : job.at("attempts")) {
    const std::string detail = text(attempt, "detail");
    report += line("attempt",
                   attempt_summary(attempt, detail != text(job, "reason") && detail != text(job, "warning")));
  }
  return report;
}

std::string accuracy_report(const Json& job) {
  return line("backward error", fmt::format("{} normwise, {} componentwise", measure(job, "backward_error"),
                                            measure(job, "componentwise_error"))) +
         line("forward error", job.value("forward_error_estimate", Json()) == 0
                                   ? "not measured, since this job has no load"
                                   : "about " + measure(job, "forward_error_estimate")) +
         (job.value("digits_needed", Json()).is_number()
              ? line("entries need", job.at("digits_needed").dump() + " digits")
              : "") +
         line("condition", measure(job, "condition_estimate") + " after scaling") +
         line("growth", measure(job, "growth")) + line("factors", factors_summary(job));
}

std::string answer_report(const Json& job) {
  const Json& seconds = job.at("seconds");
  const auto took = [&](const char* key) { return format_duration(number_in(seconds, key)); };
  const auto sent = [&](const char* key) { return format_bytes(number_in(job.at("wan_bytes"), key)); };
  return accuracy_report(job) +
         line("time",
              fmt::format("upload {}, queued {}, {}", took("upload"), took("queued"), solve_time(job))) +
         line("in all", fmt::format("answered after {}, {}", took("answered"),
                                    seconds.value("acknowledged", Json()).is_number()
                                        ? "acknowledged after " + took("acknowledged")
                                        : "not acknowledged yet")) +
         time_report(job) +
         line("between sites", fmt::format("{} to upload; {} and {} rounds to solve", sent("upload"),
                                           sent("solve"), text(job, "wan_rounds"))) +
         line("result sha256", text(job, "result_sha256"));
}

std::string coding_summary(const Json& job) {
  const Json matrix = job.value("matrix", Json());
  if (!matrix.is_object() || !matrix.value("coded", false)) return "";
  const double raw = number_in(matrix, "raw_bytes"), stored = number_in(matrix, "stored_bytes");
  return fmt::format("{} of numbers in {} ({:.0f}%), without loss", format_bytes(raw), format_bytes(stored),
                     100 * stored / raw);
}

std::string recovery_summary(const Json& recovery) {
  return fmt::format("{}: resumed from step {} after {}, losing {} of work", text(recovery, "cause"),
                     text(recovery, "resumed_from_step"), format_duration(number_in(recovery, "recovery_s")),
                     format_duration(number_in(recovery, "lost_work_s")));
}

std::string troubles_report(const Json& cluster) {
  std::string report;
  for (const Json& link : cluster.value("links", Json::array())) {
    const std::string state = text(link, "state");
    if (state == "good") continue;
    std::string detail;
    if (state == "slow") detail = fmt::format(", at {}/s", format_bytes(number_in(link, "bytes_per_s")));
    if (state == "lossy")
      detail = fmt::format(", losing {:.0f}% of its packets", 100 * number_in(link, "loss"));
    report += line("bad link",
                   fmt::format("{} to {} is {}{}", text(link, "from"), text(link, "to"), state, detail));
  }
  for (const Json& disk : cluster.value("slow_disks", Json::array()))
    report += line("slow disk", fmt::format("{}, at {}/s", text(disk, "worker"),
                                            format_bytes(number_in(disk, "bytes_per_s"))));
  for (const Json& site : cluster.value("flapping_sites", Json::array()))
    report += line("flapping site", site.get<std::string>());
  return report;
}

std::string node_summary(const Json& node) {
  std::string summary = fmt::format("  {:<16}{:<12}{:<8}{:<10}{:<9}", text(node, "name"), text(node, "site"),
                                    text(node, "role"), text(node, "state"), text(node, "release"));
  if (node.contains("disk_free_bytes")) {
    summary += fmt::format("{} of memory, {} of disk free", format_bytes(number_in(node, "memory_bytes")),
                           format_bytes(number_in(node, "disk_free_bytes")));
  }
  return summary + "\n";
}

}  // namespace

std::string line(std::string_view label, const std::string& value) {
  return value.empty() ? "" : fmt::format("  {:<22}{}\n", label, value);
}

std::string format_duration(double seconds) {
  if (seconds < 100) return fmt::format("{:.1f} s", seconds);
  return seconds < 6000 ? fmt::format("{:.1f} min", seconds / 60) : fmt::format("{:.1f} h", seconds / 3600);
}

std::string format_bytes(double bytes) {
  if (bytes < 1e6) return fmt::format("{:.0f} kB", bytes / 1e3);
  return bytes < 1e9 ? fmt::format("{:.1f} MB", bytes / 1e6) : fmt::format("{:.1f} GB", bytes / 1e9);
}

double number_in(const Json& document, const char* key) {
  return document.at(key).is_number() ? document.at(key).get<double>() : 0;
}

std::string attempt_summary(const Json& attempt, bool with_detail) {
  const std::string detail = with_detail ? text(attempt, "detail") : "";
  const bool low_rank = text(attempt, "method") == "low-rank";
  const Index rounds = attempt.value("skeleton_rounds", 0);
  return fmt::format("{}, {}, panel width {}{}{}{}: {}{}", text(attempt, "method"),
                     low_rank ? "tolerance " + measure(attempt, "tolerance") : text(attempt, "precision"),
                     text(attempt, "panel_width"),
                     rounds > 0 ? fmt::format(", {} skeleton rounds", rounds) : "",
                     attempt.at("shuffled_columns") ? ", shuffled columns" : "",
                     attempt.at("reused_factors") ? ", reused factors" : "", text(attempt, "outcome"),
                     detail.empty() ? "" : " (" + detail + ")");
}

std::string job_report(const Json& job) {
  const std::string state = job.at("state");
  const auto sites = job.at("stored_at_sites").get<std::vector<std::string>>();
  std::string report =
      fmt::format("job {}: {}\n", text(job, "id"), state) + line("label", text(job, "label")) +
      line("group", job.value("group", "")) + line("reason", text(job, "reason")) +
      line("starts", expected_start(job)) + line("user", text(job, "user")) +
      line("shared with",
           fmt::format("{}", fmt::join(job.at("shared_with").get<std::vector<std::string>>(), ", "))) +
      line("WARNING", text(job, "warning")) + line("system", system_summary(job)) +
      line("stored at",
           fmt::format("{}{}", fmt::join(sites, ", "),
                       sites.empty() || job.value("acknowledged", true) ? "" : " (not acknowledged)")) +
      line("matrix", matrix_summary(job)) + line("coded", coding_summary(job));
  if (state == "uploading" || state == "running" || state == "paused")
    report += line("progress", progress_of(job));
  if (state == "solved") report += answer_report(job);
  if (state == "failed") report += time_report(job);
  report += attempts_report(job);
  for (const Json& recovery : job.at("recoveries")) report += line("recovery", recovery_summary(recovery));
  return report;
}

std::string here_report(const Json& outcome) {
  const Json& here = outcome.at("here");
  std::string report =
      text(outcome, "state") + " here\n" + line("label", text(outcome, "label")) +
      line("reason", text(outcome, "reason")) + line("WARNING", text(outcome, "warning")) +
      line("system", system_summary(outcome)) +
      line("computed on", fmt::format("this machine, {}, with {} core{}; there is no job", text(here, "host"),
                                      text(here, "cores"), here.at("cores") == 1 ? "" : "s"));
  if (outcome.at("state") == "solved") {
    report += accuracy_report(outcome) + line("time", solve_time(outcome)) +
              line("result sha256", text(outcome, "result_sha256"));
  }
  return report + attempts_report(outcome);
}

std::string job_log_report(const Json& story) {
  const Json& entries = story.at("entries");
  std::size_t width = 1;
  for (const Json& entry : entries) width = std::max(width, text(entry, "worker").size());
  std::string report;
  for (const Json& entry : entries) {
    const double time_s = number_in(entry, "time_s");
    report += fmt::format("{:%F %T}Z {:>+8.1f} s  {:<{}}  {}{}\n", fmt::gmtime(std::time_t(time_s)),
                          time_s - number_in(entries.front(), "time_s"), text(entry, "worker"), width,
                          entry.at("level") == "warning" ? "WARNING: " : "", text(entry, "message"));
  }
  if (story.at("truncated")) report += "The workers' earliest lines are left out.\n";
  if (!story.at("details")) report += "With --details, each worker tells its own part as well.\n";
  if (const auto silent = story.at("silent_workers").get<std::vector<std::string>>(); !silent.empty())
    report += fmt::format("Down or silent, so some lines may be missing: {}\n", fmt::join(silent, ", "));
  return report;
}

std::string job_list_report(const Json& jobs) {
  constexpr std::string_view kRow = "{:<28} {:<12} {:<10} {:>8} {:>6}  {:<{}}  {}\n";
  constexpr std::size_t kWidestLabels = 40;  // a longer one pushes only its own line's detail aside
  std::size_t width = std::string_view("LABEL").size();
  for (const Json& job : jobs) width = std::clamp(text(job, "label").size(), width, kWidestLabels);
  std::string report = fmt::format(kRow, "ID", "USER", "STATE", "N", "RHS", "LABEL", width, "DETAIL");
  for (const Json& job : jobs) {
    const std::string warning = job.at("state") == "solved" ? "" : text(job, "warning");
    const std::string detail = (warning.empty() ? "" : gist_of(warning) + ". ") + detail_of(job);
    report += fmt::format(kRow, text(job, "id"), text(job, "user"), text(job, "state"), text(job, "n"),
                          text(job, "rhs_count"), text(job, "label"), width, detail);
  }
  return report;
}

std::string cluster_report(const Json& cluster) {
  const Json& disk = cluster.at("disk");
  std::string report = fmt::format("cluster, as {} sees it\n", text(cluster, "seen_by")) +
                       line("quorum", cluster.at("quorum") ? "yes" : "no") +
                       line("reason", text(cluster, "reason")) +
                       line("coordinator", text(cluster, "coordinator")) +
                       line("data format", text(cluster, "active_format")) +
                       line("protection", text(cluster.at("protection"), "summary")) +
                       line("planned stop", planned_stop_summary(cluster)) +
                       line("disk", fmt::format("{} free of {}", format_bytes(number_in(disk, "free_bytes")),
                                                format_bytes(number_in(disk, "total_bytes"))));
  for (const Json& site : cluster.at("sites")) {
    report += line(text(site, "name"),
                   fmt::format("{} of {} workers and {} of {} voters are live", text(site, "live_workers"),
                               text(site, "workers"), text(site, "live_voters"), text(site, "voters")));
  }
  report += troubles_report(cluster) + "nodes\n";
  for (const Json& node : cluster.at("nodes")) report += node_summary(node);
  return report;
}

}  // namespace farsolve::cli
