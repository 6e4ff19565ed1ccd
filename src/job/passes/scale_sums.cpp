#include "job/passes/scale_sums.hpp"

#include <cmath>

#include "core/validation.hpp"

namespace farsolve::job {
namespace {

using numeric::Equilibrations;

constexpr Index kColumnsPerSum = 1'000'000;  // over all workers
constexpr Index kStandIns = 2;
constexpr Patience kPatience{Seconds(0.2)};

// A worker sends a message for each, so there are few even among a thousand.
Index slices_for(Index n, Index workers) {
  return std::min({ceil_div(n * workers, kColumnsPerSum), Index(2 * std::sqrt(workers)), workers});
}

Index start_of(Index slice, Index slices, Index n) { return n * slice / slices; }

}  // namespace

Equilibrations sum_scales(Peers& peers, Epoch epoch, Index pass, Index n,
                          const std::map<WorkerId, std::vector<const PlacedPart*>>& deal) {
  const Index count = std::ssize(deal), slices = slices_for(n, count);
  std::vector<WorkerId> workers;
  std::vector<wire::FindScales> requests(peers.size());
  for (const auto& [worker, parts] : deal) {
    workers.push_back(worker);
    for (const PlacedPart* part : parts) {
      // Whoever reads a strip in other passes, only its home has surveyed it. Any other decodes it twice.
      const auto home = std::ranges::find_if(part->readers, [&](WorkerId reader) {
        return matrix::is_strip(part->block.digest()) && deal.contains(reader) &&
               !part->block.holders().empty() && peers[reader].name() == part->block.holders(0);
      });
      *requests[home == part->readers.end() ? worker : *home].add_parts() = part->block;
      for (const WorkerId holder : part->readers) {
        requests[holder].add_held(part->block.index());
        requests[holder].add_marks(matrix::mark_of(part->block.digest()));
      }
    }
  }
  std::ranges::rotate(workers, std::ranges::find(workers, peers.self()));
  const auto find = [&](Index i) {
    wire::FindScales& request = requests[workers[i]];
    request.set_epoch(epoch), request.set_pass(pass), request.set_slices(slices);
    peers.call<wire::Done>(workers[i], request).value();
  };
  Equilibrations all(n);
  Semaphore adding(1);
  const auto add_up = [&](Index slice) {
    wire::GetScales request;
    request.set_epoch(epoch), request.set_pass(pass), request.set_slices(slices), request.set_slice(slice);
    assign(request.mutable_workers(), workers);
    // An adder that began only once another had paused would wait for workers that have paused since.
    std::vector<Candidate> adders;
    for (Index i = 0; i <= kStandIns; ++i)
      adders.push_back({workers[(start_of(slice, slices, count) + i) % count],
                        slices > 1 && i == 1 ? kAtOnce : kPatience});
    const auto ask = [&](WorkerId adder) { return peers.call<wire::Done>(adder, request)->payload; };
    const Buffer sum = peers.ask_any(adders, ask).value();
    const Index first = start_of(slice, slices, n), end = start_of(slice + 1, slices, n);
    const auto turn = adding.acquire();
    offload(Lane::io, [&] { all.add(Equilibrations::decode(end - first, sum), first); });
  };
  side_by_side([&] { for_each_index(count, count, find).value(); },
               [&] { for_each_index(slices, slices, add_up).value(); });
  return all;
}

void ScaleSums::find(const wire::FindScales& request) {
  const Index n = rows_.shape().n, count = request.slices();
  validate(is_below(count - 1, peers_.size()) && request.held_size() == request.marks_size(),
           "scales come in a few slices, and each part has a mark");
  std::map<Index, matrix::PartMark> marks;
  for (int i = 0; i < request.held_size(); ++i) marks[request.held(i)] = request.marks(i);
  const Equilibrations found = surveys_.equilibrate(rows_.others(decode(request.parts())), marks);
  rows_.source().vouch();
  std::vector<Buffer> slices;
  offload(Lane::compute, [&] {
    for (Index i = 0; i < count; ++i)
      slices.push_back(found.encode(start_of(i, count, n), start_of(i + 1, count, n)));
  });
  if (request.pass() < pass_) return;
  pass_ = request.pass(), slices_ = std::move(slices);
  found_.notify();
}

Buffer ScaleSums::serve(const wire::GetScales& request) {
  validate(is_below(request.slices() - 1, peers_.size()) && is_below(request.slice(), request.slices()) &&
               request.workers_size() <= peers_.size() && all_below(request.workers(), peers_.size()),
           "a slice of the scales is with peers");
  if (!request.workers().empty()) return add_up(request);
  found_.wait([&] { return pass_ >= request.pass(); });
  if (pass_ > request.pass()) throw Failure(error(Code::unavailable, "pass {} is over", request.pass()));
  validate(request.slices() == std::ssize(slices_), "a pass has one number of slices");
  return slices_[request.slice()];
}

Buffer ScaleSums::add_up(const wire::GetScales& request) {
  const Index n = rows_.shape().n, count = request.workers_size();
  const Index width =
      start_of(request.slice() + 1, request.slices(), n) - start_of(request.slice(), request.slices(), n);
  wire::GetScales of_one = request;
  of_one.clear_workers();
  Equilibrations sum(width);
  std::vector<Buffer> arrived;
  Semaphore adding(1);
  for_each_index(count, count, [&](Index i) {
    const Buffer slice = peers_.call<wire::Done>(request.workers(int(i)), of_one)->payload;
    arrived.push_back(slice);
    const auto turn = adding.acquire();
    if (const std::vector<Buffer> some = std::exchange(arrived, {}); !some.empty()) {
      offload(Lane::io, [&] {
        for (const Buffer& one : some) sum.add(Equilibrations::decode(width, one));
      });
    }
  }).value();
  Buffer encoded;
  offload(Lane::io, [&] { encoded = sum.encode(0, width); });
  return encoded;
}

}  // namespace farsolve::job
