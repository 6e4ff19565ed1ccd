#include "cli/solve_here.hpp"

#include <unistd.h>

#include "cli/report.hpp"
#include "here/solve.hpp"
#include "node/api/documents/documents.hpp"

namespace farsolve::cli {

const char* option_for_cluster(const Invocation& invocation, const SubmitOptions& options) {
  const std::pair<bool, const char*> given[] = {
      {options.id.has_value(), "--id"},       {!options.keep.empty(), "--keep"},
      {!options.group.empty(), "--group"},    {!options.matrix_of.empty(), "--matrix-of"},
      {options.model.has_value(), "--model"}, {!options.user.empty(), "--user"},
      {!invocation.via.empty(), "--via"}};
  const auto found = std::ranges::find(given, true, &std::pair<bool, const char*>::first);
  return found == std::end(given) ? nullptr : found->second;
}

Json document_of(const here::Outcome& outcome, const here::Machine& machine) {
  const Json all = node::job_document({outcome.record});
  Json document;
  for (const char* key : {"state",
                          "reason",
                          "warning",
                          "label",
                          "n",
                          "rhs_count",
                          "rhs_is_vector",
                          "dtype",
                          "matrix_dtype",
                          "transpose",
                          "conjugate",
                          "scales",
                          "entry_error",
                          "backward_error",
                          "componentwise_error",
                          "forward_error_estimate",
                          "digits_needed",
                          "condition_estimate",
                          "growth",
                          "max_multiplier",
                          "refinement_steps",
                          "result_sha256",
                          "attempts"})
    document[key] = all.at(key);
  for (const char* key : {"solve", "load", "factor", "refine"})
    document["seconds"][key] = all["seconds"].at(key);
  char host[HOST_NAME_MAX + 1] = {};
  ::gethostname(host, HOST_NAME_MAX);
  document["here"] = {{"host", host}, {"cores", machine.threads}, {"readings", outcome.readings}};
  return document;
}

bool is_solved_here(const Invocation& invocation, const SubmitOptions& options) {
  const char* const option = option_for_cluster(invocation, options);
  if (options.here && option)
    misuse(fmt::format("--here uses no cluster and makes no job, so it takes no {}", option));
  const char* const config = std::getenv("FARSOLVE_CONFIG");
  return options.here || (!option && !(config && *config));
}

void solve_here(Invocation& invocation, const SubmitOptions& options, const client::RowSource& a,
                const client::RowSource& b, client::ArrayWriter& output) {
  const auto scales = open_scales(options);
  client::Submission submission = submission_of(options);
  submission.matrix = &a, submission.rhs = &b, submission.scales = scales.get();
  submission.rhs_comes_with_rows = options.files.empty();
  advise_on_interrupt("nothing was saved, so the same command starts again");
  const here::Machine machine = here::Machine::at_hand();
  here::Outcome outcome = [&] {
    ProgressBar bar;
    if (!options.here)
      bar.say(
          "FARSOLVE_CONFIG names no cluster, so this machine solves the system, and nothing is saved but x");
    return here::solve(
        submission, {options.matrix_rounding, options.rhs_rounding}, machine,
        [&](const std::string& activity, double fraction) { bar.show("solving", fraction, 0, activity); });
  }();
  if (outcome.x) {
    const std::string_view x = client::bytes_of(outcome.x->numbers());
    outcome.record.set_result_sha256(sha256(x));
    output.set_shape(b.is_vector() ? std::vector{b.rows()} : std::vector{b.rows(), b.cols()},
                     outcome.x->dtype());
    output.write(0, x);
    output.publish();
  }
  const Json document = document_of(outcome, machine);
  print_outcome(invocation, document, here_report(document));
  if (outcome.x) return;
  invocation.exit_code = int(Code::failed);
  remark(fmt::format("farsolve: the solve failed: {}\n", outcome.record.reason()));
}

}  // namespace farsolve::cli
