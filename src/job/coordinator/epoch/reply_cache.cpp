#include "job/coordinator/epoch/reply_cache.hpp"

#include "core/probe.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve::job {
namespace {

using numeric::Complex;
using numeric::Matrix;
using numeric::View;

// The whole search for one right-hand side at n = 250,000. Of a longer one, the beginning is kept.
constexpr Bytes kMostBytes = 96 * kMiB;

}  // namespace

void ReplyCache::keep_to(std::uint64_t factors, std::uint64_t history) {
  if (subject_ == std::pair(factors, history)) return;
  forget_replies();
  subject_ = {factors, history};
}

void ReplyCache::forget_replies() {
  replies_.clear();
  bytes_ = 0;
}

template <numeric::Entry E>
ReplyCache::Reply ReplyCache::recall(std::string_view call, View<const E> argument,
                                     const std::function<Reply()>& ask) {
  if (argument.rows * argument.cols * Bytes(sizeof(E)) > kMostBytes) return ask();
  std::string question(call);
  offload(Lane::step, [&] { question += sha256(Matrix<E>::copy_of(argument).buffer().view()); });
  if (const auto known = replies_.find(question); known != replies_.end()) {
    probe("solve.recalled_reply");
    return known->second;
  }
  const Reply reply = ask();
  Bytes size = 0;
  for (const Buffer& part : reply) size += part.size();
  if (bytes_ + size <= kMostBytes && replies_.emplace(question, reply).second) bytes_ += size;
  return reply;
}

// The search only reads what it is given, so replies are shared and not copied.
template <numeric::Entry E>
void ReplyCache::assist(numeric::RemoteSystem<E>& system) {
  system.solve = [this, solve = system.solve](numeric::Op op, View<const E> b) {
    const Reply x = recall<E>(op == numeric::Op::plain ? "solve" : "adjoint", b,
                              [&] { return Reply{solve(op, b).buffer()}; });
    return Matrix<E>(x[0], b.rows, b.cols);
  };
  system.multiply = assisted<E>("multiply", system.multiply);
  if (!system.fine) return;
  system.fine->multiply = [this, multiply = system.fine->multiply](numeric::Op op, View<const E> y) {
    const Reply product = recall<E>(op == numeric::Op::plain ? "fine" : "fine adjoint", y, [&] {
      const auto fresh = multiply(op, y);
      return fresh ? Reply{fresh->buffer()} : Reply();
    });
    return product.empty() ? std::nullopt : std::optional(Matrix<E>(product[0], y.rows, y.cols));
  };
}

template <numeric::Entry E>
numeric::Multiply<E> ReplyCache::assisted(std::string_view call, numeric::Multiply<E> multiply) {
  return [this, call = std::string(call), multiply](View<const E> x, numeric::Summation summation) {
    const bool doubled = summation == numeric::Summation::doubled;
    const Reply sums = recall<E>(call + char(summation), x, [&] {
      const numeric::Products<E> products = multiply(x, summation);
      return Reply{products.signed_sum.buffer(), products.absolute_sum.buffer(), products.remainder.buffer()};
    });
    return numeric::Products<E>{
        {sums[0], x.rows, x.cols}, {sums[1], x.rows, x.cols}, {sums[2], x.rows, doubled ? x.cols : 0}};
  };
}

#define INSTANTIATE(E)                                         \
  template void ReplyCache::assist(numeric::RemoteSystem<E>&); \
  template numeric::Multiply<E> ReplyCache::assisted<E>(std::string_view, numeric::Multiply<E>);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::job
