#include <CLI/CLI.hpp>

#include "bench/numeric/commands.hpp"
#include "numeric/low_rank/fine/sketch.hpp"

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
  app.add_flag("--coded", cases.coded, "Order the unknowns knowing the strips of a coded upload");
  app.add_subcommand("kernels", "Speed of the kernels, beside the library's own")->callback(time_kernels);
  app.add_subcommand("complex", "Speed of complex arithmetic, beside real")->callback(time_complex_kernels);
  app.add_subcommand("growth", "Growth and error of the unrefined factors")->callback([&] {
    measure_growth(cases);
  });
  app.add_subcommand("answers", "Verdicts, errors and the passes that they took")->callback([&] {
    measure_answers(cases);
  });
  CLI::App* low_rank = app.add_subcommand("low-rank", "Bytes, seconds and passes of the low-rank LU");
  low_rank->add_option("--tolerance", cases.tolerances, "Of each tile")->delimiter(',');
  low_rank->add_option("--bits", cases.bits, "Of each packed number: 16 or 32");
  low_rank->add_option("--samples", cases.samples, "In each row of a sketch; 0 gathers whole rows")
      ->check([](const std::string& text) {
        return farsolve::numeric::low_rank::is_sketch_width(std::atol(text.c_str()))
                   ? ""
                   : "a sketch has 12 to 1024 samples, in fours";
      });
  low_rank->add_option("--fine", cases.fine_tolerances, "The fine copy's tolerance; 0 keeps none")
      ->delimiter(',');
  low_rank->add_option("--least-norm", cases.least_norms, "That a tile is taken to have")->delimiter(',');
  low_rank->add_option("--threads", cases.threads);
  low_rank->add_flag("--unstored", cases.unstored, "Make the rows afresh for each pass")
      ->excludes(
          low_rank->add_flag("--shuffled", cases.shuffled, "Permute the rows and the columns at random"));
  low_rank->callback([&] { measure_low_rank(cases); });
  low_rank->add_option("--levels", cases.levels, "Of skeleton rounds");
  CLI::App* rounds = app.add_subcommand("rounds", "Root, bytes, chain and iterations of skeleton rounds");
  CLI::App* root = app.add_subcommand("root", "The time that a ring of holders takes for their root");
  for (CLI::App* command : {rounds, root}) {
    command->add_option("variants", cases.variants, "Each like levels=1,tolerance=3e-4");
    command->add_option("--threads", cases.threads);
    command->add_option("--keep", cases.keep, "A folder that keeps the tiles for later runs");
  }
  root->add_option("--bands", cases.band_heights, "Blocks of rows in each")->delimiter(',');
  root->callback([&] { measure_roots(cases); });
  rounds->callback([&] { measure_rounds(cases); });
  CLI11_PARSE(app, argc, argv);
}
