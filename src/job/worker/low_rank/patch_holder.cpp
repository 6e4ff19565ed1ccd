#include "job/worker/low_rank/patch_holder.hpp"

#include "core/probe.hpp"
#include "job/passes/broadcast.hpp"
#include "job/worker/low_rank/product_relay.hpp"
#include "numeric/low_rank/compression/joined_buffers.hpp"

namespace farsolve::job::low_rank {
namespace {

// The factors are made meanwhile, and need the links more.
constexpr Index kStripsInFlight = 3;
// A strip's second holder has to compress it again, which takes longer than a pause lasts.
constexpr Patience kPatience{Seconds(3)};
// The request to fill a patch was sent before any to multiply by it.
constexpr Seconds kTimeToBegin{3};
constexpr Seconds kTimeToCross{0.05};
// A product takes turns of a few milliseconds on the threads, since each round of a solve waits behind one.
// Its work is the patch's bytes times its columns, and decoding counts as so many more.
constexpr Index kWorkPerTurn = 100'000'000, kColumnsPerDecoding = 12;
// Among many callers, a patch is decoded no faster than this, so that its holder has time for its other work.
constexpr double kMostDecodedBytesPerS = 1e9;

wire::GetFineTiles request_for(Epoch epoch, Index strip, std::span<const Index> columns) {
  wire::GetFineTiles wanted;
  wanted.set_epoch(epoch);
  wanted.set_strip(strip);
  assign(wanted.mutable_columns(), columns);
  return wanted;
}

}  // namespace

// All are asked at once, since nobody knows which strips will be the last.
void PatchHolder::gather(const wire::GatherPatch& request) {
  const FineLayout layout =
      FineLayout::decode(request.patch().layout(), factors_.tiling().blocks(), peers_.size());
  const Index number = request.patch().patch();
  validate(is_below(number, layout.patches()), "a patch is in its layout");
  const std::vector<Index> strips = layout.strips_of(number);
  const Holders sources = decode_holders(request.patch().sources(), peers_.size());
  validate(sources.size() == strips.size() && std::ranges::none_of(sources, &std::vector<WorkerId>::empty),
           "each strip of a patch has its source");
  if (begun_.contains(number) || gathered_.contains(number)) return;
  const auto forget = [&fine = factors_.fine](const Gathered* some) {
    fine.filling -= some->size, delete some;
  };
  Gathered& gathered = *(gathered_[number] = {new Gathered{layout.columns_of(number)}, forget});
  const auto fetch = [&, keep = gathered_.at(number)](Index turn) {
    const Index i = (turn + peers_.self()) % std::ssize(strips);
    wire::GetFineTiles wanted = request_for(request.epoch(), strips[i], gathered.columns);
    wanted.set_only_if_made(true);
    const auto reply = peers_.call_revocably<wire::Done>(sources[i][0], wanted);
    if (!reply || begun_.contains(number) || !factors_.has_spare_room(reply->payload.size())) return;
    gathered.strips[strips[i]] = reply->payload;
    gathered.size += reply->payload.size(), factors_.fine.filling += reply->payload.size();
  };
  race({[&] { for_each_index(std::ssize(strips), std::ssize(strips), fetch).value(); },
        [&] { changed_.wait([&] { return begun_.contains(number); }); }})
      .value();
}

void PatchHolder::fill(const wire::FillPatch& request, const std::function<void()>& give_way) {
  const Tiling& tiling = factors_.tiling();
  FineLayout layout = FineLayout::decode(request.layout(), tiling.blocks(), peers_.size());
  const Index number = request.patch();
  validate(is_below(number, layout.patches()) && begun_.insert(number).second, "a patch is filled once");
  const std::shared_ptr<void> ended(nullptr, [&](void*) { ended_.insert(number), changed_.notify(); });
  Patch patch{layout.strips_of(number), layout.columns_of(number)};
  const Holders sources = decode_holders(request.sources(), peers_.size());
  validate(sources.size() == patch.strips.size(), "each strip of a patch has its sources");
  FineHoldings& fine = factors_.fine;
  if (!fine.layout || fine.layout->digest() != layout.digest()) fine.patches.clear();
  layout.holders.clear();
  fine.layout = layout;

  std::map<Index, Buffer> at_hand;
  if (const auto early = gathered_.extract(number); early && early.mapped()->columns == patch.columns) {
    at_hand = std::move(early.mapped()->strips);
    fine.filling -= std::exchange(early.mapped()->size, 0);
  }
  changed_.notify();

  std::vector<std::vector<Buffer>> fetched(patch.strips.size());
  Bytes size = 0;
  const std::shared_ptr<void> counted(nullptr, [&](void*) { fine.filling -= size; });
  for_each_index(std::ssize(fetched), kStripsInFlight, [&](Index turn) {
    const Index i = (turn + peers_.self()) % std::ssize(fetched);
    const auto known = at_hand.find(patch.strips[i]);
    known == at_hand.end() ? give_way() : probe("low_rank.gathered_fine_tiles_ahead");
    const wire::GetFineTiles wanted = request_for(request.epoch(), patch.strips[i], patch.columns);
    const auto ask = [&](WorkerId source) { return peers_.call<wire::Done>(source, wanted)->payload; };
    const Buffer joined =
        known == at_hand.end() ? peers_.ask_any(sources[i], kPatience, ask).value() : known->second;
    fetched[i] = split_buffers(joined, std::ssize(patch.columns));
    size += joined.size(), fine.filling += joined.size();
    if (!factors_.has_spare_room(0))
      throw Failure(error(Code::unavailable, "{} has no room for a patch", peers_[peers_.self()].name()));
  }).value();
  offload(Lane::compute, [&] {
    for (std::size_t i = 0; i < fetched.size(); ++i) {
      for (std::size_t j = 0; j < patch.columns.size(); ++j) {
        patch.tiles.emplace_back(fetched[i][j], tiling.width(patch.strips[i]), tiling.width(patch.columns[j]),
                                 numbers_per_entry(factors_.attempt.dtype()));
      }
    }
  });
  if (fine.layout && fine.layout->digest() == layout.digest())
    fine.patches[number] = std::make_shared<const Patch>(std::move(patch));
}

std::shared_ptr<const Patch> PatchHolder::find(const wire::MultiplyPatch& request) {
  const FineHoldings& fine = factors_.fine;
  const Index number = request.patch();
  const auto has_it = [&] {
    return fine.patches.contains(number) && fine.layout->digest() == request.layout();
  };
  if (request.wait() && changed_.wait_for(kTimeToBegin, [&] { return has_it() || begun_.contains(number); }))
    changed_.wait([&] { return has_it() || !begun_.contains(number) || ended_.contains(number); });
  if (has_it()) return fine.patches.at(number);
  throw Failure(error(Code::not_found, "{} lacks patch {}", peers_[peers_.self()].name(), number));
}

bool PatchHolder::has_few_callers() const {
  std::set<std::pair<WorkerId, Index>> lanes;
  for (const auto& [key, latest] : latest_) lanes.emplace(std::get<0>(key), std::get<1>(key));
  return std::ssize(lanes) <= kFewCallers;
}

Buffer PatchHolder::fetch_slice(const wire::MultiplyPatch& request) {
  const Patience patience = patience_for(request.columns());
  // The near relay answers pings while it waits for one that is paused.
  std::vector<Candidate> sources{{request.relay(), {patience.quiet, kTimeToCross + 2 * patience.quiet}},
                                 {request.slice().caller(), patience}};
  if (request.has_near_relay()) {
    if (has_few_callers()) sources[0].after = kAtOnce;
    sources.insert(sources.begin(), {request.near_relay(), patience});
  }
  for (const Candidate& source : sources)
    validate(is_below(source.worker, peers_.size()), "a slice is with peers");
  wire::GetSlice wanted;
  wanted.set_epoch(request.epoch());
  *wanted.mutable_slice() = request.slice();
  const auto ask = [&](WorkerId source) { return peers_.call<wire::Done>(source, wanted)->payload; };
  return peers_.ask_any(sources, ask).value();
}

template <numeric::Entry E>
std::vector<Buffer> PatchHolder::multiply(const Patch& patch, bool adjoint, const Batch& batch,
                                          double tolerance) const {
  const Tiling& tiling = factors_.tiling();
  const BlockVectors in{tiling, adjoint ? patch.strips : patch.columns, false};
  const BlockVectors out{tiling, adjoint ? patch.columns : patch.strips, false};
  std::optional<PatchProduct<E>> product;
  offload(Lane::step, [&] {
    const auto x = numeric::Matrix<E>::zeros(width_of(tiling, in.blocks), batch.starts.back());
    for (std::size_t i = 0; i < batch.packed.size(); ++i)
      in.add_to<E>(x.col_range(batch.starts[i], batch.starts[i + 1]), batch.packed[i]);
    product.emplace(patch, tiling, adjoint ? numeric::Op::adjoint : numeric::Op::plain, x);
  });
  const Index blocks = product->blocks();
  const Index turns =
      std::min(blocks, 1 + patch.size() * (kColumnsPerDecoding + batch.starts.back()) / kWorkPerTurn);
  for_each_index(turns, services_.directory.self().threads, [&](Index turn) {
    offload(Lane::step, [&] {
      for (Index block = turn; block < blocks; block += turns) product->work(block);
    });
  }).value();
  std::vector<Buffer> products;
  offload(Lane::step, [&] {
    for (std::size_t i = 0; i < batch.packed.size(); ++i)
      products.push_back(
          out.pack<E>(product->result().col_range(batch.starts[i], batch.starts[i + 1]), tolerance));
  });
  return products;
}

Buffer PatchHolder::multiply(const wire::MultiplyPatch& request) {
  const wire::Slice& slice = request.slice();
  validate(is_below(request.columns() - 1, kMostFineColumns), "a product has a few columns");
  validate(is_below(slice.caller(), peers_.size()) && is_below(slice.lane(), kMostLanes),
           "a slice is a peer's");
  const std::shared_ptr<const Patch> patch = find(request);
  std::shared_ptr<Latest>& kept = latest_[{slice.caller(), slice.lane(), request.patch()}];
  if (!kept || kept->product != slice.product()) kept = std::make_shared<Latest>(slice.product());
  const std::shared_ptr<Latest> latest = kept;
  const auto turn = latest->turn.acquire();
  if (!latest->result) latest->result = multiply_in_batch(patch, request);
  return *latest->result;
}

// The first request of a batch does its work.
Buffer PatchHolder::multiply_in_batch(const std::shared_ptr<const Patch>& patch,
                                      const wire::MultiplyPatch& request) {
  const double tolerance = factors_.fine.layout->tolerance;
  const Buffer x = fetch_slice(request);
  const std::pair key(patch.get(), request.adjoint());
  std::shared_ptr<Batch> batch = open_batches_[key].lock();
  if (!batch || batch->starts.back() + request.columns() > kMostFineColumns)
    open_batches_[key] = batch = std::make_shared<Batch>();
  const std::size_t place = batch->packed.size();
  batch->packed.push_back(x);
  batch->starts.push_back(batch->starts.back() + request.columns());
  if (place > 0) {
    probe("low_rank.shared_a_pass_over_a_patch");
    changed_.wait([&] { return batch->products.has_value(); });
    return batch->products->value()[place];
  }
  auto& [last_caller, last_time] = last_passes_[request.patch()];
  const Seconds rest(double(patch->size()) / kMostDecodedBytesPerS /
                     double(services_.directory.self().threads));
  if (last_caller != request.slice().caller() && now() < last_time + rest)
    sleep_for(last_time + rest - now());
  const auto turn = multiplying_.acquire();
  last_caller = request.slice().caller(), last_time = now();
  if (open_batches_[key].lock() == batch) open_batches_.erase(key);
  batch->products = capture([&] {
    return with_entry(factors_.attempt.dtype(),
                      [&]<class E>(E) { return multiply<E>(*patch, request.adjoint(), *batch, tolerance); });
  });
  changed_.notify();
  probe(request.adjoint() ? "low_rank.multiplied_adjoint_patch" : "low_rank.multiplied_patch");
  return batch->products->value()[0];
}

}  // namespace farsolve::job::low_rank
