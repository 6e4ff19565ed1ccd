#include "lab/startup.hpp"

#include <sys/wait.h>
#include <unistd.h>

#include <cstdlib>
#include <set>
#include <thread>

#include "client/http/connection.hpp"
#include "client/http/endpoints.hpp"
#include "client/rows/parallel.hpp"
#include "core/site_sizes.hpp"
#include "lab/keeper.hpp"

namespace farsolve::lab {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

constexpr Seconds kPollInterval{0.02};
constexpr Seconds kTimeoutWithWorker{5};
constexpr Index kWorkersAtOnce = 16;

std::string end_of_log(const fs::path& folder, const std::string& process) {
  constexpr std::size_t kShown = 1500;
  const std::string log = read_file(log_file(folder, process));
  return log.substr(log.size() - std::min(log.size(), kShown));
}

void prepare_environment() {
  // A bundle's programs come first. A user's PATH may lack the folders of ip and tc.
  const char* path = std::getenv("PATH");
  const std::string own_folder = this_program().parent_path();
  setenv("PATH", fmt::format("{}:{}:/usr/sbin:/sbin", own_folder, path ? path : "/usr/bin:/bin").c_str(), 1);
  // Sites have no route to a proxy.
  for (const char* name : {"http_proxy", "https_proxy", "grpc_proxy", "HTTP_PROXY", "HTTPS_PROXY"})
    unsetenv(name);
  // Otherwise each node starts an idle thread for every core of the machine that they all share.
  setenv("OPENBLAS_NUM_THREADS", "1", 0);
}

// A keeper that is ending answers no more, but holds the folder a little longer.
void await_free_folder(const fs::path& folder, Instant deadline) {
  for (; !capture([&] { lock_folder(folder); }); std::this_thread::sleep_for(kPollInterval)) {
    const Result<Json> answer = ask_keeper(folder, {{"verb", "info"}});
    if (answer) throw Failure(error(Code::invalid, "a cluster is up in {} already", folder.string()));
    if (answer.error().code != Code::unavailable || Clock::now() > deadline) throw Failure(answer.error());
  }
}

Json start_keeper(const fs::path& folder, const ClusterSpec& spec) {
  const pid_t keeper = spawn({.command = {this_program(), "local", "keep", folder},
                              .log = log_file(folder, "keeper"),
                              .outlives_parent = true});
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    const bool ended = waitpid(keeper, nullptr, WNOHANG) != 0;
    const Result<Json> reply = ask_keeper(folder, {{"verb", "up"}, {"spec", spec}});
    if (reply || reply.error().code != Code::unavailable) return reply.value();
    if (ended) {
      throw Failure(error(Code::failed, "the cluster's keeper has ended:\n{}", end_of_log(folder, "keeper")));
    }
  }
}

// Whether the worker sees a quorum, and all of `nodes` alive.
Status check_view(const Json& worker, const client::Login& login, const Json& nodes) {
  const Result<client::Reply> reply = client::Connection(worker.at("api_address"), login)
                                          .exchange({"GET", "/v1/cluster"}, {kTimeoutWithWorker});
  if (!reply) return reply.error();
  if (reply->status != 200) return error(Code::unavailable, "it answers {}", reply->body);
  const Json view = Json::parse(reply->body);
  if (!view.at("quorum")) return error(Code::unavailable, "it sees no quorum");
  // The voters answer a moment before the workers have founded the cluster.
  if (const std::string reason = view.value("reason", "");
      view.value("recovering", false) || reason.starts_with("The voters are new. Start"))
    return Error{Code::unavailable, reason};
  std::set<std::string> live;
  for (const Json& seen : view.at("nodes")) {
    if (seen.at("state") != "down") live.insert(seen.at("name"));
  }
  for (const Json& node : nodes) {
    const std::string name = node.at("name");
    if (!live.contains(name)) return error(Code::unavailable, "it does not see {}", name);
  }
  return {};
}

Json running_nodes(const fs::path& folder) {
  const Json nodes = ask_keeper(folder, {{"verb", "nodes"}}).value();
  for (const Json& node : nodes) {
    if (node.at("state") != "down") continue;
    const std::string name = node.at("name");
    throw Failure(error(Code::failed, "{} has ended:\n{}", name, end_of_log(folder, name)));
  }
  return nodes;
}

void await_readiness(const fs::path& folder, Instant deadline) {
  const Json nodes = running_nodes(folder);
  if (nodes.empty()) return;
  const client::Login login = client::read_login(client_config_file(folder)).value();
  std::vector<Json> workers;
  std::ranges::copy_if(nodes, std::back_inserter(workers),
                       [](const Json& node) { return node.at("role") == "worker"; });
  const auto await_worker = [&](Index i) {
    const std::string name = workers[i].at("name");
    for (Status view; !(view = check_view(workers[i], login, nodes)); running_nodes(folder)) {
      if (Clock::now() > deadline) {
        throw Failure(error(Code::unavailable, "{} is not ready in time: {}; see {}", name,
                            view.error().message, log_file(folder, name).string()));
      }
      std::this_thread::sleep_for(kPollInterval * (1 + workers.size() / 32));
    }
  };
  if (!workers.empty()) await_worker(0);  // alone, since this is the long wait
  client::in_parallel(std::ssize(workers), kWorkersAtOnce, await_worker);
}

}  // namespace

Json bring_up(const fs::path& folder, const ClusterSpec& spec, Seconds timeout) {
  const Instant deadline = Clock::now() + timeout;
  if (spec.workers_per_site.size() > kMaxSites) {
    throw Failure(error(Code::invalid, "a local cluster has at most {} sites", kMaxSites));
  }
  SiteSizes sizes;
  for (int site = 0; site < std::ssize(spec.workers_per_site); ++site) {
    if (spec.workers_per_site[site] > 0) sizes[site_name(site)] = spec.workers_per_site[site];
  }
  if (!spec.wan_only) check_sites(sizes).value();
  std::error_code problem;
  create_directories(log_file(folder, "keeper").parent_path(), problem);
  if (problem || access(folder.c_str(), W_OK) != 0) {
    throw Failure(error(Code::invalid, "cannot write to {}; choose another folder", folder.string()));
  }

  prepare_environment();
  await_free_folder(folder, deadline);
  const Json description = start_keeper(canonical(folder), spec);
  const Status ready = capture([&] { await_readiness(folder, deadline); });
  if (!ready) bring_down(folder);
  ready.value();
  return description;
}

void bring_down(const fs::path& folder) {
  const Result<Json> reply = ask_keeper(folder, {{"verb", "down"}});
  if (!reply && reply.error().code != Code::unavailable) throw Failure(reply.error());
}

}  // namespace farsolve::lab
