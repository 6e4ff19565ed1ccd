#include "job/worker/low_rank/patch_holder.hpp"

#include "core/probe.hpp"
#include "numeric/low_rank/compression/joined_buffers.hpp"

namespace farsolve::job::low_rank {
namespace {

// The factors are made meanwhile, and need the links more.
constexpr Index kStripsInFlight = 3;
// A strip's second holder has to compress it again, which takes longer than a pause lasts.
constexpr Patience kPatience{Seconds(3)};
// The request to fill a patch was sent before any to multiply by it.
constexpr Seconds kTimeToBegin{3};

}  // namespace

void PatchHolder::fill(const wire::FillPatch& request) {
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

  std::vector<std::vector<Buffer>> fetched(patch.strips.size());
  Bytes size = 0;
  const std::shared_ptr<void> counted(nullptr, [&](void*) { fine.filling -= size; });
  for_each_index(std::ssize(fetched), kStripsInFlight, [&](Index turn) {
    const Index i = (turn + peers_.self()) % std::ssize(fetched);
    wire::GetFineTiles wanted;
    wanted.set_epoch(request.epoch());
    wanted.set_strip(patch.strips[i]);
    assign(wanted.mutable_columns(), patch.columns);
    const auto ask = [&](WorkerId source) { return peers_.call<wire::Done>(source, wanted)->payload; };
    const Buffer joined = peers_.ask_any(sources[i], kPatience, ask).value();
    fetched[i] = split_buffers(joined, std::ssize(patch.columns));
    size += joined.size(), fine.filling += joined.size();
    if (!factors_.has_spare_room(0, services_.directory.self().memory))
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

Buffer PatchHolder::multiply(const wire::MultiplyPatch& request, const Buffer& packed) {
  const std::shared_ptr<const Patch> patch = find(request);
  const Tiling& tiling = factors_.tiling();
  const double tolerance = factors_.fine.layout->tolerance;
  const BlockVectors in{tiling, request.adjoint() ? patch->strips : patch->columns, false};
  const BlockVectors out{tiling, request.adjoint() ? patch->columns : patch->strips, false};
  validate(is_below(request.columns() - 1, kMostFineColumns), "a product has a few columns");
  Buffer product;
  offload(Lane::compute, [&] {
    product = with_entry(factors_.attempt.dtype(), [&]<class E>(E) {
      const auto x = numeric::Matrix<E>::zeros(width_of(tiling, in.blocks), request.columns());
      in.add_to<E>(x, packed);
      const numeric::Op op = request.adjoint() ? numeric::Op::adjoint : numeric::Op::plain;
      return out.pack<E>(patch->multiply<E>(tiling, op, x), tolerance);
    });
  });
  probe(request.adjoint() ? "low_rank.multiplied_adjoint_patch" : "low_rank.multiplied_patch");
  return product;
}

}  // namespace farsolve::job::low_rank
