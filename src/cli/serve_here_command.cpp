// serve-here: the process behind Python's lu_factor(here=True), which keeps the factors until its input ends.
//
// It answers the factorisation, and then each line on standard input. That has "N", "T" or "C", the rounding
// of what b was copied from, and in hexadecimal the name of b's file.
// An answer is a line of JSON, as from `solve --here`, and then x if it is a solved request's.

#include <iostream>
#include <sstream>

#include "cli/solve_here.hpp"
#include "client/held/factor.hpp"
#include "client/upload/uploader.hpp"
#include "core/digest.hpp"

namespace farsolve::cli {
namespace {

// Returns whether it was solved.
bool answer(const here::Machine& machine, bool with_x, const std::function<here::Outcome()>& solve) {
  auto outcome = capture(solve);
  const Json document =
      outcome ? document_of(outcome.value(), machine)
              : Json{{"error", outcome.error().message}, {"exit", exit_code_of(outcome.error().code)}};
  const bool is_solved = outcome && outcome->x;
  std::cout << client::encode(document) << '\n';
  if (is_solved && with_x) std::cout << client::bytes_of(outcome.value().x->numbers());
  return std::cout.flush() && is_solved;
}

void serve(const SubmitOptions& options) {
  const here::Machine machine = here::Machine::at_hand();
  std::unique_ptr<client::RowSource> a, scales;
  std::optional<here::KeptFactors> factors;
  const auto factor = [&] {
    a = client::open_array(options.files[0], client::Wanted::matrix).value(), scales = open_scales(options);
    client::Submission submission = submission_of(options);
    submission.matrix = a.get(), submission.scales = scales.get();
    return factors.emplace(submission, options.matrix_rounding, machine)
        .solve(client::no_load(a->rows()), 0, Trans::none);
  };
  if (!answer(machine, false, factor)) return;
  for (std::string line; std::getline(std::cin, line);) {
    answer(machine, true, [&] {
      std::string trans, name;
      double rounding = 0;
      if (!(std::istringstream(line) >> trans >> rounding >> name))
        misuse("the Python package and the farsolve command are of different releases");
      const auto b = client::open_array(from_hex(name).value(), client::Wanted::rhs).value();
      return factors->solve(*b, rounding, parse_trans(trans).value());
    });
  }
}

}  // namespace

void add_serve_here_command(CLI::App& app) {
  const auto options = std::make_shared<SubmitOptions>();
  CLI::App& command =
      *app.add_subcommand("serve-here", "For Python's lu_factor(here=True)")->group("")->callback([=] {
        serve(*options);
      });
  command.add_option("files", options->files, "A")->expected(1)->required();
  command.add_option("--matrix-rounding", options->matrix_rounding);
  add_solver_options(command, *options);
}

}  // namespace farsolve::cli
