// status, wait, result, logs, timeline, cancel, delete and list.

#include "cli/report.hpp"
#include "cli/session.hpp"
#include "client/jobs.hpp"

namespace farsolve::cli {
namespace {

constexpr Index kJobsPerPage = 1000;

struct Options {
  std::string id;
  std::string output;
  std::vector<std::string> states;
  bool details = false;
};

void status(Invocation& invocation, const Options& options) {
  const Json job = client::status(*connect(invocation), options.id).value();
  print_outcome(invocation, job, job_report(job));
}

void wait(Invocation& invocation, const Options& options) {
  report_ending(invocation, follow(*connect(invocation), options.id));
}

void result(Invocation& invocation, const Options& options) {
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
  if (job.at("state") == "solved") write_result(*cluster, job, output).value();
  report_ending(invocation, job);
}

void logs(Invocation& invocation, const Options& options) {
  const std::string target =
      client::job_path(options.id) + "/logs" + (options.details ? "?details=true" : "");
  const Json story = connect(invocation)->call({"GET", target}).value();
  print_outcome(invocation, story, job_log_report(story));
}

void timeline(Invocation& invocation, const Options& options) {
  client::OutputFile output(options.output, client::check_holds_one_thing);
  finish_with(output);
  output.write(0, connect(invocation)->call({"GET", client::job_path(options.id) + "/timeline"})->dump());
  output.publish();
  print_outcome(invocation, {{"id", options.id}}, fmt::format("open {} in Perfetto\n", options.output));
}

void cancel(Invocation& invocation, const Options& options) {
  const Json job = client::cancel(*connect(invocation), options.id).value();
  print_outcome(invocation, job, job_report(job));
}

void erase(Invocation& invocation, const Options& options) {
  client::erase(*connect(invocation), options.id).value();
  print_outcome(invocation, {{"id", options.id}, {"deleted", true}},
                fmt::format("job {}: deleted\n", options.id));
}

void list(Invocation& invocation, const Options& options) {
  const auto cluster = connect(invocation);
  Json reply, jobs = Json::array(), withheld = Json::array();
  for (std::string after;; after = reply.at("next")) {
    reply = cluster
                ->call({"GET", fmt::format("/v1/jobs?withhold=1&limit={}&after={}", kJobsPerPage,
                                           client::escape(after))})
                .value();
    for (const Json& job : reply.at("jobs")) {
      if (options.states.empty() ||
          std::ranges::count(options.states, job.at("state").get<std::string>()) > 0)
        jobs.push_back(job);
    }
    for (const Json& job : reply.value("withheld", Json::array())) withheld.push_back(job);
    if (!reply.value("next", Json()).is_string()) break;
  }
  std::ranges::stable_sort(jobs.get_ref<Json::array_t&>(), {},
                           [](const Json& job) { return job.value("created_at_s", 0.0); });
  const Json& queue = reply.at("queue");
  const std::string others = queue.is_null()
                                 ? ""
                                 : fmt::format("Of all users' jobs, {} are running and {} are queued.\n",
                                               number_in(queue, "running"), number_in(queue, "queued"));
  const std::string report = job_list_report(jobs) + others;
  for (const Json& job : withheld) {
    const std::string id = job.at("id"), reason = job.at("reason");
    remark(fmt::format("job {} is not shown: {}\n", id, reason));
    // Or a script would take it for deleted.
    if (options.states.empty()) jobs.push_back({{"id", id}, {"state", nullptr}, {"reason", reason}});
  }
  print_outcome(invocation, jobs, report);
}

}  // namespace

void add_job_commands(CLI::App& app, Invocation& invocation) {
  const auto options = std::make_shared<Options>();
  const auto add = [&](const char* name, const char* help, void (*run)(Invocation&, const Options&)) {
    CLI::App* command = app.add_subcommand(name, help);
    command->add_option("id", options->id, "The job")->required();
    return command->callback([=, &invocation] { run(invocation, *options); });
  };
  add("status", "Show a job", status);
  add("wait", "Wait until a job has ended", wait);
  add("logs", "Tell a job's story, from all workers", logs)
      ->add_flag("--details", options->details, "Show every worker's part even in a job of more than 32");
  for (CLI::App* command : {add("result", "Write a solved job's x", result),
                            add("timeline", "Write what each worker did for a recent job", timeline)}) {
    command->add_option("-o,--output", options->output, "The file to write")->required();
  }
  add("cancel", "Stop a job", cancel);
  add("delete", "Drop a job's data and result; its id stays taken", erase);
  app.add_subcommand("list", "Show your jobs and those shared with you; an admin sees all")
      ->callback([=, &invocation] { list(invocation, *options); })
      ->add_option("--state", options->states, "Only those in these states, such as queued,running")
      ->delimiter(',')
      ->check(CLI::IsMember({"uploading", "queued", "running", "paused", "solved", "failed", "cancelled"}));
}

}  // namespace farsolve::cli
