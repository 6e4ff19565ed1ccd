// multiply: the product of a stored matrix and the user's vectors.

#include "cli/session.hpp"
#include "client/held/held_solve.hpp"
#include "client/jobs.hpp"

namespace farsolve::cli {
namespace {

struct Options {
  std::string matrix_of, file, output;
  bool transpose = false, conjugate = false;
};

void multiply(Invocation& invocation, const Options& options) {
  const auto x = client::open_array(options.file, client::Wanted::rhs).value();
  client::ArrayWriter output(options.output);
  finish_with(output.file());
  if (client::name_one_file(options.file, options.output))
    throw Failure(error(Code::invalid, "{} holds X; write Y to a file of its own", options.output));
  output.expect_x(x->rows(), x->cols());
  advise_on_interrupt("it is safe to repeat the command");
  const auto cluster = connect(invocation);
  Json job = client::status(*cluster, options.matrix_of).value();
  if (!client::has_ended(job)) job = follow(*cluster, options.matrix_of);
  if (job.at("state") != "solved") {
    throw Failure(error(Code::failed, "job {} is {}, and only a solved job's matrix can be multiplied",
                        options.matrix_of, job.at("state").get<std::string>()));
  }
  client::HeldMatrix matrix = client::HeldMatrix::of(job);
  const Trans trans = options.conjugate   ? Trans::conjugate
                      : options.transpose ? Trans::transpose
                                          : Trans::none;
  const client::HeldAnswer y = client::multiply_held(*cluster, matrix, *x, trans);
  output.set_shape(x->is_vector() ? std::vector{y.rows} : std::vector{y.rows, y.cols}, y.dtype);
  output.write(0, y.x.view());
  output.publish();
  print_outcome(invocation,
                {{"matrix_of", options.matrix_of},
                 {"n", y.rows},
                 {"rhs_count", y.cols},
                 {"dtype", name_of(y.dtype)},
                 {"result_sha256", to_hex(sha256(y.x.view()))}},
                fmt::format("wrote {}: {} x {} of {}\n", options.output, y.rows, y.cols, name_of(y.dtype)));
}

}  // namespace

void add_multiply_command(CLI::App& app, Invocation& invocation) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("multiply", "Write Y = A·X, with every exact entry of a stored A")
                           ->callback([=, &invocation] { multiply(invocation, *options); });
  command.add_option("file", options->file, "X, as n or n x k, in any format that b may have")->required();
  command.add_option("--matrix-of", options->matrix_of, "The job whose matrix is A")->required();
  command.add_option("-o,--output", options->output, "The file to write")->required();
  CLI::Option* transpose = command.add_flag("--transpose", options->transpose, "Multiply by A's transpose");
  command.add_flag("--conjugate", options->conjugate, "With --transpose, by its conjugate transpose")
      ->needs(transpose);
}

}  // namespace farsolve::cli
