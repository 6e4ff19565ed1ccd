#include "node/api.hpp"

#include <charconv>
#include <sstream>

#include "core/parts.hpp"
#include "node/estimate.hpp"
#include "node/stopping.hpp"
#include "node/trace.hpp"
#include "solve/timeline.hpp"

namespace farsolve::node {
namespace {

constexpr Bytes kMaxDocumentBytes = 16 * kMiB;
constexpr int kMaxDocumentDepth = 8;
constexpr double kMaxWaitS = 30;

HttpReply reply_with(const Json& document = Json::object()) {
  return {200, "application/json",
          Buffer::copy_of(document.dump(-1, ' ', false, Json::error_handler_t::replace))};
}

bool matches(std::string_view pattern, const std::vector<std::string>& path) {
  for (const std::string& segment : path) {
    if (pattern.empty()) return false;
    pattern.remove_prefix(1);
    const std::string_view expected = pattern.substr(0, pattern.find('/'));
    if (!expected.starts_with('{') && expected != segment) return false;
    pattern.remove_prefix(expected.size());
  }
  return pattern.empty();
}

const std::string& job_id(const HttpRequest& request) {
  check_job_id(request.path[2]).value();
  return request.path[2];
}

std::string parameter(const HttpRequest& request, const std::string& name,
                      const std::string& otherwise = {}) {
  return request.query.contains(name) ? request.query.at(name) : otherwise;
}

std::set<std::string> names_in(const HttpRequest& request, const std::string& list) {
  std::set<std::string> names;
  std::istringstream text(parameter(request, list));
  for (std::string name; std::getline(text, name, ',');) names.insert(name);
  return names;
}

template <class Number>
Number parse_number(std::string_view name, std::string_view text) {
  Number number{};
  const auto [end, problem] = std::from_chars(text.begin(), text.end(), number);
  if (problem == std::errc() && end == text.end() && number >= 0) return number;
  throw Failure(error(Code::invalid, "{} must be a number that is not negative", name));
}

void limit_body(const HttpRequest& request, Bytes most) {
  if (request.content_length <= most) return;
  throw Failure(error(Code::invalid, "the body has {} bytes, and may have {}", request.content_length, most));
}

}  // namespace

const std::vector<Api::Route> Api::kRoutes = {
    {"GET", "/v1/health", &Api::health},
    {"GET", "/v1/cluster", &Api::cluster},
    {"GET", "/v1/may-stop", &Api::may_stop},
    {"GET", "/v1/estimate", &Api::estimate},
    {"PUT", "/v1/discard", &Api::discard},
    {"POST", "/v1/workers/{name}/drain", &Api::drain},
    {"DELETE", "/v1/workers/{name}/drain", &Api::drain},
    {"DELETE", "/v1/workers/{name}", &Api::remove_worker},
    {"POST", "/v1/recovery", &Api::recover},
    {"GET", "/v1/jobs", &Api::list},
    {"PUT", "/v1/jobs/{id}", &Api::create},
    {"GET", "/v1/jobs/{id}", &Api::status},
    {"DELETE", "/v1/jobs/{id}", &Api::erase},
    {"GET", "/v1/jobs/{id}/parts", &Api::stored_parts},
    {"PUT", "/v1/jobs/{id}/matrix/{part}", &Api::put_part},
    {"PUT", "/v1/jobs/{id}/rhs/{part}", &Api::put_part},
    {"POST", "/v1/jobs/{id}/commit", &Api::commit},
    {"POST", "/v1/jobs/{id}/cancel", &Api::cancel},
    {"GET", "/v1/jobs/{id}/result", &Api::result},
    {"GET", "/v1/jobs/{id}/timeline", &Api::timeline},
};

Api::Api(Runtime& runtime, Worker& worker) : worker_(worker), quorum_seen_(runtime.now()), scope_(runtime) {
  scope_.spawn([this] {
    for (;; sleep_for(Seconds(0.5))) {
      if (worker_.members().quorum().held()) quorum_seen_ = now();
    }
  });
}

HttpReply Api::handle(const HttpRequest& request) {
  for (const Route& route : kRoutes) {
    if (route.method != request.method || !matches(route.pattern, request.path)) continue;
    try {
      return (this->*route.handle)(request);
    } catch (const Json::exception& problem) {
      throw Failure(error(Code::invalid, "the request is malformed: {}", problem.what()));
    }
  }
  throw Failure(
      error(Code::not_found, "the API has no {} /{}", request.method, fmt::join(request.path, "/")));
}

Json Api::read_document(const HttpRequest& request) {
  limit_body(request, kMaxDocumentBytes);
  const auto permit = document_memory_.acquire(request.content_length);
  const Buffer body = request.read_body();
  Json document;
  offload(Lane::io, [&] {
    document = Json::parse(body.view(), [](int depth, Json::parse_event_t, Json&) {
      if (depth > kMaxDocumentDepth) throw Failure(error(Code::invalid, "the body is nested too deeply"));
      return true;
    });
  });
  if (!document.is_object()) throw Failure(error(Code::invalid, "the body must be a JSON object"));
  return document;
}

HttpReply Api::health(const HttpRequest&) {
  const control::Quorum quorum = worker_.members().quorum();
  const Member& self = worker_.members().self();
  const Instant lost_at = std::min(quorum_seen_, quorum.cut_off_since.value_or(quorum_seen_));
  return reply_with({{"name", self.name},
                     {"site", self.site},
                     {"quorum", quorum.check().ok()},
                     {"without_quorum_s", quorum.held() ? 0 : (now() - lost_at).count()}});
}

HttpReply Api::cluster(const HttpRequest&) { return reply_with(cluster_document(worker_)); }

HttpReply Api::may_stop(const HttpRequest& request) {
  const std::string objection = objection_to_stopping(names_in(request, "nodes"), worker_);
  return reply_with({{"may_stop", objection.empty()}, {"reason", objection}});
}

HttpReply Api::estimate(const HttpRequest& request) {
  const Shape shape{parse_number<Index>("n", parameter(request, "n")),
                    parse_number<Index>("rhs_count", parameter(request, "rhs_count", "1")),
                    parse_dtype(parameter(request, "dtype", name_of(pb::FLOAT64))).value()};
  const auto permit = estimates_.acquire();
  return reply_with(estimate_document(worker_, shape, parameter(request, "precision", "auto"), ""));
}

HttpReply Api::discard(const HttpRequest& request) {
  limit_body(request, kMaxPartBytes);
  const auto permit = part_memory_.acquire(request.content_length);
  request.read_body();
  return reply_with();
}

HttpReply Api::drain(const HttpRequest& request) {
  worker_.members().set_draining(request.path[2], request.method == "POST").value();
  return reply_with();
}

HttpReply Api::remove_worker(const HttpRequest& request) {
  worker_.members().remove(request.path[2]).value();
  return reply_with();
}

HttpReply Api::recover(const HttpRequest& request) {
  const control::Quorum quorum = worker_.members().quorum();
  if (!quorum.held()) quorum.check().value();
  const bool forced = parameter(request, "force") == "true";
  Waiver waiver{.workers = names_in(request, "without"), .other_sites = forced};
  const control::Roll roll = worker_.members().roll().value();
  for (const Member& worker : roll.workers) {
    if (forced && !worker.live) waiver.workers.insert(worker.name);
  }
  return reply_with({{"jobs", worker_.records().recover(waiver).value()}});
}

HttpReply Api::list(const HttpRequest&) {
  const std::vector<JobView> views = worker_.jobs().list().value();
  HttpReply reply;
  offload(Lane::io, [&] {
    Json jobs = Json::array();
    for (const JobView& view : views) jobs.push_back(job_document(view));
    reply = reply_with({{"jobs", jobs}});
  });
  return reply;
}

HttpReply Api::create(const HttpRequest& request) {
  const Json document = read_document(request);
  UploadPlan plan;
  const auto create = [&] {
    plan = worker_.uploads()
               .create(job_id(request), parse_shape(document), document.value("matrix_of", ""),
                       document.value("user", ""))
               .value();
  };
  // A call to the voters that began just before this worker gave them up would wait its full time again.
  const auto fail_without_quorum = [&] {
    for (;;) sleep_for(Seconds(0.1)), worker_.members().quorum().check().value();
  };
  race({create, fail_without_quorum}).value();
  return reply_with(plan_document(plan));
}

HttpReply Api::stored_parts(const HttpRequest& request) {
  std::optional<Index> if_begun;
  if (const std::string part = parameter(request, "if_begun"); !part.empty())
    if_begun = parse_number<Index>("if_begun", part);
  const StoredParts parts = worker_.uploads().stored_parts(job_id(request), if_begun).value();
  HttpReply reply;
  offload(Lane::io, [&] { reply = reply_with(parts_document(parts)); });
  return reply;
}

HttpReply Api::put_part(const HttpRequest& request) {
  std::string dtype = parameter(request, "dtype", name_of(pb::FLOAT64));
  if (request.path[3] != "rhs") dtype = parameter(request, "matrix_dtype", dtype);
  Part part{.job_id = job_id(request),
            .shape = {parse_number<Index>("n", parameter(request, "n")),
                      parse_number<Index>("rhs_count", parameter(request, "rhs_count", "1")),
                      parse_dtype(dtype).value()},
            .index = parse_number<Index>("the part", request.path[4]),
            .digest = parse_digest(parameter(request, "sha256"))};
  limit_body(request, std::max(kMaxPartBytes, store::kBlobBlockSize));
  const auto permit = part_memory_.acquire(request.content_length);
  part.bytes = request.read_body();
  Uploads& uploads = worker_.uploads();
  (request.path[3] == "rhs" ? uploads.put_rhs_part(part)
                            : uploads.put_matrix_part(part, parameter(request, "home_site")))
      .value();
  if (request.path[3] != "rhs") worker_.solver().expect(part.shape.matrix_size());
  return reply_with();
}

HttpReply Api::commit(const HttpRequest& request) {
  const Submission submission = parse_submission(job_id(request), read_document(request));
  return reply_with(job_document({worker_.uploads().commit(submission).value()}));
}

HttpReply Api::status(const HttpRequest& request) {
  const Seconds wait(std::min(kMaxWaitS, parse_number<double>("wait_s", parameter(request, "wait_s", "0"))));
  return reply_with(job_document(worker_.jobs().status(job_id(request), wait).value()));
}

HttpReply Api::cancel(const HttpRequest& request) {
  return reply_with(job_document({worker_.jobs().cancel(job_id(request)).value()}));
}

HttpReply Api::erase(const HttpRequest& request) {
  worker_.jobs().erase(job_id(request)).value();
  return reply_with();
}

HttpReply Api::result(const HttpRequest& request) {
  const pb::Job job = worker_.jobs().solved_job(job_id(request)).value();
  const auto permit = result_memory_.acquire(job.result().size());
  return {200, "application/octet-stream", worker_.jobs().result(job).value(), permit};
}

HttpReply Api::timeline(const HttpRequest& request) {
  const auto permit = result_memory_.acquire(kGiB);  // one at a time
  const auto timelines = solve::collect_timelines(worker_.services(), job_id(request));
  if (timelines.empty()) {
    throw Failure(error(Code::not_found, "no worker has a timeline of job {}; they keep their last few",
                        job_id(request)));
  }
  HttpReply reply{200, "application/json", {}, permit};
  offload(Lane::io, [&] { reply.body = Buffer::copy_of(trace_document(timelines)); });
  return reply;
}

}  // namespace farsolve::node
