// Requests as far as they go: through tokens, routes and documents, into a simulated cluster that then runs
// whatever job it has accepted. An input is a few requests with an empty line after each:
//
//   USER METHOD TARGET     admin and alice stand for their tokens, and $SHA for the body's digest
//   BODY                   $0 to $9 stand for the digests of earlier bodies
#include <boost/algorithm/string/replace.hpp>

#include "control/accounts/account_edits.hpp"
#include "node/api/api.hpp"
#include "node/http/target.hpp"
#include "tests/fuzz/support/apart.hpp"
#include "tests/fuzz/support/input.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::fuzz {
namespace {

using namespace node;

constexpr Index kMostRequests = 10;
constexpr Seconds kTimeout{1};  // for each request, and for what the last one has begun

std::string token_of(const std::string& user) {
  return user == "admin" || user == "alice" ? "fs_" + to_hex(sha256(user)) : user;
}

void add_users(pb::Accounts& accounts) {
  for (const std::string name : {"admin", "alice"}) {
    control::enrol(accounts, name).set_admin(name == "admin");
    pb::Token token;
    token.set_sha256(sha256(token_of(name)));
    control::add_token(accounts, name, token);
  }
}

// Every child process starts from it.
Cluster& cluster_with_a_solved_job() {
  Cluster& cluster = *new Cluster(1, 1);
  cluster.world.run([&] {
    require(world::eventually([&] { return cluster.formed(); }), "the cluster forms");
    cluster.at("a1", [](Worker& worker) { return worker.accounts().change(add_users); }).value();
    const System system("solved", 2, 1);
    cluster.upload("a1", system).value();
    cluster.commit("a1", system).value();
    cluster.result("a1", "solved").value();
  });
  return cluster;
}

void send(Api& api, std::string_view text, std::vector<std::string>& digests) {
  const auto [line, rest] = first_line_and_rest(text);
  std::string user, method, target, body(rest);
  std::istringstream(std::string(line)) >> user >> method >> target;
  for (Index i = 0; i < std::ssize(digests); ++i) boost::replace_all(body, fmt::format("${}", i), digests[i]);
  boost::replace_all(target, "$SHA", digests.emplace_back(to_hex(sha256(body))));

  HttpRequest request{.method = method, .token = token_of(user), .content_length = std::ssize(body)};
  request.read_body = [&] { return Buffer::copy_of(body); };
  const auto handle = [&] { parse_target(target, request), api.handle(request); };
  if (const Status outcome = race({handle, [] { sleep_for(kTimeout); }}); !outcome)
    error_reply(outcome.error());
}

Status send_all(Worker& worker, std::string_view input) {
  Api api(this_runtime(), worker);
  std::vector<std::string> digests;
  while (!input.empty() && std::ssize(digests) < kMostRequests) {
    const std::size_t end = std::min(input.find("\n\n"), input.size());
    send(api, input.substr(0, end), digests);
    input.remove_prefix(std::min(end + 2, input.size()));
  }
  if (!worker.services().jobs.queue().value().empty()) sleep_for(kTimeout);
  return {};
}

}  // namespace

void try_input(std::string_view input) {
  static Cluster& cluster = cluster_with_a_solved_job();
  run_apart(OnBrokenInvariant::fail, [&] {
    cluster.world.run(
        [&] { cluster.once_at("a1", [&](Worker& worker) { return send_all(worker, input); }).value(); });
  });
}

}  // namespace farsolve::fuzz
