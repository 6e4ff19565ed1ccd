#include "core/runtime/log.hpp"

#include <fmt/chrono.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <unistd.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "core/runtime/fiber.hpp"

namespace farsolve {
namespace {

// spdlog has no fields, but it formats a record within the call that logs it.
thread_local const JobLog* writer = nullptr;

std::string utc(spdlog::log_clock::time_point time) {
  const auto milliseconds = std::chrono::floor<std::chrono::milliseconds>(time.time_since_epoch()).count();
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(spdlog::log_clock::to_time_t(time)), milliseconds % 1000);
}

class NodeFormatter final : public spdlog::formatter {
 public:
  NodeFormatter(LogFormat format, std::string node, std::string site)
      : format_(format), node_(std::move(node)), site_(std::move(site)) {}

  void format(const spdlog::details::log_msg& record, spdlog::memory_buf_t& out) override {
    const std::string level = spdlog::level::to_string_view(record.level).data();
    const std::string message(record.payload.begin(), record.payload.end());
    const auto line = format_ == LogFormat::json ? &NodeFormatter::json_line : &NodeFormatter::text_line;
    fmt::format_to(std::back_inserter(out), "{}\n", (this->*line)(utc(record.time), level, message));
  }

  std::unique_ptr<formatter> clone() const override { return std::make_unique<NodeFormatter>(*this); }

 private:
  std::string json_line(const std::string& time, const std::string& level, const std::string& message) const {
    nlohmann::ordered_json line = {{"ts", time}, {"level", level}, {"node", node_}, {"site", site_}};
    if (writer) line["job"] = writer->job;
    if (writer && writer->epoch > 0) line["epoch"] = writer->epoch;
    line["msg"] = message;
    return line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  }

  std::string text_line(const std::string& time, const std::string& level, const std::string& message) const {
    std::string line = fmt::format("{} {} {}: {}{}", time, node_, level, log_subject(), message);
    // A message may quote a stranger, who must not start a line or command the terminal.
    std::ranges::replace_if(
        line, [](unsigned char c) { return std::iscntrl(c); }, ' ');
    return line;
  }

  LogFormat format_;
  std::string node_;
  std::string site_;
};

}  // namespace

void JobLog::write(spdlog::level::level_enum level, const std::string& message) const {
  writer = this;
  spdlog::log(level, "{}", message);
  writer = nullptr;
  if (in_fiber() && this_runtime().on_job_log) this_runtime().on_job_log(*this, level, message);
}

std::string log_subject() {
  if (!writer) return "";
  if (writer->epoch == 0) return fmt::format("job {}: ", writer->job);
  return fmt::format("job {}, epoch {}: ", writer->job, writer->epoch);
}

std::unique_ptr<spdlog::formatter> log_formatter(LogFormat format, std::string node, std::string site) {
  return std::make_unique<NodeFormatter>(format, std::move(node), std::move(site));
}

void start_node_log(const std::string& node, const std::string& site) {
  const char* const asked = std::getenv("FARSOLVE_LOG");
  const bool text = asked && *asked ? std::string_view(asked) == "text" : ::isatty(STDERR_FILENO);
  spdlog::set_default_logger(spdlog::stderr_logger_mt(node));
  spdlog::set_formatter(log_formatter(text ? LogFormat::text : LogFormat::json, node, site));
}

}  // namespace farsolve
