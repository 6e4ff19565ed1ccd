// solve, submit, sweep, and for a matrix that several machines put together: rows, begin, upload and commit.

#include <optional>

#include "cli/group_commands.hpp"
#include "cli/here_hint.hpp"
#include "cli/job_inputs.hpp"
#include "cli/report.hpp"
#include "cli/rhs_shares.hpp"
#include "cli/session.hpp"
#include "cli/share.hpp"
#include "cli/solve_here.hpp"
#include "cli/submit_options.hpp"
#include "client/jobs.hpp"
#include "client/rows/generated_columns.hpp"
#include "client/sweep/sweep.hpp"
#include "client/upload/model_file.hpp"
#include "client/upload/piped_upload.hpp"
#include "codec/slabs/cut.hpp"
#include "core/api/parts.hpp"
#include "core/api/run.hpp"

namespace farsolve::cli {
namespace {

using client::name_one_file;
using client::RowSource;
using client::Wanted;
using Options = SubmitOptions;

// The system of `solve` and `submit`.
struct Input {
  explicit Input(const Options& options) {
    if (options.model) {
      if (options.files.size() > 1) misuse("a model is the matrix, so give only b.npy, or no file");
      model = std::make_unique<client::ModelFile>(*options.model, options.data);
      if (!options.files.empty()) b = client::open_array(options.files.back(), Wanted::rhs_apart).value();
      return;
    }
    const bool own_matrix = options.matrix_of.empty();
    if (options.example.empty() ? options.files.size() != (own_matrix ? 2 : 1) : options.files.size() > 1)
      misuse(
          "give A.npy and b.npy, or --matrix-of ID and b.npy, or --model PROGRAM, or --example NAME and --n "
          "N");
    const auto make = [name = options.example, n = options.n, seed = options.seed] {
      return examples::make_example(name, n, seed).value();
    };
    if (options.by_columns) {
      if (options.files.empty()) misuse("--by-columns needs b.npy");
      a = std::make_shared<client::GeneratedColumns>(make);
    } else if (!options.example.empty()) {
      const auto rows = std::make_shared<client::GeneratedRows>(make());
      a = rows, b = {rows, &rows->rhs()};
    } else if (own_matrix) {
      a = client::open_array(options.files.front(), Wanted::matrix).value();
    }
    const bool is_apart = options.files.size() != 2 || !name_one_file(options.files[0], options.files[1]);
    if (!options.files.empty())
      b = client::open_array(options.files.back(), is_apart ? Wanted::rhs_apart : Wanted::rhs).value();
  }

