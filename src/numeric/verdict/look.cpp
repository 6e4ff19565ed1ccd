#include "numeric/verdict/look.hpp"

#include "numeric/verdict/exact_sums.hpp"

namespace farsolve::numeric {
namespace {

constexpr Index kMostEntries = 1 << 19, kFewestColumns = 8;

}  // namespace

std::vector<Index> spread_columns(Index n, Index count) {
  std::vector<Index> columns;
  for (Index k = 0; k < count; ++k) {
    const Index first = k * n / count, width = (k + 1) * n / count - first;
    columns.push_back(first + k * k / 2 % width);
  }
  return columns;
}

template <Entry E>
Matrix<E> unscaled_columns(const Scaling& scaling, View<const E> scaled) {
  const Matrix<E> columns(scaled.rows, scaled.cols);
  for (Index k = 0; k < scaled.cols; ++k) {
    for (Index i = 0; i < scaled.rows; ++i)
      columns(i, k) = E(widened(scaled(i, k)) * wide_power_of_two(-scaling.row_exponents[i]));
  }
  return columns;
}

template <Entry E>
Look<E>::Look(RemoteSystem<E>& system)
    : system_(system),
      multiply_(system.multiply),
      is_wanted_(system.entry_errors.scrutiny != Scrutiny::none) {
  const bool needs_digits = system.entry_errors.scrutiny == Scrutiny::short_numbers;
  const std::optional<Certificate>& earlier = system.certificate;
  if (earlier && earlier->serves(system.entry_errors, system.scaling) &&
      (earlier->judged.shown || !needs_digits)) {
    is_wanted_ = false;
    if (needs_digits) count_in(*earlier->judged.shown);
  }
}

template <Entry E>
Products<E> Look<E>::multiply(View<const E> x, Summation summation) {
  if (summation != Summation::working || !std::exchange(is_wanted_, false)) return multiply_(x, summation);
  const Index n = x.rows, count = system_.entry_errors.scrutiny == Scrutiny::short_numbers
                                      ? std::min(n, std::max(kFewestColumns, kMostEntries / n))
                                      : 0;
  Index ones = 0;  // the gate has usually brought them
  while (ones < x.cols &&
         std::any_of(x.column(ones), x.column(ones) + n, [](E entry) { return entry != E(1); }))
    ++ones;
  const Index first = std::max(x.cols, ones + 1);
  const auto wider = Matrix<E>::zeros(n, first + count);
  copy<E>(x, wider.col_range(0, x.cols));
  std::fill_n(wider.column(ones), n, E(1));
  for (Index k = first; const Index j : spread_columns(n, count)) wider(j, k++) = 1;
  const Products<E> products = multiply_(wider, summation);
  system_.compute([&] { sums_ = products.columns(ones, 1), take(products, first, count); });
  if (count > 0) count_in(rounding_.of_all);
  return products.columns(0, x.cols);
}

template <Entry E>
void Look<E>::take(const Products<E>& products, Index first, Index count) {
  if (count == 0) return;
  const Matrix<E> entries =
      unscaled_columns<E>(system_.scaling, products.signed_sum.col_range(first, first + count));
  rounding_ = rounding_of_entries(as_reals(std::span(entries.data, entries.rows * count)));
  if (rounding_.of_all > 0 && sums_rule_out_a_print<E>(entries, sums_))
    rounding_.of_all = rounding_.of_most = 0;
}

template <Entry E>
void Look<E>::count_in(double shown) {
  system_.entry_errors.shown = shown;
  system_.entry_errors.of_matrix = std::max(system_.entry_errors.of_matrix, shown);
}

#define INSTANTIATE(E)    \
  template class Look<E>; \
  template Matrix<E> unscaled_columns(const Scaling&, View<const E>);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
