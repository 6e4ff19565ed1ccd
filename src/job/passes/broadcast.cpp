#include "job/passes/broadcast.hpp"

#include <cstring>

#include "core/api/compact.hpp"
#include "core/probe.hpp"
#include "core/validation.hpp"

namespace farsolve::job {
namespace {

constexpr Bytes kLargestSize = 4 * kGiB, kSmallestChunk = 64;
// The root sends the bytes to all workers itself, unless that takes more than this.
constexpr Index kMostDirectChunks = 4;
// Chunks are cut smaller, by this factor at most, so that each member of a cell has one.
constexpr Index kCellSize = 16, kMostCuts = 4;
// Of all streams together. They fill a link between sites, and yet a ping does not wait long behind them.
constexpr Index kChunksUnderWay = 32;
// With a relay, beyond what the chunks may take at these rates: while it is silent, and while it answers
// pings.
constexpr Patience kPatience{Seconds(0.04), Seconds(0.15)};
constexpr double kUsualBytesPerS = 100e6, kLeastBytesPerS = 20e6;
// Beyond its cell, a second relay costs another copy between sites, and it may be that link which is slow.
constexpr double kMorePatienceBeyondCell = 10;
// A relay that was passed by is asked second for so long, or its queue would only grow.
constexpr Seconds kTimeToCatchUp{2};
// A root that does not have the bytes by then has lost its own request, which is not sent again.
constexpr Seconds kLostRequest{10};

// Whom a worker asks for a chunk. One that is asked turns to the next level, so no two wait for each other.
enum Level : Index { kOfCell, kOfSite, kOfRootsSite, kRoot };

Failure superseded(Index pass) { return Failure(error(Code::unavailable, "pass {} is over", pass)); }

// The relays of one site, which are dealt round its cells.
class Cells {
 public:
  Cells(const Peers& peers, std::string_view relays, Index site) {
    for (WorkerId worker = 0; worker < std::min(peers.size(), 8 * std::ssize(relays)); ++worker) {
      if (peers[worker].site() == site && (relays[worker / 8] >> worker % 8 & 1)) all_.push_back(worker);
    }
    count_ = ceil_div(std::ssize(all_), kCellSize);
  }

  // Both give the relay whose turn it is, and its stand-in; or nobody.
  std::vector<WorkerId> for_cell_of(WorkerId worker, Index turn) const {
    if (all_.empty()) return {};
    const Index cell = (std::ranges::lower_bound(all_, worker) - all_.begin()) % count_;
    return {member(cell, turn), member(cell, turn + 1)};
  }
  std::vector<WorkerId> for_site(Index turn) const {
    if (all_.empty()) return {};
    return {member(turn % count_, turn), member((turn + 1) % count_, turn + (count_ == 1))};
  }

 private:
  WorkerId member(Index cell, Index turn) const {
    return all_[cell + turn % ceil_div(std::ssize(all_) - cell, count_) * count_];
  }

  std::vector<WorkerId> all_;
  Index count_;
};

}  // namespace

BroadcastTree::BroadcastTree(const Peers& peers, Stream stream, Index pass, Buffer bytes,
                             const std::vector<WorkerId>& workers, Bytes expanded_size, Index half)
    : bytes_(std::move(bytes)) {
  common_.set_epoch(stream.epoch);
  common_.set_stream(stream.number);
  common_.set_pass(pass);
  common_.set_root(peers.self());
  common_.set_size(bytes_.size());
  common_.set_chunk_size(std::max({kSmallestChunk, stream.chunk_size / kMostCuts,
                                   std::min(ceil_div(bytes_.size(), kCellSize), stream.chunk_size)}));
  common_.set_expanded_size(expanded_size);
  common_.set_half(half);
  if (bytes_.size() * std::ssize(workers) <= kMostDirectChunks * stream.chunk_size) return;
  std::string& relays = *common_.mutable_relays();
  relays.resize(ceil_div(peers.size(), 8));
  for (const WorkerId worker : workers) {
    if (worker != peers.self() && !peers.is_lost(worker) && !peers.is_slow(worker))
      relays[worker / 8] |= char(1 << worker % 8);
  }
}

Buffer BroadcastTree::address(WorkerId worker, wire::Shared& shared) const {
  shared = common_;
  return shared.relays().empty() || worker == shared.root() ? bytes_ : Buffer();
}

// What one pass shares, as far as this worker has it.
class Broadcast::Vector {
 public:
  Vector(Peers& peers, std::map<WorkerId, Instant>& passed_by, const wire::Shared& shared)
      : peers_(peers),
        passed_by_(passed_by),
        shared_(shared),
        here_(peers, shared.relays(), peers[peers.self()].site()),
        at_root_(peers, shared.relays(), peers[shared.root()].site()),
        has_chunk_(ceil_div(shared.size(), shared.chunk_size())) {}

