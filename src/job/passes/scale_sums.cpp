#include "job/passes/scale_sums.hpp"

#include <cmath>

#include "core/validation.hpp"

namespace farsolve::job {
namespace {

using numeric::Equilibrations;

constexpr Index kColumnsPerSum = 1'000'000;  // over all workers
constexpr Index kStandIns = 2;
constexpr Seconds kQuiet{0.2};
// With a holder, if most others are as slow. A twin only makes a survey that it had begun anyway.
constexpr Seconds kLongestWithHolder{10};
// A worker that has not heard of its share by then has lost that request.
constexpr Seconds kLostRequest{10};

// A worker sends a message for each, so there are few even among a thousand.
Index slices_for(Index n, Index workers) {
  return std::min({ceil_div(n * workers, kColumnsPerSum), Index(2 * std::sqrt(workers)), workers});
}

Index start_of(Index slice, Index slices, Index n) { return n * slice / slices; }

using Deal = std::map<WorkerId, std::vector<const PlacedPart*>>;

struct Share {
  std::vector<WorkerId> workers;
  wire::FindScales request = {};
};

// Only its home has surveyed a raw part, and a worker cannot leave one out without reading it.
std::vector<Share> shares_of_raw_parts(const Deal& deal, Index peers) {
  std::vector<wire::FindScales> requests(peers);
  for (const auto& [worker, parts] : deal) {
    for (const PlacedPart* part : parts) {
      *requests[worker].add_parts() = part->block;
      for (const WorkerId holder : part->readers) {
        requests[holder].add_held(part->block.index());
        requests[holder].add_marks(matrix::mark_of(part->block.digest()));
      }
    }
  }
  std::vector<Share> shares;
  for (const auto& [worker, parts] : deal) shares.push_back({{worker}, std::move(requests[worker])});
  return shares;
}

// Every holder of a strip has surveyed it, but its home has done so sooner.
std::vector<Share> shares_of_strips(const Deal& deal, const Peers& peers) {
  std::map<std::vector<WorkerId>, wire::FindScales> requests;
  for (const auto& [worker, parts] : deal) {
    for (const PlacedPart* part : parts) {
      std::vector<WorkerId> holders = part->readers;
      std::erase_if(holders, [&](WorkerId holder) { return !deal.contains(holder); });
      std::ranges::stable_partition(holders, [&](WorkerId holder) {
        return !part->block.holders().empty() && peers[holder].name() == part->block.holders(0);
      });
      *requests[holders.empty() ? std::vector{worker} : holders].add_parts() = part->block;
    }
  }
  std::vector<Share> shares;
  for (auto& [holders, request] : requests) shares.push_back({holders, std::move(request)});
  return shares;
}

}  // namespace

Equilibrations sum_scales(Peers& peers, Epoch epoch, Index pass, Index n, const Deal& deal) {
  const Index count = std::ssize(deal), slices = slices_for(n, count);
  std::vector<WorkerId> workers;
  bool is_coded = false;
  for (const auto& [worker, parts] : deal) {
    workers.push_back(worker);
    is_coded |= !parts.empty() && matrix::is_strip(parts[0]->block.digest());
  }
  std::ranges::rotate(workers, std::ranges::find(workers, peers.self()));
  const std::vector<Share> shares =
      is_coded ? shares_of_strips(deal, peers) : shares_of_raw_parts(deal, peers.size());
  // A holder that fails is passed by, as one that is late is.
  const auto find = [&](Index i) {
    Index left = std::ssize(shares[i].workers);
    for_each_index(left, left, [&](Index k) {
      wire::FindScales request = shares[i].request;
      request.set_epoch(epoch), request.set_pass(pass), request.set_slices(slices);
      request.set_share(i), request.set_stands_in(k > 0);
      const auto found = peers.ask<wire::Done>(shares[i].workers[k], request);
      if (!found && (found.error().code != Code::unavailable || --left == 0)) found.value();
    }).value();
  };
  Equilibrations all(n);
  Semaphore adding(1);
  Lateness lateness(slices, Lateness::kInCompany);
  const auto add_up = [&](Index slice) {
    wire::GetScales request;
    request.set_epoch(epoch), request.set_pass(pass), request.set_slices(slices), request.set_slice(slice);
    for (const Share& share : shares) assign(request.add_shares()->mutable_workers(), share.workers);
    // An adder that began only once another had paused would wait for workers that have paused since.
    std::vector<Candidate> adders;
    for (Index i = 0; i <= kStandIns; ++i)
      adders.push_back({workers[(start_of(slice, slices, count) + i) % count],
                        slices > 1 && i == 1 ? kAtOnce : Patience{kQuiet, kUntilDone, &lateness}});
    const auto ask = [&](WorkerId adder) { return peers.call<wire::Done>(adder, request)->payload; };
    const Buffer sum = peers.ask_any(adders, ask).value();
    lateness.note_answer();
    const Index first = start_of(slice, slices, n), end = start_of(slice + 1, slices, n);
    const auto turn = adding.acquire();
    offload(Lane::io, [&] { all.add(Equilibrations::decode(end - first, sum), first); });
  };
  const auto find_all = [&] {
    for_each_index(std::ssize(shares), std::ssize(shares), find).value();
    Signal().wait([] { return false; });
  };
  race({find_all, [&] { for_each_index(slices, slices, add_up).value(); }}).value();
  return all;
}

void ScaleSums::find(const wire::FindScales& request) {
  validate(is_below(request.slices() - 1, peers_.size()) && request.held_size() == request.marks_size(),
           "scales come in a few slices, and each part has a mark");
  if (request.pass() < pass_) return;
  if (request.pass() > std::exchange(pass_, request.pass())) shares_.clear();
  const std::shared_ptr<Share> share = shares_[request.share()] = std::shared_ptr<Share>(new Share{request});
  found_.notify();
  if (!request.stands_in()) make_slices(*share);
}

void ScaleSums::make_slices(Share& share) {
  const auto turn = share.turn.acquire();
  if (!share.slices.empty()) return;
  const wire::FindScales& request = share.request;
  const Index n = rows_.shape().n, count = request.slices();
  std::map<Index, matrix::PartMark> marks;
  for (int i = 0; i < request.held_size(); ++i) marks[request.held(i)] = request.marks(i);
  const Equilibrations found = surveys_.equilibrate(rows_.others(decode(request.parts())), marks);
  rows_.source().vouch();
  std::vector<Buffer> slices;
  offload(Lane::step, [&] {
    for (Index i = 0; i < count; ++i)
      slices.push_back(found.encode(start_of(i, count, n), start_of(i + 1, count, n)));
  });
  share.slices = std::move(slices);
}

Buffer ScaleSums::serve(const wire::GetScales& request) {
  validate(is_below(request.slices() - 1, peers_.size()) && is_below(request.slice(), request.slices()) &&
               request.shares_size() <= peers_.size() + rows_.shape().parts(),
           "the scales have slices and shares");
  if (!request.shares().empty()) return add_up(request);
  const auto knows_share = [&] { return pass_ == request.pass() && shares_.contains(request.share()); };
  found_.wait_for(kLostRequest, [&] { return pass_ > request.pass() || knows_share(); });
  if (!knows_share())
    throw Failure(error(Code::unavailable, "pass {} is over, or its request was lost", request.pass()));
  const std::shared_ptr<Share> share = shares_.at(request.share());
  validate(request.slices() == share->request.slices(), "a pass has one number of slices");
  make_slices(*share);
  return share->slices[request.slice()];
}

Buffer ScaleSums::add_up(const wire::GetScales& request) {
  const Index n = rows_.shape().n, count = request.shares_size();
  const Index width =
      start_of(request.slice() + 1, request.slices(), n) - start_of(request.slice(), request.slices(), n);
  wire::GetScales plain = request;
  plain.clear_shares();
  Equilibrations sum(width);
  std::vector<Buffer> arrived;
  Semaphore adding(1);
  Lateness lateness(count, Lateness::kInCompany);
  for_each_index(count, count, [&](Index i) {
    const auto& workers = request.shares(int(i)).workers();
    validate(!workers.empty() && all_below(workers, peers_.size()), "a share is with peers");
    wire::GetScales of_one = plain;
    of_one.set_share(i);
    std::vector<Candidate> holders;
    for (const WorkerId worker : workers)
      holders.push_back({worker, {kQuiet, kLongestWithHolder, &lateness}});
    const auto ask = [&](WorkerId worker) { return peers_.call<wire::Done>(worker, of_one)->payload; };
    const Buffer slice = peers_.ask_any(holders, ask).value();
    arrived.push_back(slice), lateness.note_answer();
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
