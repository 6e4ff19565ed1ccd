#include "store/remote/bucket_shards.hpp"

#include "core/digest.hpp"

namespace farsolve::store {
namespace {

constexpr Index kScanners = 8;

}  // namespace

std::vector<Member> repair_scanners(const ClusterMap& cluster_map) {
  std::vector<Member> first;
  // A scanner calls every worker, and a thousand handshakes must not take a voter's core.
  for (const bool shares_core : {false, true}) {
    for (const Member* worker : cluster_map.ring()) {
      if (std::ssize(first) < kScanners && worker->shares_core_with_voter == shares_core)
        first.push_back(*worker);
    }
  }
  return first;
}

Index shard_of(const std::string& bucket, Index shards) {
  return Index(checksum(bucket) % std::uint64_t(shards));
}

bool is_scanned_by(const std::string& worker, const std::string& bucket,
                   const std::vector<Member>& repair_scanners) {
  return !repair_scanners.empty() &&
         repair_scanners[shard_of(bucket, std::ssize(repair_scanners))].name == worker;
}

}  // namespace farsolve::store
