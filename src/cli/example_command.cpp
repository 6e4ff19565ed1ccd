// Writes a generated system, or checks an answer to one without the service.

#include "cli/console.hpp"
#include "cli/example_patch.hpp"
#include "cli/rhs_shares.hpp"
#include "cli/share.hpp"
#include "client/formats/array_files.hpp"
#include "client/rows/generated_rows.hpp"
#include "client/rows/residual.hpp"
#include "examples/bem/mesh_file.hpp"
#include "lab/descriptor.hpp"

namespace farsolve::cli {
namespace {

struct Options {
  std::string name;
  Index n = 0;
  std::filesystem::path folder;
  examples::Seed seed = kDefaultSeed;
  bool list = false;
  bool as_model = false;
  std::string share;
  std::string answer;
  std::string rhs;
  std::vector<Index> patch;
};

void list_families(const Invocation& invocation) {
  constexpr std::array kNatures = {"regular", "borderline", "singular"};
  Json families = Json::array();
  std::string text;
  for (const Dtype dtype : {pb::FLOAT64, pb::COMPLEX128}) {
    for (const examples::Family& family : examples::all_families(dtype)) {
      families.push_back({{"name", family.name},
                          {"description", family.description},
                          {"nature", kNatures.at(std::size_t(family.nature))},
                          {"dtype", name_of(dtype)},
                          {"min_n", family.min_n},
                          {"max_n", family.max_n}});
      text += fmt::format("{:<24}{}\n", family.name, family.description);
    }
  }
  print_outcome(invocation, families, text);
}

void make_folder(const Options& options, std::string_view files) {
  if (options.folder.empty()) throw Failure(error(Code::invalid, "give the folder to write {} in", files));
  std::error_code reported_when_writing;
  create_directories(options.folder, reported_when_writing);
}

void write_mesh(const Invocation& invocation, const Options& options) {
  const std::vector<double> mesh = examples::bem::mesh_file(options.name, options.n, options.seed).value();
  make_folder(options, "mesh.bin");
  client::OutputFile file(options.folder / "mesh.bin", client::check_holds_one_thing);
  // A mesh has no header that could tell an example's from the user's.
  if (std::filesystem::exists(file.name()) && lab::read_file(file.name()) != client::bytes_of(mesh))
    remark(fmt::format("the earlier mesh is now {}\n", client::set_aside(file.name())));
  file.write(0, client::bytes_of(mesh));
  file.publish();
  print_outcome(invocation,
                {{"name", options.name}, {"n", options.n}, {"seed", options.seed}, {"data", file.name()}},
                fmt::format("wrote {}\n", file.name()));
}

void write_system(const Invocation& invocation, const Options& options, const client::GeneratedRows& a,
                  client::RowRange rows) {
  make_folder(options, "A.npy and b.npy");
  const std::string matrix = options.folder / "A.npy", rhs = options.folder / "b.npy";
  check_is_an_example(matrix), check_is_an_example(rhs);
  client::write_array(a, rows, matrix, kExampleNote);
  options.share.empty() ? client::write_array(a.rhs(), {0, options.n}, rhs, kExampleNote)
                        : write_rhs_share(a, options.name, options.seed, rhs);
  print_outcome(invocation,
                {{"name", options.name},
                 {"n", options.n},
                 {"seed", options.seed},
                 {"A", matrix},
                 {"b", rhs},
                 {"first_row", rows.first},
                 {"end_row", rows.end}},
                fmt::format("wrote {} and {}\n", matrix, rhs));
}

std::unique_ptr<client::RowSource> open_columns(const std::string& file, Index n, std::optional<Index> cols) {
  auto array = client::open_array(file, client::Wanted::rhs).value();
  if (array->rows() == n && array->cols() == cols.value_or(array->cols())) return array;
  if (cols > 1) throw Failure(error(Code::invalid, "{} must be {} x {}, as b is", file, n, *cols));
  throw Failure(error(Code::invalid, "{} must be a vector of {}", file, n));
}

void check_answer(Invocation& invocation, const Options& options, const client::GeneratedRows& a,
                  client::RowRange rows) {
  const auto own_rhs = options.rhs.empty() ? nullptr : open_columns(options.rhs, options.n, std::nullopt);
  const auto x = open_columns(options.answer, options.n, own_rhs ? own_rhs->cols() : 1);
  const client::Residual residual = measure_residual(a, own_rhs ? *own_rhs : a.rhs(), *x, rows);
  // A share may hold none of the load, so only all rows together can be held to 1% of it.
  const bool whole = rows.end - rows.first == options.n;
  const bool stable = residual.backward_stable(), small = residual.relative_residual() <= 0.01;
  const bool passed = stable && (small || !whole);
  Json scaled = Json::array();
  for (const client::ScaledNorms& norms : residual.scaled) {
    scaled.push_back({{"residual_inf", double(norms.residual_inf)},
                      {"residual_2", double(std::sqrt(norms.residual_squares))},
                      {"rhs_inf", double(norms.rhs_inf)},
                      {"rhs_2", double(std::sqrt(norms.rhs_squares))}});
  }
  print_outcome(
      invocation,
      {{"first_row", rows.first},
       {"end_row", rows.end},
       {"residual_norm", residual.residual_norm},
       {"matrix_norm", residual.matrix_norm},
       {"x_norm", residual.x_norm},
       {"rhs_norm", residual.rhs_norm},
       {"backward_error", residual.backward_error},
       {"componentwise_error", residual.componentwise_error},
       {"relative_residual", residual.relative_residual()},
       {"scaled_norms", scaled},
       {"bound", residual.bound},
       {"passed", passed}},
      fmt::format("rows {} to {}: |b - Ax| = {:.3g}, |A| = {:.3g}, |x| = {:.3g}, |b| = {:.3g}\n"
                  "backward error {:.3g} (componentwise {:.3g}), {} the bound {:.3g}\n"
                  "with scaled rows, |b - Ax| is {:.3g} of |b|, {}\n",
                  rows.first, rows.end, residual.residual_norm, residual.matrix_norm, residual.x_norm,
                  residual.rhs_norm, residual.backward_error, residual.componentwise_error,
                  stable ? "within" : "NOT within", residual.bound, residual.relative_residual(),
                  !whole  ? "in this share alone"
                  : small ? "within 1%"
                          : "NOT within 1%"));
  if (!passed) invocation.exit_code = int(Code::failed);
}

void run_example(Invocation& invocation, const Options& options) {
  if (options.list) return list_families(invocation);
  if (options.name.empty()) throw Failure(error(Code::invalid, "give NAME N DIR, or --list for the names"));
  if (options.as_model) return write_mesh(invocation, options);
  const client::GeneratedRows a(examples::make_example(options.name, options.n, options.seed).value());
  if (!options.patch.empty()) {
    make_folder(options, "the patch");
    write_example_patch(a, options.patch[0], options.patch[1], options.folder);
    return print_outcome(invocation, {{"folder", options.folder}},
                         fmt::format("wrote a patch in {}\n", options.folder.string()));
  }
  const client::RowRange rows = Share::parse(options.share)->rows({options.n, a.dtype()});
  options.answer.empty() ? write_system(invocation, options, a, rows)
                         : check_answer(invocation, options, a, rows);
}

}  // namespace

void add_example_command(CLI::App& app, Invocation& invocation) {
  const auto options = std::make_shared<Options>();
  CLI::App* command = app.add_subcommand("example", "Write an example system, or check an answer to one");
  command->add_option("name", options->name, "The family");
  command->add_option("n", options->n, "The number of unknowns");
  command->add_option("dir", options->folder, "Where to write A.npy and b.npy");
  command->add_option("--seed", options->seed, "Picks one system of the family");
  command->add_flag("--list", options->list, "Name the families");
  command->add_option("--share", options->share, "I/N: only the rows of machine I of N; b is zero elsewhere");
  CLI::Option* check =
      command->add_option("--check", options->answer, "Generate the rows again and check this x");
  command->add_option("--rhs", options->rhs, "Check against this b, not the example's")->needs(check);
  command->add_flag("--model", options->as_model, "Write only mesh.bin, the data of the example models")
      ->excludes(check)
      ->excludes("--share");
  command
      ->add_option("--patch", options->patch,
                   "Write only I, R, J and C, of a patch that reverses the signs of so many rows and columns "
                   "in the middle")
      ->expected(2)
      ->allow_extra_args(false)
      ->option_text("ROWS COLS")
      ->excludes(check)
      ->excludes("--share")
      ->excludes("--model");
  command->callback([options, &invocation] { run_example(invocation, *options); });
}

}  // namespace farsolve::cli
