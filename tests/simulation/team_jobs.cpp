#include "tests/simulation/team_jobs.hpp"

#include <google/protobuf/descriptor.h>
#include <google/protobuf/descriptor_database.h>

#include "core/api/run.hpp"
#include "tests/simulation/expect.hpp"

namespace farsolve::simulation {
namespace {

const std::string kMatrix = "matrix", kRun = kPrivateRunMark + std::string("00112233");
constexpr Seconds kLongPoll{20};

std::string type_of(std::uint64_t kind) {
  static const auto names = [] {
    std::vector<std::string> all;
    google::protobuf::DescriptorPool::internal_generated_database()->FindAllMessageNames(&all);
    std::map<std::uint64_t, std::string> by_kind;
    for (const std::string& name : all) by_kind[checksum(name)] = name.substr(name.rfind('.') + 1);
    return by_kind;
  }();
  return names.contains(kind) ? names.at(kind) : "";
}

node::Submission submission_of(const std::string& id, const System& system) {
  return {.job_id = id,
          .shape = {system.n, system.rhs_count, system.dtype, system.matrix_dtype},
          .rhs_parts = {sha256(system.b.view())},
          .rereadable = true,
          .run = kRun};
}

}  // namespace

Scenario TeamJobs::scenario(Seed seed, Index workers) {
  Scenario scenario{.world_seed = seed, .fault_seed = seed, .client_seed = seed};
  for (Index i = 0; i < workers; ++i)
    scenario.machines.push_back({fmt::format("worker{}", i + 1), kSites[i % kSites.size()], 1, 3 * kGiB});
  scenario.settings.low_rank_from_n = scenario.settings.defer_parity_from_n = 16;
  return scenario;
}

TeamJobs::TeamJobs(Cluster& cluster, const System& system) : cluster_(cluster), system_(system) {
  expect(world::eventually([&] { return cluster.all_know_each_other(); }, Seconds(120)),
         "the workers did not find each other");
  cluster.on_event([this](const Event& event) { count(event); });
}

void TeamJobs::count(const Event& event) {
  constexpr char kRequest = 2;
  if (!event.packet) return;
  const std::string type = event.packet->header[0] <= kRequest ? type_of(event.kind) : "";
  if (!type.empty()) ++requests_[type];
  if (watcher) watcher(event, type);
}

TeamJobs::Outcome TeamJobs::solve() {
  node::Submission submission = submission_of(kMatrix, system_);
  submission.matrix_parts = system_.part_digests, submission.options = options;
  const auto open = [&](node::Worker& worker) {
    return worker.uploads().create(kMatrix, submission.shape, {}, {}, {}, {.rereadable = true, .run = kRun});
  };
  const node::UploadPlan plan = cluster_.ask(entrance(), open).value();
  const std::vector<Index>& homes = plan.whole_part_homes.empty() ? plan.homes : plan.whole_part_homes;
  const Index parts = std::ssize(system_.part_digests);
  for_each_index(parts + 1, parts + 1, [&](Index index) {
    const bool is_rhs = index == parts;
    const Buffer bytes = is_rhs ? system_.b : system_.part(index);
    node::Part part{kMatrix, submission.shape, is_rhs ? 0 : index, sha256(bytes.view()), bytes, kRun};
    part.home = plan.endpoints[homes[index % homes.size()]].name;
    const auto put = [=](node::Worker& worker) {
      return is_rhs ? worker.uploads().put_rhs_part(part) : worker.uploads().put_matrix_part(part);
    };
    cluster_.ask(cluster_.world().node(part.home), put).value();
  }).value();
  sleep_for(Seconds(3));  // a long upload leaves its second copies that time
  const Outcome outcome =
      follow(kMatrix, system_, [=](node::Worker& worker) { return worker.uploads().commit(submission); });
  const auto status = [](node::Worker& worker) { return worker.jobs().status(kMatrix); };
  while (!cluster_.ask(entrance(), status)->is_acknowledged()) sleep_for(Seconds(1));
  return outcome;
}

TeamJobs::Outcome TeamJobs::load_case() {
  const System system = system_.with_other_rhs(1, rng_);
  node::Submission submission = submission_of(fmt::format("load-case-{}", ++load_cases_), system);
  submission.matrix_of = kMatrix;
  return follow(submission.job_id, system, [=](node::Worker& worker) {
    worker.table().get(kMatrix).value();  // as the route does, for the right to use it
    return worker.uploads().submit(submission, system.b, {.rereadable = true, .run = kRun});
  });
}

TeamJobs::Outcome TeamJobs::follow(const std::string& id, const System& system,
                                   const std::function<Result<pb::Job>(node::Worker&)>& commit) {
  const Instant began = now();
  requests_.clear();
  Outcome outcome{cluster_.ask(entrance(), commit).value()};
  outcome.acknowledged = outcome.job.has_provisional() ? Seconds::max() : now() - began;
  while (!control::has_ended(outcome.job.state()))
    outcome.job =
        cluster_.ask(entrance(), [=](node::Worker& worker) { return worker.jobs().status(id, kLongPoll); })
            ->job;
  const auto fetch = [=](node::Worker& worker) {
    return capture([&] {
      Buffer x;
      const pb::Job solved = worker.jobs().solved_job(id, &x).value();
      return x.empty() ? worker.jobs().result(solved).value() : x;
    });
  };
  const Buffer x = cluster_.ask(entrance(), fetch).value();
  outcome.answered = now() - began;
  outcome.requests = requests_;
  expect(system.errors_of(x).backward < 1e-13, "{} has a wrong answer", id);
  return outcome;
}

}  // namespace farsolve::simulation
