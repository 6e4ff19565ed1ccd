#include "node/ingest/slab_check.hpp"

#include "core/api/parts.hpp"
#include "core/runtime/fiber.hpp"
#include "numeric/last_digits.hpp"

namespace farsolve::node {
namespace {

// With its cut, each takes some 50 bytes.
constexpr Index kRememberedUnknowns = 1'000'000;
constexpr Index kMostRemembered = 32;

void check_finite(std::span<const Index> rows, std::span<const Index> cols, std::span<const double> numbers) {
  const auto place = first_not_finite(numbers);
  if (!place) return;
  const Index entry = *place / (std::ssize(numbers) / std::ssize(rows) / std::ssize(cols));
  throw Failure(not_finite("A", numbers[*place], rows[entry / cols.size()], cols[entry % cols.size()]));
}

}  // namespace

std::shared_ptr<SlabCheck::Weights> SlabCheck::weights_of(const std::shared_ptr<const codec::Cut>& cut) {
  const auto found = std::ranges::find_if(weights_, [&](const auto& one) { return one->cut == cut; });
  if (found != weights_.end()) return weights_.splice(weights_.begin(), weights_, found), weights_.front();
  Index unknowns = cut->n(), count = 1;
  weights_.remove_if([&](const auto& one) {
    return (unknowns += one->cut->n()) > kRememberedUnknowns || ++count > kMostRemembered;
  });
  return weights_.emplace_front(new Weights{cut});
}

SlabCheck::Findings SlabCheck::check(const std::shared_ptr<const codec::Cut>& cut, Index index,
                                     const Buffer& bytes, const codec::Sum& stated,
                                     const codec::Slab::Visit& see) {
  const std::shared_ptr<Weights> weights = weights_of(cut);
  Findings findings;
  codec::Sum sum;
  const auto examine = [&](std::span<const Index> rows, std::span<const Index> cols, codec::ConstTile tile) {
    const std::span<const double> numbers(tile.data, tile.shape.numbers());
    check_finite(rows, cols, numbers);
    sum += codec::sum_of(*weights->identity, rows, cols, tile);
    findings.looks_rounded = findings.looks_rounded || numeric::looks_rounded(numbers);
    if (see) see(rows, cols, tile);
  };
  Status decoded;
  offload(Lane::io, [&] {
    std::call_once(weights->is_made, [&] { weights->identity = codec::identity_of(*cut); });
    decoded = capture([&] { codec::Slab::parse(*cut, index, bytes.view())->decode(examine).value(); });
  });
  // The bytes are those that were sent, so it is no use to send them again.
  if (!decoded) throw Failure({Code::invalid, decoded.error().message});
  if (sum != stated)
    throw Failure(error(Code::invalid, "the entries of slab {} of A do not have the sum given", index));
  return findings;
}

}  // namespace farsolve::node
