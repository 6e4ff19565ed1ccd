#include "client/groups.hpp"

#include "client/rows/parallel.hpp"
#include "core/api/job_id.hpp"

namespace farsolve::client {
namespace {

constexpr Index kJobsPerPage = 1000;
constexpr Index kEndedAtOnce = 32;
// A list reads every job of the cluster.
constexpr Seconds kBetweenLists{1};

std::string query_of(const JobFilter& filter) {
  std::string query;
  const auto add = [&](const char* name, const auto& value) {
    if (value) query += fmt::format("&{}={}", name, escape(fmt::format("{}", *value)));
  };
  add("group", filter.group), add("label", filter.label), add("matrix_of", filter.matrix_of);
  add("since_s", filter.since_s), add("until_s", filter.until_s);
  return query;
}

Json list_group(Failover& cluster, const std::string& group) {
  Json listing = list_jobs(cluster, {.group = group});
  // A worker that knows no groups lists every job, and those must not be deleted.
  for (const Json& job : listing.at("jobs")) {
    if (job.value("group", "").empty()) throw Failure(unexpected_reply());
  }
  // Without a quorum, the list has only the unfinished jobs.
  if (listing.at("queue").is_null())
    throw Failure(
        error(Code::unavailable, "the cluster has no quorum, so it cannot list all of group {}", group));
  if (listing.at("jobs").empty() && listing.at("withheld").empty())
    throw Failure(error(Code::not_found, "there is no job in a group {}", group));
  return listing;
}

}  // namespace

Json list_jobs(Failover& cluster, const JobFilter& filter) {
  Json listing = {{"jobs", Json::array()}, {"withheld", Json::array()}};
  for (Json after = ""; after.is_string();) {
    const Json page = cluster
                          .call({"GET", fmt::format("/v1/jobs?withhold=1&limit={}&after={}{}", kJobsPerPage,
                                                    escape(after.get<std::string>()), query_of(filter))})
                          .value();
    for (const Json& job : page.at("jobs")) listing["jobs"].push_back(job);
    for (const Json& job : page.value("withheld", Json::array())) listing["withheld"].push_back(job);
    listing["queue"] = page.value("queue", Json());
    after = page.value("next", Json());
  }
  std::ranges::stable_sort(listing["jobs"].get_ref<Json::array_t&>(), {},
                           [](const Json& job) { return job.value("created_at_s", 0.0); });
  return listing;
}

Json jobs_of_group(Failover& cluster, const std::string& group) {
  const Json listing = list_group(cluster, group);
  if (listing.at("withheld").empty()) return listing.at("jobs");
  const std::string id = listing["withheld"][0].at("id"), reason = listing["withheld"][0].at("reason");
  throw Failure(error(Code::unavailable, "job {} cannot be shown: {}", id, reason));
}

Json end_group(Failover& cluster, const std::string& group,
               Result<Json> (*how)(Failover&, const std::string& id)) {
  const Json listing = list_group(cluster, group);
  std::vector<std::string> ids;
  for (const char* kind : {"withheld", "jobs"}) {
    for (const Json& job : listing.at(kind)) ids.push_back(job.at("id"));
  }
  std::vector<Result<Json>> replies(ids.size(), Json());
  // The last first, or the queue would start each job just before its turn here.
  in_parallel(std::ssize(ids), kEndedAtOnce, [&](Index k) {
    replies.rbegin()[k] = end_in_group(cluster, ids.rbegin()[k], own_id(group), how == erase);
  });
  Json by_id = Json::object();
  for (std::size_t k = 0; k < ids.size(); ++k) {
    // Since the list, an upload may have expired, or other numbers may have taken its id.
    if (replies[k] || replies[k].error().code != Code::not_found) by_id[ids[k]] = replies[k].value();
  }
  return by_id;
}

void GroupProgress::count(const Json& job) {
  ++all;
  if (job.is_null()) return;
  if (has_ended(job)) ++done, ++(job.at("state") == "solved" ? solved : failed);
  if (job.at("state") == "running") ++running, done += job.value("time_fraction", 0.0);
}

std::string GroupProgress::text() const {
  return fmt::format("{} of {} solved{}{}", solved, all,
                     failed > 0 ? fmt::format(", {} failed or cancelled", failed) : "",
                     running > 0 ? fmt::format(", {} running", running) : "");
}

Json wait_for_group(Failover& cluster, const std::string& group, const GroupObserver& observe) {
  for (;; std::this_thread::sleep_for(kBetweenLists)) {
    const auto jobs = capture([&] { return jobs_of_group(cluster, group); });
    if (!jobs && jobs.error().code == Code::unavailable) continue;
    GroupProgress progress;
    for (const Json& job : jobs.value()) progress.count(job);
    if (progress.solved + progress.failed == progress.all) return jobs.value();
    observe(progress);
  }
}

}  // namespace farsolve::client
