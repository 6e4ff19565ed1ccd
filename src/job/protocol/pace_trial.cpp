#include "job/protocol/pace_trial.hpp"

#include "core/probe.hpp"
#include "matrix/sources/part_blocks.hpp"

namespace farsolve::job {
namespace {

constexpr int kRounds = 3;
// Once most have answered, the others get as long again, and a little more.
constexpr double kMost = 0.75;
constexpr Seconds kMargin{0.02};
constexpr double kSlowFactor = 1.6;
// The other copies of their parts are not in the page cache.
constexpr Index kWorkersPerSlowOne = 12;

}  // namespace

wire::TriedPace try_pace(Bytes size) {
  const Instant began = now();
  const Buffer bytes = Buffer::allocate(size);
  for (int round = 0; round < kRounds; ++round)
    offload(Lane::compute, [&] { std::ranges::fill(bytes.as<char>(), char(round)), sha256(bytes.view()); });
  wire::TriedPace tried;
  tried.set_took_s(Seconds(now() - began).count());
  return tried;
}

Ranking rank_by_pace(Peers& peers, Epoch epoch, std::vector<WorkerId> workers) {
  const Index count = std::ssize(workers);
  if (count < 2) return {};
  wire::TryPace request;
  request.set_epoch(epoch);
  std::vector<double> took_s(peers.size(), numeric::kInfinity);
  Index ended = 0;
  Signal changed;
  const auto ask = [&](Index i) {
    const auto reply = peers.call_unless_lost<wire::TriedPace>(workers[i], request);
    if (reply && reply->message.took_s() >= 0) took_s[workers[i]] = reply->message.took_s();
    ++ended, changed.notify();
  };
  // One that is silent is probably paused, and will be as quick as any by the first pass.
  std::set<WorkerId> silent;
  const auto await_most = [&, began = now()] {
    changed.wait([&] { return double(ended) >= kMost * double(count); });
    Scope pings;
    for (const WorkerId worker : workers) {
      if (took_s[worker] < numeric::kInfinity) continue;
      silent.insert(worker);
      pings.spawn([&, worker] {
        if (peers.call<wire::Done>(worker, wire::Ping())) silent.erase(worker);
      });
    }
    sleep_for(now() - began + kMargin);
  };
  race({[&] { for_each_index(count, count, ask).value(); }, await_most}).value();

  std::erase_if(workers,
                [&](WorkerId one) { return silent.contains(one) && took_s[one] == numeric::kInfinity; });
  if (workers.empty()) return {};
  std::ranges::stable_sort(workers, {}, [&](WorkerId worker) { return took_s[worker]; });
  const double usual_s = took_s[workers[workers.size() / 2]];
  Ranking ranking;
  for (Index place = 0; place < std::ssize(workers); ++place) {
    const double own_s = took_s[workers[place]];
    if (own_s <= usual_s) ranking.quick.insert(workers[place]);
    if (own_s > kSlowFactor * usual_s && (std::ssize(workers) - place) * kWorkersPerSlowOne <= count)
      probe("solve.left_out_slow_worker"), ranking.slow.insert(workers[place]);
  }
  return ranking;
}

void relieve_slow_readers(const Ranking& ranking, std::span<const wire::GroupMember> workers,
                          wire::PlacedParts& parts) {
  const std::vector<WorkerId> quick(ranking.quick.begin(), ranking.quick.end());
  std::size_t fetched = 0;
  for (wire::PlacedParts::Part& part : *parts.mutable_parts()) {
    if (matrix::is_strip(part.block().digest())) continue;
    auto& readers = *part.mutable_readers();
    const auto is_fit = [&](WorkerId reader) { return !ranking.slow.contains(reader); };
    if (readers.size() > 1 && std::ranges::none_of(readers, is_fit)) {
      readers.Add(quick[fetched++ % quick.size()]);
      part.mutable_block()->add_holders(workers[*readers.rbegin()].name());
    }
    std::stable_partition(readers.begin(), readers.end(), is_fit);
  }
}

}  // namespace farsolve::job
