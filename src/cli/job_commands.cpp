// status, wait, result, logs, timeline, cancel and delete.

#include "cli/afterwards.hpp"
#include "cli/group_commands.hpp"
#include "cli/job_inputs.hpp"
#include "cli/report.hpp"
#include "cli/session.hpp"
#include "client/formats/signatures.hpp"
#include "client/jobs.hpp"
#include "core/api/run.hpp"

namespace farsolve::cli {
namespace {

struct Options {
  std::string id;
  std::string output;
  std::optional<std::string> group;
  std::optional<std::string> run;
  std::optional<std::string> then;
  bool details = false;
  Index workers = 32;
};

void status(Invocation& invocation, const Options& options) {
  const Json job = client::status(*connect(invocation), options.id).value();
  print_outcome(invocation, job, job_report(job));
}

void result(Invocation& invocation, const Options& options) {
  if (options.group) return write_results_of_group(invocation, *options.group, options.output);
  client::ArrayWriter output(options.output);
  finish_with(output.file());
  advise_on_interrupt("it is safe to repeat the command");
  const auto cluster = connect(invocation);
  const Json job = client::status(*cluster, options.id).value();
  remember_job(job);
  if (!client::has_ended(job)) {
    throw Failure(error(Code::unavailable, "job {0} is {1}, and has no result yet; try `farsolve wait {0}`",
                        options.id, job.at("state").get<std::string>()));
  }
  if (job.at("state") == "solved") {
    check_is_no_input_of(*cluster, job, output.file().name(), Inputs::scales_and_b);
    write_result(*cluster, job, output).value();
  }
  report_ending(invocation, job);
}

void logs(Invocation& invocation, const Options& options) {
  const std::string target =
      client::job_path(options.id) + "/logs" + (options.details ? "?details=true" : "");
  const Json story = connect(invocation)->call({"GET", target}).value();
  print_outcome(invocation, story, job_log_report(story));
}

void timeline(Invocation& invocation, const Options& options) {
  client::OutputFile output(options.output, [](const client::InputFile& present) {
    client::check_holds_one_thing(present);
    if (present.size() > 0 && !client::start_of(present).starts_with('{'))
      refuse(present, "would be replaced, and it is no earlier timeline; write to a file of its own");
  });
  finish_with(output);
  const std::string path =
      fmt::format("{}/timeline?workers={}", client::job_path(options.id), options.workers);
  output.write(0, connect(invocation)->call({"GET", path})->dump());
  output.publish();
  print_outcome(invocation, {{"id", options.id}}, fmt::format("open {} in Perfetto\n", options.output));
}

void end_run(Invocation& invocation, const std::string& id, const std::string& run) {
  check_run_name(run).value();
  if (!is_issued_run(run))
    throw Failure({Code::invalid, "--run takes a run that `farsolve begin` has issued"});
  connect(invocation)->call({"POST", client::job_path(id) + "/abort?run=" + run}).value();
  print_outcome(invocation, {{"id", id}, {"run", run}, {"ended", true}},
                fmt::format("job {}: the rows of {} are dropped\n", id, run));
}

void cancel(Invocation& invocation, const Options& options) {
  if (options.run) return end_run(invocation, options.id, *options.run);
  if (options.group) return cancel_group(invocation, *options.group);
  const Json job = client::cancel(*connect(invocation), options.id).value();
  print_outcome(invocation, job, job_report(job));
}

void erase(Invocation& invocation, const Options& options) {
  if (options.group) return erase_group(invocation, *options.group);
  client::erase(*connect(invocation), options.id).value();
  print_outcome(invocation, {{"id", options.id}, {"deleted", true}},
                fmt::format("job {}: deleted\n", options.id));
}

void wait(Invocation& invocation, const Options& options) {
  if (options.then && options.then->find_first_not_of(" \t\n") == std::string::npos)
    throw Failure({Code::invalid, "--then takes a command for the shell"});
  if (options.group) {
    const Json jobs = wait_for_group(invocation, *options.group);
    if (options.then) run_after_group(invocation, *options.then, *options.group, jobs);
    return;
  }
  const Json job = follow(*connect(invocation), options.id);
  report_ending(invocation, job);
  if (options.then) run_after_job(invocation, *options.then, job);
}

CLI::App* or_of_a_group(CLI::App* command, Options& options) {
  CLI::Option* id = command->get_option("id")->required(false);
  command->add_option("--group", options.group, "In place of a job, all those of this group")->excludes(id);
  return command;
}

}  // namespace

void add_job_commands(CLI::App& app, Invocation& invocation) {
  const auto options = std::make_shared<Options>();
  const auto add = [&](const char* name, const char* help, void (*run)(Invocation&, const Options&)) {
    CLI::App* command = app.add_subcommand(name, help);
    command->add_option("id", options->id, "The job")->required();
    return command->callback([=, &invocation] {
      if (command->count("id") == 0 && !options->group) throw CLI::RequiredError("id or --group");
      run(invocation, *options);
    });
  };
  add("status", "Show a job", status);
  or_of_a_group(add("wait", "Wait until a job has ended", wait), *options)
      ->add_option("--then", options->then,
                   "Then run this in the shell, however the job has ended; $FARSOLVE_JOB_STATE says how");
  add("logs", "Tell a job's story, from all workers", logs)
      ->add_flag("--details", options->details, "Show every worker's part even in a job of more than 32");
  or_of_a_group(add("result", "Write a solved job's x", result), *options)
      ->add_option("-o,--output", options->output,
                   "The file to write; for a group, the folder for each ID.npy")
      ->required();
  CLI::App* tracing = add("timeline", "Write what each worker did for a recent job", timeline);
  tracing->add_option("-o,--output", options->output, "The file to write")->required();
  tracing->add_option("--workers", options->workers, "Of a larger cluster, a sample of so many")
      ->check(CLI::Range(1, 1000))
      ->capture_default_str();
  or_of_a_group(add("cancel", "Stop a job", cancel), *options)
      ->add_option("--run", options->run, "Drop only this run's rows, and leave the job open")
      ->excludes("--group");
  or_of_a_group(add("delete", "Drop a job's data and result; its id stays taken", erase), *options);
}

}  // namespace farsolve::cli
