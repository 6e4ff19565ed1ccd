#include "client/jobs.hpp"

#include <fmt/chrono.h>

#include <cctype>
#include <thread>

#include "core/api/overtaken.hpp"
#include "core/digest.hpp"
#include "core/fork_guard.hpp"
#include "core/validation.hpp"

namespace farsolve::client {
namespace {

constexpr Index kLongestSide = Index(1) << 28;  // of x, so that its size cannot overflow
constexpr int kTriesToName = 3;
constexpr int kMostOvertakings = 100;

// With no job to name, the request changes nothing, and gets the refusal that is due.
Result<Json> end_job(Failover& cluster, const std::string& id, const char* method, const char* suffix,
                     const std::string& query = {}) {
  for (int tries = 1;; ++tries) {
    const auto seen = cluster.call({"GET", job_path(id) + "?identify=1"});
    if (!seen && seen.error().code == Code::unavailable) return seen;
    const double created_at_s = seen ? seen->value("created_at_s", 0.0) : 0;
    auto reply = cluster.call(
        {method, fmt::format("{}{}?created_at_s={}{}", job_path(id), suffix, created_at_s, query)});
    if (reply || reply.error().code != Code::conflict || tries == kTriesToName) return reply;
  }
}

}  // namespace

std::string escape(std::string_view text) {
  std::string escaped;
  for (const unsigned char c : text) {
    const bool plain = std::isalnum(c) || c == '-' || c == '_' || c == '.';
    escaped += plain ? std::string(1, char(c)) : fmt::format("%{:02X}", c);
  }
  return escaped;
}

std::string job_path(const std::string& id) { return "/v1/jobs/" + escape(id); }

std::string generate_job_id() {
  const ForkGuard guard;  // for the time zone's lock
  std::random_device random;
  return fmt::format("{:%Y%m%d-%H%M%S}-{:08x}", fmt::gmtime(std::time(nullptr)), random());
}

bool has_ended(const Json& job) {
  const std::string state = job.at("state");
  return state == "solved" || state == "failed" || state == "cancelled";
}

Result<Json> status(Failover& cluster, const std::string& id, Seconds wait, const std::string& input) {
  const std::string query = input.empty() ? "?" : "?input=" + escape(input) + "&";
  const Index outages = cluster.outages_seen();
  const auto job = cluster.call({"GET", fmt::format("{}{}wait_s={}", job_path(id), query, wait.count())});
  if (!job || job->at("state") != "paused" || cluster.outages_seen() > outages) return job;
  cluster.look_again();
  return cluster.call({"GET", job_path(id) + query + "wait_s=0"});
}

Result<Json> wait_until_ended(Failover& cluster, const std::string& id, Seconds interval,
                              const std::function<void(const Json& job)>& observe, Instant deadline,
                              const std::string& input) {
  const auto left = [&] { return deadline - Instant(std::chrono::steady_clock::now()); };
  // Whoever names the input has just seen the job.
  for (bool is_known = !input.empty();; is_known = true) {
    const Seconds wait = is_known ? std::clamp(left(), Seconds(0), interval) : Seconds(0);
    const auto job = status(cluster, id, wait, input);
    if (!job && job.error().code != Code::unavailable) return job;
    if (job) observe(job.value());
    if (job && has_ended(job.value())) return job;
    if (left() <= Seconds(0))
      return job ? error(Code::unavailable, "job {} has not ended yet", id) : job.error();
    if (!job || job->at("state") == "paused") std::this_thread::sleep_for(Seconds(0.3));
  }
}

Result<Json> cancel(Failover& cluster, const std::string& id) {
  return end_job(cluster, id, "POST", "/cancel");
}

Result<Json> erase(Failover& cluster, const std::string& id) { return end_job(cluster, id, "DELETE", ""); }

Result<Json> end_in_group(Failover& cluster, const std::string& id, const std::string& group, bool erases) {
  return end_job(cluster, id, erases ? "DELETE" : "POST", erases ? "" : "/cancel", "&group=" + escape(group));
}

Result<Json> change(Failover& cluster, std::string_view kind, const std::string& name,
                    const Request& request) {
  for (int overtakings = 0; overtakings < kMostOvertakings; ++overtakings) {
    const auto seen = cluster.call({"GET", fmt::format("/v1/version?{}={}", kind, escape(name))});
    if (!seen && seen.error().code == Code::unavailable) return seen;
    // A worker of an earlier release has no versions. After any other refusal, the request gets its own.
    if (!seen && seen.error().code == Code::not_found) return cluster.call(request);
    const std::string version = seen ? seen->value("version", "0") : "0";
    Request versioned = request;
    versioned.target +=
        (request.target.find('?') == std::string::npos ? "?version=" : "&version=") + escape(version);
    const auto reply = cluster.call(versioned);
    // Without a version, asking again would not help.
    if (reply || !is_overtaken(reply.error()) || !seen) return reply;
  }
  return error(Code::unavailable, "too many others are changing {} {}; try again", kind, name);
}

std::vector<Index> result_shape(const Json& job) {
  std::vector<Index> shape = {job.at("n").get<Index>()};
  if (!job.at("rhs_is_vector")) shape.push_back(job.at("rhs_count"));
  if (!all_between(shape, 1, kLongestSide + 1)) throw Failure(unexpected_reply());
  return shape;
}

Dtype result_dtype(const Json& job) { return parse_dtype(job.value("dtype", name_of(pb::FLOAT64))).value(); }

Status stream_result(Failover& cluster, const Json& job, const Request::Sink& sink) {
  RunningDigest digest;
  Request request{
      "GET", job_path(job.at("id")) + "/result?input=" + escape(job.at("input_sha256").get<std::string>())};
  request.has_fixed_reply = true;
  request.sink = [&](Bytes offset, std::string_view piece) {
    if (offset == 0) digest = {};
    digest.add(piece);
    sink(offset, piece);
  };
  return capture([&] {
    for (int tries = 0; tries < 3; ++tries) {
      cluster.call(request).value();
      if (to_hex(digest.finish()) == job.at("result_sha256").get<std::string>()) return;
      cluster.look_again();
    }
    throw Failure(error(Code::unavailable, "the result keeps being damaged on its way here"));
  });
}

}  // namespace farsolve::client
