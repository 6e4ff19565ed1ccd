#include "store/remote/fetch.hpp"

#include <algorithm>

#include "core/probe.hpp"
#include "store/coding/block_name.hpp"
#include "store/coding/plan.hpp"
#include "store/remote/inventory.hpp"

namespace farsolve::store {
namespace {

constexpr Seconds kReadTimeout{60};
// If each of more workers than that asks all the others, the handshakes cost more than a wrong guess.
constexpr Index kMostAskedAtOnce = 32;

bool has_copy(const pb::StorePieces& reply) {
  return !reply.pieces().empty() && reply.pieces(0).needed() == 0;
}

}  // namespace

Fetcher::Fetcher(Peers& peers, LocalStore& local_store) : peers_(peers), local_store_(local_store) {}

Result<LoadedPiece> Fetcher::fetch(const BlockId& id, const std::vector<std::string>& holders) {
  const bool has_better = !holders.empty() && peers_.has_slow_disk(peers_.self().name);
  if (auto copy = has_better ? std::nullopt : read_here(id)) return *copy;
  if (auto copy = read_copy(id, holders)) return *copy;
  if (auto copy = read_copy(id, guess_holders(id))) return *copy;
  if (auto copy = fetch(id, locate(id, Until::first_copy).placement)) return copy;

  // A pause is not a death, so those who did not answer get the failure timeout to come back.
  const Instant start = now();
  while (true) {
    const bool last_try = now() - start > peers_.failure_timeout();
    const Located located = locate(id, Until::all_answer);
    auto copy = fetch(id, located.placement);
    if (copy) return copy;
    if (located.conclusive && !BlockHealth(located.placement, *peers_.cluster_map()).is_readable())
      return error(Code::not_found, "{} is not in the store", describe(id));
    if (last_try) return copy;
    sleep_for(kGlance);
  }
}

Result<LoadedPiece> Fetcher::fetch(const BlockId& id, const Placement& placement) {
  std::vector<std::string> holders;
  for (const auto& [worker, copy] : placement.copies) holders.push_back(worker);
  if (auto copy = read_copy(id, holders)) return *copy;

  const auto cluster_map = peers_.cluster_map();
  std::map<int, std::vector<Source>> codes;
  for (const auto& [name, shapes] : placement.fragments) {
    const Member* worker = cluster_map->find(name);
    if (!worker) continue;
    for (const Shape shape : shapes) codes[shape.needed].push_back({*worker, shape});
  }
  for (const auto& [needed, sources] : codes) {
    if (std::ssize(sources) < needed) continue;
    const auto turn = rebuilds_.acquire();
    if (auto copy = rebuild(id, read_any(id, sources, needed))) {
      probe("store.rebuilt_from_parity");
      return *copy;
    }
  }
  return error(Code::unavailable, "too few of the workers that hold {} answer", describe(id));
}

Fetcher::Located Fetcher::locate(const BlockId& id, Until until) {
  pb::StoreLocate request;
  *request.mutable_block() = to_message(id);
  const auto cluster_map = peers_.confirmed_cluster_map();
  const auto replies = peers_.ask<pb::StorePieces>(
      cluster_map->live(), request, Peers::Wait::unless_silent,
      [&](const pb::StorePieces& reply) { return until == Until::first_copy && has_copy(reply); });
  // A worker that has just started with an empty disk knows only itself.
  const bool knows_cluster = cluster_map->workers().size() > 1 || peers_.is_only_worker();
  Located located{.conclusive = knows_cluster && is_conclusive(std::ssize(replies), *cluster_map)};
  for (const auto& [worker, reply] : replies) {
    for (const auto& message : reply.pieces()) {
      const Piece piece = from_message(message);
      located.placement.add(worker, piece.shape, piece.label);
    }
  }
  return located;
}

std::vector<std::string> Fetcher::guess_holders(const BlockId& id) {
  const auto cluster_map = peers_.cluster_map();
  if (cluster_map->width() <= kMostAskedAtOnce) return {};
  pb::StoreLocate request;
  *request.mutable_block() = to_message(id);
  for (const auto& [worker, reply] :
       peers_.ask<pb::StorePieces>(usual_homes(id, *cluster_map), request, Peers::Wait::briefly, has_copy)) {
    if (has_copy(reply)) return {worker};
  }
  return {};
}

// One fragment is all that a small block needs, so nearly every worker can read it alone.
std::optional<LoadedPiece> Fetcher::read_here(const BlockId& id) {
  for (const Piece& piece : local_store_.pieces_of(id)) {
    if (piece.shape.needed > 1) break;
    const auto loaded = local_store_.read(id, piece.shape);
    if (loaded) return piece.shape.whole() ? loaded.value() : rebuild(id, {loaded.value()});
  }
  return std::nullopt;
}

std::optional<LoadedPiece> Fetcher::read_copy(const BlockId& id, const std::vector<std::string>& holders) {
  const auto cluster_map = peers_.cluster_map();
  std::vector<Source> sources;
  for (const std::string& name : holders) {
    const Member* worker = cluster_map->find(name);
    if (worker && worker->live && !peers_.is_silent(*worker)) sources.push_back({*worker, Shape{}});
  }
  const std::vector<LoadedPiece> copies = read_any(id, std::move(sources), 1);
  return copies.empty() ? std::nullopt : std::optional(copies.front());
}

std::optional<LoadedPiece> Fetcher::rebuild(const BlockId& id, const std::vector<LoadedPiece>& fragments) {
  if (fragments.empty()) return std::nullopt;
  const Bytes size = fragments.front().piece.label.block_size;
  std::map<int, Buffer> by_number;
  for (const auto& [piece, bytes] : fragments) {
    if (bytes.size() != fragment_size(size, int(fragments.size()))) return std::nullopt;
    by_number[piece.shape.number] = bytes;
  }
  Buffer block;
  offload(Lane::io, [&] { block = decode(by_number, size); });
  if (digest_of(block) != own_digest_of(id.digest)) {
    probe("store.rebuilt_block_rejected");
    return std::nullopt;
  }
  return LoadedPiece{{id, Shape{}, {size, checksum_of(block), size}}, block};
}

void Fetcher::sort_nearest_first(std::vector<Source>& sources) {
  const Member& self = peers_.self();
  // Low numbers are stretches of the block itself, and need no decoding.
  std::ranges::stable_sort(sources, {}, [&](const Source& source) {
    const Member& worker = source.worker;
    return std::tuple(peers_.is_slow(worker), worker.site != self.site, worker.name != self.name,
                      source.shape);
  });
}

std::vector<LoadedPiece> Fetcher::read_any(const BlockId& id, std::vector<Source> sources, Index count) {
  sort_nearest_first(sources);
  std::map<Shape, LoadedPiece> found;
  std::map<std::size_t, Instant> underway;
  std::size_t next = 0;
  bool news = false;
  Signal changed;
  Scope reads;
  while (std::ssize(found) < count) {
    Index heard = 0, prompt = 0;
    for (const auto& [i, start] : underway) {
      if (now() - start >= kGlance && peers_.has_fallen_silent(sources[i].worker)) continue;
      ++heard;
      if (now() - start < peers_.slow_after()) ++prompt;
    }
    for (; std::ssize(found) + prompt < count && next < sources.size(); ++next, ++prompt, ++heard) {
      if (Index(next) >= count) probe("store.read_hedged");
      underway[next] = now();
      reads.spawn([&, i = next] {
        auto loaded = read_from(id, sources[i]);
        if (loaded && std::ssize(found) < count) found.emplace(sources[i].shape, std::move(loaded).value());
        underway.erase(i);
        news = true;
        changed.notify();
      });
    }
    if (std::ssize(found) + heard < count) return {};
    changed.wait_for(kGlance, [&] { return news; });
    news = false;
  }
  std::vector<LoadedPiece> pieces;
  for (auto& [shape, loaded] : found) pieces.push_back(std::move(loaded));
  return pieces;
}

Result<LoadedPiece> Fetcher::read_from(const BlockId& id, const Source& source) {
  if (source.worker.name == peers_.self().name) return local_store_.read(id, source.shape);
  pb::StoreRead request;
  *request.mutable_block() = to_message(id);
  request.set_needed(source.shape.needed);
  request.set_number(source.shape.number);
  const Instant start = now();
  const auto reply = peers_.call<pb::StorePiece>(source.worker, request, patience(kReadTimeout));
  if (!reply) return reply.error();
  peers_.note_transfer(now() - start);
  const LoadedPiece loaded{from_message(reply->message), reply->payload};
  if (loaded.piece.shape == source.shape && is_intact(loaded.piece.label, loaded.bytes)) return loaded;
  probe("store.damaged_in_transit");
  return error(Code::corrupt, "a piece of {} was damaged on its way", describe(id));
}

}  // namespace farsolve::store
