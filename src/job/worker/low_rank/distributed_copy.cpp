#include "job/worker/low_rank/distributed_copy.hpp"

#include "core/probe.hpp"
#include "core/runtime/log.hpp"
#include "numeric/low_rank/fine/strip.hpp"

namespace farsolve::job::low_rank {
namespace {

using numeric::Matrix;
using numeric::Op;
using numeric::View;

// A patch that is being filled, or whose only holder is paused, is worth waiting for, but not for ever.
constexpr Seconds kLongestWait{30};
// In a row. A patch may have been dropped for want of memory, and each failure wastes a step's solve.
constexpr Index kMostFailures = 4;
// A second answer with more takes longer to receive than it is likely to save.
constexpr Index kMostColumnsTwice = 2;
constexpr Seconds kBetweenPings{0.1}, kSilent{0.04};
// The next product usually follows within so many pings.
constexpr Index kPingsAfterProduct = 10;

}  // namespace

DistributedCopy::DistributedCopy(Peers& peers, Epoch epoch, const FineLayout& layout,
                                 const Analysis& analysis, Index lane, Index turn)
    : peers_(peers), epoch_(epoch), layout_(layout), analysis_(analysis), lane_(lane), turn_(turn) {
  validate(!layout_.holders.empty(), "patches have holders");
}

// Helpers begin with different holders, and so share them.
Holders DistributedCopy::holders_in_turn() const {
  Holders all = layout_.holders;
  for (std::vector<WorkerId>& holders : all) {
    if (!holders.empty()) std::ranges::rotate(holders, holders.begin() + turn_ % std::ssize(holders));
  }
  return all;
}

bool DistributedCopy::has_lost_patch() const {
  return std::ranges::any_of(layout_.holders, [this](const std::vector<WorkerId>& holders) {
    return !holders.empty() &&
           std::ranges::all_of(holders, [this](WorkerId holder) { return peers_.is_lost(holder); });
  });
}

template <numeric::Entry E>
numeric::FineCopy<E> DistributedCopy::as_remote() {
  return {std::bind_front(&DistributedCopy::multiply<E>, this), kErrorPerTolerance * layout_.tolerance};
}

template <numeric::Entry E>
std::optional<Matrix<E>> DistributedCopy::multiply(Op op, View<const E> y) {
  if (failures_ >= kMostFailures && !is_needed_) return std::nullopt;
  if (const auto turn = preparing_.acquire(); !product_)
    offload(Lane::step, [&] { product_.emplace(analysis_); });
  Matrix<E> x, z;
  offload(Lane::step, [&] { x = product_->before<E>(op, y), z = Matrix<E>::zeros(y.rows, y.cols); });
  const Status status = capture([&] {
    for (Index first = 0; first < y.cols; first += kMostFineColumns)
      add_tiled_product<E>(op, x.clipped(0, first, x.rows, kMostFineColumns),
                           z.clipped(0, first, z.rows, kMostFineColumns));
  });
  if (!status) {
    ++failures_;
    const bool is_first = !std::exchange(failed_, true), is_lost = can_be_remade_ && has_lost_patch();
    if (is_lost) probe("low_rank.lost_patch_ended_epoch");
    if (is_needed_ || is_lost)
      throw Failure(error(Code::unavailable, "the fine copy cannot be had: {}", status.error().message));
    probe("low_rank.went_on_without_fine_copy");
    if (is_first) spdlog::warn("Refining without the fine copy: {}", status.error().message);
    return std::nullopt;
  }
  failures_ = 0;
  offload(Lane::step, [&] { z = product_->after<E>(op, z); });
  return z;
}

bool DistributedCopy::is_fit_to_relay(WorkerId worker) const {
  return !peers_.is_lost(worker) && !peers_.is_slow(worker) && peers_.silence(worker) < kSilent;
}

// So that the next product passes by those that have been paused meanwhile.
void DistributedCopy::watch(std::set<WorkerId> workers) {
  watching_.cancel();
  watching_.spawn([this, workers = std::move(workers)] {
    for (Index ping = 0; ping < kPingsAfterProduct; ++ping, sleep_for(kBetweenPings)) {
      for (const WorkerId worker : workers) peers_.probe(worker, kBetweenPings / 2);
    }
  });
}

// The workers after this one in its site, but for those that did not answer last time.
std::vector<WorkerId> DistributedCopy::choose_relays(Index count) {
  std::vector<WorkerId> relays;
  for (Index i = 1; i < peers_.size() && std::ssize(relays) < count; ++i) {
    const WorkerId worker = (peers_.self() + i) % peers_.size();
    if (!peers_.is_near(worker) || peers_.is_lost(worker) || peers_.is_slow(worker)) continue;
    if (is_fit_to_relay(worker)) relays.push_back(worker);
    peers_.probe(worker, kBetweenPings);
  }
  relays.push_back(peers_.self());
  for (Index i = 0; std::ssize(relays) < count; ++i) relays.push_back(WorkerId(relays[i]));
  return relays;
}

template <numeric::Entry E>
void DistributedCopy::add_tiled_product(Op op, View<const E> x, View<E> z) {
  const bool plain = op == Op::plain;
  const Holders holders = holders_in_turn();
  const Index ins = plain ? layout_.column_groups : layout_.row_groups(), outs = layout_.patches() / ins;
  const auto patch_of = [&](Index in, Index out) {
    return plain ? layout_.patch_at(out, in) : layout_.patch_at(in, out);
  };
  const auto vectors_of = [&](Index patch, bool of_columns) {
    return BlockVectors{analysis_.tiling, of_columns ? layout_.columns_of(patch) : layout_.strips_of(patch),
                        true};
  };
  std::vector<Buffer> slices(ins);
  offload(Lane::step, [&] {
    for (Index in = 0; in < ins; ++in)
      slices[in] = vectors_of(patch_of(in, 0), plain).template pack<E>(x, layout_.tolerance);
  });
  const std::vector<WorkerId> relays = choose_relays(ins);
  wire::SumPatches common;
  common.set_epoch(epoch_);
  common.set_columns(x.cols);
  common.set_tolerance(layout_.tolerance);
  const std::uint64_t product = this_runtime().random();
  const auto site_of = [&](Index patch) { return peers_[holders[patch][0]].site(); };
  std::map<std::pair<Index, Index>, WorkerId> near_relays;  // by slice and site
  Scope keeping;
  for (Index in = 0; in < ins; ++in) {
    wire::MultiplyPatch& request = *common.add_terms()->mutable_request();
    request.set_epoch(epoch_);
    request.set_layout(layout_.digest());
    request.set_adjoint(!plain);
    request.set_columns(x.cols);
    request.set_relay(relays[in]);
    request.mutable_slice()->set_caller(peers_.self());
    request.mutable_slice()->set_product(product);
    request.mutable_slice()->set_group(in);
    request.mutable_slice()->set_lane(lane_);
    wire::KeepSlice keep;
    keep.set_epoch(epoch_);
    *keep.mutable_slice() = request.slice();
    const auto give = [this, slice = slices[in]](const wire::KeepSlice& request, WorkerId keeper) {
      return peers_.call<wire::Done>(keeper, request, slice)->payload;
    };
    if (relays[in] != peers_.self())
      keeping.spawn([=, this] { std::ignore = capture([&] { give(keep, peers_.self()); }); });
    for (Index out = 0; out < outs; ++out) {
      const Index patch = patch_of(in, (out + turn_ / 2) % outs);
      for (const WorkerId holder : holders[patch]) {
        if (peers_.is_near(holder) || !is_fit_to_relay(holder)) continue;
        if (near_relays.try_emplace({in, site_of(patch)}, holder).second) keep.add_pass_on_to(holder);
      }
    }
    keeping.spawn([=, this, keepers = std::array{relays[in], peers_.self()}] {
      std::ignore = peers_.ask_any(keepers, {patience_for(x.cols).quiet / 2}, std::bind_front(give, keep));
    });
  }
  std::set<WorkerId> relied_on(relays.begin(), relays.end());
  for (const auto& [place, relay] : near_relays) relied_on.insert(relay);
  Lateness lateness(outs, Lateness::kAlone);
  const Patience patience{.quiet = patience_for(x.cols).quiet, .lateness = &lateness};
  const auto add_slice = [&](Index out) {
    const BlockVectors vectors = vectors_of(patch_of(0, out), !plain);
    wire::SumPatches request = common;
    assign(request.mutable_blocks(), vectors.blocks);
    for (Index in = 0; wire::SumPatches::Term & term : *request.mutable_terms()) {
      const Index patch = patch_of(in, out);
      term.mutable_request()->set_patch(patch);
      assign(term.mutable_holders(), holders[patch]);
      if (!term.holders().empty() && near_relays.contains({in, site_of(patch)}))
        term.mutable_request()->set_near_relay(near_relays.at({in, site_of(patch)}));
      ++in;
    }
    const auto ask = [&](WorkerId adder) { return peers_.call<wire::Done>(adder, request)->payload; };
    const auto& adders = holders[patch_of((out + turn_ / 2 + peers_[peers_.self()].site()) % ins, out)];
    std::vector<Candidate> candidates;
    for (const WorkerId adder : adders) candidates.push_back({adder, patience});
    std::ranges::stable_partition(candidates,
                                  [this](const Candidate& one) { return !peers_.is_slow(one.worker); });
    if (is_alone_ && x.cols <= kMostColumnsTwice && candidates.size() > 1) candidates[1].after = kAtOnce;
    const Buffer sum = peers_.ask_any(candidates, ask).value();
    lateness.note_answer(), relied_on.insert(adders[0]);
    offload(Lane::step, [&] { vectors.add_to<E>(z, sum); });
  };
  const auto give_up = [] {
    sleep_for(kLongestWait);
    throw Failure({Code::unavailable, "a patch has no holder that answers"});
  };
  race({[&] { for_each_index(outs, outs, add_slice).value(); }, give_up}).value();
  watch(std::move(relied_on));
}

template numeric::FineCopy<double> DistributedCopy::as_remote();
template numeric::FineCopy<numeric::Complex> DistributedCopy::as_remote();

}  // namespace farsolve::job::low_rank
