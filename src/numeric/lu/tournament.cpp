// Tournament pivoting: Grigori, Demmel and Xiang, "CALU: a communication optimal LU factorization
// algorithm", SIAM J. Matrix Anal. Appl. 32 (2011), section 2.
#include "numeric/lu/tournament.hpp"

#include "numeric/kernels/kernels.hpp"

namespace farsolve::numeric {
namespace {

template <Scalar T>
Proposal<T> stack(std::span<const Proposal<T>> proposals) {
  Index rows = 0, cols = 0;
  for (const Proposal<T>& proposal : proposals) {
    rows += proposal.rows.rows;
    cols = std::max(cols, proposal.rows.cols);
  }
  Proposal<T> stacked{{}, Matrix<T>(rows, cols)};
  for (const Proposal<T>& proposal : proposals) {
    if (proposal.ids.empty()) continue;
    const Index first = std::ssize(stacked.ids);
    copy(proposal.rows, stacked.rows.row_range(first, first + std::ssize(proposal.ids)));
    stacked.ids.insert(stacked.ids.end(), proposal.ids.begin(), proposal.ids.end());
  }
  return stacked;
}

}  // namespace

template <Scalar T>
Proposal<T> propose(View<const T> slice, std::span<const Index> ids) {
  require(slice.rows == std::ssize(ids), "every row of a slice has an id");
  const std::vector<Index> order = pivot_order(slice);  // P·slice = L·U, on a copy
  Proposal<T> best{{}, gather_rows(slice, order)};
  for (const Index i : order) best.ids.push_back(ids[i]);
  return best;
}

// The proposals hold original panel rows: eliminated ones would let growth explode.
template <Scalar T>
Proposal<T> merge(std::span<const Proposal<T>> proposals) {
  require(!proposals.empty(), "a merge has at least one proposal");
  const Proposal<T> stacked = stack(proposals);
  return propose<T>(stacked.rows, stacked.ids);
}

#define INSTANTIATE(T)                                                    \
  template Proposal<T> propose<T>(View<const T>, std::span<const Index>); \
  template Proposal<T> merge<T>(std::span<const Proposal<T>>);
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::numeric
