#include <CLI/CLI.hpp>

#include "bench/numeric/commands.hpp"

int main(int argc, char** argv) {
  using namespace farsolve::bench;
  CLI::App app("Measures the numerical layer on one core.");
  app.require_subcommand(1)->fallthrough();
  Cases cases;
  app.add_option("--family", cases.families, "Example families")->delimiter(',');
  app.add_option("-n", cases.sizes, "Orders of the matrix")->delimiter(',');
  app.add_option("-d", cases.widths, "Panel widths")->delimiter(',');
  app.add_option("--groups", cases.groups, "Row groups, and so proposals, over four sites");
  app.add_option("--run", cases.run, "Neighbouring rows dealt to one group");
  app.add_option("--seed", cases.seed);
  app.add_flag("--fp32", cases.fp32, "Factor in FP32");
  app.add_subcommand("kernels", "Speed of the kernels, beside the library's own")->callback(time_kernels);
  app.add_subcommand("complex", "Speed of complex arithmetic, beside real")->callback(time_complex_kernels);
  app.add_subcommand("growth", "Growth and error of the unrefined factors")->callback([&] {
    measure_growth(cases);
  });
  app.add_subcommand("answers", "Verdicts, errors and the passes that they took")->callback([&] {
    measure_answers(cases);
  });
  CLI11_PARSE(app, argc, argv);
}
