#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "control/jobs/dispatcher.hpp"
#include "control/jobs/retention.hpp"
#include "tests/world/simulated_etcd.hpp"

namespace farsolve::control {

using world::eventually;
using world::Node;

inline pb::Job job_named(const std::string& id, pb::JobState state = pb::QUEUED,
                         const std::string& user = "ann") {
  pb::Job job;
  job.set_id(id);
  job.set_state(state);
  job.set_user(user);
  return job;
}

inline JobTable::Change become(pb::JobState state) {
  return [state](pb::Job& job) -> Status {
    job.set_state(state);
    return {};
  };
}

template <class T>
std::optional<Code> refusal(const Result<T>& result) {
  return result ? std::nullopt : std::optional(result.error().code);
}

inline std::optional<Admission> one_at_a_time(const std::vector<QueuePlace>& queue) {
  if (queue.empty() || queue.front().running) return std::nullopt;
  return Admission{queue.front().id};
}

// The control layer of a simulated cluster of four sites, with workers a1, a2, b1, ... that "solve" a job
// by counting to its n, one logged step every 0.1 s.
class Cluster {
 public:
  struct Worker {
    KeyValue& etcd;
    JobTable& jobs;
    Membership& members;
    std::optional<Dispatcher>& dispatcher;
  };
  struct Run {
    std::string job;
    std::string worker;
    Instant began;
    std::optional<Instant> ended = {};
  };

  explicit Cluster(std::uint64_t seed = 1, Index workers_per_site = 2) : world(seed), etcd(world, kSites) {
    for (const std::string& site : kSites) {
      for (Index i = 1; i <= workers_per_site; ++i)
        names.push_back(world.add_node(site + std::to_string(i), site).name());
    }
  }

  // Boots the workers, and runs `body` once they have a coordinator and know each other.
  void run(const std::function<void()>& body) {
    world.run([&] {
      for (const std::string& name : names) boot(world.node(name));
      EXPECT_TRUE(
          eventually([&] { return settled() && founded() && members(names.front()).joining().empty(); }));
      const Status outcome = capture(body);
      world.shut_down();
      EXPECT_TRUE(outcome) << outcome.error().message;
    });
  }

  void boot(Node& node) {
    node.boot([this, &node] {
      NodeConfig config = etcd.config_for(node);
      config.settings = settings;
      const auto connection = etcd.connect(node);
      Membership members(node.runtime(), node.rpc(), *connection, node.disk(), config,
                         {.name = node.name(), .site = node.site(), .address = node.address()});
      JobTable jobs(members.history().believed());
      std::optional<Dispatcher> dispatcher;
      dispatcher.emplace(
          node.runtime(), jobs, members, settings, one_at_a_time,
          [&](const Admission& admitted) { return solve(jobs, node.name(), admitted.job_id); });
      workers_.emplace(node.name(), Worker{*connection, jobs, members, dispatcher});
      const std::shared_ptr<void> unlist(nullptr, [&](void*) { workers_.erase(node.name()); });
      members.keep_founding([this](const Inheritance& inheritance) {
        if (restore) restore(inheritance);
        return std::vector<std::uint64_t>();
      });
    });
  }

  bool booted(const std::string& name) { return world.node(name).up() && workers_.contains(name); }
  Membership& members(const std::string& name) { return workers_.at(name).members; }

  // Runs `body` on a worker, and returns what it returns.
  template <class Body>
  auto on(const std::string& name, Body body) {
    std::optional<decltype(body(workers_.at(name)))> outcome;
    world.node(name).run([&] { outcome = body(workers_.at(name)); });
    return *outcome;
  }

  void submit(const std::string& via, const std::string& id, Index steps, const std::string& user = "ann") {
    pb::Job job = job_named(id, pb::QUEUED, user);
    job.set_n(steps);
    on(via, [&](Worker& worker) { return worker.jobs.create(job); }).value();
    for (const auto& [name, worker] : workers_) {
      if (worker.dispatcher) worker.dispatcher->expect_change();
    }
  }
  Result<pb::Job> job(const std::string& via, const std::string& id) {
    return on(via, [&](Worker& worker) { return worker.jobs.get(id); });
  }
  bool reaches(const std::string& via, const std::string& id, pb::JobState state) {
    return eventually([&] {
      const auto seen = job(via, id);
      return seen && seen->state() == state;
    });
  }

  std::string coordinator() { return members(names.front()).quorum().coordinator; }
  // A worker in another site than `name`'s.
  std::string far_from(const std::string& name) const { return name.front() == 'a' ? "b1" : "a1"; }
  Index live_workers(const std::string& seen_by) {
    return std::ranges::count(members(seen_by).workers(), true, &Member::live);
  }
  bool founded() {
    return std::ranges::all_of(names, [&](const std::string& name) {
      return members(name).generation() != 0 || members(name).quorum().founders_missing > 0;
    });
  }
  bool settled() {
    return std::ranges::all_of(names, [&](const std::string& name) {
      if (!booted(name)) return false;
      const Quorum quorum = members(name).quorum();
      return quorum.held() && !quorum.coordinator.empty() && quorum.coordinator == coordinator() &&
             live_workers(name) == std::ssize(names);
    });
  }

  inline static const std::vector<std::string> kSites{"a", "b", "c", "d"};
  Settings settings{.founding_workers = 1};
  std::vector<std::string> names;
  std::function<void(const Inheritance&)> restore;
  std::deque<Run> runs;
  std::optional<Error> sabotage;  // of every run

 private:
  Status solve(JobTable& jobs, const std::string& worker, const std::string& id) {
    Run& run = runs.emplace_back(Run{id, worker, world.now()});
    const std::shared_ptr<void> note_end(nullptr, [&](void*) { run.ended = world.now(); });
    if (sabotage) return *sabotage;
    return capture([&] {
      const pb::Job job = jobs.begin_epoch(id, worker).value();
      const auto log = jobs.read_log(id, job.epoch()).value();
      EXPECT_EQ(std::ssize(log), job.progress().step()) << "the log and the record are written together";
      for (Index step = std::ssize(log); step < job.n(); ++step) {
        sleep_for(Seconds(0.1));
        jobs.write_log(id, job.epoch(), step, "entry",
                       [](pb::Job& draft) -> Status {
                         draft.mutable_progress()->set_step(draft.progress().step() + 1);
                         return {};
                       })
            .value();
      }
      jobs.update_in_epoch(id, job.epoch(),
                           [&](pb::Job& draft) {
                             draft.set_result_sha256(fmt::format("from epoch {}", job.epoch()));
                             return become(pb::SOLVED)(draft);
                           })
          .value();
    });
  }

  std::map<std::string, Worker> workers_;

 public:
  world::World world;
  world::SimulatedEtcd etcd;
};

using Worker = Cluster::Worker;

}  // namespace farsolve::control
