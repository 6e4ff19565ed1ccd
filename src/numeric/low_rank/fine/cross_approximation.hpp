#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "numeric/entry.hpp"

// Gaussian elimination that stops early needs only its pivots' rows and columns: Bebendorf, "Approximation of
// boundary element matrices", Numer. Math. 86 (2000). Here it takes many pivots at a time. The size of the
// last term never says when to stop, since whole components of a kernel may not have been met yet: *probes*
// do.
namespace farsolve::numeric::low_rank {

// A tile that is known by its *lines*: rows and columns. Both write each line into a column of `out`.
template <Entry E>
struct Lines {
  using Get = std::function<void(std::span<const Index> which, View<E> out)>;

  Index height, width;
  Get rows, columns;
};

// A ≈ X·Yᵀ, with the heavy terms first. Norms are Frobenius norms, as the probes measure them.
template <Entry E>
struct Cross {
  Matrix<E> left, right;        // with room for more
  std::vector<double> squares;  // the terms' squared norms
  Index height = 0, width = 0;
  double norm = 0, error = kInfinity;

  Index rank() const { return std::ssize(squares); }
  View<E> x(Index terms) const { return left.block(0, 0, height, terms); }
  View<E> y(Index terms) const { return right.block(0, 0, width, terms); }
  // The fewest terms that err by no more, if there are enough.
  std::optional<Index> rank_for(double allowed) const;
};

struct CrossGoal {
  std::function<double(double norm)> allowed_error;
  Index most_terms = 0;
};

// Sees `samples` columns, which choose the rows, and a few more rows, which choose nothing. Those include the
// first `suspects` that are no pivots. So it can miss what lies in only a few rows and a few columns.
template <Entry E>
Cross<E> cross_from_samples(const Lines<E>& a, const CrossGoal& goal, Index samples,
                            std::span<const Index> suspects, std::uint64_t seed);

// Its probes are random combinations of all columns, so it misses nothing.
template <Entry E>
Cross<E> cross_of(View<const E> a, const CrossGoal& goal);

}  // namespace farsolve::numeric::low_rank
