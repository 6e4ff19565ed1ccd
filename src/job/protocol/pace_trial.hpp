#pragma once

#include "farsolve/helpers.pb.h"
#include "job/protocol/peers.hpp"

// Batches that go in step are as slow as the slowest worker that any of them needs, and which virtual
// machines are slow changes within minutes. So all are timed just before. Calls wait in a fiber.
namespace farsolve::job {

// A worker's side: it fills and hashes so many bytes a few times.
wire::TriedPace try_pace(Bytes size);

struct Ranking {
  std::set<WorkerId> quick;  // the better half
  std::set<WorkerId> slow;   // a few at most, which took far longer or did not answer
};
Ranking rank_by_pace(Peers& peers, Epoch epoch, std::vector<WorkerId> workers);

// A slow reader's raw parts go to their other holders, so that it needs no x. If those are slow too, one of
// the quick fetches the part. Its strips stay: they would all go to its twin, which would then be the last.
void relieve_slow_readers(const Ranking& ranking, std::span<const wire::GroupMember> workers,
                          wire::PlacedParts& parts);

}  // namespace farsolve::job
