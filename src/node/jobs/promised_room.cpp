#include "node/jobs/promised_room.hpp"

#include <algorithm>
#include <limits>

#include "core/probe.hpp"
#include "core/runtime/fiber.hpp"
#include "node/jobs/admission.hpp"
#include "scheduler/memory_model.hpp"

namespace farsolve::node {
namespace {

constexpr Seconds kLeastBetweenReads{2};
constexpr double kReadsPerSecond = 50;  // by the whole cluster
constexpr double kUnevenness = 1.125;
// For the headers of x's pieces, and what the logs and indexes grow by.
constexpr Bytes kLeastPromised = 16 * kPageSize;

Index survivors_of(const std::vector<Member>& workers) {
  return std::ranges::count(workers, false, &Member::draining) / 2 + 1;
}

Bytes room_for(control::DiskDemand demand, const std::vector<Member>& workers, const store::Store& store) {
  for (const control::Upload& upload : demand.uploads) {
    if (!control::holds_room(upload.claim)) continue;
    demand.acknowledged.push_back(upload.claim);
    demand.matrix_sizes.push_back(upload.claim.matrix_size() + upload.claim.shared_size());
  }
  if (demand.acknowledged.empty()) return 0;
  Bytes largest = 0, all = 0;
  for (const pb::Claim& claim : demand.acknowledged)
    largest = std::max(largest, claim.rhs_size()), all += claim.rhs_size();
  return kLeastPromised + largest + store.bytes_per_worker(all - largest) + rhs_spill(largest, workers) +
         spill_after_minority(demand.matrix_sizes, workers, kUnevenness);
}

}  // namespace

Bytes spill_after_minority(std::vector<Bytes> matrix_sizes, std::vector<Member> workers, double unevenness) {
  std::erase_if(workers, [](const Member& worker) { return worker.draining; });
  const Index count = std::ssize(workers);
  if (count == 0) return 0;
  Bytes memory = 0;
  for (const Member& worker : workers) memory += worker.memory;
  std::erase_if(matrix_sizes, [&](Bytes size) { return scheduler::memory_needed(size, count) > memory; });
  const Bytes running = scheduler::most_running(std::move(matrix_sizes), memory, count);
  const auto tiles = Bytes(unevenness * double(running) / double(survivors_of(workers)));
  return std::clamp<Bytes>(tiles + scheduler::working_memory(tiles) - memory / count, 0, tiles);
}

std::function<Bytes()> promised_room(control::JobTable& table, const Directory& directory,
                                     const store::Store& store) {
  struct Known {
    Bytes room = 0;
    std::optional<Instant> read_at;
    Semaphore reading{1};
  };
  return [&table, &directory, &store, known = std::make_shared<Known>()] {
    const auto turn = known->reading.acquire();
    const std::vector<Member> workers = directory.workers();
    const Seconds lasts = std::max(kLeastBetweenReads, Seconds(double(workers.size()) / kReadsPerSecond));
    if (known->read_at && now() - *known->read_at < lasts) return known->room;
    if (const auto demand = table.disk_demand(control::Freshness::hint))
      known->room = room_for(demand.value(), workers, store);
    known->read_at = now();
    return known->room;
  };
}

Status check_room_to_end(const Shape& shape, const Directory& directory, store::Store& store) {
  const std::vector<Member> workers = directory.workers();
  const Bytes x = shape.rhs_size() > store::kSmallBlock ? shape.rhs_size() : 0;
  const Bytes spill = spill_after_minority({shape.matrix_size()}, workers);
  // The directory's figures may be from before the input was stored.
  const Bytes plenty = 2 * (store.bytes_per_worker(shape.matrix_size() + x) + x + spill);
  const auto has_plenty = [&](const Member& worker) { return !worker.live || worker.disk_free >= plenty; };
  if (x + spill == 0 || std::ranges::all_of(workers, has_plenty)) return {};

  store::Room room = store.room({});
  const Index spilling = std::min<Index>(survivors_of(workers), std::ssize(room.free_by_worker));
  if (room.free >= spilling * spill && (x == 0 || store.blobs_fit(x, room))) return {};
  // Nothing fits either if too few workers answer, and no room would help with that.
  for (auto& [worker, free] : room.free_by_worker) free = std::numeric_limits<Bytes>::max();
  if (!store.blobs_fit(shape.rhs_size(), room)) return {};
  probe("node.no_room_to_end");
  store.make_room(2 * (store.bytes_per_worker(x) + spill) + store::kBlobBlockSize);
  return error(Code::no_space, "the workers' disks hold the job's input, but have no room left to solve it");
}

}  // namespace farsolve::node
