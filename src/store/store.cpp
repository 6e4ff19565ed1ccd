#include <algorithm>

#include "core/probe.hpp"
#include "store/coding/block_name.hpp"
#include "store/store_parts.hpp"

namespace farsolve::store {
namespace {

constexpr std::size_t kLongestBucketName = 1024;
constexpr Seconds kTimeToReport{12};

// To this worker itself: the store may need it again after its drain has ended. Throws Failure.
void report_as_not_drained(Rpc& rpc) {
  const auto reply = rpc.call<pb::StoreDone>(rpc.address(), pb::StoreDrained(), kTimeToReport);
  if (!reply && !is_not_served(reply.error())) throw Failure(reply.error());
}

}  // namespace

Store::Store(Runtime& runtime, Rpc& rpc, Disk& disk, const Directory& directory, const Settings& settings)
    : parts_(new Parts{runtime, rpc, disk, Peers(runtime, rpc, directory, settings)}) {}

Store::~Store() = default;

Status Store::open() {
  Parts& parts = *parts_;
  if (const Status opened = parts.local_store.open(); !opened) return opened;
  parts.service.emplace(parts.rpc, parts.local_store, [&parts] {
    if (parts.peers.self().draining) report_as_not_drained(parts.rpc);
  });
  parts.repairer.emplace(parts.rpc, parts.peers, parts.local_store, parts.fetcher, parts.block_writer,
                         parts.pace);
  parts.trimmer.emplace(parts.rpc, parts.peers, parts.local_store, parts.fetcher, parts.block_writer,
                        parts.pace);
  parts.copy_sender.emplace(parts.runtime, parts.rpc, parts.peers, parts.local_store, parts.block_writer);
  parts.parity_sender.emplace(parts.rpc, parts.peers, parts.local_store,
                              [&parts] { parts.copy_sender->send_ahead(); });
  return {};
}

Status Store::check_enough_live() { return store::check_enough_live(*parts_->peers.confirmed_cluster_map()); }

Status Store::for_whole_cluster(const std::function<void()>& body) {
  return capture([&] {
    for (;; probe("store.cluster_was_larger")) {
      const Index assumed = wanted_tolerance();
      side_by_side([&] { parts_->peers.refresh_cluster_map().value(); }, body);
      if (wanted_tolerance() <= assumed) return;
    }
  });
}

Result<Receipt> Store::put(const BlockId& id, Buffer bytes, const std::string& home_site,
                           const std::string& home_worker, Redundancy redundancy, Precedence precedence,
                           std::optional<std::uint64_t> checksum) {
  if (id.bucket.empty() || id.bucket.size() > kLongestBucketName || !is_block_name(id.digest)) {
    return error(Code::invalid, "a block needs a bucket's name and a SHA-256 digest");
  }
  parts_->eraser.revoke(id);
  const bool has_one_copy = redundancy == Redundancy::one_copy;
  if (has_one_copy && home_worker == parts_->peers.self().name && put_here(id, bytes, checksum))
    return Receipt{{parts_->peers.self().site}};
  const std::string home = home_site.empty() ? parts_->peers.self().site : home_site;
  const auto outcome = parts_->block_writer.spread({.id = id,
                                                    .bytes = std::move(bytes),
                                                    .checksum = checksum,
                                                    .home_site = home,
                                                    .home_worker = home_worker,
                                                    .purpose = purpose_of(redundancy),
                                                    .precedence = precedence,
                                                    .uploaded = is_input(id)});
  if (!outcome) return outcome.error();
  if (has_one_copy) ask_for_second_copy(id, outcome->holders.front());
  return outcome->receipt;
}

// If it fails, the block goes elsewhere.
Status Store::put_here(const BlockId& id, const Buffer& bytes, std::optional<std::uint64_t> checksum) {
  const auto is_slow = [&peers = parts_->peers] { return peers.has_slow_disk(peers.self().name); };
  const Error too_slow{Code::unavailable, "this disk is slow"};
  if (is_slow()) return too_slow;
  const Label label{bytes.size(), checksum ? *checksum : checksum_of(bytes), bytes.size(), true};
  const auto fail_once_slow = [&] {
    while (!is_slow()) sleep_for(kGlance);
    throw Failure(too_slow);
  };
  const Status written = race({[&] {
                                 parts_->local_store.write({{id, Shape{}, label}, bytes}).value();
                               },
                               fail_once_slow});
  if (written) parts_->copy_sender->owe(id);
  return written;
}

void Store::ask_for_second_copy(const BlockId& id, const std::string& holder) {
  parts_->background.spawn([this, id, holder] {
    pb::StoreSendCopies request;
    *request.add_blocks() = to_message(id);
    const auto cluster_map = parts_->peers.cluster_map();
    if (const Member* worker = cluster_map->find(holder)) parts_->copy_sender->order(*worker, request);
  });
}

Result<Buffer> Store::get(const BlockId& id, const std::vector<std::string>& holders) {
  const auto copy = parts_->fetcher.fetch(id, holders);
  if (!copy) return copy.error();
  return copy->bytes;
}

Status Store::scan(const BlockId& id, const std::vector<std::string>& holders, Bytes stride,
                   const Scanner& scanner) {
  if (parts_->local_store.scan(id, stride, scanner)) return {};
  const auto bytes = get(id, holders);
  if (!bytes) return bytes.error();
  offload(Lane::io, [&] { scanner(0, bytes.value()); });
  return {};
}

void Store::read_ahead(const BlockId& id) { parts_->local_store.read_ahead(id); }

bool Store::scan_some(const BlockId& id, Bytes stride, std::span<const Index> wanted,
                      std::vector<std::uint64_t>& sums, const Scanner& scanner) {
  return parts_->local_store.scan_some(id, stride, wanted, sums, scanner);
}

bool Store::has_piece_of(const std::string& bucket, Index index) const {
  const auto next = parts_->local_store.key_after(bucket, LocalStore::Key{index});
  return next && next->index == index;
}

std::vector<Index> Store::blocks_at_home(const std::string& bucket) const {
  std::vector<Index> indices;
  parts_->local_store.for_each(bucket, [&](const LocalStore::Key& key, const Label& label) {
    if (key.shape.whole() && label.home) indices.push_back(key.index);
  });
  return indices;
}

std::vector<BlockId> Store::other_forms_of(const BlockId& id) const {
  std::vector<BlockId> others;
  std::optional key = LocalStore::Key{id.index};
  while ((key = parts_->local_store.key_after(id.bucket, key)) && key->index == id.index) {
    const BlockId other{id.bucket, id.index, key->digest};
    const bool is_new = other != id && (others.empty() || others.back() != other);
    if (is_new && content_of(other.digest) == content_of(id.digest)) others.push_back(other);
  }
  return others;
}

std::optional<BlockId> Store::whole_copy_of(const std::string& bucket, Index index,
                                            std::optional<std::string_view> like) const {
  std::optional key = LocalStore::Key{index};
  while ((key = parts_->local_store.key_after(bucket, key)) && key->index == index) {
    if (like && content_of(key->digest) != content_of(*like)) continue;
    if (const BlockId id{bucket, index, key->digest}; has_whole_copy(id)) return id;
  }
  return std::nullopt;
}

bool Store::has_whole_copy(const BlockId& id) const { return parts_->local_store.has_whole_copy(id); }

bool Store::has_other_version(const BlockId& id, Bytes size) const {
  std::optional key = LocalStore::Key{id.index};
  while ((key = parts_->local_store.key_after(id.bucket, key)) && key->index == id.index) {
    if (key->digest.size() != id.digest.size() || content_of(key->digest) == content_of(id.digest)) continue;
    if (id.digest.size() != kDigestSize) return true;
    for (const Piece& piece : parts_->local_store.pieces_of({id.bucket, id.index, key->digest})) {
      if (piece.label.block_size == size) return true;
    }
  }
  return false;
}

bool Store::owes_copies() const { return parts_->copy_sender->owes_any(); }

Status Store::send_parity(const std::vector<BlockId>& blocks) {
  return capture([&] { parts_->parity_sender->send_own(blocks); });
}

void Store::erase(const BlockId& id) { parts_->eraser.erase(id); }

bool Store::has_jobs() const { return parts_->pace.has_jobs(); }

Bytes Store::bytes_per_worker(Bytes size, Redundancy redundancy) const {
  return planned_bytes_per_worker(size, *parts_->peers.cluster_map(), redundancy == Redundancy::full);
}

Bytes Store::bytes_per_worker_with_all_live(Bytes size) const {
  std::vector<Member> workers = parts_->peers.cluster_map()->workers();
  for (Member& worker : workers) worker.live = true;
  return planned_bytes_per_worker(size, ClusterMap(std::move(workers)));
}

Usage Store::usage() const {
  Usage usage{.evictable = parts_->collector ? parts_->collector->evictable() : 0};
  parts_->local_store.for_each_state([&](const std::string&, const LocalStore::BucketState& state) {
    usage.stored += state.bytes;
    usage.pieces += state.pieces;
    usage.buckets += state.pieces > 0;
  });
  return usage;
}

Index Store::wanted_tolerance() const { return parts_->peers.cluster_map()->wanted_tolerance(); }

}  // namespace farsolve::store
