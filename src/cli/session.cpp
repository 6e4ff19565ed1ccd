#include "cli/session.hpp"

#include <sys/resource.h>

#include <thread>

#include "cli/report.hpp"
#include "client/jobs.hpp"

namespace farsolve::cli {
namespace {

// The bar starts again with each attempt, and why the last one ended may be a reason to cancel the job.
void tell_of_setbacks(ProgressBar& bar, const Json& job) {
  static std::size_t told = 0;  // a command follows one job, on two bars if it starts during its upload
  const Json& attempts = job.at("attempts");
  for (; !client::has_ended(job) && told < attempts.size() && attempts[told].at("outcome") != "running";
       ++told)
    bar.say(fmt::format("attempt {}: {}", told + 1, attempt_summary(attempts[told], true)));
}

void show_job_on(ProgressBar& bar, const Json& job) {
  tell_of_setbacks(bar, job);
  if (job.value("/senders/silent"_json_pointer, false))
    bar.say("its sender has gone silent; if that has died, repeat its command");
  const std::string phase = job.at("phase");
  const bool running = job.at("state") == "running";
  const std::string activity = job.value("activity", "");
  bar.show(running && !phase.empty() ? phase : job.at("state").get<std::string>(),
           job.value("time_fraction", 0.0),
           running                   ? number_in(job, "estimated_remaining_s")
           : job.contains("senders") ? number_in(job.at("senders"), "remaining_s")
                                     : 0,
           activity.empty() ? job.at("reason").get<std::string>() : activity);
}

}  // namespace

using client::Failover;

std::unique_ptr<Failover> connect(const Invocation& invocation) {
  // An upload keeps a connection to each worker, if it may.
  if (rlimit files{}; ::getrlimit(RLIMIT_NOFILE, &files) == 0)
    files.rlim_cur = files.rlim_max, ::setrlimit(RLIMIT_NOFILE, &files);
  const std::string file = client::config_file();
  auto endpoints = client::read_endpoints(file).value();
  const client::Login login = client::read_login(file).value();
  if (invocation.via.empty())
    return std::make_unique<Failover>(endpoints, login, Failover::Reach::any_worker, remember_obstacle);
  std::erase_if(endpoints, [&](const client::Endpoint& endpoint) { return endpoint.name != invocation.via; });
  if (endpoints.empty()) throw Failure(error(Code::invalid, "{} names no worker '{}'", file, invocation.via));
  return std::make_unique<Failover>(endpoints, login, Failover::Reach::only_these, remember_obstacle);
}

void advise_to_repeat(const std::string& id) {
  advise_on_interrupt(
      fmt::format("what was sent is kept for a while. Repeat the command with the same id (--id {}), and it "
                  "sends only what is missing",
                  id));
}

client::UploadObserver show_upload_on(ProgressBar& bar) {
  const auto started = std::make_shared<Instant>(std::chrono::steady_clock::now());
  return {.on_created =
              [started](const Json& job) { remember_job(job), *started = std::chrono::steady_clock::now(); },
          .on_progress =
              [&bar, started](Bytes done, Bytes total) {
                const double elapsed_s = Seconds(std::chrono::steady_clock::now() - *started).count();
                const double rate = double(done) / elapsed_s;
                const double left_s = elapsed_s < 1 ? 0 : double(total - done) / rate;  // too early to tell
                bar.show("uploading", double(done) / double(total), left_s,
                         fmt::format("{} at {}/s", format_bytes(double(total)), format_bytes(rate)));
              },
          .on_waiting = [&bar](const std::string& reason) { bar.say("waiting: " + reason); },
          .on_provisional = [&bar](const Json& job) { remember_job(job), show_job_on(bar, job); },
          .poll_interval = Seconds(bar.visible() ? 0.25 : 2),
          .on_warning = [&bar](const std::string& warning) { bar.say("warning: " + warning); }};
}

Json follow(Failover& cluster, const std::string& id, const std::string& output, const std::string& input) {
  advise_on_interrupt(
      fmt::format("job {0} carries on. `farsolve wait {0}` returns to it, `farsolve result {0} -o {1}` then "
                  "writes x, and `farsolve cancel {0}` stops it",
                  id, output));
  ProgressBar bar;
  bool is_down = false;
  const auto say_down = [&](const std::string& why) {
    if (!std::exchange(is_down, true))
      bar.say(fmt::format("waiting for the cluster, after which job {} goes on by itself: {}", id, why));
  };
  const auto listening = cluster.on_outage(say_down);
  const auto show = [&](const Json& job) {
    remember_job(job);
    const bool paused = job.at("state") == "paused";
    if (paused && job.value("/pause/cause"_json_pointer, "no_quorum") == "no_quorum") {
      say_down(job.at("reason"));
    } else if (std::exchange(is_down, false)) {
      bar.say("the cluster is back");
    } else if (paused) {
      bar.say(fmt::format("job {} is paused: {}", id, job.at("reason").get<std::string>()));
    }
    show_job_on(bar, job);
  };
  return client::wait_until_ended(cluster, id, Seconds(bar.visible() ? 0.25 : 2), show, Instant::max(), input)
      .value();
}

Status write_result(Failover& cluster, const Json& job, client::ArrayWriter& file) {
  const Status written = client::download_result(cluster, job, file);
  if (written || written.error().code != Code::invalid) return written;
  return error(Code::invalid,
               "{0}. Job {1} is solved, and its x is kept: `farsolve result {1} -o FILE` writes it",
               written.error().message, job.at("id").get<std::string>());
}

void report_ending(Invocation& invocation, const Json& job) {
  print_outcome(invocation, job, job_report(job));
  if (job.at("state") == "solved") return;
  invocation.exit_code = int(Code::failed);
  remark(fmt::format("farsolve: job {} {}: {}\n", job.at("id").get<std::string>(),
                     job.at("state") == "failed" ? "failed" : "was cancelled",
                     job.at("reason").get<std::string>()));
}

Json ask_until(const Invocation& invocation, const client::Request& request, const char* key, bool waits) {
  const auto cluster = connect(invocation);
  for (std::string told;; std::this_thread::sleep_for(Seconds(0.25))) {
    const auto verdict = cluster->call(request);
    if (!verdict && verdict.error().code != Code::unavailable) throw Failure(verdict.error());
    if (verdict && verdict->at(key)) return verdict.value();
    const std::string reason = verdict ? verdict->at("reason").get<std::string>() : verdict.error().message;
    if (!waits) throw Failure(error(Code::unavailable, "not yet: {}", reason));
    if (std::exchange(told, reason) != reason) remark("waiting: " + reason + "\n");
  }
}

}  // namespace farsolve::cli
