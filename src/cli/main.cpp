#include <csignal>
#include <filesystem>
#include <span>
#include <sstream>
#include <string_view>

#include "cli/console.hpp"
#include "cli/solve_here.hpp"
#include "node/process.hpp"

namespace farsolve::cli {
namespace {

constexpr const char* kFooter = R"(Exit codes:
  0  done
  1  the job failed or was cancelled
  2  bad usage or bad input
  3  unavailable, not finished or timed out: safe to repeat with the same id
  4  the id is taken by different data
  5  no such job, or not allowed

FARSOLVE_CONFIG names the client.toml of your cluster. `farsolve local up DIR` starts one to try.)";

// Lists the commands that are added under a heading of the help.
void add_under(const char* heading, CLI::App& app, Invocation& invocation,
               std::initializer_list<void (*)(CLI::App&, Invocation&)> adders) {
  const std::size_t before = app.get_subcommands({}).size();
  for (const auto add : adders) add(app, invocation);
  const std::vector<CLI::App*> commands = app.get_subcommands({});
  for (CLI::App* command : std::span(commands).subspan(before)) command->group(heading);
}

// CLI11 calls a mistyped command a missing one, and does not say whose help would tell more.
Error explained(const CLI::ParseError& misuse, const CLI::App& app) {
  const CLI::App* command = &app;
  std::string name = app.get_name();
  while (!command->get_subcommands().empty()) {
    command = command->get_subcommands().front();
    name += " " + command->get_name();
  }
  const std::vector<std::string> unknown = app.remaining(true);
  if (command->get_require_subcommand_min() > 0 && !unknown.empty() && !unknown.front().starts_with('-'))
    return error(Code::invalid, "there is no command '{}'; see `{} --help`", unknown.front(), name);
  return error(Code::invalid, "{}; see `{} --help`", misuse.what(), name);
}

// CLI11 takes a leading zero for the mark of an octal number.
void read_integers_as_decimal(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (!option->get_type_name().starts_with("INT") && !option->get_type_name().starts_with("UINT")) continue;
    option->transform([](std::string text) {
      const std::size_t first = text.find_first_not_of(" +-");
      if (first == text.npos) return text;
      return text.erase(first, std::min(text.find_first_not_of('0', first), text.size() - 1) - first);
    });
  }
  for (CLI::App* inner : command.get_subcommands({})) read_integers_as_decimal(*inner);
}

int run(int argc, char** argv) {
  Invocation invocation;
  CLI::App app("Solves very large dense systems Ax = b on workers in several sites.", "farsolve");
  app.require_subcommand(1);
  app.fallthrough();
  app.set_version_flag("--version", "farsolve " + node::release(), "Print the version");
  app.add_flag("--json", invocation.json, "Print one JSON document on standard output");
  app.add_option("--via", invocation.via, "Talk only to this worker");
  app.add_option("--timeout", invocation.timeout_s, "Give up with exit 3 after this many seconds")
      ->check([](const std::string& text) {
        return std::strtod(text.c_str(), nullptr) > 0 ? "" : "give a number of seconds above 0";
      });
  app.parse_complete_callback([&] {
    prepare_for_interrupt(invocation);
    // A local cluster that is late keeps its own time, so as to be taken down in good order.
    if (!app.got_subcommand("local")) enforce_timeout(invocation);
  });

  add_under(
      "Commands for jobs", app, invocation,
      {add_submit_commands, add_factor_command, add_multiply_command, add_job_commands, add_list_command,
       add_model_command, add_estimate_command, add_example_command, add_dashboard_command});
  add_under("Commands for users", app, invocation, {add_user_commands});
  add_under("Commands for clusters", app, invocation,
            {add_cluster_commands, add_doctor_command, add_upgrade_command, add_backup_commands,
             add_init_command, add_local_command});
  add_serve_here_command(app);
  read_integers_as_decimal(app);
  app.footer(kFooter);  // last, or every command would inherit it

  try {
    app.parse(argc, argv);
    return invocation.exit_code;
  } catch (const CLI::Success& help) {
    std::ostringstream text;
    const int exit_code = app.exit(help, text);
    print_outcome({}, {}, text.str());
    return exit_code;
  } catch (const CLI::ParseError& misuse) {
    // Parsing may have stopped before it reached the flag.
    invocation.json = std::find(argv, argv + argc, std::string_view("--json")) != argv + argc;
    return print_error(invocation, explained(misuse, app));
  } catch (const Failure& failure) {
    return print_error(invocation, failure.error);
  } catch (const std::filesystem::filesystem_error& problem) {
    return print_error(invocation, {Code::invalid, problem.what()});
  } catch (const Json::exception& problem) {
    return print_error(invocation, error(Code::unavailable, "an unexpected reply: {}", problem.what()));
  } catch (const std::exception& problem) {  // out of memory or of threads, say
    return print_error(invocation,
                       error(Code::unavailable, "the command could not be completed: {}", problem.what()));
  }
}

}  // namespace
}  // namespace farsolve::cli

int main(int argc, char** argv) {
  farsolve::cli::occupy_standard_streams();
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  return farsolve::cli::final_exit_code(farsolve::cli::run(argc, argv));
}
