#include "store/repair/trimmer.hpp"

#include <algorithm>

#include "core/probe.hpp"
#include "farsolve/trim.pb.h"
#include "store/coding/plan.hpp"
#include "store/remote/local_store_service.hpp"

namespace farsolve::store {
namespace {

// A smaller block's fragments take a page or so in any code.
constexpr Bytes kWorthTrimming = 16 * kKiB;
// A code is made anew if its fragments are over this many times as large as they need be.
constexpr double kFat = 1.5;
// Of blocks. About four times as much is read.
constexpr double kBytesPerSecond = 4.0 * kMiB;
constexpr Seconds kCallTimeout{60}, kTrimTimeout{300};

bool is_fat(int needed, Bytes size, const ClusterMap& cluster_map) {
  const double ideal = parity_ratio(size, cluster_map);
  return ideal > 0 && double(cluster_map.width() - 2) / needed > kFat * ideal;
}

// Those that the put made, if they are left: their holders got no fragment, and jobs read from them.
Placement two_copies_in(const Placement& all, const ClusterMap& cluster_map) {
  std::vector<const Member*> holders;
  for (const std::string& name : BlockHealth(all, cluster_map).holders())
    holders.push_back(cluster_map.find(name));
  std::ranges::sort(holders, {}, [&](const Member* holder) {
    return std::pair(all.fragments.contains(holder->name), std::string_view(holder->name));
  });
  const auto is_home = [&](const Member* holder) { return all.copies.at(holder->name).home; };
  const auto home =
      std::ranges::any_of(holders, is_home) ? std::ranges::find_if(holders, is_home) : holders.begin();
  const auto second =
      std::ranges::find_if(holders, [&](const Member* other) { return other->site != (*home)->site; });
  if (second == holders.end()) return {all.copies};
  return {{*all.copies.find((*home)->name), *all.copies.find((*second)->name)}};
}

Placement part_of(Placement all, const Placement& copies, const std::function<bool(int needed)>& has_code) {
  std::erase_if(all.copies, [&](const auto& copy) { return !copies.copies.contains(copy.first); });
  for (auto& [worker, shapes] : all.fragments)
    std::erase_if(shapes, [&](Shape shape) { return !has_code(shape.needed); });
  return all;
}

}  // namespace

bool has_surplus(const BlockHealth& health, const ClusterMap& cluster_map) {
  if (health.block_size() <= kWorthTrimming) return false;
  const Index copies = std::ssize(health.holders());
  const std::map<int, Index> codes = health.codes();
  const auto replaces_fattest = [&](const auto& code) {
    return code.first > codes.begin()->first &&
           copies + code.second - code.first >= cluster_map.wanted_tolerance();
  };
  const bool has_more = copies > 2 || std::ranges::any_of(codes, replaces_fattest) ||
                        (!codes.empty() && is_fat(codes.begin()->first, health.block_size(), cluster_map));
  return has_more && health.is_protected(cluster_map) &&
         std::ranges::none_of(cluster_map.workers(), [](const Member& w) { return w.live && w.draining; });
}

Trimmer::Trimmer(Rpc& rpc, Peers& peers, LocalStore& local_store, Fetcher& fetcher, BlockWriter& block_writer,
                 const MaintenanceThrottle& throttle)
    : peers_(peers), fetcher_(fetcher), block_writer_(block_writer), throttle_(throttle) {
  const auto trim_in_turn = [this](const pb::StoreTrim& request) {
    const auto turn = turns_.acquire();
    trim(from_message(request.block()));
    return pb::StoreDone();
  };
  const auto check = [&local_store](const pb::StoreCheck& request) {
    pb::StorePieces reply;
    for (const Piece& piece : local_store.pieces_of(from_message(request.block()))) {
      if (local_store.read(piece.block, piece.shape)) *reply.add_pieces() = to_message(piece);
    }
    return reply;
  };
  const auto erase = [&local_store](const pb::StoreErasePieces& request) {
    local_store.trim(from_message(request.block()), [&](Shape shape) {
      return shape.whole() ? request.whole_copy() : shape.needed < request.below_needed();
    });
    return pb::StoreDone();
  };
  services_ = {serve<pb::StoreTrim>(rpc, trim_in_turn), serve<pb::StoreCheck>(rpc, check),
               serve<pb::StoreErasePieces>(rpc, erase)};
}

Placement Trimmer::read_all_pieces(const BlockId& id, const ClusterMap& cluster_map) {
  pb::StoreCheck request;
  *request.mutable_block() = to_message(id);
  Placement intact;
  for (const auto& [worker, reply] :
       peers_.ask<pb::StorePieces>(cluster_map.live(), request, Peers::Wait::for_failure_timeout)) {
    for (const auto& piece : reply.pieces())
      intact.add(worker, from_message(piece).shape, from_message(piece).label);
  }
  return intact;
}

void Trimmer::trim(const BlockId& id) {
  peers_.refresh_cluster_map().value();  // or this worker might take a few for the whole cluster
  const auto cluster_map = peers_.cluster_map();
  Placement all = read_all_pieces(id, *cluster_map);
  const Bytes size = BlockHealth(all, *cluster_map).block_size();
  if (!has_surplus({all, *cluster_map}, *cluster_map)) return;
  const auto suffices = [&](const Placement& kept) {
    return !BlockHealth(kept, *cluster_map).needs_repair(*cluster_map, Purpose::put);
  };
  const Placement copies = two_copies_in(all, *cluster_map);
  const Placement lean =
      part_of(all, copies, [&](int needed) { return !is_fat(needed, size, *cluster_map); });
  // Without room for that, the copies can still go.
  const Status completed = capture([&] {
    if (suffices(lean)) return;
    const LoadedPiece copy = fetcher_.fetch(id, all).value();
    block_writer_
        .spread({.id = id,
                 .bytes = copy.bytes,
                 .checksum = copy.piece.label.checksum,
                 .held = lean,
                 .precedence = Precedence::yields})
        .value();
    all = read_all_pieces(id, *cluster_map);
  });

  std::optional<int> kept_code =
      suffices(part_of(all, copies, [](int) { return false; })) ? std::optional(0) : std::nullopt;
  for (const auto& code : BlockHealth(all, *cluster_map).codes()) {
    if (suffices(part_of(all, copies, [&](int needed) { return needed == code.first; })))
      kept_code = code.first;
  }
  if (!kept_code || peers_.cluster_map()->membership_hash() != cluster_map->membership_hash())
    throw Failure(error(Code::unavailable, "{} cannot do without its other pieces yet", describe(id)));
  const std::vector<Member> live = cluster_map->live();
  for_each_index(std::ssize(live), std::ssize(live), [&](Index i) {
    pb::StoreErasePieces request;
    *request.mutable_block() = to_message(id);
    request.set_whole_copy(all.copies.contains(live[i].name) && !copies.copies.contains(live[i].name));
    request.set_below_needed(*kept_code);
    std::ignore = peers_.call_while_heard<pb::StoreDone>(live[i], request, kCallTimeout);
  }).value();
  probe("store.block_trimmed");
  sleep_for(throttle_.slowdown() * Seconds(double(size) / kBytesPerSecond));
  completed.value();
}

Status trim_all(Peers& peers, const std::vector<BlockId>& blocks, const Inventory& inventory) {
  Status outcome;
  for_each_index(std::ssize(blocks), std::max<Index>(1, inventory.cluster_map->width()), [&](Index i) {
    if (!outcome) return;  // repair must not wait for the same failure again and again
    pb::StoreTrim request;
    *request.mutable_block() = to_message(blocks[i]);
    const Member& holder =
        *inventory.cluster_map->find(inventory.block_health.at(blocks[i]).holders().front());
    if (const auto reply = peers.call_while_heard<pb::StoreDone>(holder, request, kTrimTimeout); !reply)
      outcome = reply.error();
  }).value();
  return outcome;
}

}  // namespace farsolve::store
