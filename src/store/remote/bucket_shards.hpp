#pragma once

#include <string>
#include <vector>

#include "store/coding/cluster_map.hpp"

namespace farsolve::store {

// Who looks after which bucket. The first few live workers share the buckets between them, so the cost does
// not grow with the square of the cluster. They need not agree: repair only adds.

std::vector<Member> repair_scanners(const ClusterMap& cluster_map);
// Which of `shards` repair scanners looks after a bucket.
Index shard_of(const std::string& bucket, Index shards);
bool is_scanned_by(const std::string& worker, const std::string& bucket,
                   const std::vector<Member>& repair_scanners);

}  // namespace farsolve::store
