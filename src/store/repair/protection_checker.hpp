#pragma once

#include <map>
#include <optional>
#include <set>

#include "store/remote/inventory.hpp"
#include "store/repair/cache_keeper.hpp"

namespace farsolve::store {

// Compares the blocks that must exist with what inventories have found. The disks alone cannot tell: they
// hold the remains of interrupted puts, and nothing of a block that is lost.
//
// A cache counts with the blocks that can be read. One that is weak, and that repair will leave so, is
// counted among the weak caches instead. So nothing that is stored is missing from the figures.
class ProtectionChecker {
 public:
  using ReadBlob = std::function<Result<Buffer>(const pb::Blob&)>;

  using AskForRepair = std::function<void(const std::string& bucket)>;

  ProtectionChecker(Runtime& runtime, Peers& peers, const CacheKeeper& cache_keeper, AskRetention retention,
                    ReadBlob read_blob, AskForRepair ask_for_repair);

  // Takes inventory of the buckets of which nothing current is known, and waits a little for that.
  pb::StoreProtection assess(const pb::StoreAskProtection& ask);

  void note(const std::string& bucket, const Inventory& found, Instant began,
            Retention retention = Retention::keep);
  void forget(const std::string& bucket) { buckets_.erase(bucket); }
  void forget_all_but(const std::set<std::string>& buckets);

 private:
  struct Block {
    Index index;
    std::uint64_t digest;  // the checksum of its content's
    Index tolerance;
    bool is_protected;
  };
  struct Finding {
    Instant began;
    Instant ended;
    std::set<std::string> unanswered;  // of the live workers
    std::uint64_t membership;
    Index marks_version;
    Index wanted_tolerance;
    std::vector<Block> readable;  // sorted by index
    Retention retention;
    Index absent;              // the workers that did not answer, live or not
    Bytes room_to_repair = 0;  // if it is a cache
  };
  struct Bucket {
    std::optional<Finding> finding;
    std::string required;  // as it was last asked about
    Instant required_since;
    std::optional<std::vector<std::uint64_t>> manifest;  // empty if it could not be read
  };

  static pb::StoreProtection compare(const pb::StoreRequired& required, const Bucket& bucket);
  static pb::StoreProtection count_cache(const Finding& finding);
  // Not complete unless it is current.
  pb::StoreProtection verdict(const pb::StoreRequired& required, const pb::StoreAskProtection& ask) const;
  void note_mark(const std::string& worker, std::uint64_t mark);
  void take_inventory_soon(const pb::StoreRequired& required);
  void take_inventory_now(const pb::StoreRequired& required);
  // Of the buckets of replaceable blocks, which pile up for ever, many in each call.
  void take_inventories_soon(std::vector<std::string> buckets);

  Peers& peers_;
  const CacheKeeper& cache_keeper_;
  const AskRetention retention_;
  const ReadBlob read_blob_;
  const AskForRepair ask_for_repair_;
  std::map<std::string, Bucket> buckets_;
  std::map<std::string, std::uint64_t> marks_;  // as last heard, by worker
  Index marks_version_ = 0;                     // rises when one changes, which outdates all findings
  std::set<std::string> underway_;
  bool many_underway_ = false;
  Semaphore turns_{8};
  Signal inventory_taken_;
  Scope scope_;
};

void add_to(pb::StoreProtection& sum, const pb::StoreProtection& part);

}  // namespace farsolve::store
