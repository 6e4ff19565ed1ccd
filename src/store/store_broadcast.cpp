// A put that asks every worker at once, and waits for none in particular.
#include "store/coding/block_health.hpp"
#include "store/store_parts.hpp"

namespace farsolve::store {

Status Store::broadcast(const BlockId& id, const Buffer& bytes) {
  constexpr Seconds kTimeout{2};
  Peers& peers = parts_->peers;
  parts_->eraser.revoke(id);
  const auto cluster_map = peers.confirmed_cluster_map();
  const std::uint64_t checksum = checksum_of(bytes);
  Placement held;
  const auto is_protected = [&] {
    return BlockHealth(held, *cluster_map).is_protected(*cluster_map, purpose_of(Redundancy::full));
  };
  std::size_t ended = 0;
  Signal one_ended;
  Scope calls;
  for (const Member* worker : cluster_map->ring()) {
    calls.spawn([&, worker] {
      const Piece piece{id, {}, {bytes.size(), checksum, bytes.size(), worker->name == peers.self().name}};
      const InClass in_class(TrafficClass::control);
      pb::StoreWrite request;
      *request.mutable_piece() = to_message(piece);
      const auto reply = peers.call<pb::StoreWritten>(*worker, request, kTimeout, bytes);
      if (reply && !reply->message.busy()) held.add(worker->name, piece.shape, piece.label);
      ++ended;
      one_ended.notify();
    });
  }
  one_ended.wait([&] { return ended == cluster_map->ring().size() || is_protected(); });
  return is_protected() ? Status() : capture([&] { put(id, bytes).value(); });
}

}  // namespace farsolve::store
