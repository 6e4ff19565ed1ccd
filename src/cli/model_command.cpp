// model check: tries a model in the workers' sandbox, on the user's own machine.

#include "cli/model_command.hpp"

#include "cli/console.hpp"
#include "cli/report.hpp"

namespace farsolve::cli {
namespace {

struct Options {
  std::string program, data;
  double parameter = 0;
};

std::string warning_about(const sandbox::Checkup& found) {
  constexpr Index kMostUnknownsOfPoint = 16;
  if (!found.description.has_points)
    return "it gives no points, so a job must compute every entry several times more to compress it";
  if (found.description.n <= kMostUnknownsOfPoint * found.distinct_points) return "";
  return fmt::format(
      "its {} unknowns lie at only {} points; model->points is x, y, z for one unknown after another",
      found.description.n, found.distinct_points);
}

std::string report_of(const sandbox::Checkup& found, double pass_s) {
  const sandbox::Description& said = found.description;
  return line("system", fmt::format("{}n = {}", said.dtype == pb::COMPLEX128 ? "complex " : "", said.n)) +
         line("b", said.rhs_count == 0 ? "none; give it as a file"
                                       : fmt::format("computed, {} x {}", said.n, said.rhs_count)) +
         line("points", said.has_points ? fmt::format("{} distinct", found.distinct_points) : "none") +
         line("entries", fmt::format("{}{} are finite, and have the same bits every time",
                                     found.entries_compared == said.n * said.n ? "all " : "a sample of ",
                                     found.entries_compared)) +
         line("opens in", fmt::format("{:.2f} s, and uses {}", found.to_open.count(),
                                      format_bytes(double(found.memory)))) +
         line("an entry takes", fmt::format("{:.2f} ns, and the sandbox {:.2f} more", found.ns_per_entry,
                                            found.ns_of_sandbox)) +
         line("a pass over A takes", fmt::format("{} on one core, and {} on 256; a job makes two or more",
                                                 format_duration(pass_s), format_duration(pass_s / 256))) +
         line("its output", found.output) + line("WARNING", warning_about(found));
}

void check(Invocation& invocation, const Options& options) {
  const client::ModelFile file(options.program, options.data);
  const sandbox::Checkup found = check_model_here(file, options.parameter);
  const sandbox::Description& said = found.description;
  const double pass_s = 1e-9 * (found.ns_per_entry + found.ns_of_sandbox) * double(said.n * said.n);
  print_outcome(invocation,
                {{"n", said.n},
                 {"dtype", name_of(said.dtype)},
                 {"rhs_count", said.rhs_count},
                 {"has_points", said.has_points},
                 {"entries_compared", found.entries_compared},
                 {"open_s", found.to_open.count()},
                 {"memory_bytes", found.memory},
                 {"ns_per_entry", found.ns_per_entry},
                 {"sandbox_ns_per_entry", found.ns_of_sandbox},
                 {"pass_cpu_s", pass_s},
                 {"warning", warning_about(found)}},
                fmt::format("model {}: passed\n", options.program) + report_of(found, pass_s));
}

}  // namespace

sandbox::Checkup check_model_here(const client::ModelFile& file, double parameter) {
  const auto held = sandbox::ModelFiles::hold(file.program(), file.data()).value();
  const auto checked = sandbox::check_model(*held, parameter);
  if (!checked && checked.error().code == sandbox::kWrongProcessor)
    throw Failure({Code::failed, checked.error().message});
  return checked.value();
}

void add_model_command(CLI::App& app, Invocation& invocation) {
  const auto options = std::make_shared<Options>();
  CLI::App* command =
      app.add_subcommand("model", "Work with a program that computes a matrix")
          ->require_subcommand(1)
          ->add_subcommand("check", "Try a model on this machine, and time it; it needs no cluster");
  command->add_option("program", options->program, "A static program, linked with farsolve-model")
      ->required();
  command->add_option("--data", options->data, "The file that it opens");
  command->add_option("--parameter", options->parameter, "The number that it gets")->check(CLI::Number);
  command->callback([options, &invocation] { check(invocation, *options); });
}

}  // namespace farsolve::cli
