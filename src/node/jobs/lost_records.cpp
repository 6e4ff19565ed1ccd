#include "node/jobs/lost_records.hpp"

#include <algorithm>

#include "control/etcd/keys.hpp"
#include "control/jobs/readers.hpp"
#include "core/probe.hpp"
#include "node/jobs/tombstones.hpp"
#include "store/coding/cluster_map.hpp"

namespace farsolve::node {
namespace {

constexpr Seconds kLookInterval{1}, kSweepInterval{30};
constexpr Index kBucketsPerRound = 64, kWritesAtOnce = 16;
constexpr Index kShortDisk = 8;  // has less than one part in so many free

using Blocks = std::vector<store::Holding>;

Blocks with_index(Blocks blocks, Index index) {
  std::erase_if(blocks, [&](const store::Holding& block) { return block.id.index != index; });
  return blocks;
}

bool is_shared(const pb::Job& job) {
  return !job.shared_with().empty() || !job.suspended_readers().empty() || job.has_pin();
}

control::Revision revision_of(const StoredRecord& record) { return record.stamp.revision(); }

// Its calls throw Failure.
struct Keeper {
  void for_each_job(const std::function<bool(const pb::Job&)>& is_wanted,
                    const std::function<void(const pb::Job&, const Blocks&)>& visit) const {
    std::vector<pb::Job> jobs = table.list().value();
    std::erase_if(jobs, std::not_fn(is_wanted));
    for (Index first = 0; first < std::ssize(jobs); first += kBucketsPerRound) {
      const auto some = std::span(jobs).subspan(first, std::min(kBucketsPerRound, std::ssize(jobs) - first));
      std::vector<std::string> buckets;
      for (const pb::Job& job : some) buckets.push_back(bucket_name(kRecordKind, job.id()));
      const auto found = store.quorum_inventories(buckets, {}).value();
      for_each_index(std::ssize(some), kWritesAtOnce, [&](Index i) { visit(some[i], found[i]); }).value();
    }
  }

  // Returns whether all of them were protected already. Repair sees to those that can be read.
  bool write_lost(std::optional<store::BlockId> (*on_file)(const pb::Job&)) const {
    bool are_protected = true;
    const auto has_one = [&](const pb::Job& job) { return on_file(job).has_value(); };
    for_each_job(has_one, [&](const pb::Job& job, const Blocks& all) {
      const Blocks blocks = with_index(all, on_file(job)->index);
      are_protected &= std::ranges::any_of(blocks, &store::Holding::protected_fully);
      if (!blocks.empty()) return;
      probe(tombstone_on_file(job) ? "node.tombstone_written_again" : "node.record_written_again");
      records.secure_again(job).value();
    });
    return are_protected;
  }

  // An earlier record may be left where the latest has gone.
  bool tells_the_shares(const Blocks& blocks, const pb::Job& job) const {
    if (blocks.empty()) return !is_shared(job);
    const pb::Job latest = std::ranges::max(read_records(store, blocks), {}, revision_of).job;
    return std::ranges::equal(control::readers_on_record(latest, job),
                              control::readers_on_record(job, job)) &&
           latest.pin().changed_at_s() >= job.pin().changed_at_s();
  }

  void write_lost_shares(const std::function<bool(const pb::Job&)>& is_wanted) const {
    for_each_job(is_wanted, [&](const pb::Job& job, const Blocks& all) {
      if (tells_the_shares(with_index(all, kSharesIndex), job)) return;
      probe("node.shares_written_again");
      records.secure_shares(job.id(), [](const pb::Job&) { return true; }).value();
    });
  }

  // A worker that was down has missed their erasure. They count as weak until repair has spread them, which
  // it cannot on full disks.
  void erase_superseded_shares() const {
    const auto is_short = [](const Member& worker) {
      return worker.disk_free < worker.disk_total / kShortDisk;
    };
    if (std::ranges::none_of(members.workers(), is_short)) return;
    const auto may_have_some = [](const pb::Job& job) {
      return job.state() != pb::DELETED && record_on_file(job);
    };
    for_each_job(may_have_some, [&](const pb::Job& job, const Blocks& all) {
      const Blocks blocks = with_index(all, kSharesIndex);
      if (blocks.size() < 2 || std::ranges::all_of(blocks, &store::Holding::protected_fully)) return;
      std::vector<StoredRecord> stored = read_records(store, blocks);
      // An import needs those, and those of other generations.
      std::erase_if(stored, [](const StoredRecord& record) { return record.stamp.superseded_in() != 0; });
      if (stored.empty()) return;
      const StoredRecord latest = std::ranges::max(stored, {}, revision_of);
      if (!latest.block.protected_fully || !tells_the_shares({latest.block}, job)) return;
      for (const StoredRecord& record : stored) {
        if (record.stamp.generation() == latest.stamp.generation() &&
            revision_of(record) < revision_of(latest))
          store.erase(record.block.id);
      }
    });
  }

  void do_without_the_removed() const {
    std::vector<control::Entry> rows = table.etcd().commit({.reads = {{control::kWorkers.all()}}})->reads[0];
    std::erase_if(rows,
                  [](const auto& row) { return !control::decode<pb::WorkerRecord>(row).may_have_records(); });
    if (rows.empty()) return;
    records.secure_listed().value();
    write_lost_shares([](const pb::Job& job) { return job.state() != pb::DELETED; });
    if (!write_lost(record_on_file))
      throw Failure(error(Code::unavailable, "some records are not protected yet"));
    for (const control::Entry& row : rows) {
      auto record = control::decode<pb::WorkerRecord>(row);
      record.clear_may_have_records();
      const control::Transaction release{
          .conditions = {{row.key, row.modified}},
          .puts = {{row.key, control::encode(record)}, {control::kRegistryKey, ""}}};
      table.etcd().commit(release).value();
    }
  }

  // Whenever `cause` or the generation has changed, until it succeeds.
  [[noreturn]] void repeat(Seconds interval, const std::function<std::uint64_t()>& cause,
                           const std::function<void()>& sweep) const {
    std::optional<std::pair<std::uint64_t, control::Ballot>> swept;
    for (Seconds rest = interval;;) {
      sleep_for(rest);
      if (!members.is_coordinator() || members.generation() == 0) continue;
      const std::pair latest(cause(), members.generation());
      if (swept != latest && capture(sweep)) swept = latest;
      rest = swept == latest ? interval : std::min(1.5 * rest, kSweepInterval);
    }
  }

  const control::Membership& members;
  control::JobTable& table;
  store::Store& store;
  Records& records;
};

}  // namespace

void keep_lost_records(const control::Membership& members, control::JobTable& table, store::Store& store,
                       Records& records) {
  const Keeper keeper{members, table, store, records};
  const auto names = [&] {
    std::uint64_t sum = 0;
    for (const Member& worker : members.workers()) sum = checksum(worker.name, sum);
    return sum;
  };
  const auto disks = [&] { return store::ClusterMap(members.workers()).membership_hash(); };
  Scope sweeps;
  sweeps.spawn([&] {
    keeper.repeat(
        kLookInterval, [] { return 0; }, [&] { keeper.write_lost_shares(is_shared); });
  });
  sweeps.spawn([&] { keeper.repeat(kLookInterval, names, [&] { keeper.do_without_the_removed(); }); });
  keeper.repeat(kSweepInterval, disks, [&] {
    const Status erased = capture([&] { keeper.erase_superseded_shares(); });
    keeper.write_lost(tombstone_on_file);
    erased.value();
  });
}

}  // namespace farsolve::node
