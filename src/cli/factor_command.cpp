// factor: the verdict on a matrix, which then stays for load cases.

#include "cli/submit_options.hpp"
#include "client/held/factor.hpp"
#include "client/jobs.hpp"
#include "client/rows/generated_rows.hpp"
#include "client/upload/model_file.hpp"

namespace farsolve::cli {
namespace {

std::unique_ptr<client::RowSource> open_matrix(const SubmitOptions& options) {
  if (!options.files.empty())
    return client::open_array(options.files.front(), client::Wanted::matrix).value();
  if (options.example.empty()) return nullptr;
  return std::make_unique<client::GeneratedRows>(
      examples::make_example(options.example, options.n, options.seed).value());
}

void factor(Invocation& invocation, SubmitOptions options) {
  if (options.files.size() + !options.example.empty() + options.model.has_value() + options.run.has_value() !=
      1)
    misuse(
        "give A.npy, or --model PROGRAM, or --example NAME and --n N, or the --run that has uploaded the "
        "rows");
  options.keep = client::keep_for_factors(options.keep, client::kKeepNamed);
  options.only_factors = true;
  const auto a = open_matrix(options);
  const auto model =
      options.model ? std::make_unique<client::ModelFile>(*options.model, options.data) : nullptr;
  const auto cluster = connect(invocation);
  Index n = a ? a->rows() : options.n;
  if (options.run && n == 0) n = client::status(*cluster, *options.id)->at("n");
  const client::RowsInMemory zeros = client::no_load(n);
  const auto submit = [&] {
    return acknowledge(*cluster, options, a.get(), model && n == 0 ? nullptr : &zeros, model.get());
  };
  const Json saved = submit();
  options.id = saved.at("id");
  Json job = follow(*cluster, saved.at("id"), "x.npy", saved.at("input_sha256"));
  const bool can_send = model || (a && a->access() != client::RowSource::Access::once);
  if (job.at("state") == "solved")
    job = client::pin_factored(*cluster, job, {options.keep},
                               can_send ? std::function<void()>(submit) : nullptr);
  report_ending(invocation, job);
}

}  // namespace

void add_factor_command(CLI::App& app, Invocation& invocation) {
  const auto options = std::make_shared<SubmitOptions>();
  CLI::App& command =
      *app.add_subcommand("factor", "Factor and judge a matrix, and keep it for `solve --matrix-of`")
           ->callback([=, &invocation] { factor(invocation, *options); });
  command.add_option("file", options->files, "A, in any format that solve takes")->expected(0, 1);
  CLI::Option* id =
      command.add_option("--id", options->id, "The job's id; repeating a command with it is always safe");
  CLI::Option* order =
      command.add_option("--n", options->n, "The order of an example, or of a model that computes no b")
          ->check(CLI::Range(Index(1), kMaxOrder));
  add_example_options(command, *options, "Generate this example as it is sent")->needs(order);
  CLI::Option* model = add_model_options(command, *options);
  command.add_option("--parameter", options->parameter, "The number that the model gets; by default 0")
      ->check(CLI::Number)
      ->needs(model);
  add_run_option(command, *options);
  command.get_option("--run")->needs(id);
  add_coding_option(command, *options);
  add_solver_options(command, *options);
  for (const char* of_a_load : {"--conjugate", "--transpose"})
    command.remove_option(command.get_option(of_a_load));
  command.get_option("--keep")->description(
      fmt::format("For how long A stays stored, against your quota; by default {}", client::kKeepNamed));
}

}  // namespace farsolve::cli
