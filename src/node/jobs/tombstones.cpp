#include "node/jobs/tombstones.hpp"

#include <algorithm>

#include "core/probe.hpp"
#include "store/coding/cluster_map.hpp"

namespace farsolve::node {
namespace {

constexpr Seconds kSweepInterval{30};
constexpr Index kBucketsPerRound = 64, kWritesAtOnce = 16;

void write_lost_tombstones(control::JobTable& table, store::Store& store, Records& records) {
  std::vector<pb::Job> jobs = table.list().value();
  std::erase_if(jobs, [](const pb::Job& job) { return !tombstone_on_file(job); });
  for (Index first = 0; first < std::ssize(jobs); first += kBucketsPerRound) {
    const auto some = std::span(jobs).subspan(first, std::min(kBucketsPerRound, std::ssize(jobs) - first));
    std::vector<std::string> buckets;
    for (const pb::Job& job : some) buckets.push_back(tombstone_on_file(job)->bucket);
    const auto found = store.quorum_inventories(buckets, {}).value();
    for_each_index(std::ssize(some), kWritesAtOnce, [&](Index i) {
      const Index index = tombstone_on_file(some[i])->index;
      if (std::ranges::any_of(found[i], [&](const store::Holding& block) { return block.id.index == index; }))
        return;
      probe("node.tombstone_written_again");
      some[i].clear_recorded_state();
      records.secure(some[i]).value();
    }).value();
  }
}

}  // namespace

std::optional<store::BlockId> tombstone_on_file(const pb::Job& job) {
  const bool is_spent =
      job.state() == pb::DELETED || (control::has_ended(job.state()) && job.input_digest().empty());
  return is_spent ? record_on_file(job) : std::nullopt;
}

void keep_tombstones(const control::Membership& members, control::JobTable& table, store::Store& store,
                     Records& records) {
  for (std::optional<std::pair<std::uint64_t, std::uint64_t>> swept;;) {
    sleep_for(kSweepInterval);
    if (!members.is_coordinator()) continue;
    const std::pair latest(store::ClusterMap(members.workers()).membership_hash(), members.generation());
    if (swept != latest && capture([&] { write_lost_tombstones(table, store, records); })) swept = latest;
  }
}

}  // namespace farsolve::node
