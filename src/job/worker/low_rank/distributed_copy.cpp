#include "job/worker/low_rank/distributed_copy.hpp"

#include "core/probe.hpp"
#include "core/runtime/log.hpp"
#include "numeric/low_rank/fine/strip.hpp"

namespace farsolve::job::low_rank {
namespace {

using numeric::Matrix;
using numeric::Op;
using numeric::View;

// With a silent holder. A ping may wait behind the vectors.
constexpr Seconds kQuiet{0.06}, kQuietPerColumn{0.03};
// A patch that is being filled, or whose only holder is paused, is worth waiting for, but not for ever.
constexpr Seconds kLongestWait{30};
constexpr Bytes kSumsInFlight = 64 * kMiB, kBytesPerSum = 4;

}  // namespace

// Helpers begin with different holders, and so share them.
DistributedCopy::DistributedCopy(Peers& peers, Epoch epoch, FineLayout layout, const Analysis& analysis)
    : peers_(peers), epoch_(epoch), layout_(std::move(layout)), analysis_(analysis) {
  validate(!layout_.holders.empty(), "patches have holders");
  for (std::vector<WorkerId>& holders : layout_.holders) {
    if (!holders.empty()) std::ranges::rotate(holders, holders.begin() + peers.self() % std::ssize(holders));
  }
}

template <numeric::Entry E>
numeric::FineCopy<E> DistributedCopy::as_remote() {
  return {std::bind_front(&DistributedCopy::multiply<E>, this), kErrorPerTolerance * layout_.tolerance};
}

template <numeric::Entry E>
std::optional<Matrix<E>> DistributedCopy::multiply(Op op, View<const E> y) {
  if (failed_) return std::nullopt;
  if (const auto turn = preparing_.acquire(); !product_)
    offload(Lane::compute, [&] { product_.emplace(analysis_); });
  Matrix<E> x, z;
  offload(Lane::compute, [&] { x = product_->before<E>(op, y), z = Matrix<E>::zeros(y.rows, y.cols); });
  const Status status = capture([&] {
    for (Index first = 0; first < y.cols; first += kMostFineColumns)
      add_tiled_product<E>(op, x.clipped(0, first, x.rows, kMostFineColumns),
                           z.clipped(0, first, z.rows, kMostFineColumns));
  });
  if (!status) {
    probe("low_rank.went_on_without_fine_copy");
    if (!std::exchange(failed_, true))
      spdlog::warn("Refining without the fine copy: {}", status.error().message);
    return std::nullopt;
  }
  offload(Lane::compute, [&] { z = product_->after<E>(op, z); });
  return z;
}

// The patches' sums are added in their order, so the bits do not depend on who answers when.
template <numeric::Entry E>
void DistributedCopy::add_tiled_product(Op op, View<const E> x, View<E> z) {
  const bool plain = op == Op::plain;
  const Index ins = plain ? layout_.column_groups : layout_.row_groups(), outs = layout_.patches() / ins;
  const auto patch_of = [&](Index in, Index out) {
    return plain ? layout_.patch_at(out, in) : layout_.patch_at(in, out);
  };
  const auto vectors_of = [&](Index patch, bool of_columns) {
    return BlockVectors{analysis_.tiling, of_columns ? layout_.columns_of(patch) : layout_.strips_of(patch),
                        true};
  };
  std::vector<Buffer> packed(ins);
  offload(Lane::compute, [&] {
    for (Index in = 0; in < ins; ++in)
      packed[in] = vectors_of(patch_of(in, 0), plain).template pack<E>(x, layout_.tolerance);
  });
  wire::MultiplyPatch common;
  common.set_epoch(epoch_);
  common.set_layout(layout_.digest());
  common.set_adjoint(!plain);
  common.set_columns(x.cols);
  const Bytes of_one = std::max<Bytes>(1, ins * z.rows * z.cols * numeric::kRealsIn<E> * kBytesPerSum / outs);
  for_each_index(outs, std::max<Index>(2, kSumsInFlight / of_one), [&](Index out) {
    std::vector<Buffer> sums(ins);
    for_each_index(ins, ins, [&](Index in) {
      wire::MultiplyPatch request = common;
      request.set_patch(patch_of(in, out));
      sums[in] = ask(request, packed[in]);
    }).value();
    offload(Lane::compute, [&] {
      const BlockVectors vectors = vectors_of(patch_of(0, out), !plain);
      for (const Buffer& sum : sums) vectors.add_to<E>(z, sum);
    });
  }).value();
}

// A holder that has the patch goes before one that is still filling it.
Buffer DistributedCopy::ask(wire::MultiplyPatch request, const Buffer& x) {
  const std::vector<WorkerId>& holders = layout_.holders[request.patch()];
  const auto ask_one = [&](WorkerId holder) { return peers_.call<wire::Done>(holder, request, x)->payload; };
  Result<Buffer> sums = error(Code::unavailable, "no holder of patch {} answers", request.patch());
  const auto ask_all = [&] {
    const auto ready = peers_.ask_any(holders, {kQuiet + kQuietPerColumn * request.columns()}, ask_one);
    request.set_wait(true);
    sums = ready ? ready : peers_.ask_any(holders, {Seconds(0)}, ask_one);
  };
  race({ask_all, [] { sleep_for(kLongestWait); }}).value();
  return sums.value();
}

template numeric::FineCopy<double> DistributedCopy::as_remote();
template numeric::FineCopy<numeric::Complex> DistributedCopy::as_remote();

}  // namespace farsolve::job::low_rank