  std::shared_ptr<RowSource> a, b;
  std::unique_ptr<client::ModelFile> model;
};

void submit(Invocation& invocation, const Options& options) {
  const Input input(options);
  const auto cluster = connect(invocation);
  const Json job = acknowledge(*cluster, options, input.a.get(), input.b.get(), input.model.get());
  print_outcome(invocation, job, job_report(job));
}

void solve(Invocation& invocation, const Options& options) {
  const bool is_here = is_solved_here(invocation, options);
  const Input input(options);
  client::ArrayWriter output(options.output);  // now, to refuse a bad path before the upload
  finish_with(output.file());
  for (const std::string& file : {options.model.value_or(""), options.data}) {
    if (std::error_code missing; std::filesystem::equivalent(file, output.file().name(), missing))
      misuse(fmt::format("{} is part of the model; write x to a file of its own", options.output));
  }
  if (options.files.size() == 2 && name_one_file(options.files.front(), options.output))
    misuse(fmt::format("{} holds A; write x to a file of its own", options.output));
  if (!options.files.empty() && name_one_file(options.files.back(), options.output))
    misuse(fmt::format("{} holds b; write x to a file of its own", options.output));
  if (options.scales && name_one_file(*options.scales, options.output))
    misuse(fmt::format("{} holds the scales; write x to a file of its own", options.output));
  for (const auto& files : {options.patch.rows, options.patch.cols}) {
    if (std::ranges::any_of(files,
                            [&](const std::string& file) { return name_one_file(file, options.output); }))
      misuse(fmt::format("{} holds the patch; write x to a file of its own", options.output));
  }
  if (input.b) output.expect_x(input.b->rows(), input.b->cols());
  if (is_here) return solve_here(invocation, options, *input.a, *input.b, output);
  const auto cluster = connect(invocation);
  std::optional<HereHint> hint(std::in_place, *cluster, invocation, options, input.a.get());
  const Json queued = acknowledge(*cluster, options, input.a.get(), input.b.get(), input.model.get());
  hint.reset();
  // Once the job is acknowledged or has ended, no outage is a reason to give up.
  for (bool is_known = client::has_ended(queued);; is_known = false) {
    const Json job =
        is_known ? queued : follow(*cluster, queued.at("id"), options.output, queued.at("input_sha256"));
    if (job.at("state") == "solved" && job.value("scales", false) && !options.scales)
      check_is_no_input_of(*cluster, job, output.file().name(), Inputs::scales);
    const Status written = job.at("state") == "solved" ? write_result(*cluster, job, output) : Status();
    if (!written && written.error().code == Code::unavailable) continue;
    written.value();
    return report_ending(invocation, job);
  }
}

void sweep(Invocation& invocation, const Options& options) {
  if (options.output.empty()) misuse("give the folder for the results");
  const Input input(options);
  const auto scales = open_scales(options),
             parameters = client::open_array(options.parameters, Wanted::parameters).value();
  client::Sweep plan{submission_of(options), parameters.get(), options.output};
  plan.each.model = input.model.get(), plan.each.rhs = input.b.get(), plan.each.scales = scales.get();
  advise_on_interrupt(
      fmt::format("the jobs that were submitted carry on. The same command goes on with the sweep, and "
                  "`farsolve cancel --group {}` stops it",
                  options.group));
  const Json jobs = [&] {
    ProgressBar bar;
    client::SweepObserver observer{show_upload_on(bar), show_group_on(bar),
                                   [&](double parameter, const Json& job) {
                                     bar.say(fmt::format("parameter {:.10g} has no result: {}", parameter,
                                                         job.at("reason").get<std::string>()));
                                   }};
    observer.of_model.on_created = [](const Json&) {};
    return client::run_sweep(*connect(invocation), plan, observer);
  }();
  report_group(invocation, options.group, jobs, options.output);
}

void print_rows(Invocation& invocation, const Options& options) {
  const MatrixParts parts{options.n, parse_dtype(options.dtype).value()};
  const auto [first, end] = Share::parse(options.share)->rows(parts);
  print_outcome(invocation,
                {{"first_row", first}, {"end_row", end}, {"rows_per_part", parts.rows_per_part()}},
                fmt::format("A[{}:{}]\n", first, end));
}

// A file holds either the share's rows or all of them.
void choose_file_rows(const Options& options, client::RowUpload& upload) {
  const RowSource& file = *upload.rows;
  if (file.cols() != options.n)
    misuse(fmt::format("the file has {} columns, and n is {}", file.cols(), options.n));
  upload.first_row = options.first_row;
  if (options.share.empty()) return;
  const MatrixParts parts{options.n, file.dtype()};
  const client::RowRange rows = Share::parse(options.share)->rows(parts);
  if (file.rows() != options.n && file.rows() != rows.end - rows.first) {
    misuse(fmt::format("share {} is A[{}:{}], and the file has {} rows", options.share, rows.first, rows.end,
                       file.rows()));
  }
  if (file.rows() != options.n) upload.first_row = rows.first;
  upload.wanted = [rows, parts](Index part, const client::Endpoint&) {
    return parts.first_row(part) >= rows.first && parts.first_row(part) < rows.end;
  };
}

// A generator's share need not be consecutive, so it can follow the way that parts are dealt to workers.
void choose_generated_rows(const Invocation& invocation, const Options& options, client::RowUpload& upload) {
  if (!options.share.empty() && !options.output.empty() && !can_name_its_rows(options.output))
    misuse("with --share, --rhs-out must be a .npy file, since no other can say which rows it has");
  if (options.share == "home") {
    if (invocation.via.empty()) misuse("--share home needs --via, to name this machine's worker");
    upload.wanted = [via = invocation.via](Index, const client::Endpoint& home) { return home.name == via; };
    upload.by_homes = true;
  } else {
    // Only whole strips can be coded. Every sender of the run must deal alike, whatever its own coding.
    constexpr Index kFewestStripsOfEach = 8;
    const Share share = Share::parse(options.share).value();
    const MatrixParts parts{options.n, upload.rows->dtype()};
    const Index height = codec::rows_in_strip_of_parts(parts.n, parts.dtype);
    const bool by_strips = parts.n * parts.row_size() >= client::kLeastCoded &&
                           parts.n / height / kFewestStripsOfEach >= share.count;
    upload.wanted = [share, together = by_strips ? height / parts.rows_per_part() : 1](
                        Index part, const client::Endpoint&) {
      return part / together % share.count == share.index;
    };
  }
}

void report_upload(Invocation& invocation, const std::string& id, client::UploadCounts counts) {
  print_outcome(invocation, {{"id", id}, {"parts", counts.parts}, {"sent", counts.sent}},
                fmt::format("job {}: sent {} parts, and {} were there already\n", id, counts.sent,
                            counts.parts - counts.sent));
}

void upload_from_pipe(Invocation& invocation, const Options& options, const client::ArrayName& pipe) {
  if (!options.share.empty() || options.only_missing || options.stay)
    misuse("a pipe takes --first-row, and not --share, --only-missing or --stay");
  const auto counts = [&] {
    ProgressBar bar;
    const client::PipedUpload upload{*options.id,
                                     pipe,
                                     options.n,
                                     options.first_row,
                                     options.user,
                                     options.run.value_or(""),
                                     client::parse_coding(options.coding).value()};
    return client::upload_piped_rows(*connect(invocation), upload, show_upload_on(bar)).value();
  }();
  report_upload(invocation, *options.id, counts);
}

void begin(Invocation& invocation, const Options& options) {
  const std::string run = client::begin_run(*connect(invocation), *options.id).value();
  print_outcome(invocation, {{"id", *options.id}, {"run", run}}, run + "\n");
}

void upload(Invocation& invocation, const Options& options) {
  if (options.files.empty() == options.example.empty()) misuse("give either a file of rows or --example");
  advise_to_repeat(*options.id);
  client::RowUpload upload{.id = *options.id,
                           .only_missing = options.only_missing,
                           .user = options.user,
                           .run = options.run.value_or(""),
                           .origin = origin_of(options),
                           .coding = client::parse_coding(options.coding).value()};
  std::unique_ptr<RowSource> file;
  std::optional<client::GeneratedRows> generated;
  if (options.example.empty()) {
    const auto name = client::ArrayName::parse(options.files.front()).value();
    if (client::is_pipe(name.path)) return upload_from_pipe(invocation, options, name);
    file = client::open_array(options.files.front(), Wanted::matrix, options.n).value();
    upload.rows = file.get();
    choose_file_rows(options, upload);
  } else {
    upload.rows =
        &generated.emplace(examples::make_example(options.example, options.n, options.seed).value());
    choose_generated_rows(invocation, options, upload);
  }
  const auto write_rhs = [&] {
    if (!options.output.empty()) write_rhs_share(*generated, options.example, options.seed, options.output);
  };
  const auto counts = [&] {
    ProgressBar bar;
    // With `home`, --via only chooses the rows, and the sender outlives that worker.
    auto cluster = connect(invocation);
    Invocation anywhere = invocation;
    anywhere.via.clear();
    if (options.share == "home") cluster = connect(anywhere);
    if (options.stay) {
      upload.stay = [&] {
        write_rhs();
        bar.say("all rows are sent; staying until the job is acknowledged");
      };
    }
    return client::upload_rows(*cluster, upload, show_upload_on(bar)).value();
  }();
  if (!options.stay) write_rhs();
  report_upload(invocation, upload.id, counts);
}

std::unique_ptr<RowSource> generate_rhs(const Options& options, Index n) {
  const client::GeneratedRows a(examples::make_example(options.example, n, options.seed).value());
  client::scan_rows(a, {0, n}, [](Index, std::span<const double>) {});
  return std::make_unique<client::RowsInMemory>(a.rhs());
}

void commit(Invocation& invocation, const Options& options) {
  if (options.files.empty() == options.example.empty()) misuse("give either b.npy or --example");
  const auto cluster = connect(invocation);
  const auto b = options.example.empty()
                     ? join_rhs_shares(options.files)
                     : generate_rhs(options, client::status(*cluster, *options.id)->at("n"));
  const Json job = acknowledge(*cluster, options, nullptr, b.get());
  print_outcome(invocation, job, job_report(job));
}

void add_sweep_options(CLI::App& command, Options& options) {
  command.add_option("file", options.files, "b, unless the model computes it")->expected(0, 1);
  add_model_options(command, options)->required();
  command
      .add_option("--parameters", options.parameters,
                  "A file of numbers, such as frequencies: one for each job")
      ->required();
  command
      .add_option("-o,--output", options.output,
                  "The folder for x-0000.npy and so on, in the parameters' order")
      ->required();
  add_solver_options(command, options);
  command.get_option("--group")->required();
}

void add_input_options(CLI::App& command, Options& options) {
  command.add_option(
      "files", options.files,
      "A and b, or only b with --matrix-of: .npy, .mtx, HDF5 or MATLAB v7.3 (FILE:DATASET), or "
      "raw (FILE:dtype=float64,order=F)");
  command.add_option("--id", options.id, "The job's id; repeating a command with it is always safe");
  CLI::Option* lender =
      command.add_option("--matrix-of", options.matrix_of, "Use the stored matrix of this job");
  add_patch_options(command, options.patch, lender);
  CLI::Option* example =
      add_example_options(command, options, "Generate this example as it is sent: A, and b if none is given");
  CLI::Option* order =
      command.add_option("--n", options.n, "The example's order")->check(CLI::Range(Index(1), kMaxOrder));
  order->needs(example->needs(order)->excludes(lender));
  command
      .add_flag("--by-columns", options.by_columns,
                "For benchmarks: the example's rows are A's columns. It is slow unless A is coded")
      ->needs(example);
  CLI::Option* model = add_model_options(command, options)->excludes(lender, example);
  command.add_option("--parameter", options.parameter, "The number that the model gets; by default 0")
      ->check(CLI::Number)
      ->needs(model);
  add_coding_option(command, options);
  add_solver_options(command, options);
}

void add_upload_options(CLI::App& command, Options& options) {
  command.add_option("file", options.files, "A file of any consecutive rows, or a pipe; - is standard input")
      ->expected(0, 1);
  command.add_option("--id", options.id, "The job's id, the same on every machine")->required();
  add_run_option(command, options);
  command.add_option("--n", options.n, "The order of the matrix")
      ->required()
      ->check(CLI::Range(Index(1), kMaxOrder));
  CLI::Option* example = add_example_options(command, options, "Generate the rows of this example");
  CLI::Option* share = command.add_option("--share", options.share,
                                          "I/N: this is machine I of N, from 0. With --example also `home`: "
                                          "the rows that the --via worker will hold");
  command.add_option("--first-row", options.first_row, "The row of A at which the file begins")
      ->check(CLI::Range(Index(0), kMaxOrder))
      ->excludes(share, example);
  add_user_option(command, options);
  add_coding_option(command, options);
  // Gains: even a share of under 1/32 that has not been begun sends only the gaps. Off, since each such
  // sender then asks every worker (journal/1645). Turn it on to fill gaps with other shares than before.
  command.add_flag("--only-missing", options.only_missing,
                   "Ask which parts are stored, however small the share");
  // Gains: the solve starts before the parity is made, which gave x after 83.8 s instead of 97.0 at n =
  // 64,000 on 64 machines (journal/0501). Off, since the command then ends only after somebody else's commit,
  // so a script that uploads and then commits would wait for ever. Turn it on for a large matrix, at all its
  // senders or none, if they can run beside the commit (journal/0513).
  command.add_flag("--stay", options.stay,
                   "Stay until the job is acknowledged, to send again what is lost. If all senders do, a "
                   "large job starts sooner");
  command.add_option("--rhs-out", options.output, "Write these rows' entries of b, and zeros elsewhere")
      ->needs(example);
}

}  // namespace

void add_submit_commands(CLI::App& app, Invocation& invocation) {
  const auto options = std::make_shared<Options>();
  const auto add = [&](const char* name, const char* help,
                       void (*run)(Invocation&, const Options&)) -> CLI::App& {
    return *app.add_subcommand(name, help)->callback([=, &invocation] { run(invocation, *options); });
  };

  CLI::App& solving = add("solve", "Submit a system, wait for it and write x", solve);
  add_input_options(solving, *options);
  solving.add_flag("--here", options->here,
                   "Solve in this process, with no cluster and no job, and save nothing but x. That is the "
                   "default if FARSOLVE_CONFIG is not set");
  solving.add_option("--matrix-rounding", options->matrix_rounding)->group("")->needs("--here");
  solving.add_option("--rhs-rounding", options->rhs_rounding)->group("")->needs("--here");
  solving
      .add_option(
          "-o,--output", options->output,
          "Where to write x; the ending .csv, .txt, .h5, .mat, .mtx or .bin chooses another format than .npy")
      ->required();

  add_input_options(add("submit", "Upload a system and return once it is acknowledged", submit), *options);

  add_sweep_options(
      add("sweep", "Solve a model at many parameters; repeat it to go on after an interruption", sweep),
      *options);

  CLI::App& rows = add("rows", "Print which rows are one machine's share of an upload", print_rows);
  rows.add_option("--n", options->n, "The order of the matrix")
      ->required()
      ->check(CLI::Range(Index(1), kMaxOrder));
  rows.add_option("--share", options->share, "I/N: machine I of N, from 0")->required();
  rows.add_option("--dtype", options->dtype, "The matrix's: float64 or complex128");

  add("begin", "Print a new run, for the uploads of one matrix and their commit", begin)
      .add_option("id", options->id, "The job")
      ->required();

  add_upload_options(add("upload", "Upload this machine's rows of a matrix; commit follows", upload),
                     *options);

  CLI::App& committing = add("commit", "Add b to the rows that were uploaded, and queue the job", commit);
  committing.add_option("id", options->id, "The job")->required();
  committing.add_option("files", options->files,
                        "b.npy, or several files that each have some of its entries, and zeros elsewhere");
  add_example_options(committing, *options,
                      "Generate this example's b, which takes a pass over all its rows");
  add_run_option(committing, *options);
  add_solver_options(committing, *options);
}

}  // namespace farsolve::cli
