#include "node/saving/early_parity.hpp"

#include "core/busy_cores.hpp"
#include "core/memory_shortage.hpp"
#include "core/probe.hpp"
#include "core/runtime/traffic_class.hpp"
#include "node/jobs/promised_room.hpp"

namespace farsolve::node {
namespace {

// A batch costs a message and an fsync at every worker, and one that has begun goes on beside the solve.
constexpr Bytes kBatchSize = 32 * kMiB;
// An upload that is over sooner was not held up by its line.
constexpr Seconds kLeastWait{4};
constexpr Seconds kBetweenLooks{1}, kRoomLasts{30};

}  // namespace

EarlyParity::EarlyParity(Runtime& runtime, control::JobTable& table, store::Store& store,
                         const Directory& directory, const Settings& settings)
    : table_(table),
      store_(store),
      promised_room_(promised_room(table, directory, settings)),
      scope_(runtime) {}

void EarlyParity::note_slab(const std::string& job_id, const store::BlockId& slab, Bytes size,
                            Bytes whole_size) {
  const bool was_idle = uploads_.empty();
  Upload& upload = uploads_[slab.bucket];
  upload.job_id = job_id;
  upload.waiting.push_back({slab, size, now()});
  upload.whole_size += (double(whole_size) - upload.whole_size) / double(++upload.seen);
  if (was_idle) scope_.spawn([this] { serve(); });
}

// One batch at a time, of each upload in turn.
void EarlyParity::serve() {
  const InClass in_class(TrafficClass::upkeep);
  for (bool has_sent = false; !uploads_.empty();) {
    if (!std::exchange(has_sent, false)) sleep_for(kBetweenLooks);
    for (auto& [bucket, upload] : uploads_) {
      std::deque<Slab>& waiting = upload.waiting;
      if (waiting.empty() || now() - waiting.front().came_at < kLeastWait) continue;
      if (const auto goes_on = capture([&] { return may_go_on(upload); }); !goes_on || !goes_on.value())
        waiting.clear();
      if (cores_are_busy() || memory_is_short() || store_.owes_copies()) continue;
      std::vector<store::BlockId> batch;
      for (Bytes size = 0; !waiting.empty() && size < kBatchSize; waiting.pop_front())
        batch.push_back(waiting.front().id), size += waiting.front().size;
      if (batch.empty()) continue;
      has_sent = store_.send_parity(batch).ok();
      probe("node.parity_sent_early");
    }
    std::erase_if(uploads_, [](const auto& entry) { return entry.second.waiting.empty(); });
  }
}

bool EarlyParity::may_go_on(Upload& upload) {
  if (now() >= upload.has_room_until) {
    if (!has_room_for(Bytes(upload.whole_size))) return false;
    upload.has_room_until = now() + kRoomLasts;
  }
  return table_.recall(upload.job_id)->state() == pb::UPLOADING;
}

// No claim counts this parity. So it must fit twice beside all that the unfinished jobs may yet store.
bool EarlyParity::has_room_for(Bytes size) {
  const control::DiskDemand demand = table_.disk_demand(control::Freshness::hint).value();
  Bytes claimed = 0;
  for (const control::Upload& upload : demand.uploads) claimed += upload.claim.matrix_size();
  for (const pb::Claim& claim : demand.acknowledged) claimed += claim.matrix_size();
  const Bytes needed = promised_room_() + store_.bytes_per_worker(claimed, store::Redundancy::two_copies) +
                       2 * store_.bytes_per_worker(size);
  const auto has_enough = [&](const auto& worker) { return worker.second >= needed; };
  return std::ranges::all_of(store_.room({}).free_by_worker, has_enough) &&
         store_.has_room_for_parity_of_cache(size);
}

}  // namespace farsolve::node
