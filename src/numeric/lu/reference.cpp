#include "numeric/lu/reference.hpp"

#include <numeric>

namespace farsolve::numeric {

RowDistribution RowDistribution::cyclic(Index n, Index run, Index groups, Index sites) {
  RowDistribution distribution{std::vector<Index>(n), groups, std::min(sites, groups)};
  for (Index i = 0; i < n; ++i) distribution.group_of_row[i] = i / run % groups;
  return distribution;
}

template <Scalar T>
ReferenceLu<T>::ReferenceLu(View<const T> a, Index d, const RowDistribution& distribution, Multiplication how)
    : ReferenceLu(Matrix<T>::copy_of(a), d, distribution, how, [](Index count, const auto& task) {
        for (Index i = 0; i < count; ++i) task(i);
      }) {}

template <Scalar T>
ReferenceLu<T>::ReferenceLu(Matrix<T> a, Index d, const RowDistribution& distribution, Multiplication how,
                            const Tasks& tasks)
    : factors_(std::move(a)), order_(factors_.rows) {
  constexpr Index kStrip = 1536;  // of columns, in one task
  const Index n = factors_.rows;
  std::iota(order_.begin(), order_.end(), 0);
  for (Index first = 0; first < n; first += d) {
    const Index end = std::min(first + d, n);
    tasks(1, [&](Index) {
      move_to_top(first, tournament(first, end, distribution).ids);
      const View<T> a11 = factors_.block(first, first, end - first, end - first);
      const Step& step = steps_.emplace_back(Step{first, end, SquareLu<T>(a11)});
      step.a11.solve_from_right(below(step));  // M = A21·A11⁻¹

      growth_.multipliers = std::max(growth_.multipliers, max_abs<T>(below(step)));
      growth_.winners = std::max({growth_.winners, max_abs<T>(a11), max_abs<T>(beside(step))});
      growth_.diagonal_u = std::max(growth_.diagonal_u, step.a11.max_abs_u());
    });
    tasks(ceil_div(n - end, kStrip), [&](Index i) {
      const auto strip = [i](View<T> of) { return of.clipped(0, i * kStrip, kAll, kStrip); };
      const View<T> a22 = factors_.block(end, end, n - end, n - end);
      subtract_product(strip(a22), how, below(steps_.back()), strip(beside(steps_.back())));  // A22 −= M·A12
    });
  }
}

template <Scalar T>
ReferenceLu<T>::ReferenceLu(Matrix<T> factors, std::vector<Index> order, Index d)
    : factors_(std::move(factors)), order_(std::move(order)) {
  const Index n = factors_.rows;
  validate(std::ssize(order_) == n && all_below(order_, n), "an order has the matrix's rows");
  for (Index first = 0; first < n; first += d)
    steps_.push_back({first, std::min(first + d, n), SquareLu<T>(factors_.clipped(first, first, d, d))});
}

// Every group proposes, each site merges its groups' proposals, and then the sites' are merged.
template <Scalar T>
Proposal<T> ReferenceLu<T>::tournament(Index first, Index end, const RowDistribution& distribution) const {
  std::vector<std::vector<Index>> live_rows(distribution.groups);
  for (Index i = first; i < factors_.rows; ++i) live_rows[distribution.group_of_row[order_[i]]].push_back(i);

  std::vector<Proposal<T>> of_sites;
  for (Index site = 0; site < distribution.sites; ++site) {
    std::vector<Proposal<T>> of_groups;
    for (Index group = site; group < distribution.groups; group += distribution.sites) {
      const Matrix<T> slice = gather_rows<T>(factors_.col_range(first, end), live_rows[group]);
      of_groups.push_back(propose<T>(slice, live_rows[group]));
    }
    of_sites.push_back(merge<T>(of_groups));
  }
  return merge<T>(of_sites);
}

// The cluster leaves rows where they lie. Swapping them is the same arithmetic on whole blocks.
template <Scalar T>
void ReferenceLu<T>::move_to_top(Index first, const std::vector<Index>& winners) {
  std::vector<Index> swaps = winners;
  for (Index k = 0; k < std::ssize(swaps); ++k) {
    std::replace(swaps.begin() + k + 1, swaps.end(), first + k, swaps[k]);
    std::swap(order_[first + k], order_[swaps[k]]);
  }
  for (Index j = 0; j < factors_.cols; ++j) {
    for (Index k = 0; k < std::ssize(swaps); ++k) std::swap(factors_(first + k, j), factors_(swaps[k], j));
  }
}

template <Scalar T>
View<T> ReferenceLu<T>::below(const Step& step) const {
  return factors_.col_range(step.first, step.end).row_range(step.end, factors_.rows);
}

template <Scalar T>
View<T> ReferenceLu<T>::beside(const Step& step) const {
  return factors_.row_range(step.first, step.end).col_range(step.end, factors_.cols);
}

template <Scalar T>
void ReferenceLu<T>::solve(Op op, View<T> b) const {
  const Matrix<T> x = op == Op::plain ? gather_rows<T>(b, order_) : Matrix<T>::copy_of(b);
  const auto own = [&](const Step& step) { return x.row_range(step.first, step.end); };
  const auto rest = [&](const Step& step) { return x.row_range(step.end, x.rows); };
  if (op == Op::plain) {  // U⁻¹·L⁻¹·P
    for (const Step& step : steps_) subtract_product(rest(step), op, below(step), own(step));
    for (auto step = steps_.rbegin(); step != steps_.rend(); ++step) {
      subtract_product(own(*step), op, beside(*step), rest(*step));
      step->a11.solve(op, own(*step));
    }
    return copy<T>(x, b);
  }
  for (const Step& step : steps_) {  // Pᵀ·L⁻ᴴ·U⁻ᴴ
    step.a11.solve(op, own(step));
    subtract_product(rest(step), op, beside(step), own(step));
  }
  for (auto step = steps_.rbegin(); step != steps_.rend(); ++step) {
    subtract_product(own(*step), op, below(*step), rest(*step));
  }
  for (Index j = 0; j < b.cols; ++j) {
    for (Index i = 0; i < b.rows; ++i) b(order_[i], j) = x(i, j);
  }
}

#define INSTANTIATE(T) template class ReferenceLu<T>;
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::numeric
