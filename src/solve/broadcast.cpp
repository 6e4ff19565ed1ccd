#include "solve/broadcast.hpp"

#include <cstring>

#include "core/outside.hpp"
#include "core/probe.hpp"
#include "solve/first_to_succeed.hpp"

namespace farsolve::solve {
namespace {

constexpr Bytes kLargestSize = 4 * kGiB, kSmallestChunk = 64;
// The coordinator sends the bytes to all workers itself, unless that takes more than this.
constexpr Index kMostDirectChunks = 4;
// Enough to fill a link between sites.
constexpr Index kChunksInFlight = 8;
// Well above the time that a chunk takes through a healthy tree, and well below a pause.
constexpr Seconds kLateSource{0.35};

using Tree = std::map<WorkerId, std::vector<WorkerId>>;

// The first of `workers` is their head. Its children ask it, then its sibling, and then its parent.
void add_subtrees(std::span<const WorkerId> workers, const std::vector<WorkerId>& substitutes, Tree& tree) {
  const auto left = workers.subspan(1, workers.size() / 2), right = workers.subspan(1 + workers.size() / 2);
  for (const auto& [own, other] : {std::pair(left, right), std::pair(right, left)}) {
    if (own.empty()) continue;
    tree[own[0]] = {workers[0]};
    tree[own[0]].insert(tree[own[0]].end(), substitutes.begin(), substitutes.end());
    add_subtrees(own, other.empty() ? std::vector{workers[0]} : std::vector{other[0], workers[0]}, tree);
  }
}

Failure superseded(Index pass) { return Failure(error(Code::unavailable, "pass {} is over", pass)); }

}  // namespace

BroadcastTree::BroadcastTree(const Peers& peers, Epoch epoch, Index pass, Buffer bytes, Bytes chunk_size,
                             std::vector<WorkerId> workers)
    : bytes_(std::move(bytes)) {
  common_.set_epoch(epoch);
  common_.set_pass(pass);
  common_.set_size(bytes_.size());
  common_.set_chunk_size(chunk_size);
  if (bytes_.size() * std::ssize(workers) <= kMostDirectChunks * chunk_size) return;
  // Sorted by site, most subtrees lie within one.
  const WorkerId root = peers.self();
  std::erase(workers, root);
  std::ranges::stable_sort(workers, {}, [&](WorkerId worker) {
    return std::pair(peers[worker].site() != peers[root].site(), peers[worker].site());
  });
  workers.insert(workers.begin(), root);
  add_subtrees(workers, {}, sources_);
}

Buffer BroadcastTree::address(WorkerId worker, wire::Shared& shared) const {
  shared = common_;
  if (!sources_.contains(worker)) return bytes_;
  assign(shared.mutable_sources(), sources_.at(worker));
  return {};
}

Buffer Broadcast::receive(const wire::Shared& request, const Buffer& payload) {
  if (request.pass() < latest_->pass) throw superseded(request.pass());
  demand(request.pass() > 0 && request.chunk_size() >= kSmallestChunk &&
             request.chunk_size() < kLargestSize && is_below(request.size(), kLargestSize) &&
             (payload.empty() || payload.size() == request.size()),
         "shared bytes come whole or not at all");
  if (request.pass() > latest_->pass) {
    *(latest_ = std::make_shared<Vector>()) = {
        request.pass(), payload.empty() ? Buffer::allocate(request.size()) : payload,
        std::vector<bool>(ceil_div(request.size(), request.chunk_size()), !payload.empty()),
        request.chunk_size()};
    changed_.notify();
  }
  const std::shared_ptr<Vector> x = latest_;
  demand(x->bytes.size() == request.size(), "a pass shares one thing");
  fetch(request, *x);
  return x->bytes;
}

void Broadcast::fetch(const wire::Shared& request, Vector& x) {
  demand(all_below(request.sources(), peers_.size()), "chunks come from crewmates");
  std::vector<WorkerId> sources(request.sources().begin(), request.sources().end());
  for_each_index(std::ssize(x.has_chunk), kChunksInFlight, [&](Index number) {
    if (x.has_chunk[number]) return;
    wire::GetChunk wanted;
    wanted.set_epoch(request.epoch());
    wanted.set_pass(request.pass());
    wanted.set_number(number);
    const Buffer bytes = first_to_succeed(std::ssize(sources), kLateSource, [&, order = sources](Index i) {
                           const Buffer reply = peers_.call<wire::Done>(order[i], wanted)->payload;
                           if (i > 0) probe("solve.passed_by_a_late_parent");
                           if (i > 0) std::iter_swap(sources.begin(), std::ranges::find(sources, order[i]));
                           return reply;
                         }).value();
    const Buffer place = x.chunk(number);
    demand(bytes.size() == place.size(), "a chunk comes whole");
    if (!x.has_chunk[number]) std::memcpy(place.data(), bytes.data(), bytes.size());
    x.has_chunk[number] = true;
    changed_.notify();
  }).value();
}

Buffer Broadcast::chunk(const wire::GetChunk& request) {
  changed_.wait([&] { return latest_->pass >= request.pass(); });
  const std::shared_ptr<Vector> x = latest_;
  if (x->pass > request.pass()) throw superseded(request.pass());
  demand(is_below(request.number(), std::ssize(x->has_chunk)), "a chunk is in what is shared");
  changed_.wait([&] { return x->has_chunk[request.number()] || latest_ != x; });
  if (latest_ != x) throw superseded(request.pass());
  return x->chunk(request.number());
}

void Broadcast::await_end_of(Index pass) {
  changed_.wait([&] { return latest_->pass > pass; });
  throw superseded(pass);
}

}  // namespace farsolve::solve
