#include "numeric/low_rank/ordering/untying.hpp"

#include <array>

#include "core/vectorize.hpp"
#include "farsolve/numeric.pb.h"

namespace farsolve::numeric::low_rank {
namespace {

constexpr Index kSumsAtOnce = 4;

template <Entry E>
E weight_of(const Tie& tie, Op op, Index i, Index k) {
  const Complex weight =
      op == Op::plain ? tie.weights[i + k * tie.count] : std::conj(tie.weights[k + i * tie.count]);
  if constexpr (std::floating_point<E>) {
    return weight.real();
  } else {
    return weight;
  }
}

// W·x, to the bits of the plain loop. All the unknowns of an antenna's wire are one tie, and mixing them
// would take longer than all the rest of compressing.
FARSOLVE_VECTORIZED void multiply_weights(const Tie& tie, const Complex* x, Complex* product) {
  using Two [[gnu::vector_size(2 * sizeof(Complex)), gnu::aligned(sizeof(double)), gnu::may_alias]] = double;
  constexpr Index kAtOnce = 2 * kSumsAtOnce;
  for (Index top = 0; top < tie.count; top += kAtOnce) {
    const Index first = std::min(top, tie.count - kAtOnce);
    Two sums[kSumsAtOnce] = {};
    for (Index k = 0; k < tie.count; ++k) {
      const Two* const weights = reinterpret_cast<const Two*>(&tie.weights[first + k * tie.count]);
      const double re = x[k].real(), im = x[k].imag();
      const Two turned{-im, im, -im, im};
#pragma GCC unroll 4
      for (Index i = 0; i < kSumsAtOnce; ++i)
        sums[i] += weights[i] * re + __builtin_shufflevector(weights[i], weights[i], 1, 0, 3, 2) * turned;
    }
    for (Index i = 0; i < kSumsAtOnce; ++i) reinterpret_cast<Two*>(product + first)[i] = sums[i];
  }
}

// entry(i, j) is entry j of the tie's row i.
template <Entry E>
void mix(const Tie& tie, Op op, Index length, const auto& entry) {
  std::array<E, kMostTiedRows> old, mixed;
  for (Index j = 0; j < length; ++j) {
    for (Index k = 0; k < tie.count; ++k) old[k] = entry(k, j);
    if constexpr (!std::floating_point<E>) {
      if (op == Op::plain && tie.count >= 2 * kSumsAtOnce) {
        multiply_weights(tie, old.data(), mixed.data());
        for (Index i = 0; i < tie.count; ++i) entry(i, j) = mixed[i];
        continue;
      }
    }
    for (Index i = 0; i < tie.count; ++i) {
      E sum{};
      for (Index k = 0; k < tie.count; ++k) sum += weight_of<E>(tie, op, i, k) * old[k];
      entry(i, j) = sum;
    }
  }
}

}  // namespace

std::span<const Tie> Untying::ties_between(Index first, Index end) const {
  const auto begin = std::ranges::upper_bound(ties, first, {}, &Tie::end);
  return {begin, std::ranges::lower_bound(begin, ties.end(), end, {}, &Tie::first)};
}

template <Entry E>
void Untying::apply(Op op, Index first, View<E> y) const {
  for (const Tie& tie : ties_between(first, first + y.rows)) {
    require(first <= tie.first && tie.end() <= first + y.rows, "a tie is mixed whole");
    mix<E>(tie, op, y.cols, [&](Index i, Index j) -> E& { return y(tie.first - first + i, j); });
  }
}

template <Entry E>
void Untying::apply_to_stored(Index first, View<E> rows) const {
  for (const Tie& tie : ties_between(first, first + rows.cols)) {
    require(first <= tie.first && tie.end() <= first + rows.cols, "a tie is mixed whole");
    mix<E>(tie, Op::plain, rows.rows, [&](Index i, Index j) -> E& { return rows(j, tie.first - first + i); });
  }
}

template <Entry E>
void Untying::apply_scattered(std::span<const Index> order, std::span<const double> factors,
                              View<E> y) const {
  std::array<E, kMostTiedRows> tied;
  for (Index j = 0; j < y.cols; ++j) {
    for (const Tie& tie : ties) {
      for (Index at = tie.first; at < tie.end(); ++at) tied[at - tie.first] = y(order[at], j) * factors[at];
      mix<E>(tie, Op::plain, 1, [&](Index i, Index) -> E& { return tied[i]; });
      for (Index at = tie.first; at < tie.end(); ++at) y(order[at], j) = tied[at - tie.first] / factors[at];
    }
  }
}

Untying Untying::conjugate() const {
  Untying conjugate = *this;
  for (Tie& tie : conjugate.ties) {
    for (Complex& weight : tie.weights) weight = std::conj(weight);
  }
  return conjugate;
}

std::optional<double> Untying::magnification_at(Index position) const {
  for (const Tie& tie : ties_between(position, position + 1)) {
    double sum = 0;
    for (Index i = 0; i < tie.count; ++i)
      sum += std::norm(tie.weights[i + (position - tie.first) * tie.count]);
    return std::sqrt(sum);
  }
  return std::nullopt;
}

Untying Untying::inverse() const {
  Untying inverse = *this;
  for (Tie& tie : inverse.ties) {
    const View<Complex> weights{tie.weights.data(), tie.count, tie.count, tie.count};
    const SquareLu<Complex> lu(weights);
    std::ranges::fill(tie.weights, 0);
    for (Index i = 0; i < tie.count; ++i) weights(i, i) = 1;
    lu.solve(Op::plain, weights);
  }
  return inverse;
}

Buffer Untying::encode() const {
  pb::Untying message;
  const auto is_complex = [](const Tie& tie) {
    return std::ranges::any_of(tie.weights, [](Complex weight) { return weight.imag() != 0; });
  };
  const bool complex = std::ranges::any_of(ties, is_complex);
  for (const Tie& tie : ties) {
    message.add_firsts(std::int32_t(tie.first));
    message.add_counts(std::int32_t(tie.count));
    for (const Complex weight : tie.weights) {
      message.add_real_parts(weight.real());
      if (complex) message.add_imaginary_parts(weight.imag());
    }
  }
  return Buffer::copy_of(message.SerializeAsString());
}

Untying Untying::decode(const Tiling& tiling, const Buffer& bytes) {
  pb::Untying message;
  validate(
      message.ParseFromArray(bytes.data(), int(bytes.size())) &&
          message.firsts_size() == message.counts_size() &&
          (message.imaginary_parts().empty() || message.imaginary_parts_size() == message.real_parts_size()),
      "an untying arrives whole");
  Untying untying;
  for (int k = 0, used = 0; k < message.firsts_size(); ++k) {
    Tie tie{message.firsts(k), message.counts(k)};
    validate((k == 0 ? 0 : untying.ties.back().end()) <= tie.first && 0 < tie.count &&
                 tie.count <= kMostTiedRows && tie.end() <= tiling.n() &&
                 tiling.block_of(tie.first) == tiling.block_of(tie.end() - 1) &&
                 used + tie.count * tie.count <= message.real_parts_size(),
             "a tie lies in one block, after the one before, and has its weights");
    for (; std::ssize(tie.weights) < tie.count * tie.count; ++used) {
      tie.weights.emplace_back(message.real_parts(used),
                               message.imaginary_parts().empty() ? 0 : message.imaginary_parts(used));
    }
    untying.ties.push_back(std::move(tie));
  }
  return untying;
}

#define INSTANTIATE(E)                                                                                       \
  template void Untying::apply_scattered<E>(std::span<const Index>, std::span<const double>, View<E>) const; \
  template void Untying::apply<E>(Op, Index, View<E>) const;                                                 \
  template void Untying::apply_to_stored<E>(Index, View<E>) const;
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank
