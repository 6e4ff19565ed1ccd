#include "job/worker/low_rank/part_board.hpp"

namespace farsolve::job::low_rank {
namespace {

// Whoever reads from a worker notices its crash a moment before the coordinator does.
constexpr Seconds kTimeToNotice{1};
constexpr Seconds kLongestWait{2}, kBetweenLooks{0.05};

}  // namespace

void PartBoard::post(const wire::PostParts& request) {
  for (const wire::StoredBlock& part : request.parts()) parts_[part.index()] = part;
  posted_.notify();
}

wire::StoredBlock PartBoard::find(Index part) {
  if (!posted_.wait_for(kTimeToNotice, [&] { return parts_.contains(part); })) return {};
  posted_.wait([&] { return !parts_.at(part).holders().empty(); });
  return parts_.at(part);
}

wire::AwaitParts await_parts(const store::Store& store, const wire::AwaitParts& request) {
  wire::AwaitParts found;
  for (const Instant end = now() + kLongestWait;; sleep_for(kBetweenLooks)) {
    for (const wire::StoredBlock& part : request.parts()) {
      if (const auto block = store.whole_copy_of(request.bucket(), part.index(), part.digest()))
        (*found.add_parts() = part).set_digest(block->digest);
    }
    if (!found.parts().empty() || now() >= end) return found;
  }
}

}  // namespace farsolve::job::low_rank
