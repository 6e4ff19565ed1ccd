#include "node/api/api.hpp"

#include "control/accounts/account_edits.hpp"
#include "core/api/http_status.hpp"
#include "core/api/token.hpp"
#include "node/jobs/upload_expiry.hpp"

namespace farsolve::node {
namespace {

// Of one user: through all workers together, through each however many there are, and at once after a rest.
constexpr double kRequestsPerSecond = 1000, kLeastRequestsPerSecond = 10, kBurst = 100;
// A message may quote the request's body, and no pool counts it while a slow reader gets it.
constexpr std::size_t kMaxMessageLength = 8 * kKiB;
// The number of requests bounds the memory of these. So a sender's sign of life never waits for a commit.
constexpr Bytes kSmallDocument = 4 * kKiB;
// They show no job, and tell an operator why the cluster waits.
constexpr std::array kRoutesOfRecovery{
    "/v1/recovery",           "/v1/cluster", "/v1/doctor",      "/v1/overview/cluster",
    "/v1/overview/resources", "/metrics",    "/metrics/targets"};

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

constexpr std::string_view kBlocksRoute = "/v1/backup/blocks/{bucket}/{part}";

// Refusals, changes and the reading of data are audited. Polls and the parts of an upload are too many.
bool is_audited(const HttpRequest& request, std::string_view pattern, const Result<HttpReply>& reply) {
  if (!reply && is_refusal(reply.error().code)) return true;
  const bool is_upload_part = pattern.ends_with("{part}") && pattern != kBlocksRoute;
  if (request.caller.name.empty() || pattern.empty() || is_upload_part ||
      pattern.starts_with("/v1/jobs/{id}/pieces") || pattern.ends_with("/assemble") ||
      pattern.ends_with("/compare") || pattern.ends_with("/senders") || pattern == "/v1/discard" ||
      pattern == "/v1/line")
    return false;
  if (request.method != "GET") return true;
  return reply &&
         (pattern.ends_with("/result") || pattern.ends_with("/scales") || pattern.ends_with("/timeline") ||
          pattern == "/v1/audit" || pattern.starts_with("/v1/backup/"));
}

bool is_of_sender(std::string_view method, std::string_view pattern) {
  return method != "GET" && method != "DELETE" &&
         (pattern == "/v1/jobs/{id}" || pattern.ends_with("{part}") ||
          pattern.starts_with("/v1/jobs/{id}/pieces") || pattern.ends_with("/senders") ||
          pattern.ends_with("/commit"));
}

AuditLog::Event event_of(const HttpRequest& request, std::string asked, const Result<HttpReply>& reply) {
  return {.user = request.caller.name,
          .token_id = is_token(request.token) ? token_id(sha256(request.token)) : "",
          .address = request.peer,
          .request = std::move(asked),
          .outcome = std::string(reply ? "ok" : http_error_of(reply.error().code).name)};
}

// Names and labels end up in the voters' logs, even if they are only looked up. Only a token that works is
// refused, so no harmless id can be taken for one.
void refuse_token_in(std::string_view text, Worker& worker) {
  if (worker.services().settings.authenticate == 0) return;
  for (const std::string& token : possible_tokens(text)) {
    if (!worker.accounts().recognise(token)) continue;
    throw Failure(error(Code::invalid,
                        "the request has a token in place of a name, an id or a label; that token's id is {}",
                        token_id(sha256(token))));
  }
}

// The audit log itself knows a token only by its prefix.
std::string without_tokens(std::string text, Worker& worker, std::string_view presented = {}) {
  if (worker.services().settings.authenticate == 0) return text;
  const auto is_same = [](unsigned char c, char digit) { return std::tolower(c) == digit; };
  for (const std::string& token : possible_tokens(text)) {
    const std::string digits = token.substr(token.find('_') + 1);
    const bool is_presented = token == presented || std::ranges::equal(presented, digits, is_same);
    if (!is_presented && !worker.accounts().recognise(token)) continue;
    const auto found = std::ranges::search(text, digits, is_same);
    if (!found.empty()) text.replace(found.begin(), found.end(), "(hidden)");
  }
  return text;
}

// Out of touch, this worker may have missed a revocation. It shows what it remembers, and begins nothing.
void check_is_in_touch(Worker& worker, const HttpRequest& request) {
  const control::Quorum quorum = worker.members().quorum();
  if (!quorum.etcd_answers && request.method != "GET") quorum.check().value();
}

// For the audit log.
std::string summary_of(const Json& document) {
  Json summary = Json::object();
  for (const char* key : {"n", "rhs_count", "matrix_of", "user", "admin", "models", "quota", "expires"}) {
    if (document.contains(key) && document[key].size() <= 2 && document[key] != "")
      summary[key] = document[key];
  }
  if (document.contains("model")) summary["model"] = true;
  return summary.dump();
}

}  // namespace

const std::vector<Api::Route> Api::kRoutes = {
    {"GET", "/v1/health", &Api::health, Access::anyone},
    {"GET", "/v1/cluster", &Api::cluster},
    {"GET", "/v1/may-stop", &Api::may_stop, Access::admin},
    {"POST", "/v1/planned-stop", &Api::begin_stop, Access::admin},
    {"DELETE", "/v1/planned-stop", &Api::end_stop, Access::admin},
    {"GET", "/v1/estimate", &Api::estimate},
    {"PUT", "/v1/discard", &Api::discard},
    {"GET", "/v1/transfers/{name}", &Api::transfer},
    {"POST", "/v1/line", &Api::line},
    {"POST", "/v1/workers/{name}/drain", &Api::drain, Access::admin},
    {"DELETE", "/v1/workers/{name}/drain", &Api::drain, Access::admin},
    {"DELETE", "/v1/workers/{name}", &Api::remove_worker, Access::admin},
    {"POST", "/v1/recovery", &Api::recover, Access::admin},
    {"POST", "/v1/upgrade", &Api::upgrade, Access::admin},
    {"GET", "/v1/doctor", &Api::doctor, Access::admin},
    {"GET", "/v1/backup/users", &Api::save_users, Access::admin},
    {"POST", "/v1/backup/users", &Api::restore_users, Access::admin},
    {"GET", "/v1/backup/jobs", &Api::save_jobs, Access::admin},
    {"POST", "/v1/backup/jobs", &Api::restore_saved_job, Access::admin},
    {"GET", "/v1/backup/matrix", &Api::save_matrix_blocks, Access::admin},
    {"GET", "/v1/backup/blocks/{bucket}/{part}", &Api::save_block, Access::admin},
    {"PUT", "/v1/backup/blocks/{bucket}/{part}", &Api::restore_saved_block, Access::admin},
    {"GET", "/v1/jobs", &Api::list},
    {"PUT", "/v1/jobs/{id}", &Api::create},
    {"GET", "/v1/jobs/{id}", &Api::status},
    {"DELETE", "/v1/jobs/{id}", &Api::erase},
    {"GET", "/v1/jobs/{id}/parts", &Api::stored_parts},
    {"PUT", "/v1/jobs/{id}/matrix/{part}", &Api::put_part},
    {"PUT", "/v1/jobs/{id}/cut", &Api::put_cut},
    {"GET", "/v1/jobs/{id}/cut", &Api::cut},
    {"PUT", "/v1/jobs/{id}/slabs/{part}", &Api::put_part},
    {"PUT", "/v1/jobs/{id}/rhs/{part}", &Api::put_part},
    {"PUT", "/v1/jobs/{id}/patch/{part}", &Api::put_part},
    {"PUT", "/v1/jobs/{id}/model/{part}", &Api::put_model_part},
    {"PUT", "/v1/jobs/{id}/pieces", &Api::pieces},
    {"POST", "/v1/jobs/{id}/pieces/missing", &Api::pieces},
    {"POST", "/v1/jobs/{id}/runs", &Api::begin_run},
    {"POST", "/v1/jobs/{id}/compare", &Api::compare},
    {"POST", "/v1/jobs/{id}/abort", &Api::abort},
    {"POST", "/v1/jobs/{id}/assemble", &Api::assemble},
    {"POST", "/v1/jobs/{id}/commit", &Api::commit},
    {"POST", "/v1/jobs/{id}/submit", &Api::submit},
    {"GET", "/v1/jobs/{id}/acknowledgement", &Api::acknowledgement},
    {"POST", "/v1/jobs/{id}/senders", &Api::hear_sender},
    {"POST", "/v1/jobs/{id}/cancel", &Api::cancel},
    {"POST", "/v1/jobs/{id}/solve", &Api::solve},
    {"POST", "/v1/jobs/{id}/multiply", &Api::solve},
    {"POST", "/v1/jobs/{id}/pin", &Api::pin},
    {"GET", "/v1/jobs/{id}/result", &Api::result},
    {"GET", "/v1/jobs/{id}/scales", &Api::scales},
    {"GET", "/v1/jobs/{id}/timeline", &Api::timeline},
    {"GET", "/v1/jobs/{id}/logs", &Api::logs},
    {"PUT", "/v1/jobs/{id}/shares/{user}", &Api::share},
    {"DELETE", "/v1/jobs/{id}/shares/{user}", &Api::share},
    {"GET", "/v1/me", &Api::me},
    {"GET", "/v1/users", &Api::users, Access::admin},
    {"GET", "/v1/users/{user}", &Api::user},
    {"PUT", "/v1/users/{user}", &Api::put_user, Access::admin},
    {"DELETE", "/v1/users/{user}", &Api::remove_user, Access::admin},
    {"POST", "/v1/users/{user}/tokens", &Api::add_token, Access::admin},
    {"PUT", "/v1/users/{user}/tokens/{token}", &Api::renew_token, Access::admin},
    {"DELETE", "/v1/users/{user}/tokens/{token}", &Api::revoke_token},
    {"GET", "/v1/version", &Api::version},
    {"GET", "/v1/audit", &Api::audit, Access::admin},
    {"GET", "/v1/overview/cluster", &Api::cluster_overview},
    {"GET", "/v1/overview/resources", &Api::resources_overview},
    {"GET", "/v1/overview/jobs", &Api::jobs_overview},
    {"GET", "/v1/jobs/{id}/overview", &Api::job_overview},
    {"GET", "/metrics", &Api::metrics},
    {"GET", "/metrics/targets", &Api::scrape_targets},
    {"GET", "/", &Api::dashboard, Access::anyone},
    {"GET", "/web/{file}", &Api::dashboard, Access::anyone},
};

Api::Api(Runtime& runtime, Worker& worker)
    : worker_(worker),
      log_(runtime, worker.services().rpc, worker.services().disk, worker.members()),
      job_logs_(runtime, log_),
      resources_(runtime, worker.services().rpc, worker.members()),
      line_board_(runtime, worker.services().rpc, worker.members()),
      sender_watch_(runtime, worker.services().rpc, worker.members(),
                    longest_idleness_of_any(worker.services().settings)),
      quorum_seen_(runtime.now()),
      scope_(runtime) {
  for (FairPool* pool : {&part_memory_, &document_memory_, &parsed_memory_, &result_memory_, &held_memory_})
    pool->charge_to(worker.services().memory);
  scope_.spawn([this] {
    for (;; sleep_for(Seconds(0.5))) {
      if (worker_.members().quorum().held()) quorum_seen_ = now();
    }
  });
}

HttpReply Api::handle(HttpRequest request) {
  const auto route = std::ranges::find_if(kRoutes, [&](const Route& one) {
    return one.method == request.method && matches(one.pattern, request.path);
  });
  const bool found = route != kRoutes.end();
  const std::string asked =
      without_tokens(fmt::format("{} /{}", request.method, fmt::join(request.path, "/")), worker_);
  std::string remark;
  request.remark = [&](std::string text) { remark = without_tokens(std::move(text), worker_); };
  bool admitted = false;
  Result<HttpReply> reply = Error{Code::unavailable};
  // Also when cancelled, or a user could hide a deed by having its connection displaced.
  const std::shared_ptr<void> audit_at_exit(nullptr, [&](void*) {
    if (!is_audited(request, found ? route->pattern : "", reply)) return;
    // Again, since a worker that was behind learns of new tokens only as it admits the request, if then.
    AuditLog::Event event = event_of(request, without_tokens(asked, worker_, request.token), reply);
    event.detail = remark;
    const bool only_reads = request.method == "GET" || (found && route->handle == &Api::solve);
    event.changes = admitted && !only_reads && (reply || reply.error().code == Code::unavailable);
    if (!reply || route->pattern != kBlocksRoute) return audit_.note(event);
    event.request.resize(event.request.rfind('/'));
    audit_.note_now_and_then(event);
  });
  reply = capture([&] {
    admit(request, found ? route->access : Access::user);
    admitted = true;
    if (!request.caller.name.empty()) {
      for (const std::string& segment : request.path) refuse_token_in(segment, worker_);
      for (const auto& [name, value] : request.query) refuse_token_in(value, worker_);
    }
    if (found) return serve(*route, request);
    throw Failure(error(Code::not_found,
                        "the API has no {} /{}; a client must be of the same release as the cluster",
                        request.method, fmt::join(request.path, "/")));
  });
  if (reply) return reply.value();
  throw Failure({reply.error().code, reply.error().message.substr(0, kMaxMessageLength)});
}

void Api::admit(HttpRequest& request, Access access) {
  if (const auto known = worker_.accounts().recognise(request.token);
      known && !control::has_expired(known->expires_at_s))
    request.identify(known->name);
  if (access == Access::anyone) return;
  authenticate(request, access);
  check_is_in_touch(worker_, request);
}

// The request keeps its caller even if that is denied, for the audit log.
void Api::authenticate(HttpRequest& request, Access access) {
  const bool needs_admin = access == Access::admin || request.caller.admin;
  using enum control::Accounts::Purpose;
  const bool recovers = std::ranges::any_of(
      kRoutesOfRecovery, [&](const char* pattern) { return matches(pattern, request.path); });
  request.caller = worker_.accounts().authenticate(request.token, recovers ? recovery : any).value();
  if (!needs_admin || request.caller.admin) return;
  check_is_in_touch(worker_, request);
  throw Failure(error(Code::denied, "only an admin may do that, and {} is none", request.caller.name));
}

// A client can draw out the wait for its turn and for its body, to act after a revocation. So the request is
// admitted again after each, with the rights that it began with.
HttpReply Api::serve(const Route& route, HttpRequest& request) {
  const auto sent_to = is_of_sender(request.method, route.pattern)
                           ? capture([&] { return managed_job(request); })
                           : Error{Code::not_found};
  const bool is_part = route.pattern.ends_with("{part}") || route.handle == &Api::pieces;
  // A commit that waits for lost rows sends b again with each try.
  const bool is_of_matrix = is_part && !route.pattern.ends_with("/rhs/{part}");
  const auto heard = sent_to ? sender_watch_.hear(sent_to.value(), is_of_matrix) : nullptr;
  // Polls and parts may wait for long, so they have pools of their own.
  const bool waits_its_turn = route.access != Access::anyone && route.handle != &Api::status && !is_part;
  const auto turn = waits_its_turn ? requests_.acquire(request.caller.name) : nullptr;
  if (turn) pace(request.caller), admit(request, route.access);
  request.read_body = [&, read = request.read_body] {
    const Buffer body = read();
    admit(request, route.access);
    return body;
  };
  try {
    HttpReply reply = (this->*route.handle)(request);
    if (sent_to) sender_watch_.count(sent_to.value(), request.content_length, is_of_matrix);
    if (route.access != Access::anyone) check_may_still_see(route, request);
    reply.held_until_sent =
        std::make_shared<std::array<Semaphore::Permit, 2>>(std::array{turn, reply.held_until_sent});
    return reply;
  } catch (const Json::exception& problem) {
    throw Failure(error(Code::invalid, "the request is malformed: {}", problem.what()));
  }
}

// Any request may have waited, or have been answered from a cache. So its caller's rights are judged once
// more, after the reply has been made, here and for all routes. Only a change of the accounts or the cluster
// may end the very rights that it was made with.
void Api::check_may_still_see(const Route& route, HttpRequest& request) {
  const bool is_of_job = route.pattern.starts_with("/v1/jobs/{id}");
  if (!is_of_job && request.method != "GET") return;
  authenticate(request, route.access);
  // That one tells nothing of another's job.
  const bool only_identifies = route.handle == &Api::status && parameter(request, "identify") == "1";
  if (is_of_job && !only_identifies) job_to_read(request.caller, request.path[2], worker_.jobs());
}

// Most requests cost the voters a transaction, and the pools bound only how many are under way.
void Api::pace(const Caller& caller) {
  if (caller.admin) return;
  const double workers = double(worker_.members().workers().size());
  const Seconds interval(1 / std::max(kLeastRequestsPerSecond, kRequestsPerSecond / workers));
  Instant& until = paced_until_[caller.name];
  until = std::max(until, now() - kBurst * interval) + interval;
  if (until > now()) sleep_for(until - now());
}

Api::Document Api::read_document(const HttpRequest& request) {
  limit_body(request, kMaxDocumentBytes);
  const bool is_small = request.content_length <= kSmallDocument;
  const auto permit =
      is_small ? nullptr : document_memory_.acquire(request.caller.name, request.content_length);
  return document_in(request, request.read_body());
}

Api::Document Api::document_in(const HttpRequest& request, const Buffer& body) {
  Document document;
  if (body.size() > kSmallDocument) {
    Bytes size = 0;
    offload(Lane::io, [&] { size = most_parsed_size(body.view()); });
    document.memory = parsed_memory_.acquire(request.caller.name, size);
  }
  offload(Lane::io, [&] { document.json = parse_document(body.view()); });
  request.remark(summary_of(document.json));
  if (document.json.contains("model")) check_may_send_models(request.caller);
  for (const char* key : {"matrix_of", "user", "label", "group", "run"}) {
    if (const auto text = document.json.find(key); text != document.json.end() && text->is_string())
      refuse_token_in(text->get_ref<const std::string&>(), worker_);
  }
  return document;
}

}  // namespace farsolve::node
