#pragma once

#include <spdlog/spdlog.h>

#include <string>
#include <string_view>

#include "core/units.hpp"

// A node's log. Most lines go straight to spdlog; those about a job go through a JobLog, and so also
// into the story that `farsolve logs` tells to whoever may read the job.
namespace farsolve {

// Logs with the job and, unless it is zero, the epoch as fields: JobLog{id, epoch}.warn("...").
struct JobLog {
  // For what each of a job's workers has to say. It is only in the story.
  template <class... Values>
  void detail(fmt::format_string<Values...> format, Values&&... values) const {
    write(spdlog::level::debug, fmt::format(format, std::forward<Values>(values)...));
  }
  template <class... Values>
  void info(fmt::format_string<Values...> format, Values&&... values) const {
    write(spdlog::level::info, fmt::format(format, std::forward<Values>(values)...));
  }
  template <class... Values>
  void warn(fmt::format_string<Values...> format, Values&&... values) const {
    write(spdlog::level::warn, fmt::format(format, std::forward<Values>(values)...));
  }
  void write(spdlog::level::level_enum level, const std::string& message) const;

  std::string_view job;
  Epoch epoch = 0;
};

// For formatters of text: "job dam, epoch 3: " while a JobLog writes on this thread, and otherwise empty.
std::string log_subject();

enum class LogFormat { text, json };

// Either way a record is one line, whatever bytes its message has.
std::unique_ptr<spdlog::formatter> log_formatter(LogFormat format, std::string node, std::string site);

// Logs to standard error: text on a terminal and JSON elsewhere, unless FARSOLVE_LOG is "text" or "json".
void start_node_log(const std::string& node, const std::string& site);

}  // namespace farsolve
