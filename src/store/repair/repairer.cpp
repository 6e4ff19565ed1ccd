#include "store/repair/repairer.hpp"

#include <algorithm>

#include "core/probe.hpp"
#include "store/remote/local_store_service.hpp"

namespace farsolve::store {
namespace {

// About an eighth of a small worker's network.
constexpr double kThrottledBytesPerSecond = 16.0 * kMiB;
constexpr Seconds kRepairTimeout{300};
constexpr Index kMostOrdersAtOnce = 512;
// Blocks as small as a job's record are repaired even if room is short.
constexpr Bytes kLargestRecord = 16 * kKiB;

}  // namespace

Repairer::Repairer(Rpc& rpc, Peers& peers, LocalStore& local_store, Fetcher& fetcher,
                   BlockWriter& block_writer, const MaintenanceThrottle& throttle)
    : peers_(peers),
      local_store_(local_store),
      fetcher_(fetcher),
      block_writer_(block_writer),
      throttle_(throttle) {
  service_ = serve<pb::StoreRepair>(rpc, [this](const pb::StoreRepair& request) {
    const auto turn = (request.throttled() ? throttled_turns_ : turns_).acquire();
    return request.keep_copy() ? keep_copy(request) : repair(request);
  });
}

Status Repairer::repair_all(const std::vector<BlockId>& blocks, const Inventory& inventory, Pace pace,
                            Redundancy redundancy, Bytes& wan_bytes) {
  const Index workers = std::ssize(inventory.cluster_map->ring());
  const Index width =
      std::clamp<Index>(pace == Pace::throttled ? workers : 3 * workers, 1, kMostOrdersAtOnce);
  Status outcome;
  // When this many fail in a row, the cause is not the blocks, and the rest would only wait to fail too.
  Index failures_in_a_row = 0;
  for_each_index(std::ssize(blocks), width, [&](Index i) {
    if (failures_in_a_row >= width) return;
    const auto repaired = order(blocks[i], inventory, pace, redundancy);
    failures_in_a_row = repaired ? 0 : failures_in_a_row + 1;
    repaired ? void(wan_bytes += repaired->wan_bytes()) : void(outcome = repaired.error());
  }).value();
  return outcome;
}

Result<pb::StoreSent> Repairer::order(const BlockId& id, const Inventory& inventory, Pace pace,
                                      Redundancy redundancy) {
  const auto& ring = inventory.cluster_map->ring();
  std::vector<const Member*> repairers;
  const BlockHealth& health = inventory.block_health.at(id);
  for (const std::string& name : health.holders()) repairers.push_back(inventory.cluster_map->find(name));
  if (!ring.empty()) repairers.push_back(ring[checksum(id.digest) % ring.size()]);
  repairers.push_back(&peers_.self());

  const bool is_last_copy = health.tolerance() <= 0;
  const InClass in_class(pace == Pace::throttled && !is_last_copy ? TrafficClass::upkeep : traffic_class());
  pb::StoreRepair request;
  *request.mutable_block() = to_message(id);
  request.set_throttled(pace == Pace::throttled);
  if (redundancy == Redundancy::two_copies) {
    request.set_only_copies(true);
    request.set_has_home(health.has_home());
    for (const std::string& name : health.holders()) request.add_holders(name);
  }
  Result<pb::StoreSent> reply = pb::StoreSent();
  for (const Member* repairer : repairers) {
    if (peers_.is_silent(*repairer)) continue;
    reply = peers_.call_while_heard<pb::StoreSent>(*repairer, request, patience(kRepairTimeout));
    if (reply || reply.error().code != Code::unavailable) break;
  }
  return reply;
}

Placement Repairer::find_pieces(const pb::StoreRepair& request) {
  if (request.holders().empty())
    return fetcher_.locate(from_message(request.block()), Fetcher::Until::all_answer).placement;
  Placement held;
  for (const std::string& holder : request.holders()) held.copies[holder] = {.home = request.has_home()};
  return held;
}

pb::StoreSent Repairer::keep_copy(const pb::StoreRepair& request) {
  const std::vector<std::string> holders(request.holders().begin(), request.holders().end());
  LoadedPiece copy = fetcher_.fetch(from_message(request.block()), holders).value();
  copy.piece.label.home = true;  // a spare would be evicted from a disk that is half full
  local_store_.write(copy).value();
  pb::StoreSent sent;
  sent.set_kept(true);
  return sent;
}

pb::StoreSent Repairer::repair(const pb::StoreRepair& request) {
  const BlockId id = from_message(request.block());
  // On a slow link a put looks like damage for long. The scanner will look again.
  if (request.throttled() && block_writer_.is_spreading(id))
    return probe("store.repair_left_to_put"), pb::StoreSent();
  const Purpose purpose = request.only_copies() ? Purpose::copies
                          : request.throttled() ? Purpose::repair
                                                : Purpose::put;
  Placement held = find_pieces(request);
  const auto cluster_map = peers_.cluster_map();
  const BlockHealth health(held, *cluster_map);
  if (!health.needs_repair(*cluster_map, purpose)) return {};
  const bool can_wait = 2 * health.tolerance() > cluster_map->wanted_tolerance();
  const LoadedPiece copy = fetcher_.fetch(id, held).value();
  // Reading may have shown pieces to be damaged.
  held = find_pieces(request);
  const bool yields = request.throttled() && copy.bytes.size() > kLargestRecord;
  const auto spread = block_writer_.spread({id,
                                            copy.bytes,
                                            copy.piece.label.checksum,
                                            {},
                                            std::move(held),
                                            {},
                                            purpose,
                                            yields ? Precedence::yields : Precedence::usual});
  const Bytes moved = spread->sent + copy.bytes.size();
  probe("store.block_repaired");
  if (request.throttled())
    sleep_for((can_wait ? throttle_.slowdown() : 1) * Seconds(double(moved) / kThrottledBytesPerSecond));
  pb::StoreSent sent;
  sent.set_wan_bytes(spread->receipt.wan_bytes);
  return sent;
}

}  // namespace farsolve::store
