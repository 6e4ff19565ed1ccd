#pragma once

#include "store/repair/cache_keeper.hpp"
#include "store/repair/change_notifier.hpp"
#include "store/repair/copy_sender.hpp"
#include "store/repair/protection_checker.hpp"
#include "store/repair/repairer.hpp"

namespace farsolve::store {

// Finds the blocks that need repair, in the buckets that bucket_shards.hpp gives this worker. Every worker
// runs one, since it may become a repair scanner at any time.
class RepairScanner {
 public:
  RepairScanner(Runtime& runtime, Rpc& rpc, Peers& peers, LocalStore& local_store, Repairer& repairer,
                CopySender& copy_sender, const CacheKeeper& cache_keeper, AskRetention retention,
                ProtectionChecker::ReadBlob read_blob);

 private:
  struct Want {
    Instant since;
    std::optional<Instant> tried_at;
  };
  struct WatchedBucket {
    std::optional<Instant> due;
    Instant deaf_until{};                  // an alert takes effect only then
    std::map<BlockId, Want> wants;         // the blocks that need repair
    std::optional<std::uint64_t> safe_in;  // the membership in which it last needed no draining worker
    bool counts = false;                   // it has been listed or inspected
    bool is_cache = false;
    bool is_held = false;  // some of its blocks wait for a planned stop to end
    std::string obstacle;  // why its blocks could last not be copied
    // From each listing until nothing is left to trim: when to go on, and after which block.
    std::optional<Instant> trim_due;
    BlockId trimmed_to;
    Index trim_passes = 0;
  };

  void on_alert(const pb::StoreAlert& alert);
  pb::StoreDrained report_on_drain(std::uint64_t membership);
  bool has_settled(const ClusterMap& cluster_map) const;
  void scan();
  void list_watched_buckets(const ClusterMap& cluster_map);
  void review_hold(const ClusterMap& cluster_map);
  // Settles those that are safe whatever their retention, many in each call, and so without the voters.
  void pass_the_healthy(std::span<const std::string> buckets);
  void inspect(const std::string& bucket, WatchedBucket& watched);
  // Returns those of `wanting` to repair now, and sets when the others will be due.
  static std::vector<BlockId> review(const Inventory& found, const std::vector<BlockId>& wanting,
                                     WatchedBucket& watched, Purpose purpose);
  void trim(const Inventory& found, WatchedBucket& watched);
  bool caches_must_wait() const;

  Rpc& rpc_;
  Peers& peers_;
  Repairer& repairer_;
  CopySender& copy_sender_;
  const CacheKeeper& cache_keeper_;
  AskRetention retention_;
  ProtectionChecker protection_checker_;
  std::map<std::string, WatchedBucket> watched_buckets_;
  std::set<std::string> alerted_;
  std::vector<std::string> excused_;  // see repair_hold.hpp
  std::optional<Instant> listed_at_;
  bool list_is_stale_ = true;
  std::optional<std::uint64_t> all_listed_in_;  // the membership, if every worker answered
  std::uint64_t membership_ = 0;                // its hash
  Instant changed_at_;                          // the membership's latest change
  Instant unsettled_since_;                     // its first change since the last scan
  Instant round_began_;                         // of inspections
  ChangeNotifier change_notifier_;
  std::vector<Rpc::Registration> services_;
  Scope scope_;
};

Protection ask_repair_scanners(Peers& peers, const std::vector<pb::StoreRequired>& required,
                               RollCall roll_call);
// Succeeds if each scanner has found all its buckets safe without the draining workers, in this cluster map.
Status scanners_find_drained(Peers& peers, const ClusterMap& cluster_map);

}  // namespace farsolve::store
