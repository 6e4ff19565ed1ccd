// list and usage, with their filters.

#include <ctime>
#include <map>

#include "cli/report.hpp"
#include "cli/session.hpp"
#include "client/groups.hpp"
#include "core/api/keep.hpp"

namespace farsolve::cli {
namespace {

struct Options {
  std::vector<std::string> states;
  client::JobFilter filter;
  std::optional<std::string> since, until;
};

// The day, minute or second that the text names, in Unix time.
struct Period {
  double begin_s, end_s;
};

Period parse_period(const std::string& text) {
  constexpr std::pair<const char*, double> kForms[] = {
      {"%F", 86400}, {"%F %R", 60}, {"%FT%R", 60}, {"%F %T", 1}, {"%FT%T", 1}};
  for (const auto& [form, length_s] : kForms) {
    std::tm time{};
    const char* const rest = ::strptime(text.c_str(), form, &time);
    if (!rest || (*rest && rest != std::string_view("Z"))) continue;
    const double begin_s = std::max(0.0, double(::timegm(&time)));
    return {begin_s, begin_s + length_s};
  }
  const auto ago_s = parse_keep(text);
  if (!ago_s || ago_s.value() <= 0) {
    throw Failure(error(Code::invalid,
                        "'{}' is no time. Give one in UTC, as 2027-01-31 or 2027-01-31T14:30, or how "
                        "long ago it was, as 12h or 7d",
                        text));
  }
  const double then_s = std::max(0.0, double(std::time(nullptr)) - ago_s.value());
  return {then_s, then_s};
}

Json listing_of(const Invocation& invocation, Options options) {
  if (options.since) options.filter.since_s = parse_period(*options.since).begin_s;
  if (options.until) options.filter.until_s = parse_period(*options.until).end_s;
  return client::list_jobs(*connect(invocation), options.filter);
}

void list(Invocation& invocation, const Options& options) {
  const Json listing = listing_of(invocation, options);
  Json jobs = Json::array();
  for (const Json& job : listing.at("jobs")) {
    if (options.states.empty() || std::ranges::count(options.states, job.at("state").get<std::string>()) > 0)
      jobs.push_back(job);
  }
  const Json& queue = listing.at("queue");
  const std::string others = queue.is_null()
                                 ? ""
                                 : fmt::format("Of all users' jobs, {} are running and {} are queued.\n",
                                               number_in(queue, "running"), number_in(queue, "queued"));
  const std::string report = job_list_report(jobs) + others;
  for (const Json& job : listing.at("withheld")) {
    const std::string id = job.at("id"), reason = job.at("reason");
    remark(fmt::format("job {} is not shown: {}\n", id, reason));
    // Or a script would take it for deleted.
    if (options.states.empty()) jobs.push_back({{"id", id}, {"state", nullptr}, {"reason", reason}});
  }
  print_outcome(invocation, jobs, report);
}

void usage(Invocation& invocation, const Options& options) {
  struct Use {
    Index jobs = 0, solved = 0;
    double worker_s = 0, wan_bytes = 0;
  };
  const Json listing = listing_of(invocation, options);
  std::map<std::string, Use> uses;
  Index unmeasured = 0;
  for (const Json& job : listing.at("jobs")) {
    Use& use = uses[job.at("user")];
    const double workers = number_in(job, "workers"), solve_s = number_in(job.at("seconds"), "solve");
    ++use.jobs, use.solved += job.at("state") == "solved";
    use.worker_s += workers * solve_s;
    use.wan_bytes += number_in(job.at("wan_bytes"), "upload") + number_in(job.at("wan_bytes"), "solve");
    unmeasured += solve_s > 0 && workers == 0;
  }
  constexpr std::string_view kRow = "{:<20} {:>8} {:>8} {:>16} {:>16}\n";
  std::string report = fmt::format(kRow, "USER", "JOBS", "SOLVED", "WORKER-SECONDS", "BETWEEN SITES");
  Json users = Json::array();
  for (const auto& [user, use] : uses) {
    report += fmt::format(kRow, user, use.jobs, use.solved, fmt::format("{:.1f}", use.worker_s),
                          format_bytes(use.wan_bytes));
    users.push_back({{"user", user},
                     {"jobs", use.jobs},
                     {"solved", use.solved},
                     {"worker_s", use.worker_s},
                     {"wan_bytes", Bytes(use.wan_bytes)}});
  }
  if (unmeasured > 0)
    remark(fmt::format("{} jobs add no worker-seconds, since their records do not count their workers\n",
                       unmeasured));
  if (const Json& withheld = listing.at("withheld"); !withheld.empty())
    remark(fmt::format("{} jobs are left out; `farsolve list` says why\n", withheld.size()));
  print_outcome(invocation, users, report);
}

void add_period_options(CLI::App& command, Options& options) {
  command.add_option("--since", options.since,
                     "Only jobs begun since then: 2027-01-31 or 2027-01-31T14:30 in UTC, or 12h or 7d ago");
  command.add_option("--until", options.until, "Only jobs begun until then");
}

}  // namespace

void add_list_command(CLI::App& app, Invocation& invocation) {
  const auto options = std::make_shared<Options>();
  CLI::App* command =
      app.add_subcommand("list", "Show your jobs and those shared with you; an admin sees all");
  command->add_option("--state", options->states, "Only those in these states, such as queued,running")
      ->delimiter(',')
      ->check(CLI::IsMember({"uploading", "queued", "running", "paused", "solved", "failed", "cancelled"}));
  command->add_option("--group", options->filter.group, "Only those of this group");
  command->add_option("--label", options->filter.label, "Only those with this text in their label");
  command->add_option("--matrix-of", options->filter.matrix_of, "Only those on the matrix of this job");
  add_period_options(*command, *options);
  command->callback([=, &invocation] { list(invocation, *options); });

  command =
      app.add_subcommand("usage", "Add up the jobs that `list` shows by user, with their time and traffic");
  add_period_options(*command, *options);
  command->callback([=, &invocation] { usage(invocation, *options); });
}

}  // namespace farsolve::cli
