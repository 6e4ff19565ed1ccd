#include "numeric/lu/reference.hpp"

#include <numeric>

namespace farsolve::numeric {
namespace {

// Of the rows or columns that one task takes: whole registers of every kernel.
constexpr Index kLeastRun = 192, kLongestRun = 1536;
// So many tasks along a side keep dozens of threads busy.
constexpr Index kRunsPerSide = 12, kRunsPerLine = 64;

Index run_for(Index length, Index runs) {
  return std::clamp(round_up(length / runs, kLeastRun), kLeastRun, kLongestRun);
}

// The largest that part(start, length) returns, for runs that cover `count`.
double largest_of_runs(Index count, const Tasks& tasks, const std::function<double(Index, Index)>& part) {
  const Index run = run_for(count, kRunsPerLine);
  std::vector<double> largest(ceil_div(count, run) + 1);
  tasks(std::ssize(largest) - 1, [&](Index i) { largest[i] = part(i * run, run); });
  return std::ranges::max(largest);
}

// C −= op(A)·B, for an A that is long in one direction. Any tasks take runs of that.
template <Scalar T>
void subtract_in_runs(View<T> c, Op op, In<T> a, In<T> b, const Tasks& tasks) {
  const Index length = std::max(c.rows, b.rows), run = std::max(run_for(length, kRunsPerLine), 4 * kLeastRun);
  if (!tasks || length <= run) return subtract_product<T>(c, op, a, b);
  const bool cuts_c = c.rows == length;
  const auto rows = [run](auto of, Index i) { return of.clipped(i * run, 0, run, kAll); };
  const auto part = [&](Index i) {
    return cuts_c == (op == Op::plain) ? rows(a, i) : a.clipped(0, i * run, kAll, run);
  };
  const Index runs = ceil_div(length, run);
  if (cuts_c) return tasks(runs, [&](Index i) { subtract_product<T>(rows(c, i), op, part(i), b); });
  std::vector<Matrix<T>> terms(runs);
  tasks(runs, [&](Index i) {
    subtract_product<T>(terms[i] = Matrix<T>::zeros(c.rows, c.cols), op, part(i), rows(b, i));
  });
  for (const Matrix<T>& term : terms) {
    for (Index j = 0; j < c.cols; ++j)
      std::transform(c.column(j), c.column(j) + c.rows, term.column(j), c.column(j), std::plus());
  }
}

}  // namespace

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
  const Index n = factors_.rows;
  std::iota(order_.begin(), order_.end(), 0);
  for (Index first = 0; first < n; first += d) {
    const Index end = std::min(first + d, n);
    const double winners = move_to_top(first, tournament(first, end, distribution, tasks).ids, tasks);
    tasks(1, [&](Index) {
      steps_.push_back({first, end, SquareLu<T>(factors_.clipped(first, first, d, d))});
    });
    const Step& step = steps_.back();
    const double multipliers = find_multipliers(step, tasks);  // M = A21·A11⁻¹
    update(step, how, tasks);                                  // A22 −= M·A12

    if (growth_.zero_column) continue;
    growth_.winners = std::max(growth_.winners, winners);
    growth_.diagonal_u = std::max(growth_.diagonal_u, step.a11.max_abs_u());
    if (const auto zero = step.a11.first_zero_pivot()) {
      growth_.zero_column = first + *zero;
    } else {
      growth_.multipliers = std::max(growth_.multipliers, multipliers);
    }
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
Proposal<T> ReferenceLu<T>::tournament(Index first, Index end, const RowDistribution& distribution,
                                       const Tasks& tasks) const {
  std::vector<std::vector<Index>> live_rows(distribution.groups);
  for (Index i = first; i < factors_.rows; ++i) live_rows[distribution.group_of_row[order_[i]]].push_back(i);

  const Index sites = distribution.sites;
  std::vector<std::vector<Proposal<T>>> of_groups;
  for (Index site = 0; site < sites; ++site)
    of_groups.emplace_back(ceil_div(distribution.groups - site, sites));
  tasks(distribution.groups, [&](Index group) {
    const Matrix<T> slice = gather_rows<T>(factors_.col_range(first, end), live_rows[group]);
    of_groups[group % sites][group / sites] = propose<T>(slice, live_rows[group]);
  });
  std::vector<Proposal<T>> of_sites(sites);
  tasks(sites, [&](Index site) { of_sites[site] = merge<T>(of_groups[site]); });
  Proposal<T> winners;
  tasks(1, [&](Index) { winners = merge<T>(of_sites); });
  return winners;
}

// The cluster leaves rows where they lie. Swapping them is the same arithmetic on whole blocks.
template <Scalar T>
double ReferenceLu<T>::move_to_top(Index first, const std::vector<Index>& winners, const Tasks& tasks) {
  std::vector<Index> swaps = winners;
  for (Index k = 0; k < std::ssize(swaps); ++k) {
    std::replace(swaps.begin() + k + 1, swaps.end(), first + k, swaps[k]);
    std::swap(order_[first + k], order_[swaps[k]]);
  }
  return largest_of_runs(factors_.cols, tasks, [&](Index start, Index length) {
    const View<T> some = factors_.clipped(0, start, kAll, length);
    for (Index j = 0; j < some.cols; ++j) {
      for (Index k = 0; k < std::ssize(swaps); ++k) std::swap(some(first + k, j), some(swaps[k], j));
    }
    return max_abs<T>(some.clipped(first, std::max<Index>(first - start, 0), std::ssize(swaps), kAll));
  });
}

template <Scalar T>
double ReferenceLu<T>::find_multipliers(const Step& step, const Tasks& tasks) {
  return largest_of_runs(factors_.rows - step.end, tasks, [&](Index start, Index length) {
    const View<T> some = below(step).clipped(start, 0, length, kAll);
    step.a11.solve_from_right(some);
    return max_abs<T>(some);
  });
}

template <Scalar T>
void ReferenceLu<T>::update(const Step& step, Multiplication how, const Tasks& tasks) {
  const View<T> a22 = factors_.clipped(step.end, step.end, kAll, kAll);
  const Index run = run_for(a22.rows, kRunsPerSide), runs = ceil_div(a22.rows, run);
  tasks(runs * runs, [&](Index k) {
    const Index row = k % runs * run, col = k / runs * run;
    subtract_product(a22.clipped(row, col, run, run), how, below(step).clipped(row, 0, run, kAll),
                     beside(step).clipped(0, col, kAll, run));
  });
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
void ReferenceLu<T>::solve(Op op, View<T> b, const Tasks& tasks) const {
  const Matrix<T> x = op == Op::plain ? gather_rows<T>(b, order_) : Matrix<T>::copy_of(b);
  const auto own = [&](const Step& step) { return x.row_range(step.first, step.end); };
  const auto rest = [&](const Step& step) { return x.row_range(step.end, x.rows); };
  if (op == Op::plain) {  // U⁻¹·L⁻¹·P
    for (const Step& step : steps_) subtract_in_runs(rest(step), op, below(step), own(step), tasks);
    for (auto step = steps_.rbegin(); step != steps_.rend(); ++step) {
      subtract_in_runs(own(*step), op, beside(*step), rest(*step), tasks);
      step->a11.solve(op, own(*step));
    }
    return copy<T>(x, b);
  }
  for (const Step& step : steps_) {  // Pᵀ·L⁻ᴴ·U⁻ᴴ
    step.a11.solve(op, own(step));
    subtract_in_runs(rest(step), op, beside(step), own(step), tasks);
  }
  for (auto step = steps_.rbegin(); step != steps_.rend(); ++step) {
    subtract_in_runs(own(*step), op, below(*step), rest(*step), tasks);
  }
  for (Index j = 0; j < b.cols; ++j) {
    for (Index i = 0; i < b.rows; ++i) b(order_[i], j) = x(i, j);
  }
}

#define INSTANTIATE(T) template class ReferenceLu<T>;
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::numeric
