#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <map>

#include "core/api/parts.hpp"
#include "core/api/run.hpp"
#include "examples/example.hpp"
#include "node/worker/worker.hpp"
#include "tests/world/simulated_etcd.hpp"

namespace farsolve::node {

// An issued one, unless the name is empty or private.
inline std::string run_called(const std::string& name, const std::string& id = "job") {
  return name.empty() || !is_chosen_run(name) ? name : issue_run(id, name);
}

// An example system, cut as a client would cut it.
struct System {
  System(const std::string& id, Index n, examples::Seed seed, const std::string& example = "random") {
    const Buffer a = Buffer::allocate(n * n * kNumberBytes), b = Buffer::allocate(n * kNumberBytes);
    examples::make_example(example, n, seed).value()->fill(0, a.as<double>(), b.as<double>());
    rhs = {id, {n}, 0, sha256(b.view()), b};
    submission = {
        .job_id = id, .shape = {n}, .matrix_parts = std::vector<Digest>(), .rhs_parts = {rhs.digest}};
    const MatrixParts cut{n};
    for (Index p = 0; p < cut.count(); ++p) {
      const Buffer bytes = a.slice(cut.first_row(p) * n * kNumberBytes, cut.size(p));
      parts.push_back({id, {n}, p, sha256(bytes.view()), bytes});
      submission.matrix_parts->push_back(parts.back().digest);
    }
  }

  System in_run(const std::string& name) const {
    const std::string run = run_called(name, submission.job_id);
    System named = *this;
    for (Part& part : named.parts) part.run = run;
    named.rhs.run = named.submission.run = run;
    return named;
  }

  std::vector<Part> parts;
  Part rhs;
  Submission submission;
};

// For "matrix" and "rhs", that of the job's latest upload.
inline std::string bucket_of(Worker& worker, const std::string& kind, const std::string& id) {
  if (kind != "matrix" && kind != "rhs") return bucket_name(kind, id);
  return bucket_name(kind, id, worker.table().peek(id)->uploads().rbegin()->number());
}

// Whole workers a1, a2, b1, ... d2 in the simulated world.
class Cluster {
 public:
  explicit Cluster(std::uint64_t seed, Index workers_per_site = 2)
      : world(seed), etcd(world, {"a", "b", "c", "d"}) {
    spdlog::set_level(spdlog::level::err);
    for (Index i = 0; i < 4 * workers_per_site; ++i) {
      const std::string name =
          fmt::format("{}{}", char('a' + i / workers_per_site), i % workers_per_site + 1);
      workers_[name] = nullptr;
      world::Node& node = world.add_node(name, name.substr(0, 1));
      node.boot([this, &node] { serve(node); });
    }
  }

  void run(const std::function<void()>& body) {
    world.run([&] {
      EXPECT_TRUE(world::eventually([&] { return formed() && all_have_joined(); }));
      body();
      world.shut_down();
    });
  }

  // The second copies of a small one still stay.
  void leave_no_room_for_parity_of_caches() {
    for (const auto& [name, worker] : workers_) world.node(name).drive().set_capacity(32 * kMiB);
  }

  bool formed() const {
    return std::ranges::all_of(workers_, [&](const auto& entry) {
      Worker* worker = entry.second;
      return worker && worker->members().quorum().held() &&
             std::ranges::count(worker->members().workers(), true, &Member::live) == std::ssize(workers_);
    });
  }

  // Calls `body` in the worker's process, again and again while it is unavailable, as a client would.
  template <class Body>
  auto at(const std::string& name, Body body) {
    for (int tries = 1;; ++tries, sleep_for(Seconds(1))) {
      auto outcome = once_at(name, body);
      if (outcome || outcome.error().code != Code::unavailable || tries == 100) return outcome;
    }
  }

  template <class Body>
  auto once_at(const std::string& name, Body body) {
    decltype(body(std::declval<Worker&>())) outcome = error(Code::unavailable, "{} is down", name);
    std::ignore = world.node(name).try_run([&] {
      if (Worker* worker = workers_.at(name)) outcome = body(*worker);
    });
    return outcome;
  }

  Status upload(const std::string& name, const System& system) {
    return at(name, [&](Worker& worker) {
      return capture([&] {
        worker.uploads()
            .create(system.submission.job_id, system.submission.shape, {}, {}, {},
                    {.run = system.submission.run})
            .value();
        worker.uploads().put_rhs_part(system.rhs).value();
        for_each_index(std::ssize(system.parts), 8, [&](Index p) {
          worker.uploads().put_matrix_part(system.parts[p]).value();
        }).value();
      });
    });
  }

  Result<pb::Job> commit(const std::string& name, const System& system) {
    return at(name, [&](Worker& worker) { return worker.uploads().commit(system.submission); });
  }

  // Waits for it.
  Result<std::string> result(const std::string& name, const std::string& id) {
    return at(name, [&](Worker& worker) {
      return capture(
          [&] { return std::string(worker.jobs().result(worker.jobs().solved_job(id).value())->view()); });
    });
  }

  Settings settings{.founding_workers = 1};                       // of the workers that start from now on
  Bytes memory = kGiB;                                            // likewise
  std::map<std::string, const matrix::ModelLauncher*> launchers;  // likewise
  // What it returns lives in the worker's process, as long as the worker does.
  std::function<std::shared_ptr<void>(Worker&)> beside_worker;
  world::World world;
  world::SimulatedEtcd etcd;

 private:
  bool all_have_joined() const {
    return std::ranges::all_of(workers_,
                               [](const auto& entry) { return entry.second->members().joining().empty(); });
  }

  void serve(world::Node& node) {
    const auto connection = etcd.connect(node);
    NodeConfig config = etcd.config_for(node);
    config.settings = settings;
    wait_until_disk_works(node.disk());
    Worker worker({node.runtime(), node.disk(), node.rpc(), *connection, launchers[node.name()]}, config,
                  memory);
    const std::shared_ptr<void> beside = beside_worker ? beside_worker(worker) : nullptr;
    Worker*& entry = workers_[node.name()];
    const std::shared_ptr<void> listed(entry = &worker, [&entry](void*) { entry = nullptr; });
    worker.wait_until_disk_is_dead();
    worker.leave();
    node.restart();
  }

  std::map<std::string, Worker*> workers_;
};

}  // namespace farsolve::node
