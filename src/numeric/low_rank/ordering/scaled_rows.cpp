#include "numeric/low_rank/ordering/scaled_rows.hpp"

#include "numeric/vectorize.hpp"

namespace farsolve::numeric::low_rank {
namespace {

// The product of two such powers of two is a normal number.
bool is_moderate(int exponent) { return std::abs(exponent) <= 500; }

template <Entry E>
FARSOLVE_VECTORIZED void scale(const E* row, double row_factor, std::span<const Index> columns,
                               const double* factors, LowPrecision<E>* __restrict to) {
  for (std::size_t j = 0; j < columns.size(); ++j)
    to[j] = LowPrecision<E>(row[columns[j]] * (row_factor * factors[j]));
}

}  // namespace

ScaledRows::ScaledRows(const Scaling& scaling, std::span<const Index> columns)
    : scaling_(scaling), columns_(columns) {
  if (!std::ranges::all_of(scaling.col_exponents, is_moderate)) return;
  for (const Index j : columns) factors_.push_back(power_of_two(scaling.col_exponents[j]));
}

template <Entry E>
void ScaledRows::fill(Index row, std::span<const E> of_a, std::span<LowPrecision<E>> of_s,
                      Index first) const {
  require(first + of_s.size() <= columns_.size() && of_a.size() == scaling_.col_exponents.size(),
          "a row is whole");
  const std::span columns = columns_.subspan(first, of_s.size());
  const int exponent = scaling_.row_exponents[row];
  if (!factors_.empty() && is_moderate(exponent))
    return scale<E>(of_a.data(), power_of_two(exponent), columns, factors_.data() + first, of_s.data());
  scaled_columns<LowPrecision<E>>(scaling_, row, {of_a.data(), 1, std::ssize(of_a)}, columns,
                                  {of_s.data(), 1, std::ssize(of_s), 1});
}

#define INSTANTIATE(E) \
  template void ScaledRows::fill<E>(Index, std::span<const E>, std::span<LowPrecision<E>>, Index) const;
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank
