#include "cli/group_commands.hpp"

#include "cli/session.hpp"
#include "client/rows/parallel.hpp"
#include "client/rows/rows_digest.hpp"

namespace farsolve::cli {
namespace {

constexpr Index kFetchedAtOnce = 8;

client::GroupProgress print_group(const Invocation& invocation, const std::string& group, const Json& jobs,
                                  const std::string& details) {
  client::GroupProgress progress;
  for (const Json& job : jobs) progress.count(job);
  print_outcome(invocation,
                {{"group", group}, {"solved", progress.solved}, {"failed", progress.failed}, {"jobs", jobs}},
                fmt::format("group {}: {}\n{}", group, progress.text(), details));
  return progress;
}

// Nothing for one that is solved without a warning.
std::string line_of(const Json& job) {
  const std::string state = job.at("state"), reason = job.at("reason"), warning = job.value("warning", "");
  if (state == "solved" && warning.empty()) return "";
  return fmt::format("  {}: {}\n",
                     job.contains("parameter")
                         ? fmt::format("parameter {:.10g}", job["parameter"].get<double>())
                         : "job " + job.at("id").get<std::string>(),
                     state == "solved"   ? "WARNING: " + warning
                     : state == "failed" ? "failed: " + reason
                                         : state);
}

// The user has not chosen the file's name, so it may be anything of theirs, such as the job's own b.
void check_is_free_for(const Json& solved, const std::string& file) {
  if (!std::filesystem::is_regular_file(file) || std::filesystem::file_size(file) == 0) return;
  const auto is_its_x = capture([&] {
    const auto present = client::open_array(file, client::Wanted::rhs).value();
    return present->rows() == solved.at("n") && present->cols() == solved.at("rhs_count") &&
           client::digest_of_rows(*present) == solved.at("result_sha256").get<std::string>();
  });
  if (is_its_x && is_its_x.value()) return;
  throw Failure(error(Code::invalid, "{} is not the x of job {}; move it, or choose another folder", file,
                      solved.at("id").get<std::string>()));
}

}  // namespace

client::GroupObserver show_group_on(ProgressBar& bar) {
  // The pace counts from the first look, since some may have been solved long before.
  return [&bar, first = std::optional<std::pair<Instant, double>>()](
             const client::GroupProgress& progress) mutable {
    const Instant now = std::chrono::steady_clock::now();
    if (!first) first = {now, progress.done};
    const double gained = progress.done - first->second, left = double(progress.all) - progress.done;
    bar.show("solving", progress.fraction(), gained < 1 ? 0 : (now - first->first).count() * left / gained,
             progress.text());
  };
}

void report_group(Invocation& invocation, const std::string& group, const Json& jobs,
                  const std::string& folder) {
  std::string details;
  for (const Json& job : jobs) details += line_of(job);
  if (!folder.empty()) details += fmt::format("The results are in {}.\n", folder);
  const client::GroupProgress progress = print_group(invocation, group, jobs, details);
  if (progress.solved == progress.all) return;
  const Index unfinished = progress.all - progress.solved - progress.failed;
  invocation.exit_code = int(unfinished > 0 ? Code::unavailable : Code::failed);
  remark(unfinished > 0
             ? fmt::format("farsolve: {} of the jobs have not ended; try `farsolve wait --group {}`\n",
                           unfinished, group)
             : fmt::format("farsolve: {} of the jobs of group {} have no result\n", progress.failed, group));
}

Json wait_for_group(Invocation& invocation, const std::string& group) {
  advise_on_interrupt("the jobs carry on");
  const Json jobs = [&] {
    ProgressBar bar;
    return client::wait_for_group(*connect(invocation), group, show_group_on(bar));
  }();
  report_group(invocation, group, jobs);
  return jobs;
}

void write_results_of_group(Invocation& invocation, const std::string& group,
                            const std::filesystem::path& folder) {
  advise_on_interrupt("it is safe to repeat the command");
  const auto cluster = connect(invocation);
  Json jobs = client::jobs_of_group(*cluster, group);
  create_directories(folder);
  const auto file_of = [&](const Json& job) -> std::string {
    return folder / std::filesystem::path(job.at("id").get<std::string>() + ".npy").filename();
  };
  for (const Json& job : jobs) {
    if (job.at("state") == "solved") check_is_free_for(job, file_of(job));
  }
  client::in_parallel(std::ssize(jobs), kFetchedAtOnce, [&](Index i) {
    Json& job = jobs.at(i);
    job["file"] = nullptr;
    if (job.at("state") != "solved") return;
    const std::string file = file_of(job);
    client::ArrayWriter output(file);
    write_result(*cluster, job, output).value();
    job["file"] = file;
  });
  report_group(invocation, group, jobs, folder);
}

void cancel_group(Invocation& invocation, const std::string& group) {
  Json jobs = Json::array();
  for (const Json& job : client::end_group(*connect(invocation), group, client::cancel)) jobs.push_back(job);
  print_group(invocation, group, jobs, "");
}

void erase_group(Invocation& invocation, const std::string& group) {
  const Json replies = client::end_group(*connect(invocation), group, client::erase);
  Json jobs = Json::array();
  for (const auto& reply : replies.items()) jobs.push_back({{"id", reply.key()}, {"deleted", true}});
  print_outcome(invocation, {{"group", group}, {"jobs", jobs}},
                fmt::format("group {}: deleted {} job{}\n", group, jobs.size(), jobs.size() == 1 ? "" : "s"));
}

}  // namespace farsolve::cli
