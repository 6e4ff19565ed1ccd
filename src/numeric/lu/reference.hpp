#pragma once

#include <functional>
#include <vector>

#include "numeric/kernels/kernels.hpp"
#include "numeric/lu/tournament.hpp"

namespace farsolve::numeric {

// Who holds each row. Row group g is at site g mod `sites`.
struct RowDistribution {
  std::vector<Index> group_of_row;
  Index groups = 1;
  Index sites = 1;

  // Runs of `run` rows go to the groups in turn.
  static RowDistribution cyclic(Index n, Index run, Index groups, Index sites);
};

// The largest magnitudes that a factorisation met.
struct Growth {
  double multipliers = 0;  // in any M
  double winners = 0;      // in any [A11 A12]
  double diagonal_u = 0;   // in the U of any A11
  // The first with a zero pivot. What follows from that is not counted as growth.
  std::optional<Index> zero_column = {};
};

// Runs task(0) .. task(count - 1), perhaps side by side.
using Tasks = std::function<void(Index count, const std::function<void(Index)>& task)>;

// The cluster's factorisation in one process, to be checked against the paper and to check the cluster by.
// Each step picks d winners by tournament, and then
//   [A11 A12]   [I 0] [A11 A12        ]
//   [A21 A22] = [M I] [ 0  A22 − M·A12],   M = A21·A11⁻¹.
template <Scalar T>
class ReferenceLu {
 public:
  ReferenceLu(View<const T> a, Index d, const RowDistribution& distribution,
              Multiplication how = Multiplication::full);
  // In the memory of `a`, with the same bits. All the arithmetic is done in `tasks`.
  ReferenceLu(Matrix<T> a, Index d, const RowDistribution& distribution, Multiplication how,
              const Tasks& tasks);
  // From the factors() and the order() of another.
  ReferenceLu(Matrix<T> factors, std::vector<Index> order, Index d);

  // B ← op(A)⁻¹·B
  void solve(Op op, View<T> b, const Tasks& tasks = nullptr) const;

  // P·A = L·U, with the blocks M below the diagonal and [A11 A12] on and above it.
  View<const T> factors() const { return factors_; }
  // Row k of P·A is row order()[k] of A.
  const std::vector<Index>& order() const { return order_; }
  const Growth& growth() const { return growth_; }

 private:
  struct Step {
    Index first, end;
    SquareLu<T> a11;
  };

  Proposal<T> tournament(Index first, Index end, const RowDistribution& distribution,
                         const Tasks& tasks) const;
  // Returns the largest magnitude in the winners' live columns.
  double move_to_top(Index first, const std::vector<Index>& winners, const Tasks& tasks);
  // Returns the largest multiplier.
  double find_multipliers(const Step& step, const Tasks& tasks);
  void update(const Step& step, Multiplication how, const Tasks& tasks);
  View<T> below(const Step& step) const;
  View<T> beside(const Step& step) const;

  Matrix<T> factors_;
  std::vector<Index> order_;
  std::vector<Step> steps_;
  Growth growth_;
};

}  // namespace farsolve::numeric
