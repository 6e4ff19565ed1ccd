#pragma once

#include <gmock/gmock.h>

#include "control/accounts/account_edits.hpp"
#include "control/etcd/keys.hpp"
#include "tests/unit/node/cluster.hpp"

// For tests in which disks and databases of several histories meet.
namespace farsolve::node::histories {

using Names = std::vector<std::string>;
using Snapshot = world::SimulatedEtcd::Snapshot;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

inline constexpr Seconds kUntilAllIsQuiet{20}, kTimeToCollect{300};
inline constexpr double kWeekS = 7 * 86400;

inline void expect_close(const std::string& x, const std::string& expected) {
  const auto numbers = [](const std::string& bytes) {
    const Buffer copy = Buffer::copy_of(bytes);
    return std::vector<double>(copy.as<double>().begin(), copy.as<double>().end());
  };
  EXPECT_THAT(numbers(x), testing::Pointwise(testing::DoubleNear(1e-10), numbers(expected)));
}

class Histories : public testing::TestWithParam<int> {
 protected:
  void each(const Names& names, const std::function<void(world::Node&)>& action) {
    for (const std::string& name : names) action(cluster.world.node(name));
  }

  void stop(const Names& names) { each(names, &world::Node::crash), sleep_for(kUntilAllIsQuiet); }
  void start(const Names& names) { each(names, &world::Node::restart), sleep_for(kUntilAllIsQuiet); }
  void lose_the_voters() { cluster.etcd.roll_back(empty), sleep_for(3 * kUntilAllIsQuiet); }

  template <class Body>
  auto ask(Body body) {
    return cluster.at(via, body);
  }

  void submit(const System& system) {
    cluster.upload(via, system).value();
    cluster.commit(via, system).value();
  }

  std::string solve(const std::string& id, examples::Seed seed, double keep_s = 0) {
    System system(id, 24, seed);
    if (keep_s > 0) system.submission.options.set_keep_s(keep_s);
    submit(system);
    return x_of(id);
  }

  std::string solve_load_case(const std::string& id, const std::string& base, examples::Seed seed,
                              double keep_s = 0) {
    System system(id, 24, seed);
    Submission& submission = system.submission;
    submission.matrix_parts.reset();
    submission.matrix_of = base;
    if (keep_s > 0) submission.options.set_keep_s(keep_s);
    ask([&](Worker& worker) { return worker.uploads().create(id, submission.shape, base); }).value();
    ask([&](Worker& worker) { return worker.uploads().put_rhs_part(system.rhs); }).value();
    cluster.commit(via, system).value();
    return x_of(id);
  }

  std::string x_of(const std::string& id) { return cluster.result(via, id).value(); }
  Result<pb::Job> listed(const std::string& id) {
    return ask([&](Worker& worker) { return worker.table().get(id); });
  }
  void erase(const std::string& id) {
    ask([&](Worker& worker) { return worker.jobs().erase(id); }).value();
  }
  void share(const std::string& id, const std::string& reader, bool shared = true) {
    ask([&](Worker& worker) { return worker.jobs().share(id, reader, shared); }).value();
  }
  Status change(const std::function<void(pb::Accounts&)>& edit) {
    return ask([&](Worker& worker) { return worker.accounts().change(edit); });
  }

  static std::string token_of(const std::string& secret) { return "fs_" + to_hex(sha256(secret)); }

  Status add_user(const std::string& name, const std::string& secret) {
    pb::Token token;
    token.set_sha256(sha256(token_of(secret)));
    return change([&](pb::Accounts& accounts) {
      control::enrol(accounts, name), control::add_token(accounts, name, token);
    });
  }

  void leave_the_few_behind() { stop(few), via = most[0]; }

  void go_on_with_the_few() {
    stop(most);
    cluster.etcd.roll_back(empty);
    start(few), via = few[0];
    ask([](Worker& worker) {
      return worker.records().recover({.force = true, .token = sha256(token_of("admin's"))});
    }).value();
  }

  std::vector<Conflict> import(const Names& names) {
    start(names);
    std::vector<Conflict> conflicts;
    const control::Orders orders{.imports = {names.begin(), names.end()}};
    ask([&](Worker& worker) { return worker.records().recover(orders, &conflicts); }).value();
    sleep_for(kUntilAllIsQuiet);
    return conflicts;
  }

  void edit_entry(Snapshot& copy, const std::string& id, const std::function<void(pb::Job&)>& edit) {
    copy.damage(control::kJobs.key(id), [&](pb::etcd::Entry& entry) {
      auto record = control::decode<pb::JobRecord>({.key = entry.key(), .value = entry.value()});
      edit(*record.mutable_job());
      entry.set_value(control::encode(record));
    });
  }

  Cluster cluster{std::uint64_t(GetParam())};
  const Names few{"a1", "b1", "c1"}, most{"a2", "b2", "c2", "d1", "d2"};
  const Names all{"a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"};
  const Snapshot empty = cluster.etcd.snapshot();
  std::string via = "a1";
};

}  // namespace farsolve::node::histories
