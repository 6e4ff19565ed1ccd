#include "node/jobs/promised_room.hpp"

#include <algorithm>

#include "core/probe.hpp"
#include "core/runtime/fiber.hpp"
#include "node/jobs/admission.hpp"
#include "scheduler/memory_model.hpp"
#include "store/space/ledger.hpp"

namespace farsolve::node {
namespace {

constexpr Seconds kLeastBetweenReads{2};
constexpr double kReadsPerSecond = 50;  // by the whole cluster

// A job without room to run has no tiles to spill.
Bytes room_for(const control::DiskDemand& demand, const Directory& directory, const Settings& settings) {
  const store::Disks disks = disks_of(directory.workers());
  std::vector<store::DenseBytes> matrix_sizes;
  std::vector<Bytes> rhs_sizes;
  const auto count = [&](const pb::Claim& claim, Bytes matrix_size) {
    rhs_sizes.push_back(claim.rhs_size());
    if (!store::lacks_room_to_run(claim, disks.takers(), settings)) matrix_sizes.emplace_back(matrix_size);
  };
  for (std::size_t i = 0; i < demand.acknowledged.size(); ++i)
    count(demand.acknowledged[i], demand.matrix_sizes[i]);
  for (const OpenClaim& upload : demand.uploads) {
    if (holds_room(upload.claim))
      count(upload.claim, upload.claim.matrix_size() + upload.claim.shared_size());
  }
  return disks.promised_on_each(matrix_sizes, rhs_sizes);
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
  const auto tiles = Bytes(unevenness * double(running) / double(count / 2 + 1));
  return std::clamp<Bytes>(tiles + scheduler::working_memory(tiles) - memory / count, 0, tiles);
}

store::Disks disks_of(std::vector<Member> workers) {
  return {std::move(workers), {scheduler::most_running, spill_after_minority, rhs_spill}};
}

std::function<Bytes()> promised_room(control::JobTable& table, const Directory& directory,
                                     const Settings& settings) {
  struct Known {
    Bytes room = 0;
    std::optional<Instant> read_at;
    Semaphore reading{1};
  };
  return [&table, &directory, &settings, known = std::make_shared<Known>()] {
    const auto turn = known->reading.acquire();
    const std::vector<Member> workers = directory.workers();
    const Seconds lasts = std::max(kLeastBetweenReads, Seconds(double(workers.size()) / kReadsPerSecond));
    if (known->read_at && now() - *known->read_at < lasts) return known->room;
    if (const auto demand = table.disk_demand(control::Freshness::hint))
      known->room = room_for(demand.value(), directory, settings);
    known->read_at = now();
    return known->room;
  };
}

Status check_room_to_end(const Shape& shape, const Directory& directory, store::Store& store) {
  const store::Disks disks = disks_of(directory.workers());
  const store::DenseBytes size(shape.matrix_size());
  if (disks.surely_let_end(size, shape.rhs_size())) return {};
  const auto shortage = disks.shortage_to_end(size, shape.rhs_size(), store.room({}));
  if (!shortage) return {};
  probe("node.no_room_to_end");
  store.make_room(*shortage);
  return error(Code::no_space, "the workers' disks hold the job's input, but have no room left to solve it");
}

}  // namespace farsolve::node
