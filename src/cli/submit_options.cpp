#include "cli/submit_options.hpp"

#include <sys/stat.h>

#include "client/jobs.hpp"
#include "core/api/keep.hpp"
#include "core/api/run.hpp"
#include "core/config.hpp"
#include "job/protocol/wire.hpp"
#include "numeric/low_rank/compression/sample.hpp"

namespace farsolve::cli {
namespace {

using client::RowSource;
using client::Wanted;

// What the service's own sample will find, known in time to choose the order of the upload. The middle rows
// are dear to read from a file that is stored by columns, so the first must fail too.
bool looks_dense(const RowSource& a) {
  using numeric::low_rank::kSampleRows;
  const Index n = a.rows();
  if (n != a.cols() || n < Settings().defer_parity_from_n) return false;
  return job::with_entry(a.dtype(), [&]<class E>(E) {
    std::vector<E> rows(kSampleRows * n);
    return std::ranges::none_of(std::array{Index(0), n / 2}, [&](Index first_row) {
      client::read_together(a, std::array{client::RowsTo{first_row, numeric::as_reals(std::span(rows))}});
      return numeric::low_rank::tolerance_for<E>({rows.data(), kSampleRows, n}).has_value();
    });
  });
}

}  // namespace

void misuse(const std::string& message) { throw Failure({Code::invalid, message}); }

std::unique_ptr<RowSource> open_scales(const SubmitOptions& options) {
  return options.scales ? client::open_array(*options.scales, Wanted::scales).value() : nullptr;
}

std::string origin_of(const SubmitOptions& options) {
  std::string facts = fmt::format("{} {} {} {} {}", options.example, options.n, options.seed,
                                  options.transpose, options.conjugate);
  if (options.by_columns) facts += " by columns";
  const std::vector<std::string> scales(options.scales.has_value(), options.scales.value_or(""));
  for (const auto& names : {options.files, options.patch.rows, options.patch.cols, scales}) {
    for (const std::string& name : names) {
      const auto array = client::ArrayName::parse(name);
      struct stat file;
      if (!array || ::stat(array->path.c_str(), &file) != 0 || !S_ISREG(file.st_mode))
        return client::unique_name();
      facts += fmt::format(" {} {} {} {}.{}", name, file.st_ino, file.st_size, file.st_ctim.tv_sec,
                           file.st_ctim.tv_nsec);
    }
  }
  return to_hex(sha256(facts));
}

client::Submission submission_of(const SubmitOptions& options) {
  return {.matrix_of = options.matrix_of,
          .run = options.run.value_or(""),
          .fp64_only = options.precision == "fp64",
          .panel_width = options.panel_width,
          .user = options.user,
          .id_is_generated = !options.id,
          .transpose = options.transpose,
          .conjugate = options.conjugate,
          .label = options.label,
          .keep = options.keep,
          .only_needs_result = !options.output.empty(),
          .method = options.method,
          .coding = client::parse_coding(options.coding).value(),
          .entry_error = options.entry_error,
          .group = options.group,
          .parameter = options.parameter};
}

Json acknowledge(client::Failover& cluster, const SubmitOptions& options, const RowSource* a,
                 const RowSource* b, const client::ModelFile* model) {
  const auto scales = open_scales(options);
  const PatchFiles patch_files(options.patch, b ? b->rows() : 0);
  ProgressBar bar;
  client::Submission submission = submission_of(options);
  const std::string& id = submission.id = options.id.value_or(client::generate_job_id());
  advise_to_repeat(id);
  if (!options.id) bar.say("job " + id);
  remember_job({{"id", id}});
  submission.matrix = a, submission.model = model, submission.rhs = b, submission.scales = scales.get();
  submission.rhs_comes_with_rows = a && options.files.empty();
  submission.looks_dense = a && options.method == "auto" && looks_dense(*a);
  submission.patch = patch_files.patch(), submission.only_factors = options.only_factors;
  submission.origin = origin_of(options);
  Json job = client::submit(cluster, submission, show_upload_on(bar)).value();
  remember_job(job);
  return job;
}

void add_user_option(CLI::App& command, SubmitOptions& options) {
  command.add_option("--user", options.user, "For admins: whose turn in the queue the job takes");
}

void add_run_option(CLI::App& command, SubmitOptions& options) {
  command
      .add_option("--run", options.run,
                  "What `farsolve begin` has printed for this attempt, the same for all its uploads and its "
                  "commit. Senders that --stay need none")
      ->check([](const std::string& name) {
        const Status valid = check_run_name(name);
        return valid ? "" : valid.error().message;
      });
}

void add_coding_option(CLI::App& command, SubmitOptions& options) {
  command
      .add_option("--coding", options.coding,
                  "auto sends a large A in fewer bytes, losing no bit, if it compresses; raw never does, and "
                  "coded does at any size")
      ->check(CLI::IsMember({"auto", "raw", "coded"}));
}

void add_solver_options(CLI::App& command, SubmitOptions& options) {
  command
      .add_option(
          "--method", options.method,
          "auto factors in compressed form if the matrix allows it; low-rank and dense forbid the other")
      ->check(CLI::IsMember({"auto", "low-rank", "dense"}));
  command
      .add_option("--precision", options.precision,
                  "auto may factor in low precision first; fp64 never does, and is always dense")
      ->check(CLI::IsMember({"auto", "fp64"}));
  command
      .add_option("--panel-width", options.panel_width,
                  "Columns per step, and the side of a low-rank tile: up to 1024, and at least n/1500 above "
                  "n = 4096 (low-rank: n/600); by default the service chooses")
      ->check(CLI::Range(Index(1), Index(1) << 40));
  command.add_option("--scales", options.scales,
                     "A file of n numbers: each unknown's typical size, if they are in very different units");
  command
      .add_option("--entry-error", options.entry_error,
                  "The relative error of A's and b's entries, such as 1e-6; by default what their type and "
                  "digits show")
      ->check(CLI::Number);
  CLI::Option* transpose = command.add_flag("--transpose", options.transpose, "Solve A^T x = b");
  command.add_flag("--conjugate", options.conjugate, "Solve A^H x = b, with the conjugate transpose")
      ->needs(transpose);
  command.add_option("--label", options.label, "Your own words for the job, shown wherever it is listed");
  command.add_option("--group", options.group,
                     "A name for several jobs, which wait, result, cancel, delete and list take too");
  command
      .add_option("--keep", options.keep,
                  "For how long A stays stored after the job's end, against your quota, as in 12h or 7d; "
                  "none frees it at once; by default it stays for a day, if there is room")
      ->check([](const std::string& text) {
        const auto time = parse_keep(text);
        return time ? "" : time.error().message;
      });
  add_user_option(command, options);
}

CLI::Option* add_example_options(CLI::App& command, SubmitOptions& options, const std::string& help) {
  CLI::Option* example = command.add_option("--example", options.example, help);
  command.add_option("--seed", options.seed, "The example's seed")->needs(example);
  return example;
}

CLI::Option* add_model_options(CLI::App& command, SubmitOptions& options) {
  CLI::Option* model = command.add_option(
      "--model", options.model, "In place of A, a static program that computes it, and b if none is given");
  command.add_option("--data", options.data, "The file that the model opens")->needs(model);
  return model;
}

}  // namespace farsolve::cli