  const wire::Shared& shared() const { return shared_; }
  const Buffer& bytes() const { return bytes_; }
  Index chunks() const { return std::ssize(has_chunk_); }
  bool has(Index number) const { return has_chunk_[number]; }

  void take_whole(Buffer bytes) {
    bytes_ = std::move(bytes);
    has_chunk_.assign(chunks(), true);
    changed_.notify();
  }

  Buffer obtain(Index number, Index level) {
    const auto is_settled = [&] { return has(number) || is_over_; };
    if (!is_settled()) race({[&] { changed_.wait(is_settled); }, [&] { fetch(number, level); }}).value();
    if (!has(number)) throw superseded(shared_.pass());
    return chunk(number);
  }

  void end() { is_over_ = true, changed_.notify(); }
  void await_end() {
    changed_.wait([this] { return is_over_; });
  }

 private:
  Buffer chunk(Index number) const {
    const Bytes first = number * shared_.chunk_size();
    return bytes_.slice(first, std::min(shared_.chunk_size(), shared_.size() - first));
  }

  // This worker itself stands for the next level.
  std::vector<WorkerId> sources(Index number, Index level) const {
    if (level == kRoot) return {shared_.root()};
    const Index turn = number + shared_.stream() * (chunks() | 1);
    std::vector<WorkerId> workers = level == kOfCell   ? here_.for_cell_of(peers_.self(), turn)
                                    : level == kOfSite ? here_.for_site(turn)
                                                       : at_root_.for_site(turn);
    if (!workers.empty() && passed_by_.contains(workers[0]) &&
        now() - passed_by_.at(workers[0]) < kTimeToCatchUp)
      std::ranges::reverse(workers);
    workers.erase(std::ranges::find(workers, peers_.self()), workers.end());
    workers.push_back(peers_.self());
    return workers;
  }

  // A level is left out only if its relays are silent. Helpers' streams queue behind each other.
  std::vector<Candidate> with_patience(const std::vector<WorkerId>& sources, Index level) const {
    const Index ahead =
        shared_.stream() == kCoordinatorsStream ? std::min(chunks(), kChunksUnderWay) : 2 * kChunksUnderWay;
    const auto size = double(ahead * shared_.chunk_size());
    const Seconds quiet = kPatience.quiet + Seconds(size / kUsualBytesPerS);
    const Seconds longest = (kPatience.longest + Seconds(size / kLeastBytesPerS)) *
                            (level == kOfCell ? 1 : kMorePatienceBeyondCell);
    std::vector<Candidate> candidates;
    for (const WorkerId source : sources)
      candidates.push_back({source, {quiet, source == peers_.self() ? kUntilDone : longest}});
    return candidates;
  }

