#pragma once

#include <functional>
#include <optional>

#include "store/coding/block_health.hpp"

// Where a block's pieces go. Pure and deterministic, so that a repeated put repeats the same writes.
namespace farsolve::store {

struct Assignment {
  const Member* worker = nullptr;  // points into the ClusterMap
  Shape shape;
  bool home = false;
};

struct PlanRequest {
  BlockId block;
  Bytes size = 0;
  std::string home_site;
  // Whether a worker can be counted on, for what it holds and for more.
  std::function<bool(const Member&)> usable;
  std::string home_worker = {};  // preferred within home_site
  Purpose purpose = Purpose::put;
};

// A small block for which a user waits: b, x, a manifest or a job's record. It is worth some more bytes that
// its put waits for no worker that pauses.
bool is_awaited(const BlockId& block, Bytes size);

// The fewest bytes to add to `held` for full protection with slack. Nothing if too few workers are usable.
std::optional<std::vector<Assignment>> plan(const PlanRequest& request, const Placement& held,
                                            const ClusterMap& cluster_map);

// The worker of each site that gets the home copy, if none is named and all are usable.
std::vector<Member> usual_homes(const BlockId& block, const ClusterMap& cluster_map);

// How many workers it takes to put a block: one more than may be lost.
Index least_live(const ClusterMap& cluster_map);

// Fails with unavailable, and says why, if too few workers or sites are live to put a block.
Status check_enough_live(const ClusterMap& cluster_map);

// The fragments of a block of this size, as a multiple of it. The fewer workers are live, the more.
double parity_ratio(Bytes size, const ClusterMap& cluster_map, Purpose purpose = Purpose::put);

// The most that one worker holds of `size` bytes in many blocks, whose homes go round the sites.
Bytes planned_bytes_per_worker(Bytes size, const ClusterMap& cluster_map, bool with_parity = true);

// Whether puts of `size` bytes in all would succeed. They pass over the fullest workers, at the price of a
// fatter code on the others.
bool fits_on_roomiest(Bytes size, Bytes block_size, const std::map<std::string, Bytes>& free,
                      const ClusterMap& cluster_map);

}  // namespace farsolve::store
