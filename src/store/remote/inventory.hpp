#pragma once

#include <set>
#include <span>

#include "farsolve/glance.pb.h"
#include "store/coding/block_health.hpp"
#include "store/local/local_store.hpp"
#include "store/remote/peers.hpp"

// Finding out what the cluster holds of a bucket. With many workers and blocks, the fragments' digests
// would come to hundreds of megabytes, so workers send runs of indices and one fingerprint, which the
// asker checks against the digests that came with the whole copies. Only if it does not match, as
// when both copies of a block are gone, does it ask a few workers for their digests.
namespace farsolve::store {

struct Inventory {
  std::shared_ptr<const ClusterMap> cluster_map;  // that the covers point into
  std::map<BlockId, BlockHealth> block_health;
  std::set<std::string> answered;
  std::map<std::string, std::uint64_t> marks;  // of their local stores, at their first answers
};

struct InventoryOptions {
  std::optional<std::vector<std::string>> workers;  // in place of the live ones
  Peers::Wait wait = Peers::Wait::unless_silent;
  bool pin = false;
  Index digest_budget = 50'000;  // over all workers, in the first round
  // Is shown what most workers have, while others are silent. If it returns true, that is the result.
  std::function<bool(const Inventory&)> suffices = {};
  // If whole copies suffice, the result has no fragments. Of a large matrix, those take most of the time to
  // add up.
  bool copies_may_suffice = false;
};

Inventory take_inventory(Peers& peers, const std::string& bucket, const InventoryOptions& options);
// Of buckets with few blocks, in one call to each worker. Pins them.
std::vector<Inventory> take_inventories(Peers& peers, std::span<const std::string> buckets, Peers::Wait wait);
// The same, but it pins nothing. A worker that has many pieces of a bucket counts as silent about it.
std::vector<Inventory> glance_at(Peers& peers, std::span<const std::string> buckets);

// One worker's answers.
pb::StoreReports glance(const LocalStore& local_store, const pb::StoreGlance& request);
pb::StoreReport report(const LocalStore& local_store, const std::string& bucket, Index digest_limit);

// Whether so many workers answered that what they lack is gone, and not just out of reach.
bool is_conclusive(Index answers, const ClusterMap& cluster_map);

// Whether it is conclusive, and every block that can be read is protected.
bool shows_all_protected(const Inventory& found, Purpose purpose);

// The buckets on any of `workers` that match the request.
struct Listing {
  std::set<std::string> buckets;
  std::set<std::string> answered;
};
Listing list_buckets(Peers& peers, const std::vector<Member>& workers, const pb::StoreList& request);

}  // namespace farsolve::store
