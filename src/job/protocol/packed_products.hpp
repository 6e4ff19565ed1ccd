#pragma once

#include "job/protocol/wire.hpp"
#include "numeric/kernels/kernels.hpp"
#include "numeric/system/products.hpp"

// Products as they are sent: the signed sums, and then the absolute sums and the remainders, if there are
// any.
namespace farsolve::job {

// By numeric::Summation. A coarse product is a near one to an earlier release, which refuses unknown tasks.
inline constexpr std::array kProductTasks{wire::ReadParts::MULTIPLY, wire::ReadParts::MULTIPLY_DOUBLED,
                                          wire::ReadParts::MULTIPLY_SIGNED, wire::ReadParts::MULTIPLY_NEAR,
                                          wire::ReadParts::MULTIPLY_NEAR};

// Nothing unless the task is a product with A itself.
inline std::optional<numeric::Summation> summation_of(const wire::ReadParts& request) {
  if (request.task() == wire::ReadParts::MULTIPLY_UNSCALED) return numeric::Summation::working;
  if (request.task() == wire::ReadParts::MULTIPLY_NEAR && request.may_be_coarse())
    return numeric::Summation::coarse;
  const auto found = std::ranges::find(kProductTasks, request.task());
  if (found == kProductTasks.end()) return std::nullopt;
  return numeric::Summation(found - kProductTasks.begin());
}

template <numeric::Entry E>
Bytes bytes_per_sum(numeric::Summation summation) {
  return sizeof(E) * (summation == numeric::Summation::doubled ? 2 : 1) +
         (summation == numeric::Summation::only_signed ? 0 : sizeof(double));
}

template <numeric::Entry E>
Buffer pack(const numeric::Products<E>& products) {
  return concatenate(
      std::vector{products.signed_sum.buffer(), products.absolute_sum.buffer(), products.remainder.buffer()});
}

// They share the bytes. Throws Failure unless those are of this shape.
template <numeric::Entry E>
numeric::Products<E> unpack(const Buffer& bytes, Index rows, Index cols, numeric::Summation summation) {
  validate(bytes.size() == rows * cols * bytes_per_sum<E>(summation), "the sums have the shape of x");
  const Index absolute_cols = summation == numeric::Summation::only_signed ? 0 : cols;
  const Bytes first = rows * cols * Bytes(sizeof(E)), second = rows * absolute_cols * Bytes(sizeof(double));
  return {{bytes.slice(0, first), rows, cols},
          {bytes.slice(first, second), rows, absolute_cols},
          {bytes.slice(first + second, bytes.size() - first - second), rows,
           summation == numeric::Summation::doubled ? cols : 0}};
}

// Into these rows of `all`.
template <numeric::Entry E>
void place_rows(const numeric::Products<E>& some, const numeric::Products<E>& all, const auto& rows) {
  const auto place = [&](const auto& from, const auto& to) {
    for (Index k = 0; k < from.cols; ++k) {
      for (Index i = 0; i < from.rows; ++i) to(rows[i], k) = from(i, k);
    }
  };
  place(some.signed_sum, all.signed_sum), place(some.absolute_sum, all.absolute_sum);
  if (all.remainder.cols > 0) place(some.remainder, all.remainder);
}

}  // namespace farsolve::job
