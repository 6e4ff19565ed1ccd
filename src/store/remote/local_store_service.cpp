#include "store/remote/local_store_service.hpp"

#include "core/api/compact.hpp"
#include "core/api/parts.hpp"
#include "core/memory_shortage.hpp"
#include "core/probe.hpp"
#include "core/validation.hpp"
#include "store/coding/checks.hpp"
#include "store/coding/erasure.hpp"
#include "store/remote/block_writer.hpp"
#include "store/remote/bucket_shards.hpp"
#include "store/remote/inventory.hpp"

namespace farsolve::store {
namespace {

constexpr Bytes kMostWaitingForDisk = 128 * kMiB;
// For input, while memory is short. Its senders may have memory to spare.
constexpr Bytes kMostWaitingIfShort = 48 * kMiB;
constexpr Bytes kMoreForSolves = 32 * kMiB;
constexpr Seconds kReadIsShared{1};

}  // namespace

LocalStoreService::LocalStoreService(Rpc& rpc, LocalStore& local_store, std::function<void()> on_write)
    : rpc_(rpc), local_store_(local_store), on_write_(std::move(on_write)) {
  services_ = {
      rpc.serve<pb::StoreWrite, pb::StoreWritten>([this](const pb::StoreWrite& request, Buffer bytes) {
        return With<pb::StoreWritten>{write(request, std::move(bytes))};
      }),
      rpc.serve<pb::StoreWriteFragments, pb::StoreWritten>([this](const auto& request, Buffer bytes) {
        return With<pb::StoreWritten>{write(request, bytes)};
      }),
      rpc.serve<pb::StoreCut, pb::StoreDone>([this](const pb::StoreCut& request, Buffer) {
        return With<pb::StoreDone>{{}, cut(request)};
      }),
      rpc.serve<pb::StoreRead, pb::StorePiece>([this](const auto& request, Buffer) { return read(request); }),
      serve<pb::StorePing>(rpc, [](const pb::StorePing&) { return pb::StoreDone(); }),
      serve<pb::StoreRollCall>(rpc, [this](const pb::StoreRollCall&) { return answer_roll_call(); }),
      serve<pb::StoreLocate>(rpc, [this](const pb::StoreLocate& request) { return locate(request); }),
      serve<pb::StoreList>(rpc, [this](const pb::StoreList& request) { return list(request); }),
      serve<pb::StoreAskRoom>(rpc, [this](const pb::StoreAskRoom& request) { return room(request); }),
      serve<pb::StoreInventory>(rpc,
                                [this](const pb::StoreInventory& request) {
                                  if (request.pin()) local_store_.pin(request.bucket());
                                  return report(local_store_, request.bucket(), request.digest_limit());
                                }),
      serve<pb::StoreInventories>(rpc,
                                  [this](const pb::StoreInventories& request) {
                                    pb::StoreReports reply;
                                    for (const std::string& bucket : request.buckets()) {
                                      local_store_.pin(bucket);
                                      *reply.add_reports() = report(local_store_, bucket, kLargestNumber);
                                    }
                                    return reply;
                                  }),
      serve<pb::StoreGlance>(
          rpc, [this](const pb::StoreGlance& request) { return glance(local_store_, request); }),
      serve<pb::StoreErase>(rpc,
                            [this](const pb::StoreErase& request) {
                              for (const auto& block : request.blocks())
                                local_store_.erase(from_message(block));
                              return pb::StoreDone();
                            }),
  };
}

pb::StoreWritten LocalStoreService::write(const pb::StoreWrite& request, Buffer bytes) {
  validate(is_sound(request), "a piece is one of a block");
  pb::StoreWritten reply;
  const bool gives_way = is_input(from_message(request.piece().block())) && memory_is_short();
  reply.set_busy(is_busy(gives_way ? kMostWaitingIfShort : kMostWaitingForDisk));
  if (reply.busy()) return reply;
  if (!request.neighbour().empty()) {
    const auto stretch = from_neighbour(request);
    reply.set_needs_bytes(!stretch);
    if (!stretch) return reply;
    bytes = stretch.value();
  }
  if (request.compact()) {
    validate(request.piece().size() <= kMaxPartBytes, "only a part comes in compact form");
    offload(Lane::io, [&] { bytes = expand(bytes.view(), request.piece().size()).value(); });
  }
  check_and_write({{from_message(request.piece()), std::move(bytes)}},
                  {request.leave_free(), request.frees_room(), request.may_free_nothing()});
  return reply;
}

pb::StoreWritten LocalStoreService::write(const pb::StoreWriteFragments& request, const Buffer& bytes) {
  std::vector<LoadedPiece> pieces;
  for (Bytes offset = 0; const pb::StorePiece& piece : request.pieces()) {
    validate(is_sound(piece) && piece.needed() > 0 && offset + piece.size() <= bytes.size() &&
                 pieces.size() < kMostFragmentsAtOnce,
             "a few fragments come with their bytes");
    pieces.push_back({from_message(piece), bytes.slice(offset, piece.size())});
    offset += piece.size();
  }
  pb::StoreWritten reply;
  reply.set_busy(is_busy(kMostWaitingForDisk));
  if (!reply.busy()) check_and_write(pieces, {});
  return reply;
}

bool LocalStoreService::is_busy(Bytes most_waiting) const {
  if (waiting_for_disk_ < most_waiting + (yields(traffic_class()) ? 0 : kMoreForSolves)) return false;
  probe("store.too_busy_to_write");
  return true;
}

// All are checked before any is written, so that they share one fsync.
void LocalStoreService::check_and_write(const std::vector<LoadedPiece>& pieces, LocalStore::Terms terms) {
  Bytes size = 0;
  for (const LoadedPiece& loaded : pieces) size += loaded.bytes.size();
  waiting_for_disk_ += size;
  const std::shared_ptr<void> on_exit(nullptr, [this, size](void*) { waiting_for_disk_ -= size; });
  for (const auto& [piece, bytes] : pieces) {
    if (is_intact(piece.label, bytes)) continue;
    probe("store.damaged_in_transit");
    throw Failure(error(Code::unavailable, "a piece of {} was damaged on its way", describe(piece.block)));
  }
  if (pieces.size() == 1) return offer_and_write(pieces[0], terms), on_write_();
  for_each_index(std::ssize(pieces), kMostFragmentsAtOnce, [&](Index i) {
    offer_and_write(pieces[i], terms);
  }).value();
  on_write_();
}

void LocalStoreService::offer_and_write(const LoadedPiece& loaded, LocalStore::Terms terms) {
  std::shared_ptr<void> on_offer;
  if (loaded.piece.shape.whole()) {
    const auto entry = arriving_.emplace(loaded.piece.block, loaded.bytes);
    on_offer = {nullptr, [this, entry](void*) { arriving_.erase(entry); }};
    arrived_.notify();
  }
  local_store_.write(loaded, terms).value();
}

Result<Buffer> LocalStoreService::from_neighbour(const pb::StoreWrite& request) {
  pb::StoreCut wanted;
  *wanted.mutable_piece() = request.piece();
  wanted.set_timeout_s(request.neighbour_timeout_s());
  const auto reply = rpc_.call<pb::StoreDone>(request.neighbour(), wanted, Seconds(wanted.timeout_s()));
  if (!reply) return reply.error();
  return reply->payload;
}

// The receiver checks it against the checksum that the block's sender made.
Buffer LocalStoreService::cut(const pb::StoreCut& request) {
  validate(is_sound(request), "a cut is a fragment of a block");
  const Piece piece = from_message(request.piece());
  arrived_.wait_for(Seconds(request.timeout_s()), [&] {
    return arriving_.contains(piece.block) || !local_store_.pieces_of(piece.block).empty();
  });
  const auto turn = reads_.acquire();
  const auto found = arriving_.find(piece.block);
  const Buffer block = found != arriving_.end() ? found->second : local_store_.read(piece.block, {})->bytes;
  Buffer bytes;
  // A copy, since a slice would keep the whole block for as long as the reply is queued.
  offload(Lane::io, [&] {
    bytes = Buffer::copy_of(encode(block, piece.shape.needed, {piece.shape.number}).front().view());
  });
  return bytes;
}

With<pb::StorePiece> LocalStoreService::read(const pb::StoreRead& request) {
  const auto turn = reads_.acquire();
  const BlockId id = from_message(request.block());
  const Shape shape{request.needed(), request.number()};
  const bool again = last_read_ && last_read_->piece.block == id && last_read_->piece.shape == shape &&
                     now() - last_read_at_ < kReadIsShared;
  if (again) return {to_message(last_read_->piece), last_read_->bytes};
  const LoadedPiece loaded = local_store_.read(id, shape).value();
  if (loaded.bytes.size() <= kBlobBlockSize) {
    last_read_ = loaded;
    last_read_at_ = now();
  }
  return {to_message(loaded.piece), loaded.bytes};
}

pb::StoreMark LocalStoreService::answer_roll_call() {
  local_store_.verify().value();
  local_store_.try_files().value();
  pb::StoreMark reply;
  reply.set_mark(local_store_.mark());
  return reply;
}

pb::StorePieces LocalStoreService::locate(const pb::StoreLocate& request) const {
  pb::StorePieces reply;
  for (const Piece& piece : local_store_.pieces_of(from_message(request.block()))) {
    *reply.add_pieces() = to_message(piece);
  }
  return reply;
}

pb::StoreRoom LocalStoreService::room(const pb::StoreAskRoom& request) const {
  pb::StoreRoom reply;
  reply.set_free(local_store_.room());
  reply.set_pages(local_store_.pages());
  for (const std::string& bucket : request.buckets()) {
    if (const auto state = local_store_.state(bucket)) reply.set_stored(reply.stored() + state->bytes);
  }
  return reply;
}

pb::StoreBuckets LocalStoreService::list(const pb::StoreList& request) const {
  pb::StoreBuckets reply;
  local_store_.for_each_state([&](const std::string& bucket, const LocalStore::BucketState& state) {
    if (!bucket.starts_with(request.prefix()) || state.pieces == 0) return;
    const Seconds untouched = now() - state.touched_at;
    if (request.touched_within_s() > 0 && untouched.count() > request.touched_within_s()) return;
    if (request.shards() <= 1 || shard_of(bucket, request.shards()) == request.shard())
      reply.add_buckets(bucket);
  });
  return reply;
}

}  // namespace farsolve::store
