#include "cli/model_command.hpp"
#include "cli/report.hpp"
#include "cli/session.hpp"
#include "client/upload/uplink.hpp"

namespace farsolve::cli {
namespace {

struct Options {
  Index n = 0;
  Index rhs_count = 1;
  std::string dtype = "float64";
  std::string precision = "auto";
  std::string method = "auto";
  Index uploaders = 1;
  std::string model, data;
  double parameter = 0;
};

// A model is tried on this machine, whose cores are taken to be like the workers'.
std::string query_for_matrix(const Options& options) {
  if (options.model.empty())
    return fmt::format("n={}&rhs_count={}&dtype={}", options.n, options.rhs_count, options.dtype);
  const client::ModelFile file(options.model, options.data);
  const sandbox::Checkup found = check_model_here(file, options.parameter);
  const sandbox::Description& said = found.description;
  return fmt::format(
      "n={}&rhs_count={}&dtype={}&ns_per_entry={:f}&has_points={}&memory_bytes={}&model_bytes={}", said.n,
      std::max<Index>(options.rhs_count, said.rhs_count), name_of(said.dtype),
      found.ns_per_entry + found.ns_of_sandbox, said.has_points, found.memory,
      file.program().size() + file.data().size());
}

// The service knows how fast it stores, and only the client how fast it sends.
void allow_for_client(Json& estimate, client::Failover& cluster, Index uploaders) {
  const Bytes bytes = estimate.at("input_bytes");
  const double uplink =
      client::UplinkProbe(cluster, client::live_workers(cluster), Seconds(1), bytes).final_bytes_per_s();
  const double storing_s = estimate.at("seconds").at("upload");
  const double sending_s = double(bytes) / uplink / double(uploaders);
  estimate["upload"] = {{"uploaders", uploaders},
                        {"client_bytes_per_s", uplink},
                        {"sending_s", sending_s},
                        {"storing_s", storing_s}};
  Json& seconds = estimate["seconds"];
  seconds["upload"] = std::max(sending_s, storing_s);
  seconds["total"] =
      number_in(seconds, "upload") + number_in(seconds, "queued") + number_in(seconds, "solve");
}

std::string time_in(const Json& document, const char* key) {
  return format_duration(number_in(document, key));
}
std::string size_in(const Json& document, const char* key) { return format_bytes(number_in(document, key)); }

std::string upload_summary(const Json& upload) {
  if (number_in(upload, "sending_s") <= number_in(upload, "storing_s"))
    return time_in(upload, "storing_s") + ", as fast as the cluster stores";
  return fmt::format("{}, at this machine's {}/s; from enough machines, {}", time_in(upload, "sending_s"),
                     size_in(upload, "client_bytes_per_s"), time_in(upload, "storing_s"));
}

// Nothing but the matrix itself can tell how well it is coded.
std::string coded_summary(const Json& estimate) {
  if (!estimate.value("coded_share", Json()).is_number()) return "";
  const double share = number_in(estimate, "coded_share");
  return fmt::format("like those of earlier jobs here, {:.0f}% of that: {}, which take the line {}",
                     100 * share, format_bytes(share * number_in(estimate, "input_bytes")),
                     format_duration(share * number_in(estimate.at("upload"), "sending_s")));
}

std::string basis_summary(const Json& basis) {
  const Json& calibration = basis.at("rehearsal");
  return fmt::format("{}, and {} recent jobs",
                     calibration.is_null()
                         ? "assumed speeds, since the cluster could not be measured"
                         : "a measurement of the cluster " + time_in(calibration, "age_s") + " ago",
                     number_in(basis, "jobs"));
}

std::string estimate_report(const Json& estimate) {
  const Json &memory = estimate.at("memory"), &disk = estimate.at("disk"), &queue = estimate.at("queue");
  const Json &seconds = estimate.at("seconds"), &precisions = estimate.at("precisions");
  const auto by_method = [&](const char* key) {
    const Json& methods = estimate.at("methods");
    const std::string dense = time_in(methods.at("dense"), key), fp64 = time_in(precisions.at("fp64"), key);
    if (estimate.at("method") == "dense")
      return fmt::format("{} dense, {} with --precision fp64", dense, fp64);
    return fmt::format("{} if the matrix compresses, {} if not, {} with --precision fp64",
                       time_in(methods.at("low-rank"), key), dense, fp64);
  };
  const bool waits_for_disk = estimate.at("fits") && disk.at("bytes") > disk.at("free_bytes");
  return fmt::format("n = {}, {}, {} right-hand side{}: {} on {} workers\n", number_in(estimate, "n"),
                     estimate.at("dtype").get<std::string>(), number_in(estimate, "rhs_count"),
                     estimate.at("rhs_count") == 1 ? "" : "s", size_in(estimate, "input_bytes"),
                     number_in(estimate, "workers")) +
         line("fits", !estimate.at("fits") ? "NO: " + estimate.at("reason").get<std::string>()
                      : !estimate.value("fits_densely", true) ? "only if the matrix compresses"
                      : waits_for_disk ? "yes, once cached matrices or other jobs have made room on disk"
                                       : "yes") +
         line("memory", fmt::format("{} a worker; {} of {} in all", size_in(memory, "bytes_per_worker"),
                                    size_in(memory, "bytes"), size_in(memory, "total_bytes"))) +
         line("disk", fmt::format("{} a worker; {} in all, with {} free", size_in(disk, "bytes_per_worker"),
                                  size_in(disk, "bytes"), size_in(disk, "free_bytes"))) +
         line("upload", upload_summary(estimate.at("upload"))) +
         line("if it is coded", coded_summary(estimate)) +
         line("queue", fmt::format("{}, with {} jobs running and {} queued", time_in(seconds, "queued"),
                                   number_in(queue, "running"), number_in(queue, "queued"))) +
         line("solve", by_method("solve_s")) + line("first byte to answer", time_in(seconds, "total")) +
         line("new load cases", by_method("load_cases_s")) +
         line("based on", basis_summary(estimate.at("basis")));
}

void estimate(Invocation& invocation, const Options& options) {
  if (options.n == 0 && options.model.empty()) throw Failure({Code::invalid, "give the order n, or --model"});
  const auto cluster = connect(invocation);
  const std::string target = fmt::format("/v1/estimate?{}&precision={}&method={}", query_for_matrix(options),
                                         options.precision, options.method);
  Json estimate = cluster->call({"GET", target}).value();
  allow_for_client(estimate, *cluster, options.uploaders);
  print_outcome(invocation, estimate, estimate_report(estimate));
}

}  // namespace

void add_estimate_command(CLI::App& app, Invocation& invocation) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("estimate", "Say what a job would need here, and how long it would take");
  command.callback([options, &invocation] { estimate(invocation, *options); });
  const auto from_one = CLI::Range(Index(1), Index(1) << 40).description("POSITIVE");
  CLI::Option* const order = command.add_option("n", options->n, "The order of the matrix")->check(from_one);
  command.add_option("--rhs-count", options->rhs_count, "The number of right-hand sides")->check(from_one);
  CLI::Option* const dtype = command.add_option("--dtype", options->dtype, "Of the matrix")
                                 ->check(CLI::IsMember({"float64", "complex128"}));
  CLI::Option* const model =
      command.add_option("--model", options->model, "A program that computes the matrix")
          ->excludes(order, dtype);
  command.add_option("--data", options->data, "The file that it opens")->needs(model);
  command.add_option("--parameter", options->parameter, "The number that it gets")
      ->check(CLI::Number)
      ->needs(model);
  command.add_option("--precision", options->precision, "That of the memory and the total time")
      ->check(CLI::IsMember({"auto", "fp64"}));
  command
      .add_option("--method", options->method, "That of the total time; auto takes the matrix to compress")
      ->check(CLI::IsMember({"auto", "low-rank", "dense"}));
  command.add_option("--uploaders", options->uploaders, "How many machines like this one share the upload")
      ->check(from_one);
}

}  // namespace farsolve::cli
