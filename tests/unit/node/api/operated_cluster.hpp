#pragma once

#include <gtest/gtest.h>

#include "control/accounts/account_edits.hpp"
#include "node/api/api.hpp"
#include "node/http/target.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {

// Simulated workers with their HTTP routes, and an admin who follows the runbook.
class OperatedCluster : public testing::Test {
 protected:
  explicit OperatedCluster(Index workers_per_site = 2) : cluster(1, workers_per_site) {}

  void run(const std::function<void()>& body) {
    cluster.beside_worker = [&](Worker& worker) -> std::shared_ptr<void> {
      const auto api = std::make_shared<Api>(this_runtime(), worker);
      apis[worker.config().name] = api.get();
      return api;
    };
    cluster.run([&] {
      const auto add_admin = [](pb::Accounts& accounts) {
        control::enrol(accounts, "admin").set_admin(true);
        pb::Token token;
        token.set_sha256(sha256(kToken));
        control::add_token(accounts, "admin", token);
      };
      cluster.at("a1", [&](Worker& worker) { return worker.accounts().change(add_admin); }).value();
      sleep_for(Seconds(10));
      body();
    });
  }

  // Through a worker that is up, unless one is named.
  Json send(const std::string& method, const std::string& target, std::string via = "") {
    for (const auto& [name, api] : apis) {
      if (via.empty() && cluster.world.node(name).up()) via = name;
    }
    const auto handle = [&](Worker&) {
      return capture([&] {
        HttpRequest request{.method = method, .token = kToken, .content_length = 2};
        request.read_body = [] { return Buffer::copy_of("{}"); };
        request.check_client_waits = [] {};
        parse_target(target, request);
        return Json::parse(apis.at(via)->handle(request).body.view());
      });
    };
    return cluster.at(via, handle).value();
  }

  void replace_disk(const std::string& name) {
    cluster.world.node(name).wipe();
    cluster.world.node(name).restart();
    ASSERT_TRUE(world::eventually([&] { return cluster.formed(); }));
  }

  bool comes_to_be(const std::string& name, const std::string& state) {
    for (int look = 0; look < 120; ++look, sleep_for(Seconds(1))) {
      const Json document = send("GET", "/v1/cluster");
      for (const Json& node : document["nodes"]) {
        if (node["name"] == name && node["state"] == state) return true;
      }
    }
    return false;
  }

  void stop_and_remove(const std::string& name) {
    cluster.world.node(name).crash();
    ASSERT_TRUE(comes_to_be(name, "down"));
    send("DELETE", "/v1/workers/" + name);
  }

  void wait_until_may_stop(const std::string& name) {
    for (int look = 0; send("GET", "/v1/may-stop?nodes=" + name)["may_stop"] != true; ++look) {
      ASSERT_LT(look, 120);
      sleep_for(Seconds(1));
    }
  }

  static inline const std::string kToken = "fs_" + to_hex(sha256("admin"));
  std::map<std::string, Api*> apis;
  Cluster cluster;
};

}  // namespace farsolve::node
