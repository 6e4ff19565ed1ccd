// The routes for users, tokens, sharing and the audit log.

#include "control/accounts/account_edits.hpp"
#include "control/jobs/quota.hpp"
#include "control/jobs/readers.hpp"
#include "core/api/job_id.hpp"
#include "core/api/token.hpp"
#include "node/api/api.hpp"
#include "node/api/versioned_change.hpp"

namespace farsolve::node {
namespace {

constexpr Index kMaxAuditEntries = 10'000;
constexpr Seconds kTimeToConfirmClock{10};

Json amounts(Json stored_bytes, Json unfinished_jobs) {
  return {{"stored_bytes", stored_bytes}, {"unfinished_jobs", unfinished_jobs}};
}

Json token_document(const pb::Token& token) {
  return {{"id", token_id(token.sha256())},
          {"label", token.label()},
          {"created_at_s", token.founding() ? Json() : Json(token.created_at_s())},
          {"expires_at_s", token.expires_at_s() == 0 ? Json() : Json(token.expires_at_s())},
          {"expired", control::has_expired(token.expires_at_s())},
          {"suspended", token.suspended()}};
}

double expiry_after(const std::string& lifetime) {
  const double lifetime_s = parse_lifetime(lifetime).value();
  if (lifetime_s == 0) return 0;
  for (const Instant end = now() + kTimeToConfirmClock; now() < end; sleep_for(kTimeToConfirmClock / 50)) {
    const double now_s = this_runtime().cluster_time_s();
    if (this_runtime().confirmed_time_s() >= now_s) return now_s + lifetime_s;
  }
  throw Failure(
      error(Code::unavailable, "too few workers' clocks agree to set a token's expiry; start the others"));
}

Json user_document(const pb::User& user) {
  const auto limit = [](Index most) { return most > 0 ? Json(most) : Json(); };
  Json tokens = Json::array();
  for (const pb::Token& token : user.tokens()) tokens.push_back(token_document(token));
  return {{"name", user.name()},
          {"admin", user.admin()},
          {"models", user.admin() || user.sends_models()},
          {"quota", amounts(limit(user.max_stored_bytes()), limit(user.max_unfinished_jobs()))},
          {"tokens", tokens},
          {"had_token", user.lost_a_token() || !tokens.empty()}};
}

// Null is no limit, which the accounts have as zero.
Index parse_limit(const Json& limit) {
  if (limit.is_null()) return 0;
  if (limit.is_number_integer() && limit.get<Index>() > 0) return limit;
  throw Failure(error(Code::invalid, "a quota is a whole number above 0, or null for none"));
}

pb::Token parse_token(const Json& document) {
  pb::Token token;
  token.set_sha256(parse_digest(document.at("sha256")));
  token.set_label(document.value("label", ""));
  token.set_created_at_s(this_runtime().cluster_time_s());
  token.set_expires_at_s(expiry_after(document.value("expires", "never")));
  return token;
}

// In the same change as the rights, so that a newcomer gets just those that were meant.
void give_first_token(pb::Accounts& accounts, const std::string& name, const pb::Token& token) {
  const pb::User& user = control::enrol(accounts, name);
  if (std::ranges::count(user.tokens(), token.sha256(), &pb::Token::sha256) > 0) return;
  if (user.lost_a_token() || !user.tokens().empty())
    throw Failure(error(Code::conflict, "there is a user {0} already; try `farsolve token add {0}`", name));
  control::add_token(accounts, name, token);
}

void apply_user_document(const Json& document, const std::string& name, pb::Accounts& accounts) {
  if (document.contains("first_token"))
    give_first_token(accounts, name, parse_token(document["first_token"]));
  pb::User& user = control::enrol(accounts, name);
  const Json quota = document.value("quota", Json::object());
  if (quota.contains("stored_bytes")) user.set_max_stored_bytes(parse_limit(quota["stored_bytes"]));
  if (quota.contains("unfinished_jobs")) user.set_max_unfinished_jobs(parse_limit(quota["unfinished_jobs"]));
  if (document.contains("admin")) control::set_admin(accounts, name, document["admin"]);
  if (document.contains("models")) control::allow_models(accounts, name, document["models"]);
}

// Before data format 3 a removed user's name was not recorded, so only the jobs can tell of it.
void check_no_job_knows(Worker& worker, const std::string& name) {
  const auto knows_it = [&](const pb::Job& job) {
    return owner_of(job.id()) == name || control::has_reader(job, name);
  };
  if (!worker.table().list_after("", 1, knows_it)->empty()) throw Failure(control::name_is_spent(name));
}

const std::string& self_or_managed(const HttpRequest& request) {
  const std::string& name = request.path[2];
  if (request.caller.admin || request.caller.name == name) return name;
  throw Failure(error(Code::denied, "only an admin may do that for another user"));
}

Status change_user(Worker& worker, const HttpRequest& request, const std::string& body,
                   const std::function<void(pb::Accounts&)>& edit, AccessChange access = {}) {
  const std::string key = VersionedChange::of_user(request.path[2]);
  const VersionedChange change(worker.etcd(), request, key, body, access);
  return capture([&] {
    VersionedChange::spend_if_refused(worker.etcd(), request, key, [&] {
      worker.accounts()
          .change([&](pb::Accounts& all) { change.check()(), edit(all); }, change.puts())
          .value();
    });
  });
}

// Tokens need no version: one that was revoked can never be added again, and a renewal only lengthens.
Status change_accounts(Worker& worker, const HttpRequest& request,
                       const std::function<void(pb::Accounts&)>& edit) {
  return worker.accounts().change([&](pb::Accounts& all) { request.check_client_waits(), edit(all); });
}

}  // namespace

void Api::check_user_exists(const std::string& name) {
  const auto is_known = [&] { return !worker_.accounts().user(name).name().empty(); };
  if (!is_known()) worker_.accounts().catch_up().value();
  if (!is_known()) throw Failure(error(Code::invalid, "there is no user {}", name));
}

HttpReply Api::describe_user(const std::string& name) {
  const pb::User user = worker_.accounts().user(name);
  if (user.name().empty()) throw Failure(error(Code::not_found, "there is no user {}", name));
  Json document = user_document(user);
  document["usage"] = nullptr;
  if (worker_.members().quorum().check()) {
    const pb::Charge usage = worker_.table().usage(name).value();
    document["usage"] = amounts(usage.stored_bytes(), usage.unfinished_jobs());
  }
  return reply_with(document);
}

HttpReply Api::me(const HttpRequest& request) { return describe_user(request.caller.name); }

HttpReply Api::user(const HttpRequest& request) { return describe_user(self_or_managed(request)); }

HttpReply Api::users(const HttpRequest&) {
  Json users = Json::array();
  for (const pb::User& user : worker_.accounts().all().users()) users.push_back(user_document(user));
  return reply_with({{"users", users}});
}

HttpReply Api::put_user(const HttpRequest& request) {
  const Document document = read_document(request);
  const std::string& name = request.path[2];
  const auto sets_a_right = [&](bool to) {
    return document.json.value("admin", !to) == to || document.json.value("models", !to) == to;
  };
  const auto is_new = [&] { return worker_.accounts().user(name).name().empty(); };
  if (is_new()) worker_.accounts().catch_up().value();
  const AccessChange access{sets_a_right(true), sets_a_right(false) && !is_new(), is_new()};
  const auto edit = [&](pb::Accounts& all) {
    const int before = all.users_size();
    apply_user_document(document.json, name, all);
    if (all.users_size() > before) check_no_job_knows(worker_, name);
  };
  change_user(worker_, request, document.json.dump(), edit, access).value();
  return describe_user(name);
}

HttpReply Api::remove_user(const HttpRequest& request) {
  change_user(worker_, request, "", [&](pb::Accounts& all) {
    control::remove_user(all, request.path[2]);
  }).value();
  return reply_with();
}

HttpReply Api::add_token(const HttpRequest& request) {
  const auto [document, memory] = read_document(request);
  const pb::Token token = parse_token(document);
  const std::string lifetime = document.value("expires", "never");
  request.remark("token " + token_id(token.sha256()) + (token.expires_at_s() == 0 ? "" : " for " + lifetime));
  change_accounts(worker_, request, [&](pb::Accounts& all) {
    control::add_token(all, request.path[2], token);
  }).value();
  return reply_with({{"id", token_id(token.sha256())}});
}

HttpReply Api::renew_token(const HttpRequest& request) {
  const double expires_at_s = expiry_after(read_document(request).json.at("expires"));
  change_accounts(worker_, request, [&](pb::Accounts& all) {
    control::renew_token(all, request.path[2], request.path[4], expires_at_s);
  }).value();
  return describe_user(request.path[2]);
}

HttpReply Api::revoke_token(const HttpRequest& request) {
  const std::string &name = self_or_managed(request), &id = request.path[4];
  // A change calls on every worker, which a user must not be able to cause at will.
  const auto is_it = [&](const pb::Token& token) { return token_id(token.sha256()) == id; };
  if (!request.caller.admin && std::ranges::none_of(worker_.accounts().user(name).tokens(), is_it)) {
    worker_.accounts().catch_up().value();
    if (std::ranges::none_of(worker_.accounts().user(name).tokens(), is_it)) {
      pb::Accounts draft = worker_.accounts().all();
      control::revoke_token(draft, name, id);  // for its refusals
      if (draft.SerializeAsString() == worker_.accounts().all().SerializeAsString())
        return worker_.accounts().secure().value(), reply_with();
    }
  }
  change_accounts(worker_, request, [&](pb::Accounts& all) { control::revoke_token(all, name, id); }).value();
  return reply_with();
}

HttpReply Api::share(const HttpRequest& request) {
  const std::string id = managed_job(request), reader = request.path[4];
  const bool shared = request.method == "PUT";
  const std::string key = VersionedChange::of_shares(id);
  pb::Job job;
  VersionedChange::spend_if_refused(worker_.etcd(), request, key, [&] {
    if (shared && reader != control::kEveryone) check_user_exists(reader);
    const VersionedChange change(worker_.etcd(), request, key, {}, {.gives = shared, .ends = !shared});
    auto puts = change.puts();
    if (!shared) puts.push_back(CurrentShares::mark_of_ending());
    job = worker_.jobs().share(id, reader, shared, {change.check(), {}, puts}).value();
  });
  return reply_with(job_document({job}, request.caller));
}

// Of what the caller may not change it tells nothing. The request that follows is refused, and audited.
HttpReply Api::version(const HttpRequest& request) {
  const auto names = [&](const char* kind) { return int(request.query.contains(kind)); };
  if (names("job") + names("user") + names("worker") != 1)
    throw Failure(error(Code::invalid, "name one job, user or worker"));
  std::string key;
  if (names("job")) {
    const auto id = capture([&] { return job_to_manage(request.caller, parameter(request, "job")); });
    if (id || id.error().code != Code::denied) key = VersionedChange::of_shares(id.value());
  } else if (request.caller.admin) {
    key = names("user") ? VersionedChange::of_user(parameter(request, "user"))
                        : VersionedChange::of_worker(parameter(request, "worker"));
  }
  if (const control::Quorum quorum = worker_.members().quorum(); !quorum.etcd_answers) quorum.check().value();
  return reply_with({{"version", key.empty() ? "0" : VersionedChange::current_version(worker_.etcd(), key)}});
}

HttpReply Api::audit(const HttpRequest& request) {
  pb::ReadAudit query;
  query.set_since_s(parse_number<double>("since_s", parameter(request, "since_s", "0")));
  query.set_until_s(parse_number<double>("until_s", parameter(request, "until_s", "inf")));
  query.set_user(parameter(request, "user"));
  query.set_without_strangers(parameter(request, "strangers") == "false");
  query.set_limit(
      std::min(kMaxAuditEntries, parse_number<Index>("limit", parameter(request, "limit", "100"))));
  const ClusterLog::Extract extract = log_.read(query);
  return {200, "application/json",
          Buffer::copy_of(fmt::format(R"({{"entries":[{}],"silent_workers":{}}})",
                                      fmt::join(extract.entries, ","), Json(extract.silent_workers).dump()))};
}

}  // namespace farsolve::node
