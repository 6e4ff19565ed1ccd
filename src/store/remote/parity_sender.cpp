#include "store/remote/parity_sender.hpp"

#include <algorithm>

#include "core/api/parts.hpp"
#include "core/memory_shortage.hpp"
#include "core/probe.hpp"
#include "core/runtime/traffic_class.hpp"
#include "core/validation.hpp"
#include "store/coding/pairs.hpp"
#include "store/remote/local_store_service.hpp"

namespace farsolve::store {
namespace {

constexpr Bytes kBatchSize = 64 * kMiB;
// While one batch waits for its slowest peer, the next is sent.
constexpr Index kBatchesAtOnce = 2;
// More would only queue up in the network, where it delays the pings.
constexpr Bytes kMostInFlight = 64 * kMiB;
// Encoding for fewer at a time would be bound by reading the blocks.
constexpr Index kPeersEncodedTogether = 12;
constexpr Seconds kOrderTimeout{300}, kWriteTimeout{60};
// A holder is late so long after half of them have ended: a share of their time, and more than a pause.
constexpr double kLateness = 0.25;
constexpr Seconds kLeastLateness{5};

struct Order {
  std::string twin;  // the other holder of all its blocks, if they have one in common
  pb::StoreSendParity request = {};
  bool is_done = false;
};
using Orders = std::vector<Order>;

// A matrix that has its two copies is saved, and no running job waits for its parity.
TrafficClass class_of_parity(const std::vector<BlockId>& blocks, const Inventory& inventory) {
  Bytes size = 0;
  for (const BlockId& id : blocks)
    size += has_pairs(id.bucket) ? inventory.block_health.at(id).block_size() : 0;
  return size > kMaxPartBytes ? std::max(TrafficClass::upload, traffic_class()) : traffic_class();
}

}  // namespace

ParitySender::ParitySender(Rpc& rpc, Peers& peers, LocalStore& local_store, std::function<void()> send_copies)
    : peers_(peers), local_store_(local_store), in_flight_(kMostInFlight, kMostInFlight / 4) {
  service_ = serve<pb::StoreSendParity>(
      rpc, [this, send_copies](const auto& order) { return send_copies(), send(order); });
}

void ParitySender::order(const std::vector<BlockId>& blocks, const Inventory& inventory, Bytes& wan_bytes) {
  const InClass in_class(class_of_parity(blocks, inventory));
  std::map<std::string, Orders> by_holder;
  for (const BlockId& id : blocks) {
    const BlockHealth& health = inventory.block_health.at(id);
    const std::vector<std::string> holders = health.holders();
    Orders& orders = by_holder[holders.front()];
    const int count = orders.empty() ? kMostFragmentsAtOnce : orders.back().request.blocks_size();
    const std::string twin = holders.size() > 1 ? holders[1] : "";
    if (count == kMostFragmentsAtOnce || (count + 1) * health.block_size() > kBatchSize)
      orders.push_back({.twin = twin});
    if (orders.back().twin != twin) orders.back().twin.clear();
    pb::StoreSendParity::Block& block = *orders.back().request.add_blocks();
    *block.mutable_id() = to_message(id);
    block.mutable_holders()->Assign(holders.begin(), holders.end());
  }
  const auto give = [&](const Order& order, const std::string& holder) {
    const Bytes sent = peers_
                           .call_until_lost<pb::StoreSent>(*inventory.cluster_map->find(holder),
                                                           order.request, patience(kOrderTimeout))
                           ->wan_bytes();
    wan_bytes += sent;
  };
  const Instant began = now();
  Index left = std::ssize(by_holder);
  Signal one_has_ended;
  bool are_late = false;
  Scope holders;
  for (auto& [name, orders] : by_holder) {
    holders.spawn([&, &name = name, &orders = orders] {
      const auto by_the_holder = [&] {
        std::ignore = for_each_index(std::ssize(orders), kBatchesAtOnce, [&](Index i) {
          if (!orders[i].is_done) give(orders[i], name), orders[i].is_done = true;
        });
      };
      // From the other end, and at last those that the holder is at. If it cannot do all, the holder goes on.
      const auto by_the_twin = [&] {
        one_has_ended.wait([&] { return are_late; });
        std::ignore = for_each_index(std::ssize(orders), kBatchesAtOnce, [&](Index i) {
          Order& order = orders.rbegin()[i];
          if (order.is_done || order.twin.empty()) return;
          probe("store.parity_sent_by_twin");
          give(order, order.twin), order.is_done = true;
        });
        one_has_ended.wait([&] { return std::ranges::all_of(orders, &Order::is_done); });
      };
      std::ignore = race({by_the_holder, by_the_twin});
      --left, one_has_ended.notify();
    });
  }
  one_has_ended.wait([&] { return 2 * left <= std::ssize(by_holder); });
  one_has_ended.wait_for(std::max<Seconds>(kLeastLateness, kLateness * (now() - began)),
                         [&] { return left == 0; });
  are_late = true, one_has_ended.notify();
  holders.join();
}

void ParitySender::send_own(const std::vector<BlockId>& blocks) {
  pb::StoreSendParity order;
  for (const BlockId& id : blocks) {
    pb::StoreSendParity::Block& block = *order.add_blocks();
    *block.mutable_id() = to_message(id);
    block.add_holders(peers_.self().name);
    if (order.blocks_size() == kMostFragmentsAtOnce || &id == &blocks.back()) send(std::exchange(order, {}));
  }
}

pb::StoreSent ParitySender::send(const pb::StoreSendParity& order) {
  validate(order.blocks_size() <= kMostFragmentsAtOnce, "a batch has few blocks");
  if (!memory_is_short()) return send_together(order);
  // With few workers live, a batch and its fragments take several times its size.
  pb::StoreSent sent;
  for (const pb::StoreSendParity::Block& block : order.blocks()) {
    pb::StoreSendParity single;
    *single.add_blocks() = block;
    const auto turn = sending_if_short_.acquire();
    sent.set_wan_bytes(sent.wan_bytes() + send_together(single).wan_bytes());
  }
  return sent;
}

pb::StoreSent ParitySender::send_together(const pb::StoreSendParity& order) {
  auto turn = encoding_[yields(traffic_class())].acquire();
  const auto cluster_map = peers_.cluster_map();
  std::vector<Block> blocks = read_and_plan(order, *cluster_map);
  // Each begins with its own neighbours, so that they do not all send to the same few at once.
  std::vector<const Member*> ring = cluster_map->ring();
  std::ranges::rotate(ring, std::ranges::find(ring, peers_.self().name, &Member::name));

  pb::StoreSent sent;
  Scope deliveries;
  for (Index first = 0; first < std::ssize(ring); first += kPeersEncodedTogether) {
    const auto some =
        std::span(ring).subspan(first, std::min(kPeersEncodedTogether, std::ssize(ring) - first));
    std::vector<FragmentBatch> fragment_batches;
    offload(Lane::io, [&] { fragment_batches = encode_for(some, blocks); });
    for (std::size_t i = 0; i < some.size(); ++i) {
      const Bytes size = fragment_batches[i].bytes.size();
      if (size == 0) continue;
      if (some[i]->site != peers_.self().site) sent.set_wan_bytes(sent.wan_bytes() + size);
      auto permit = in_flight_.acquire(size);
      deliveries.spawn(
          [this, worker = some[i], fragment_batch = std::move(fragment_batches[i]), permit]() mutable {
            const auto held = std::move(permit);
            deliver(*worker, std::exchange(fragment_batch, {}));
          });
    }
  }
  blocks.clear();
  turn.reset();
  deliveries.join();
  probe("store.parity_sent_in_batch");
  return sent;
}

// A worker that is silent may only be pausing, and gets its fragments like the others.
std::vector<ParitySender::Block> ParitySender::read_and_plan(const pb::StoreSendParity& order,
                                                             const ClusterMap& cluster_map) {
  std::vector<Block> blocks;
  for (const pb::StoreSendParity::Block& wanted : order.blocks()) {
    const BlockId id = from_message(wanted.id());
    const auto copy = local_store_.read(id, Shape{});
    if (!copy) continue;
    Placement held;
    for (const std::string& holder : wanted.holders()) held.copies[holder] = {.home = held.copies.empty()};
    const auto usable = [this](const Member& worker) { return !peers_.has_slow_disk(worker.name); };
    const auto assignments =
        plan({id, copy->bytes.size(), {}, usable, peers_.self().name}, held, cluster_map);
    if (!assignments) continue;
    Block& block = blocks.emplace_back(Block{id, copy->bytes, {}});
    for (const Assignment& assignment : *assignments) {
      if (!assignment.shape.whole()) block.fragments[assignment.worker] = assignment.shape;
    }
  }
  return blocks;
}

std::vector<ParitySender::FragmentBatch> ParitySender::encode_for(std::span<const Member* const> workers,
                                                                  const std::vector<Block>& blocks) {
  std::vector<FragmentBatch> fragment_batches(workers.size());
  std::vector<std::vector<Buffer>> contents(workers.size());
  for (const Block& block : blocks) {
    std::vector<std::size_t> receivers;
    std::vector<Shape> shapes;
    for (std::size_t i = 0; i < workers.size(); ++i) {
      if (block.fragments.contains(workers[i]))
        receivers.push_back(i), shapes.push_back(block.fragments.at(workers[i]));
    }
    for (auto receiver = receivers.begin();
         const auto& [piece, bytes] : fragments_of(block.id, block.bytes, shapes)) {
      *fragment_batches[*receiver].request.add_pieces() = to_message(piece);
      contents[*receiver++].push_back(bytes);
    }
  }
  for (std::size_t i = 0; i < workers.size(); ++i) {
    if (!contents[i].empty()) fragment_batches[i].bytes = concatenate(contents[i]);
  }
  return fragment_batches;
}

void ParitySender::deliver(const Member& worker, const FragmentBatch& fragment_batch) {
  for (Seconds pause = kGlance; pause < kWriteTimeout; pause *= 1.5) {
    const auto reply = peers_.call_until_lost<pb::StoreWritten>(
        worker, fragment_batch.request, patience(kWriteTimeout), fragment_batch.bytes);
    if (!reply || !reply->busy()) return;
    sleep_for(pause);
  }
}

}  // namespace farsolve::store
