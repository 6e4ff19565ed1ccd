#include "numeric/low_rank/cross/tiled_entries.hpp"

#include "core/vectorize.hpp"
#include "numeric/low_rank/compression/products.hpp"

namespace farsolve::numeric::low_rank {
namespace {

Selection select(const std::vector<Index>& order, const std::vector<int>& exponents, const Untying& untying,
                 Index first, std::span<const Index> which) {
  Selection selection;
  selection.of_a.reserve(which.size());
  const Tie* last = nullptr;
  for (const Index k : which) {
    const Index position = first + k;
    const auto ties =
        untying.ties.empty() ? std::span<const Tie>() : untying.ties_between(position, position + 1);
    if (ties.empty()) {
      if (!untying.ties.empty()) selection.wanted.push_back(std::ssize(selection.of_a));
      selection.of_a.push_back(order[position]);
      continue;
    }
    if (const Tie& tie = ties[0]; std::exchange(last, &tie) != &tie) {
      selection.mixing.ties.push_back({std::ssize(selection.of_a), tie.count, tie.weights});
      selection.of_a.insert(selection.of_a.end(), order.begin() + tie.first, order.begin() + tie.end());
    }
    selection.wanted.push_back(selection.mixing.ties.back().first + position - last->first);
  }
  selection.factors.resize(selection.of_a.size());
  std::ranges::transform(selection.of_a, selection.factors.begin(),
                         [&](Index i) { return power_of_two(exponents[i]); });
  return selection;
}

// `from` may be `to`.
template <Entry E>
FARSOLVE_VECTORIZED void balance(View<const E> from, const double* of_rows, const double* of_columns,
                                 View<E> to) {
  for (Index j = 0; j < from.cols; ++j) {
    const E* const in = from.column(j);
    E* const out = to.column(j);
    const double factor = of_columns[j];
#pragma GCC ivdep
    for (Index i = 0; i < from.rows; ++i) out[i] = in[i] * (of_rows[i] * factor);
  }
}

// A[rows, columns]ᵀ
template <Entry E>
Matrix<E> filled(const Fill& fill, const Selection& rows, const Selection& columns) {
  const Matrix<E> entries(std::ssize(columns.of_a), std::ssize(rows.of_a));
  fill(rows.of_a, columns.of_a, entries.buffer().template as<double>());
  return entries;
}

bool has_ties(const Selection& selection) { return !selection.mixing.ties.empty(); }
Index place_of(const Selection& selection, Index k) { return has_ties(selection) ? selection.wanted[k] : k; }

}  // namespace

Selection Selection::of_rows(const Analysis& analysis, Index block, std::span<const Index> which) {
  return select(analysis.tiling.rows, analysis.balancing.row_exponents, analysis.untying,
                analysis.tiling.starts[block], which);
}

// A row a becomes a·Qᴴ.
Selection Selection::of_columns(const Analysis& analysis, Index block, std::span<const Index> which) {
  Selection selection = select(analysis.tiling.columns, analysis.balancing.col_exponents,
                               analysis.column_untying, analysis.tiling.starts[block], which);
  selection.mixing = selection.mixing.conjugate();
  return selection;
}

template <Entry E>
void evaluate_transposed(const Fill& fill, const Selection& rows, const Selection& columns, View<E> out) {
  const Matrix<E> entries = filled<E>(fill, rows, columns);
  const bool is_plain = !has_ties(rows) && !has_ties(columns);
  balance<E>(entries, columns.factors.data(), rows.factors.data(), is_plain ? out : View<E>(entries));
  if (is_plain) return;
  rows.mixing.apply_to_stored<E>(0, entries);
  columns.mixing.apply<E>(Op::plain, 0, entries);
  for (Index i = 0; i < out.cols; ++i) {
    for (Index j = 0; j < out.rows; ++j) out(j, i) = entries(place_of(columns, j), place_of(rows, i));
  }
}

template <Entry E>
void evaluate(const Fill& fill, const Selection& rows, const Selection& columns, View<E> out) {
  if (has_ties(rows) || has_ties(columns)) {
    const Matrix<E> mixed(out.cols, out.rows);
    evaluate_transposed<E>(fill, rows, columns, mixed);
    return transpose_into<E>(mixed, out);
  }
  transpose_into<E>(filled<E>(fill, rows, columns), out);
  balance<E>(out, rows.factors.data(), columns.factors.data(), out);
}

#define INSTANTIATE(E)                                                                 \
  template void evaluate<E>(const Fill&, const Selection&, const Selection&, View<E>); \
  template void evaluate_transposed<E>(const Fill&, const Selection&, const Selection&, View<E>);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank
