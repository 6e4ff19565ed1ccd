// What is inside the store's blocks of jobs' records and of snapshots. They are put anew under the right
// digest, and then the cluster suffers the fault that makes it read them.
#include "job/worker/dense/snapshots.hpp"
#include "node/api/documents/access.hpp"
#include "tests/fuzz/support/apart.hpp"
#include "tests/fuzz/support/story.hpp"
#include "tests/fuzz/support/tamper.hpp"

namespace farsolve::fuzz {
namespace {

using namespace node;

constexpr Bytes kTrailerSize = 40;  // see Trailer in job/worker/dense/snapshots.cpp
constexpr Index kAllAtOnce = 100;
constexpr Seconds kTimeout{20};

using Forger = std::string (*)(const std::string& bytes, Choices&);

// Every child process starts from it: one job is solved, and one is running and has snapshots.
Cluster& busy_cluster() {
  Cluster& cluster = *new Cluster(1, 1);
  cluster.world.run([&] {
    require(world::eventually([&] { return cluster.formed(); }), "the cluster forms");
    const System system("solved", 2, 1);
    cluster.upload("a1", system).value();
    cluster.commit("a1", system).value();
    cluster.result("a1", "solved").value();
    run_until_there_are_snapshots(cluster);
  });
  spdlog::set_level(spdlog::level::off);
  return cluster;
}

std::string forged_snapshot(const std::string& bytes, Choices& choices) {
  const Bytes elements = std::ssize(bytes) - kTrailerSize;
  return bytes.substr(0, elements) + tampered_bytes(bytes.substr(elements), choices);
}

std::string forged_record(const std::string& bytes, Choices& choices) {
  const std::string once = tampered_message(bytes, choices);
  return choices.ConsumeBool() ? tampered_message(once, choices) : once;
}

Status forge(store::Store& store, const std::string& bucket, Forger forger, Choices& choices) {
  const std::vector<store::Holding> holdings = store.inventory(bucket).value();
  require(!holdings.empty(), "there is something to forge");
  return for_each_index(std::ssize(holdings), kAllAtOnce, [&](Index i) {
    const store::BlockId& old = holdings[i].id;
    const auto genuine = store.get(old, holdings[i].holders);
    if (!genuine) return;  // superseded meanwhile
    const std::string bytes = forger(std::string(genuine->view()), choices);
    const store::BlockId id{bucket, choices.below(4) == 3 ? choices.number(old.index) : old.index,
                            sha256(bytes)};
    if (id != old && store.put(id, Buffer::copy_of(bytes))) store.erase(old);
  });
}

void restore_from_snapshots(Cluster& cluster, Choices& choices) {
  const std::string bucket = job::snapshot_bucket("job");
  cluster.at("a1", [&](Worker& worker) { return forge(worker.store(), bucket, forged_snapshot, choices); });
  for (const char* name : {"c1", "d1"}) cluster.world.node(name).restart();
}

void restore_from_records(Cluster& cluster, Choices& choices) {
  const std::string bucket = bucket_name("record", choices.PickValueInArray({"solved", "job"}));
  cluster.at("a1", [&](Worker& worker) { return forge(worker.store(), bucket, forged_record, choices); });
  cluster.etcd.rebuild();
  cluster.at("a1", [](Worker& worker) {
    world::eventually([&] { return worker.members().quorum().recovering; });
    return worker.records().recover();
  });
}

Status describe_jobs(Worker& worker) {
  return capture([&] {
    const std::vector<pb::Job> jobs = worker.table().list().value();
    for (const pb::Job& job : jobs) job_document({job}, {"admin", true});
  });
}

}  // namespace

void try_input(std::string_view input) {
  static Cluster& cluster = busy_cluster();
  const std::string padded = padded_in_front(input);
  Choices choices(padded);
  const auto carry_on = [&] {
    (choices.ConsumeBool() ? restore_from_records : restore_from_snapshots)(cluster, choices);
    // A lie may well make a job or a request fail.
    std::ignore = cluster.once_at("a1", describe_jobs);
    for (const char* id : {"solved", "job"}) std::ignore = cluster.result("a1", id);
  };
  run_apart(OnBrokenInvariant::pass, [&] {
    cluster.world.run([&] { std::ignore = race({carry_on, [] { sleep_for(kTimeout); }}); });
  });
}

}  // namespace farsolve::fuzz
