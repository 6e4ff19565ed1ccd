#include "node/api/logs/job_logs.hpp"

#include "control/jobs/job_table.hpp"
#include "core/api/job_id.hpp"
#include "core/api/method.hpp"
#include "core/probe.hpp"

namespace farsolve::node {
namespace {

constexpr std::size_t kMostPendingBytes = 128 * kKiB;  // of one ring, while the disk is slow
constexpr std::size_t kMaxMessageLength = 2000;
constexpr Index kMostEntries = 10'000;
// An id is free again once its upload has expired, and the workers' clocks agree within seconds.
constexpr double kClockDoubtS = 60;

const char* name_of(spdlog::level::level_enum level) {
  return level <= spdlog::level::debug ? "detail" : level == spdlog::level::info ? "info" : "warning";
}

// It is shown in terminals.
std::string one_line(std::string message) {
  message.resize(std::min(message.size(), kMaxMessageLength));
  std::ranges::replace_if(
      message, [](unsigned char c) { return std::iscntrl(c); }, ' ');
  return message;
}

Json entry_of(double time_s, const std::string& worker, Epoch epoch, const char* level,
              const std::string& message) {
  return {{"time_s", time_s},
          {"worker", worker},
          {"epoch", epoch},
          {"level", level},
          {"message", one_line(message)}};
}

std::string utilisation_of(const pb::Job& job) {
  if (job.attempts().empty()) return "";
  const pb::Attempt& last = *job.attempts().rbegin();
  return fmt::format(", from {:.1f} MB of {} factors and {} passes over A", double(last.factor_bytes()) / 1e6,
                     farsolve::name_of(last.method()), last.passes());
}

std::string ending_of(const pb::Job& job) {
  if (job.state() == pb::SOLVED) {
    return fmt::format("Solved, with a backward error of {:.2g}, and {:.2g} componentwise{}{}{}",
                       job.accuracy().backward_error(), job.accuracy().componentwise_error(),
                       utilisation_of(job), job.accuracy().warning().empty() ? "" : ". ",
                       job.accuracy().warning());
  }
  return fmt::format("{}{}{}", job.state() == pb::FAILED ? "Failed" : "Cancelled",
                     job.reason().empty() ? "" : ": ", job.reason());
}

// What the job's record says, so that the story has a beginning and an end whichever workers are silent.
std::vector<Json> milestones_of(const pb::Job& job) {
  std::vector<Json> entries;
  const auto add = [&](double time_s, const char* level, const std::string& message) {
    if (time_s > 0) entries.push_back(entry_of(time_s, "", 0, level, message));
  };
  const pb::Timing& timing = job.timing();
  add(timing.created_at_s(), "info",
      fmt::format("The upload began: n = {}, with {} right-hand side{}", job.n(), job.rhs_count(),
                  job.rhs_count() == 1 ? "" : "s"));
  add(timing.acknowledged_at_s(), "info",
      fmt::format("Acknowledged, and stored at {}", fmt::join(job.stored_at_sites(), ", ")));
  add(timing.started_at_s(), "info", "Left the queue");
  if (control::has_ended(job.state()))
    add(timing.ended_at_s(), job.state() == pb::SOLVED ? "info" : "warning", ending_of(job));
  return entries;
}

// A file may have been damaged.
std::optional<Json> parse_entry(const std::string& line) try {
  const Json kept = Json::parse(line);
  Json entry =
      entry_of(kept.at("time_s"), one_line(kept.at("worker")), kept.at("epoch"), "", kept.at("message"));
  entry["level"] = one_line(kept.at("level"));
  return entry;
} catch (const Json::exception&) {
  return std::nullopt;
}

}  // namespace

JobLogs::JobLogs(Runtime& runtime, ClusterLog& log)
    : runtime_(runtime), log_(log), source_(log.add_source([this] { return std::exchange(pending_, {}); })) {
  runtime.on_job_log = [this](const JobLog& subject, int level, const std::string& message) {
    note(subject, spdlog::level::level_enum(level), message);
  };
}

JobLogs::~JobLogs() { runtime_.on_job_log = nullptr; }

void JobLogs::note(const JobLog& subject, spdlog::level::level_enum level, const std::string& message) {
  const std::string job(subject.job);
  std::string& lines =
      pending_[owner_of(job) + (level <= spdlog::level::debug ? ClusterLog::kDetails : ClusterLog::kJobs)];
  if (lines.size() >= kMostPendingBytes) return probe("node.job_log_overflowed");
  Json entry = entry_of(runtime_.cluster_time_s(), log_.worker(), subject.epoch, name_of(level), message);
  entry["job"] = job;
  lines += "\n" + entry.dump(-1, ' ', false, Json::error_handler_t::replace);
  log_.wake();
}

Json JobLogs::story_of(const pb::Job& job, bool with_details) {
  pb::ReadAudit query;
  query.set_user(owner_of(job.id()));
  query.set_job(job.id());
  query.set_with_details(with_details);
  query.set_since_s(job.timing().created_at_s() - kClockDoubtS);
  query.set_until_s(HUGE_VAL);
  query.set_limit(kMostEntries);
  const ClusterLog::Extract extract = log_.read(query);
  std::vector<Json> entries = milestones_of(job);
  offload(Lane::io, [&] {
    for (const std::string& line : extract.entries) {
      if (auto entry = parse_entry(line)) entries.push_back(std::move(*entry));
    }
    std::ranges::stable_sort(entries, {}, [](const Json& entry) { return entry["time_s"].get<double>(); });
  });
  return {{"entries", std::move(entries)},
          {"details", with_details},
          {"truncated", std::ssize(extract.entries) == kMostEntries},
          {"silent_workers", extract.silent_workers}};
}

}  // namespace farsolve::node
