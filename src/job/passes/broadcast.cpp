#include "job/passes/broadcast.hpp"

#include <cstring>

#include "core/api/compact.hpp"
#include "core/probe.hpp"
#include "core/validation.hpp"
#include "job/passes/hedged_request.hpp"

namespace farsolve::job {
namespace {

constexpr Bytes kLargestSize = 4 * kGiB, kSmallestChunk = 64;
// The root sends the bytes to all workers itself, unless that takes more than this.
constexpr Index kMostDirectChunks = 4;
// Enough to fill a link between sites.
constexpr Index kChunksInFlight = 8;
// With a parent, once another source has the chunk. That is well above the time that a chunk takes from one
// level to the next, and below a pause. Helpers' streams queue behind each other, and fill the relays' cores.
constexpr Patience kPatience{Seconds(0.04), Seconds(0.25)}, kPatienceOfHelper{Seconds(0.2), Seconds(1.2)};
// For so many times its quiet, nobody else is even asked, and nobody is pinged twice.
constexpr double kQuietsPerQuestion = 2.5;
// A relay that has not heard of a pass by then has lost its request, which is not sent again.
constexpr Seconds kLostRequest{10};

constexpr std::uint32_t kGoldenRatio = 0x9e3779b9;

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

// The root sends to one worker only.
Tree tree_of(WorkerId root, std::span<const WorkerId> workers) {
  Tree tree{{workers[0], {root}}};
  add_subtrees(workers, {root}, tree);
  return tree;
}

// Within each site, those with the fewest children take the places of those with the most.
std::vector<WorkerId> with_roles_exchanged(const Peers& peers, std::span<const WorkerId> workers,
                                           const Tree& tree) {
  std::map<WorkerId, Index> children;
  for (const auto& [worker, sources] : tree) ++children[sources[0]];
  std::map<Index, std::vector<Index>> places;  // by site
  for (Index place = 0; place < std::ssize(workers); ++place)
    places[peers[workers[place]].site()].push_back(place);
  std::vector<WorkerId> exchanged(workers.size());
  for (auto& [site, own] : places) {
    std::ranges::stable_sort(own, {}, [&](Index place) { return children[workers[place]]; });
    for (std::size_t k = 0; k < own.size(); ++k) exchanged[own[k]] = workers[own[own.size() - 1 - k]];
  }
  return exchanged;
}

Failure superseded(Index pass) { return Failure(error(Code::unavailable, "pass {} is over", pass)); }

}  // namespace

BroadcastTree::BroadcastTree(const Peers& peers, Stream stream, Index pass, Buffer bytes,
                             std::vector<WorkerId> workers, Bytes expanded_size)
    : bytes_(std::move(bytes)) {
  common_.set_epoch(stream.epoch);
  common_.set_stream(stream.number);
  common_.set_pass(pass);
  common_.set_size(bytes_.size());
  common_.set_chunk_size(stream.chunk_size);
  common_.set_expanded_size(expanded_size);
  if (bytes_.size() * std::ssize(workers) <= kMostDirectChunks * stream.chunk_size) return;
  // Sorted by site, most subtrees lie within one. Each stream has other relays.
  const WorkerId root = peers.self();
  std::erase(workers, root);
  if (workers.empty()) return;
  std::ranges::stable_sort(workers, {}, [&](WorkerId worker) {
    return std::tuple(peers[worker].site() != peers[root].site(), peers[worker].site(),
                      std::uint32_t(worker * stream.number) * kGoldenRatio);
  });
  sources_[0] = tree_of(root, workers);
  sources_[1] = tree_of(root, with_roles_exchanged(peers, workers, sources_[0]));
  // The others are leaves, which fetch the bytes if they are given work.
  for (WorkerId other = 0; other < peers.size(); ++other) {
    for (Tree& tree : sources_) {
      if (other != root) tree.try_emplace(other, std::vector{workers[other % workers.size()], root});
    }
  }
}

Buffer BroadcastTree::address(WorkerId worker, wire::Shared& shared) const {
  shared = common_;
  if (!sources_[0].contains(worker)) return bytes_;
  assign(shared.mutable_sources(), sources_[0].at(worker));
  assign(shared.mutable_odd_sources(), sources_[1].at(worker));
  return {};
}

std::shared_ptr<Broadcast::Vector>& Broadcast::latest_of(Index stream) {
  validate(is_stream(peers_, stream), "a stream is a peer's");
  return latest_.try_emplace(stream, std::make_shared<Vector>()).first->second;
}

Buffer Broadcast::receive(const wire::Shared& request, const Buffer& payload) {
  std::shared_ptr<Vector>& latest = latest_of(request.stream());
  if (request.pass() < latest->pass) throw superseded(request.pass());
  validate(request.pass() > 0 && request.chunk_size() >= kSmallestChunk &&
               request.chunk_size() < kLargestSize && is_below(request.size(), kLargestSize) &&
               is_below(request.expanded_size(), kLargestSize) &&
               (payload.empty() || payload.size() == request.size()),
           "shared bytes come whole or not at all");
  if (request.pass() > latest->pass) {
    *(latest = std::make_shared<Vector>()) = {
        request.pass(), payload.empty() ? Buffer::allocate(request.size()) : payload,
        std::vector<bool>(ceil_div(request.size(), request.chunk_size()), !payload.empty()),
        request.chunk_size()};
    changed_.notify();
  }
  const std::shared_ptr<Vector> x = latest;
  validate(x->bytes.size() == request.size(), "a pass shares one thing");
  fetch(request, *x);
  Buffer bytes = x->bytes;
  if (request.expanded_size() > 0)
    offload(Lane::io, [&] { bytes = expand(x->bytes.view(), request.expanded_size()).value(); });
  return bytes;
}

void Broadcast::fetch(const wire::Shared& request, Vector& x) {
  validate(all_below(request.sources(), peers_.size()) && all_below(request.odd_sources(), peers_.size()),
           "chunks come from peers");
  std::vector<WorkerId> sources[] = {{request.sources().begin(), request.sources().end()},
                                     {request.odd_sources().begin(), request.odd_sources().end()}};
  ++x.fetches;
  const std::shared_ptr<void> ended(nullptr, [&](void*) { --x.fetches, changed_.notify(); });
  for_each_index(std::ssize(x.has_chunk), kChunksInFlight, [&](Index number) {
    if (x.has_chunk[number]) return;
    wire::GetChunk wanted;
    wanted.set_epoch(request.epoch());
    wanted.set_stream(request.stream());
    wanted.set_pass(request.pass());
    wanted.set_number(number);
    const Buffer bytes = fetch_chunk(wanted, sources[number % 2]);
    const Buffer place = x.chunk(number);
    validate(bytes.size() == place.size(), "a chunk comes whole");
    if (!x.has_chunk[number]) std::memcpy(place.data(), bytes.data(), bytes.size());
    x.has_chunk[number] = true;
    changed_.notify();
  }).value();
}

// Deep in the tree every source is late at first. To ask them all for the bytes would triple the traffic.
Buffer Broadcast::fetch_chunk(wire::GetChunk wanted, std::vector<WorkerId>& sources) {
  wire::GetChunk question = wanted;
  question.set_only_wait(true);
  const Patience patience = wanted.stream() == kCoordinatorsStream ? kPatience : kPatienceOfHelper;
  Index failures = 0;
  return hedged_request(std::ssize(sources), kQuietsPerQuestion * patience.quiet,
                        [&, order = sources](Index i) {
                          if (const Index ahead = i - failures; ahead > 0) {
                            const auto has_it = peers_.call<wire::Done>(order[i], question);
                            failures += !has_it;
                            has_it.value();
                            await_turn(std::span(order).first(i), {patience.quiet, patience.longest * ahead});
                          }
                          const auto reply = peers_.call<wire::Done>(order[i], wanted);
                          failures += !reply;
                          if (reply && i > 0) {
                            probe("solve.passed_by_a_late_parent");
                            std::iter_swap(sources.begin(), std::ranges::find(sources, order[i]));
                          }
                          return reply->payload;
                        })
      .value();
}

void Broadcast::await_turn(std::span<const WorkerId> ahead, Patience patience) {
  for (const Instant end = now() + patience.longest; now() < end; sleep_for(patience.quiet / 2)) {
    for (const WorkerId worker : ahead) peers_.probe(worker, kQuietsPerQuestion * patience.quiet);
    if (std::ranges::all_of(ahead, [&](WorkerId one) { return peers_.silence(one) >= patience.quiet; }))
      return;
  }
}

Buffer Broadcast::chunk(const wire::GetChunk& request) {
  const std::shared_ptr<Vector>& latest = latest_of(request.stream());
  if (!changed_.wait_for(kLostRequest, [&] { return latest->pass >= request.pass(); }))
    throw Failure(error(Code::unavailable, "a relay has not heard of pass {}", request.pass()));
  const std::shared_ptr<Vector> x = latest;
  if (x->pass > request.pass()) throw superseded(request.pass());
  validate(is_below(request.number(), std::ssize(x->has_chunk)), "a chunk is in what is shared");
  changed_.wait([&] { return x->has_chunk[request.number()] || latest != x || x->fetches == 0; });
  if (latest != x) throw superseded(request.pass());
  if (!x->has_chunk[request.number()])
    throw Failure(error(Code::unavailable, "a relay could not get what pass {} shares", request.pass()));
  return request.only_wait() ? Buffer() : x->chunk(request.number());
}

void Broadcast::await_end_of(const wire::Shared& request) {
  const std::shared_ptr<Vector>& latest = latest_of(request.stream());
  changed_.wait([&] { return latest->pass > request.pass(); });
  throw superseded(request.pass());
}

}  // namespace farsolve::job