  void fetch(Index number, Index level) {
    if (peers_.self() == shared_.root()) {
      if (changed_.wait_for(kLostRequest, [&] { return has(number); })) return;
      throw Failure(error(Code::unavailable, "the root has not heard of its pass {}", shared_.pass()));
    }
    const auto turn = fetching_.try_emplace({number, level}, 1).first->second.acquire();
    if (has(number)) return;
    wire::GetChunk wanted;
    wanted.set_epoch(shared_.epoch());
    *wanted.mutable_shared() = shared_;
    wanted.set_number(number);
    wanted.set_level(std::min<Index>(level + 1, kRoot));
    const std::vector<WorkerId> order = sources(number, level);
    const auto ask = [&](WorkerId source) {
      const Buffer bytes = source == peers_.self() ? obtain(number, level + 1)
                                                   : peers_.call<wire::Done>(source, wanted)->payload;
      if (source != order[0]) probe("solve.passed_by_a_late_parent"), passed_by_[order[0]] = now();
      return bytes;
    };
    const Buffer got =
        order[0] == peers_.self() ? ask(order[0]) : peers_.ask_any(with_patience(order, level), ask).value();
    if (has(number)) return;
    if (bytes_.empty()) bytes_ = Buffer::allocate(shared_.size());
    validate(got.size() == chunk(number).size(), "a chunk comes whole");
    std::memcpy(chunk(number).data(), got.data(), got.size());
    has_chunk_[number] = true;
    changed_.notify();
  }

  Peers& peers_;
  std::map<WorkerId, Instant>& passed_by_;
  const wire::Shared shared_;
  const Cells here_, at_root_;
  Buffer bytes_;
  std::vector<bool> has_chunk_;
  std::map<std::pair<Index, Index>, Semaphore> fetching_;  // by chunk and level
  bool is_over_ = false;
  Signal changed_;
};

Broadcast::Broadcast(Peers& peers) : peers_(peers), under_way_(kChunksUnderWay) {}

std::shared_ptr<Broadcast::Vector> Broadcast::vector_of(const wire::Shared& shared) {
  validate(is_stream(peers_, shared.stream()) && is_below(shared.root(), peers_.size()) &&
               shared.pass() > 0 && shared.chunk_size() >= kSmallestChunk &&
               shared.chunk_size() < kLargestSize && is_below(shared.size(), kLargestSize) &&
               is_below(shared.expanded_size(), kLargestSize) && is_below(shared.half(), 3),
           "a peer shares bytes in chunks");
  for (std::shared_ptr<Vector>& known : latest_[shared.stream()]) {
    if (known && shared.pass() < known->shared().pass()) throw superseded(shared.pass());
    if (known && shared.pass() > known->shared().pass()) std::exchange(known, nullptr)->end();
  }
  std::shared_ptr<Vector>& latest = latest_[shared.stream()][shared.half()];
  if (!latest) latest = std::make_shared<Vector>(peers_, passed_by_, shared);
  validate(latest->shared().size() == shared.size(), "a pass shares one thing");
  return latest;
}

void Broadcast::take_whole(const wire::Shared& request, const Buffer& payload) {
  validate(payload.size() == request.size(), "shared bytes come whole or not at all");
  vector_of(request)->take_whole(payload);
}

Buffer Broadcast::receive(const wire::Shared& request, const Buffer& payload) {
  const std::shared_ptr<Vector> x = vector_of(request);
  if (!payload.empty()) take_whole(request, payload);
  for_each_index(payload.empty() ? x->chunks() : 0, kCellSize, [&](Index i) {
    const Index number = (i + peers_.self()) % x->chunks();
    if (x->has(number)) return;
    const auto permit = under_way_.acquire();
    x->obtain(number, kOfCell);
  }).value();
  Buffer bytes = x->bytes();
  if (request.expanded_size() > 0)
    offload(Lane::io, [&] { bytes = expand(bytes.view(), request.expanded_size()).value(); });
  return bytes;
}

Buffer Broadcast::chunk(const wire::GetChunk& request) {
  const std::shared_ptr<Vector> x = vector_of(request.shared());
  validate(is_below(request.number(), x->chunks()) && is_below(request.level(), kRoot + 1),
           "a chunk is in what is shared");
  return x->obtain(request.number(), request.level());
}

void Broadcast::end(const wire::Shared& pass) { vector_of(pass)->end(); }

void Broadcast::await_end_of(const wire::Shared& request) {
  vector_of(request)->await_end();
  throw superseded(request.pass());
}

}  // namespace farsolve::job
