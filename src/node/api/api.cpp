#include "node/api/api.hpp"

#include <sstream>

#include "core/job_id.hpp"
#include "core/parts.hpp"
#include "node/api/doctor.hpp"
#include "node/api/estimate.hpp"
#include "node/api/stopping.hpp"
#include "node/api/trace.hpp"
#include "solve/timeline.hpp"

namespace farsolve::node {
namespace {

constexpr Bytes kMaxDocumentBytes = 16 * kMiB;
constexpr int kMaxDocumentDepth = 8;
constexpr Index kMaxDocumentValues = kMaxDocumentBytes / 64;  // digests
constexpr Index kMaxDocumentKeysAndBrackets = 256;            // which take quadratic time
constexpr Index kMaxTokenLength = 4 * kKiB;
constexpr Bytes kLeastPartCost = 256 * kKiB;  // of memory, however small the part
constexpr double kMaxWaitS = 30;

std::set<std::string> names_in(const HttpRequest& request, const std::string& list) {
  std::set<std::string> names;
  std::istringstream text(parameter(request, list));
  for (std::string name; std::getline(text, name, ',');) names.insert(name);
  return names;
}

void limit_body(const HttpRequest& request, Bytes most) {
  if (request.content_length <= most) return;
  throw Failure(error(Code::invalid, "the body has {} bytes, and may have {}", request.content_length, most));
}

// The parser keeps all since the latest string or number began, and an error copies that many times over.
void limit_tokens(std::string_view json) {
  bool quoted = false, escaped = false, after_digit = false;
  for (Index length = 0; const unsigned char c : json) {
    const bool digit = std::isdigit(c);
    if (!quoted && (c == '"' || c == '{' || c == '[' || (digit && !after_digit))) length = 0;
    if (++length > kMaxTokenLength) throw Failure(error(Code::invalid, "the body has too long an entry"));
    if (c == '"' && !escaped) quoted = !quoted;
    escaped = c == '\\' && !escaped, after_digit = digit;
  }
}

// For the audit log.
std::string summary_of(const Json& document) {
  Json summary = Json::object();
  for (const char* key : {"n", "rhs_count", "matrix_of", "user", "admin", "quota"}) {
    if (document.contains(key) && document[key].size() <= 2 && document[key] != "")
      summary[key] = document[key];
  }
  return summary.dump();
}

// How much is in the queue, whoever's it is. Null if that is not known.
Json queue_document(Worker& worker) {
  const auto queue = worker.members().quorum().check() ? worker.table().queue() : Error{};
  if (!queue) return nullptr;
  const Index running = std::ranges::count(queue.value(), true, &control::QueuePlace::running);
  return {{"running", running}, {"queued", std::ssize(queue.value()) - running}};
}

}  // namespace

const std::vector<Api::Route> Api::kRoutes = {
    {"GET", "/v1/health", &Api::health, Access::anyone},
    {"GET", "/v1/cluster", &Api::cluster},
    {"GET", "/v1/may-stop", &Api::may_stop, Access::admin},
    {"GET", "/v1/estimate", &Api::estimate},
    {"PUT", "/v1/discard", &Api::discard},
    {"POST", "/v1/workers/{name}/drain", &Api::drain, Access::admin},
    {"DELETE", "/v1/workers/{name}/drain", &Api::drain, Access::admin},
    {"DELETE", "/v1/workers/{name}", &Api::remove_worker, Access::admin},
    {"POST", "/v1/recovery", &Api::recover, Access::admin},
    {"GET", "/v1/doctor", &Api::doctor, Access::admin},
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
    {"PUT", "/v1/jobs/{id}/shares/{user}", &Api::share},
    {"DELETE", "/v1/jobs/{id}/shares/{user}", &Api::share},
    {"GET", "/v1/me", &Api::me},
    {"GET", "/v1/users", &Api::users, Access::admin},
    {"GET", "/v1/users/{user}", &Api::user},
    {"PUT", "/v1/users/{user}", &Api::put_user, Access::admin},
    {"DELETE", "/v1/users/{user}", &Api::remove_user, Access::admin},
    {"POST", "/v1/users/{user}/tokens", &Api::add_token, Access::admin},
    {"DELETE", "/v1/users/{user}/tokens/{token}", &Api::revoke_token},
    {"GET", "/v1/audit", &Api::audit, Access::admin},
    {"GET", "/v1/overview/cluster", &Api::cluster_overview},
    {"GET", "/v1/overview/jobs", &Api::jobs_overview},
    {"GET", "/v1/jobs/{id}/overview", &Api::job_overview},
    {"GET", "/metrics", &Api::metrics},
    {"GET", "/metrics/targets", &Api::scrape_targets},
    {"GET", "/", &Api::dashboard, Access::anyone},
    {"GET", "/web/{file}", &Api::dashboard, Access::anyone},
};

Api::Api(Runtime& runtime, Worker& worker)
    : worker_(worker),
      audit_(runtime, worker.services().rpc, worker.services().disk, worker.members()),
      quorum_seen_(runtime.now()),
      scope_(runtime) {
  scope_.spawn([this] {
    for (;; sleep_for(Seconds(0.5))) {
      if (worker_.members().quorum().held()) quorum_seen_ = now();
    }
  });
}

Json Api::read_document(const HttpRequest& request) {
  limit_body(request, kMaxDocumentBytes);
  const auto permit = document_memory_.acquire(request.caller.name, request.content_length);
  const Buffer body = request.read_body();
  Json document;
  offload(Lane::io, [&] {
    limit_tokens(body.view());
    Index values = 0, others = 0;
    document = Json::parse(body.view(), [&](int depth, Json::parse_event_t event, Json&) {
      ++(event == Json::parse_event_t::value ? values : others);
      if (values > kMaxDocumentValues || others > kMaxDocumentKeysAndBrackets)
        throw Failure(error(Code::invalid, "the body has too many entries"));
      if (depth > kMaxDocumentDepth) throw Failure(error(Code::invalid, "the body is nested too deeply"));
      return true;
    });
  });
  if (!document.is_object()) throw Failure(error(Code::invalid, "the body must be a JSON object"));
  request.remark(summary_of(document));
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
  const auto permit = estimates_.acquire(request.caller.name);
  return reply_with(
      estimate_document(worker_, shape, parameter(request, "precision", "auto"), request.caller.name));
}

HttpReply Api::doctor(const HttpRequest& request) {
  const auto permit = examinations_.acquire(request.caller.name);
  return reply_with(doctor_document(worker_, parameter(request, "force") == "true"));
}

HttpReply Api::discard(const HttpRequest& request) {
  limit_body(request, kMaxPartBytes);
  const auto permit = part_memory_.acquire(request.caller.name, request.content_length);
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
  request.remark(fmt::format("force={} without={}", forced, parameter(request, "without")));
  Waiver waiver{.workers = names_in(request, "without"), .other_sites = forced};
  const control::Roll roll = worker_.members().roll().value();
  for (const Member& worker : roll.workers) {
    if (forced && !worker.live) waiver.workers.insert(worker.name);
  }
  return reply_with({{"jobs", worker_.records().recover(waiver).value()}});
}

HttpReply Api::list(const HttpRequest& request) {
  const auto permit = surveys_.acquire(request.caller.name);
  const std::vector<JobView> views =
      worker_.jobs().list([&](const pb::Job& job) { return may_read(request.caller, job); }).value();
  const Json queue = queue_document(worker_);
  HttpReply reply;
  offload(Lane::io, [&] {
    Json jobs = Json::array();
    for (const JobView& view : views) jobs.push_back(job_document(view, request.caller));
    reply = reply_with({{"jobs", jobs}, {"queue", queue}});
  });
  reply.held_until_sent = permit;
  return reply;
}

HttpReply Api::create(const HttpRequest& request) {
  const std::string id = managed_job(request);
  check_user_exists(owner_of(id));
  const Json document = read_document(request);
  UploadPlan plan;
  const auto create = [&] {
    plan = worker_.uploads()
               .create(id, parse_shape(document), matrix_to_reuse(request, document.value("matrix_of", "")),
                       turn_for(request.caller, id, document.value("user", "")))
               .value();
  };
  // A call to the voters that began just before this worker gave them up would wait its full time again.
  const auto fail_without_quorum = [&] {
    for (;;) sleep_for(Seconds(0.1)), worker_.members().quorum().check().value();
  };
  race({create, fail_without_quorum}).value();
  return reply_with(plan_document(plan, job_document({plan.job}, request.caller)));
}

HttpReply Api::stored_parts(const HttpRequest& request) {
  const auto permit = surveys_.acquire(request.caller.name);
  std::optional<Index> if_begun;
  if (const std::string part = parameter(request, "if_begun"); !part.empty())
    if_begun = parse_number<Index>("if_begun", part);
  const StoredParts parts = worker_.uploads().stored_parts(managed_job(request), if_begun).value();
  HttpReply reply;
  offload(Lane::io, [&] { reply = reply_with(parts_document(parts)); });
  reply.held_until_sent = permit;
  return reply;
}

HttpReply Api::put_part(const HttpRequest& request) {
  std::string dtype = parameter(request, "dtype", name_of(pb::FLOAT64));
  if (request.path[3] != "rhs") dtype = parameter(request, "matrix_dtype", dtype);
  Part part{.job_id = managed_job(request),
            .shape = {parse_number<Index>("n", parameter(request, "n")),
                      parse_number<Index>("rhs_count", parameter(request, "rhs_count", "1")),
                      parse_dtype(dtype).value()},
            .index = parse_number<Index>("the part", request.path[4]),
            .digest = parse_digest(parameter(request, "sha256"))};
  limit_body(request, std::max(kMaxPartBytes, store::kBlobBlockSize));
  const auto permit =
      part_memory_.acquire(request.caller.name, std::max(request.content_length, kLeastPartCost));
  part.bytes = request.read_body();
  Uploads& uploads = worker_.uploads();
  (request.path[3] == "rhs" ? uploads.put_rhs_part(part)
                            : uploads.put_matrix_part(part, parameter(request, "home_site")))
      .value();
  if (request.path[3] != "rhs") worker_.solver().expect(part.shape.matrix_size());
  return reply_with();
}

HttpReply Api::commit(const HttpRequest& request) {
  const std::string id = managed_job(request);
  Submission submission = parse_submission(id, read_document(request));
  submission.matrix_of = matrix_to_reuse(request, submission.matrix_of);
  submission.user = turn_for(request.caller, id, submission.user);
  return reply_with(job_document({worker_.uploads().commit(submission).value()}, request.caller));
}

HttpReply Api::status(const HttpRequest& request) {
  const Seconds wait(std::min(kMaxWaitS, parse_number<double>("wait_s", parameter(request, "wait_s", "0"))));
  const Instant deadline = now() + wait;
  const auto permit = (wait > Seconds(0) ? long_polls_ : requests_).acquire(request.caller.name);
  pace(request.caller);
  const JobView view = worker_.jobs().status(readable_job(request), deadline - now()).value();
  return reply_with(job_document(view, request.caller));
}

HttpReply Api::cancel(const HttpRequest& request) {
  return reply_with(job_document({worker_.jobs().cancel(managed_job(request)).value()}, request.caller));
}

HttpReply Api::erase(const HttpRequest& request) {
  worker_.jobs().erase(managed_job(request)).value();
  return reply_with();
}

HttpReply Api::result(const HttpRequest& request) {
  const pb::Job job = worker_.jobs().solved_job(readable_job(request)).value();
  const auto permit = result_memory_.acquire(request.caller.name, job.result().size());
  return {200, "application/octet-stream", worker_.jobs().result(job).value(), permit};
}

HttpReply Api::timeline(const HttpRequest& request) {
  const std::string id = readable_job(request);
  const auto permit = timelines_.acquire(request.caller.name);
  const auto timelines = solve::collect_timelines(worker_.services(), id);
  if (timelines.empty()) {
    throw Failure(error(Code::not_found, "no worker has a timeline of job {}; they keep their last few",
                        request.path[2]));
  }
  HttpReply reply{200, "application/json", {}, permit};
  offload(Lane::io, [&] { reply.body = Buffer::copy_of(trace_document(timelines)); });
  return reply;
}

}  // namespace farsolve::node
