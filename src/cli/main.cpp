#include <csignal>
#include <cstdio>
#include <nlohmann/json.hpp>
#include <string_view>

#include "cli/commands.hpp"
#include "core/error.hpp"

namespace farsolve::cli {
namespace {

int exit_code_of(Code code) { return int(code <= Code::not_found ? code : Code::unavailable); }

int report(const Error& error, const Invocation& invocation) {
  const int exit_code = exit_code_of(error.code);
  fmt::print(stderr, "farsolve: {}\n", error.message);
  if (invocation.json) {
    const nlohmann::json document = {
        {"error", error.message}, {"reason", error.message}, {"exit", exit_code}};
    fmt::print("{}\n", document.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
  }
  return exit_code;
}

int run(int argc, char** argv) {
  Invocation invocation;
  CLI::App app("Solves very large dense systems Ax = b on workers in several sites.", "farsolve");
  app.require_subcommand(1);
  app.fallthrough();
  app.add_flag("--json", invocation.json, "Print one JSON document on standard output");
  app.add_option("--via", invocation.via, "Talk only to this worker");
  app.add_option("--timeout", invocation.timeout_s, "Give up with exit 3 after this many seconds")
      ->check(CLI::PositiveNumber);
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
    return report(error(Code::invalid, "{}; see --help", misuse.what()), invocation);
  } catch (const Failure& failure) {
    return report(failure.error, invocation);
  }
}

}  // namespace
}  // namespace farsolve::cli

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  return farsolve::cli::run(argc, argv);
}
