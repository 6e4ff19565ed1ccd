#include "job/worker/low_rank/product_relay.hpp"

#include "job/passes/broadcast.hpp"
#include "numeric/low_rank/fine/patch.hpp"

namespace farsolve::job::low_rank {
namespace {

// A caller makes two at once at most.
constexpr std::size_t kProductsKept = 3;
// The caller sent the slice before anybody could ask for it.
constexpr Seconds kTimeToArrive{1};
// With a holder that answers pings: so many times what half of the terms took in the last sum.
constexpr double kLateFactor = 2;
constexpr Seconds kFirstWait{0.5};

}  // namespace

void ProductRelay::keep(const wire::KeepSlice& request, const Buffer& x) {
  const wire::Slice& slice = request.slice();
  validate(is_below(slice.caller(), peers_.size()) && is_below(slice.lane(), kMostLanes) &&
               request.pass_on_to_size() <= peers_.size() && all_below(request.pass_on_to(), peers_.size()),
           "a slice is a peer's");
  std::deque<Product>& products = products_[{slice.caller(), slice.lane()}];
  auto product = std::ranges::find(products, slice.product(), &Product::number);
  if (product == products.end()) product = products.insert(product, {slice.product()});
  product->slices[slice.group()] = x;
  if (products.size() > kProductsKept) products.pop_front();
  kept_.notify();
  wire::KeepSlice last = request;
  last.clear_pass_on_to();
  for_each_index(request.pass_on_to_size(), request.pass_on_to_size(), [&](Index i) {
    std::ignore = peers_.call_unless_lost<wire::Done>(request.pass_on_to(int(i)), last, x);
  }).value();
}

const Buffer* ProductRelay::find(const wire::Slice& slice) {
  const std::deque<Product>& products = products_[{slice.caller(), slice.lane()}];
  const auto product = std::ranges::find(products, slice.product(), &Product::number);
  return product != products.end() && product->slices.contains(slice.group())
             ? &product->slices.at(slice.group())
             : nullptr;
}

Buffer ProductRelay::slice(const wire::Slice& slice) {
  validate(is_below(slice.caller(), peers_.size()) && is_below(slice.lane(), kMostLanes),
           "a slice is a peer's");
  if (kept_.wait_for(kTimeToArrive, [&] { return find(slice) != nullptr; })) return *find(slice);
  throw Failure(error(Code::not_found, "{} lacks a slice of x", peers_[peers_.self()].name()));
}

// A holder that has the patch goes before one that is still filling it, and the one that answered this caller
// last time before the others.
Buffer ProductRelay::ask(const wire::SumPatches::Term& term, Seconds longest) {
  validate(all_below(term.holders(), peers_.size()), "a patch is with peers");
  wire::MultiplyPatch request = term.request();
  const std::pair key(request.slice().caller(), request.patch());
  std::vector<WorkerId> holders(term.holders().begin(), term.holders().end());
  if (const auto last = answered_.find(key); last != answered_.end())
    std::ranges::stable_partition(holders, [&](WorkerId holder) { return holder == last->second; });
  const auto ask_one = [&](WorkerId holder) {
    const Buffer product = peers_.call<wire::Done>(holder, request)->payload;
    return answered_[key] = holder, product;
  };
  std::vector<Candidate> candidates;
  for (const WorkerId holder : holders) {
    const bool is_eager = candidates.size() == 1 && std::ssize(callers_) <= kFewCallers;
    candidates.push_back(
        {holder, is_eager ? kAtOnce : Patience{patience_for(request.columns()).quiet, longest}});
  }
  const auto ready = peers_.ask_any(candidates, ask_one);
  if (ready) return ready.value();
  request.set_wait(true);
  return peers_.ask_any(holders, {Seconds(0)}, ask_one).value();
}

// The terms are added in their order, so the bits do not depend on who answers when.
Buffer ProductRelay::sum(const Tiling& tiling, Dtype dtype, const wire::SumPatches& request) {
  validate(request.blocks_size() <= tiling.blocks() && all_below(request.blocks(), tiling.blocks()) &&
               is_below(request.columns() - 1, kMostFineColumns) &&
               is_below(request.terms_size() - 1, tiling.blocks()),
           "a sum has some of the matrix's blocks, and a few columns");
  const wire::Slice& slice = request.terms(0).request().slice();
  validate(is_below(slice.caller(), peers_.size()) && is_below(slice.lane(), kMostLanes),
           "a slice is a peer's");
  callers_.emplace(slice.caller(), slice.lane());
  std::vector<Buffer> terms(request.terms_size());
  const Seconds longest = usual_ ? kLateFactor * *usual_ + patience_for(request.columns()).quiet : kFirstWait;
  const Instant began = now();
  Index answers = 0;
  for_each_index(std::ssize(terms), std::ssize(terms), [&](Index i) {
    terms[i] = ask(request.terms(int(i)), longest);
    if (answers++ == std::ssize(terms) / 2) usual_ = now() - began;
  }).value();
  if (terms.size() == 1) return terms[0];
  const BlockVectors vectors{tiling, {request.blocks().begin(), request.blocks().end()}, false};
  Buffer packed;
  // Not behind the patches' products, which take far longer.
  offload(Lane::io, [&] {
    packed = with_entry(dtype, [&]<class E>(E) {
      const auto sum = numeric::Matrix<E>::zeros(width_of(tiling, vectors.blocks), request.columns());
      for (const Buffer& term : terms) vectors.add_to<E>(sum, term);
      return vectors.pack<E>(sum, request.tolerance());
    });
  });
  return packed;
}

}  // namespace farsolve::job::low_rank
