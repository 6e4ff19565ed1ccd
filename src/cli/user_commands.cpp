// user, token, whoami, share, unshare and audit.

#include <fmt/chrono.h>
#include <sys/stat.h>
#include <toml++/toml.h>

#include <optional>
#include <sstream>

#include "cli/report.hpp"
#include "cli/session.hpp"
#include "client/jobs.hpp"
#include "client/rows/files.hpp"
#include "core/api/token.hpp"
#include "lab/former_plan.hpp"

namespace farsolve::cli {
namespace {

using client::Failover;

struct Options {
  std::string name;
  std::optional<bool> admin, models;
  std::optional<double> max_stored_gb;
  std::optional<Index> max_jobs;
  std::string output;
  std::string label;
  std::string expires = "never";
  std::string id;
  std::vector<std::string> readers;
  std::optional<double> hours, until_hours;
  Index limit = 100;
  bool no_strangers = false;
};

std::string user_path(const std::string& name) { return "/v1/users/" + client::escape(name); }

std::string utc(double unix_s) { return fmt::format("{:%F %T}", fmt::gmtime(std::time_t(unix_s))); }

std::string amounts(const Json& both, const char* otherwise) {
  if (both.is_null()) return otherwise;
  const Json &bytes = both.at("stored_bytes"), &jobs = both.at("unfinished_jobs");
  if (bytes.is_null() && jobs.is_null()) return otherwise;
  return fmt::format("{} stored, {} unfinished jobs", bytes.is_null() ? "any size" : format_bytes(bytes),
                     jobs.is_null() ? "any number of" : jobs.dump());
}

std::string user_report(const Json& user) {
  std::string report =
      fmt::format("user {}{}\n  quota   {}\n  in use  {}\n", user.at("name").get<std::string>(),
                  user.at("admin")              ? ", an admin"
                  : user.value("models", false) ? ", who may send models"
                                                : "",
                  amounts(user.at("quota"), "none"), amounts(user.at("usage"), "unknown without a quorum"));
  for (const Json& token : user.at("tokens")) {
    const Json& created = token.at("created_at_s");
    const Json expires = token.value("expires_at_s", Json());
    const std::string life =
        expires.is_null() ? ""
                          : fmt::format("{} {}  ", token.at("expired") ? "EXPIRED" : "expires", utc(expires));
    report += fmt::format("  token   {}  {}{}{}{}\n", token.at("id").get<std::string>(),
                          created.is_null() ? "" : utc(created) + "  ", life,
                          token.value("suspended", false) ? "SUSPENDED  " : "",
                          token.at("label").get<std::string>());
  }
  return report;
}

Json put_user(Failover& cluster, const Options& options, Json changes = Json::object()) {
  const auto limit = [](double most) { return most > 0 ? Json(Index(std::ceil(most))) : Json(); };
  if (options.admin) changes["admin"] = *options.admin;
  if (options.models) changes["models"] = *options.models;
  if (options.max_stored_gb) changes["quota"]["stored_bytes"] = limit(*options.max_stored_gb * 1e9);
  if (options.max_jobs) changes["quota"]["unfinished_jobs"] = limit(double(*options.max_jobs));
  return client::change(cluster, "user", options.name,
                        {"PUT", user_path(options.name), client::encode(changes)})
      .value();
}

// A client.toml for the same cluster, with none of the admin's secrets.
std::string with_token(const std::string& file, const std::string& token) {
  toml::table config = toml::parse_file(file);
  config.erase(lab::kPlanKey);
  config.insert_or_assign("token", token);
  if (const std::string proxy = config["proxy"].value_or(""); proxy.find('@') != proxy.npos)
    config.insert_or_assign("proxy", "http://" + proxy.substr(proxy.rfind('@') + 1));
  return (std::ostringstream() << config << '\n').str();
}

// The token is made here, and the cluster only ever learns its digest.
void issue_token(Invocation& invocation, const Options& options,
                 const std::function<void(Failover&, const Json& token)>& first) {
  parse_lifetime(options.expires).value();
  ::umask(077);
  std::optional<client::OutputFile> file;
  const auto refuse_any = [&](const client::InputFile&) {
    throw Failure(error(Code::invalid,
                        "{} exists, and may hold the only copy of a token; remove it, or choose another name",
                        options.output));
  };
  if (!options.output.empty()) file.emplace(options.output, refuse_any);
  const auto cluster = connect(invocation);
  const std::string token = new_token();
  const Json request = {
      {"sha256", to_hex(sha256(token))}, {"label", options.label}, {"expires", options.expires}};
  first(*cluster, request);
  const std::string id =
      cluster->call({"POST", user_path(options.name) + "/tokens", client::encode(request)})->at("id");
  const Status written = capture([&] {
    if (file) file->write(0, with_token(client::config_file(), token)), file->publish();
  });
  if (!written) {
    throw Failure(error(Code::invalid,
                        "{0}. Nobody has token {1}: revoke it, and try `farsolve token add {2}`",
                        written.error().message, id, options.name));
  }
  print_outcome(invocation, {{"name", options.name}, {"token_id", id}, {"token", token}},
                file ? fmt::format("{} has token {}; give them {}, and keep no copy\n", options.name, id,
                                   options.output)
                     : fmt::format("{} has token {}. It is shown only now; put this in their client.toml:\n"
                                   "token = \"{}\"\n",
                                   options.name, id, token));
}

void add_user(Invocation& invocation, const Options& options) {
  issue_token(invocation, options, [&](Failover& cluster, const Json& token) {
    const auto earlier = cluster.call({"GET", user_path(options.name)});
    if (!earlier && earlier.error().code != Code::not_found) earlier.value();
    if (earlier && earlier->value("had_token", true)) {
      throw Failure(
          error(Code::conflict, "there is a user {0} already; try `farsolve token add {0}`", options.name));
    }
    // A user who never had a token is left from an attempt that was cut short.
    if (earlier && earlier->at("admin") && !options.admin.has_value()) {
      throw Failure(error(Code::conflict,
                          "there is an admin {0} already, without a token; add --admin or --no-admin, or try "
                          "`farsolve token add {0}`",
                          options.name));
    }
    Json newcomer = {{"first_token", token}};
    if (earlier) newcomer["models"] = false;
    put_user(cluster, options, newcomer);
  });
}

void add_token(Invocation& invocation, const Options& options) {
  issue_token(invocation, options, [](Failover&, const Json&) {});
}

void set_user(Invocation& invocation, const Options& options) {
  const auto cluster = connect(invocation);
  cluster->call({"GET", user_path(options.name)}).value();  // a PUT would add the user
  const Json user = put_user(*cluster, options);
  print_outcome(invocation, user, user_report(user));
}

void show_user(Invocation& invocation, const Options& options) {
  const std::string path = options.name.empty() ? "/v1/me" : user_path(options.name);
  const Json user = connect(invocation)->call({"GET", path}).value();
  print_outcome(invocation, user, user_report(user));
}

void list_users(Invocation& invocation, const Options&) {
  constexpr std::string_view kRow = "{:<20} {:<6} {:>6}  {}\n";
  const Json users = connect(invocation)->call({"GET", "/v1/users"})->at("users");
  std::string report = fmt::format(kRow, "NAME", "ROLE", "TOKENS", "QUOTA");
  for (const Json& user : users) {
    report += fmt::format(kRow, user.at("name").get<std::string>(),
                          user.at("admin")              ? "admin"
                          : user.value("models", false) ? "models"
                                                        : "user",
                          user.at("tokens").size(), amounts(user.at("quota"), "none"));
  }
  print_outcome(invocation, users, report);
}

void remove_user(Invocation& invocation, const Options& options) {
  const auto cluster = connect(invocation);
  const auto earlier = cluster->call({"GET", user_path(options.name)});
  // If the user is unknown, this finishes a removal that failed halfway.
  if (earlier || earlier.error().code == Code::not_found)
    client::change(*cluster, "user", options.name, {"DELETE", user_path(options.name)}).value();
  earlier.value();
  print_outcome(invocation, {{"name", options.name}, {"removed", true}},
                fmt::format("{} is removed; their jobs stay until an admin deletes them\n", options.name));
}

void renew_token(Invocation& invocation, const Options& options) {
  const std::string path = user_path(options.name) + "/tokens/" + client::escape(options.id);
  const Json request = {{"expires", options.expires}};
  const Json user = connect(invocation)->call({"PUT", path, client::encode(request)}).value();
  print_outcome(invocation, user, user_report(user));
}

void revoke_token(Invocation& invocation, const Options& options) {
  const auto cluster = connect(invocation);
  const auto user = cluster->call({"GET", user_path(options.name)});
  const auto is_it = [&](const Json& token) { return token.at("id") == options.id; };
  if (std::ranges::none_of(user->at("tokens"), is_it)) {
    // This finishes a revocation that failed halfway, and the first admin's token may be in another node's
    // file.
    const auto reply =
        cluster->call({"DELETE", user_path(options.name) + "/tokens/" + client::escape(options.id)});
    if (!reply && reply.error().code != Code::not_found && reply.error().code != Code::invalid) reply.value();
    throw Failure(error(Code::not_found, "{} has no token {}", options.name, options.id));
  }
  cluster->call({"DELETE", user_path(options.name) + "/tokens/" + options.id}).value();
  print_outcome(invocation, {{"name", options.name}, {"token_id", options.id}, {"revoked", true}},
                fmt::format("token {} is revoked\n", options.id));
}

void change_readers(Invocation& invocation, const Options& options, const char* method) {
  const auto cluster = connect(invocation);
  Json job;
  for (const std::string& reader : options.readers) {
    const std::string path = client::job_path(options.id) + "/shares/" + client::escape(reader);
    job = client::change(*cluster, "job", options.id, {method, path}).value();
  }
  const auto readers = job.at("shared_with").get<std::vector<std::string>>();
  const std::string name =
      fmt::format("{}/{}", job.at("owner").get<std::string>(), options.id.substr(options.id.find('/') + 1));
  print_outcome(invocation, job,
                readers.empty() ? fmt::format("job {} is not shared\n", options.id)
                                : fmt::format("job {} is shared, as {}, with {}\n", options.id, name,
                                              fmt::join(readers, ", ")));
}

void share(Invocation& invocation, const Options& options) { change_readers(invocation, options, "PUT"); }

void unshare(Invocation& invocation, const Options& options) {
  change_readers(invocation, options, "DELETE");
}

void audit(Invocation& invocation, const Options& options) {
  const auto ago = [](double hours) { return std::max(0.0, double(std::time(nullptr)) - 3600 * hours); };
  std::string path = fmt::format("/v1/audit?limit={}&strangers={}&user={}", options.limit,
                                 !options.no_strangers, client::escape(options.name));
  if (options.hours) path += fmt::format("&since_s={:.0f}", ago(*options.hours));
  if (options.until_hours) path += fmt::format("&until_s={:.0f}", ago(*options.until_hours));
  const Json log = connect(invocation)->call({"GET", path}).value();
  constexpr std::string_view kRow = "{:<19}  {:<12} {:<15} {:<10} {:<15} {}\n";
  std::string report = fmt::format(kRow, "TIME (UTC)", "USER", "FROM", "WORKER", "OUTCOME", "REQUEST");
  for (const Json& entry : log.at("entries")) {
    const auto text = [&](const char* key) { return entry.at(key).get<std::string>(); };
    const Index count = entry.at("count");
    report += fmt::format(kRow, utc(entry.at("time_s")), text("user").empty() ? "-" : text("user"),
                          text("address"), text("worker"), text("outcome"),
                          fmt::format("{} {}{}", text("request"), text("detail"),
                                      count > 1 ? fmt::format(" ({} times)", count) : ""));
  }
  if (const auto silent = log.at("silent_workers").get<std::vector<std::string>>(); !silent.empty())
    report +=
        fmt::format("No word from {}; some of their entries may be missing.\n", fmt::join(silent, ", "));
  print_outcome(invocation, log, report);
}

void add_rights_options(CLI::App& command, Options& options) {
  command.add_flag_callback(
      "--admin", [&] { options.admin = true; }, "May see and manage every job, user and worker");
  command.add_flag_callback(
      "--no-admin", [&] { options.admin = false; }, "May not");
  command.add_flag_callback(
      "--models", [&] { options.models = true; }, "May send models, which are programs that the workers run");
  command.add_flag_callback(
      "--no-models", [&] { options.models = false; }, "May not");
  command
      .add_option("--max-stored-gb", options.max_stored_gb,
                  "Of unfinished jobs, results and pinned matrices; 0 is no limit")
      ->check(CLI::Range(0.0, 1e9));
  command.add_option("--max-jobs", options.max_jobs, "Unfinished at once; 0 is no limit")
      ->check(CLI::Range(0, 1'000'000));
}

void add_token_options(CLI::App& command, Options& options) {
  command.add_option("-o,--output", options.output, "Write the user's client.toml here");
  command.add_option("--label", options.label, "What the token is for");
  command.add_option("--expires", options.expires, "After this time, such as 12h or 90d; by default never");
}

void add_audit_options(CLI::App& command, Options& options) {
  command.add_option("--user", options.name, "Only this user's");
  command.add_flag("--no-strangers", options.no_strangers, "Leave out requests without a good token");
  command.add_option("--hours", options.hours, "Only of the last so many hours");
  command.add_option("--until-hours", options.until_hours, "Only until so many hours ago");
  command.add_option("--limit", options.limit, "The latest so many")->check(CLI::Range(1, 10'000));
}

}  // namespace

void add_user_commands(CLI::App& app, Invocation& invocation) {
  const auto options = std::make_shared<Options>();
  using Run = void (*)(Invocation&, const Options&);
  const auto add = [&](CLI::App& parent, const char* name, const char* help, Run run) -> CLI::App& {
    return *parent.add_subcommand(name, help)->callback([=, &invocation] { run(invocation, *options); });
  };
  const auto named = [&](CLI::App& command) -> CLI::App& {
    command.add_option("user", options->name, "The user's name")->required();
    return command;
  };

  CLI::App& user = *app.add_subcommand("user", "Manage users; for admins")->require_subcommand(1);
  CLI::App& adding = named(add(user, "add", "Add a user, with a first token", add_user));
  add_rights_options(adding, *options);
  add_token_options(adding, *options);
  add_rights_options(named(add(user, "set", "Change a user's role or quota", set_user)), *options);
  named(add(user, "show", "Show a user's quota, usage and tokens", show_user));
  add(user, "list", "Show all users", list_users);
  named(add(user, "remove", "Remove a user and revoke their tokens", remove_user));

  CLI::App& token = *app.add_subcommand("token", "Manage tokens")->require_subcommand(1);
  add_token_options(named(add(token, "add", "Give a user another token; for admins", add_token)), *options);
  add(token, "list", "Show a user's tokens", show_user).add_option("user", options->name, "By default, you");
  CLI::App& renewing = named(
      add(token, "renew", "Lengthen a token's life, even after it has expired; for admins", renew_token));
  renewing.add_option("id", options->id, "The token's id, as `token list` shows it")->required();
  renewing.add_option("--expires", options->expires, "From now, such as 12h or 90d, or never")->required();
  named(add(token, "revoke", "Revoke a token; anyone may revoke their own", revoke_token))
      .add_option("id", options->id, "The token's id, as `token list` shows it")
      ->required();

  add(app, "whoami", "Show your name, quota, usage and tokens", show_user);
  for (CLI::App* command : {&add(app, "share", "Let users read a job and reuse its matrix", share),
                            &add(app, "unshare", "Take that back", unshare)}) {
    command->add_option("id", options->id, "The job")->required();
    command->add_option("users", options->readers, "Their names, or `everyone`")->required();
  }
  add_audit_options(add(app, "audit", "Show who did what; for admins", audit), *options);
}

}  // namespace farsolve::cli
