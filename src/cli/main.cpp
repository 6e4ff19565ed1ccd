#include <csignal>
#include <filesystem>
#include <string_view>

#include "cli/commands.hpp"
#include "cli/console.hpp"

namespace farsolve::cli {
namespace {

int run(int argc, char** argv) {
  Invocation invocation;
  CLI::App app("Solves very large dense systems Ax = b on workers in several sites.", "farsolve");
  app.require_subcommand(1);
  app.fallthrough();
  app.add_flag("--json", invocation.json, "Print one JSON document on standard output");
  app.add_option("--via", invocation.via, "Talk only to this worker");
  app.add_option("--timeout", invocation.timeout_s, "Give up with exit 3 after this many seconds")
      ->check([](const std::string& text) {
        return std::strtod(text.c_str(), nullptr) > 0 ? "" : "give a number of seconds above 0";
      });
  app.parse_complete_callback([&] {
    // A local cluster that is late keeps its own time, so as to be taken down in good order.
    if (!app.got_subcommand("local")) enforce_timeout(invocation);
  });

  add_submit_commands(app, invocation);
  add_job_commands(app, invocation);
  add_estimate_command(app, invocation);
  add_example_command(app, invocation);
  add_cluster_commands(app, invocation);
  add_user_commands(app, invocation);
  add_doctor_command(app, invocation);
  add_dashboard_command(app, invocation);
  add_init_command(app, invocation);
  add_local_command(app, invocation);

  try {
    app.parse(argc, argv);
    return invocation.exit_code;
  } catch (const CLI::Success& help) {
    return app.exit(help);
  } catch (const CLI::ParseError& misuse) {
    // Parsing may have stopped before it reached the flag.
    invocation.json = std::find(argv, argv + argc, std::string_view("--json")) != argv + argc;
    return print_error(invocation, error(Code::invalid, "{}; see --help", misuse.what()));
  } catch (const Failure& failure) {
    return print_error(invocation, failure.error);
  } catch (const std::filesystem::filesystem_error& problem) {
    return print_error(invocation, {Code::invalid, problem.what()});
  } catch (const Json::exception& problem) {
    return print_error(invocation, error(Code::unavailable, "an unexpected reply: {}", problem.what()));
  }
}

}  // namespace
}  // namespace farsolve::cli

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  return farsolve::cli::run(argc, argv);
}
