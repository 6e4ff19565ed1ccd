#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <cstdint>
#include <string>

#include "core/error.hpp"

namespace farsolve::cli {

// What every command shares. A command runs in its subcommand's callback, and fails by throwing a
// Failure, which main() reports and turns into the exit code.
struct Invocation {
  bool json = false;
  std::string via;
  double timeout_s = 0;  // 0 is no limit
  // For a command that has printed its own report and still did not succeed.
  int exit_code = 0;
};

inline constexpr std::uint64_t kDefaultSeed = 1;  // of examples

void add_submit_commands(CLI::App& app, Invocation& invocation);
void add_factor_command(CLI::App& app, Invocation& invocation);
void add_multiply_command(CLI::App& app, Invocation& invocation);
void add_job_commands(CLI::App& app, Invocation& invocation);
void add_list_command(CLI::App& app, Invocation& invocation);
void add_model_command(CLI::App& app, Invocation& invocation);
void add_example_command(CLI::App& app, Invocation& invocation);
void add_cluster_commands(CLI::App& app, Invocation& invocation);
void add_estimate_command(CLI::App& app, Invocation& invocation);
void add_user_commands(CLI::App& app, Invocation& invocation);
void add_doctor_command(CLI::App& app, Invocation& invocation);
void add_upgrade_command(CLI::App& app, Invocation& invocation);
void add_backup_commands(CLI::App& app, Invocation& invocation);
void add_dashboard_command(CLI::App& app, Invocation& invocation);
void add_init_command(CLI::App& app, Invocation& invocation);
void add_local_command(CLI::App& app, Invocation& invocation);

}  // namespace farsolve::cli
