// One round of Higham and Tisseur's block form of Hager's estimator (SIAM J. Matrix Anal. Appl. 21, 2000).
// Columns are cheap and solves are not, so it is wider and shorter than LAPACK's.
#include "numeric/refinement/condition.hpp"

#include <numeric>
#include <random>

namespace farsolve::numeric {
namespace {

constexpr Index kWidth = 4;

// Ones, and then random numbers up to 1. Mere signs would often cancel in two rows that are nearly alike.
template <Entry E>
Matrix<E> starting_loads(Index n, Index width, std::uint64_t seed) {
  std::mt19937_64 random(seed - 1);  // not the probe's
  const Matrix<E> loads(n, width);
  for (Index k = 0; k < width; ++k) {
    for (Index i = 0; i < n; ++i) loads(i, k) = k == 0 ? 1 : double(std::int64_t(random())) * 0x1p-63;
  }
  return loads;
}

template <Entry E>
double column_sum(In<E> a, Index k) {
  double sum = 0;
  for (Index i = 0; i < a.rows; ++i) sum += modulus(a(i, k));
  return worst(0.0, sum);
}

template <Entry E>
struct HeavyLines {
  InverseNorms norms;
  std::vector<Index> columns;  // of S⁻¹, the likeliest first
  Matrix<E> row;               // of W·S⁻¹, as a conjugated row of S⁻¹
};

template <Entry E>
HeavyLines<E> find_heavy_lines(const RemoteSystem<E>& system) {
  const Index n = system.n(), width = std::min(kWidth, n);
  HeavyLines<E> found;
  InverseNorms& norms = found.norms;
  Matrix<E> b, x;
  std::vector<Index> rows;

  // Where S⁻¹·loads is large, S⁻¹ has a heavy row. Its signs are the direction in which the 1-norm grows.
  system.compute([&] { b = starting_loads<E>(n, width, system.seed); });
  x = system.solve(Op::plain, b);
  system.compute([&] {
    rows = heaviest_rows<E>(x, width, &system.scaling);
    b = Matrix<E>::zeros(n, 2 * width);
    for (Index k = 0; k < width; ++k) {
      norms.scaled = std::max(norms.scaled, column_sum<E>(x, k) / double(n));
      for (Index i = 0; i < n; ++i) b(i, k) = sign(x(i, k));
      b(rows[k], width + k) = 1;
    }
  });

  // This fetches those rows, conjugated, and points at the heavy columns.
  x = system.solve(Op::adjoint, b);
  system.compute([&] {
    found.columns = heaviest_rows<E>(x.col_range(0, width), width, nullptr);
    norms.scaled = std::max(norms.scaled, max_abs<E>(x));
    for (Index k = 0; k < width; ++k) {
      const Wide row_sum =
          column_sum<E>(x, width + k) * wide_power_of_two(system.scaling.weight_exponent(rows[k]));
      if (row_sum < norms.weighted) continue;
      norms.weighted = row_sum;
      found.row = Matrix<E>::copy_of(x.col_range(width + k, width + k + 1));
    }
  });
  return found;
}

}  // namespace

template <Entry E>
std::vector<Index> heaviest_rows(In<E> a, Index count, const Scaling* weights) {
  std::vector<Wide> weight(a.rows);
  for (Index i = 0; i < a.rows; ++i) {
    for (Index k = 0; k < a.cols; ++k) weight[i] = worst<Wide>(weight[i], modulus(a(i, k)));
    if (weights) weight[i] *= wide_power_of_two(weights->weight_exponent(i));
  }
  std::vector<Index> rows(a.rows);
  std::iota(rows.begin(), rows.end(), 0);
  std::ranges::partial_sort(rows, rows.begin() + count, std::greater(), [&](Index i) { return weight[i]; });
  rows.resize(count);
  return rows;
}

template <Entry E>
InverseNorms estimate_inverse_norms(const RemoteSystem<E>& system) {
  auto [norms, columns, row] = find_heavy_lines(system);
  const auto units = Matrix<E>::zeros(system.n(), std::ssize(columns));
  for (Index k = 0; k < units.cols; ++k) units(columns[k], k) = 1;
  const Matrix<E> x = system.solve(Op::plain, units);
  for (Index k = 0; k < x.cols; ++k) norms.scaled = std::max(norms.scaled, column_sum<E>(x, k));
  return norms;
}

template <Entry E>
Matrix<E> most_magnified_rhs(const RemoteSystem<E>& system) {
  const HeavyLines<E> found = find_heavy_lines(system);
  const auto rhs = Matrix<E>::zeros(system.n(), 2);
  rhs(found.columns.front(), 0) = 1;
  for (Index i = 0; i < rhs.rows; ++i) rhs(i, 1) = sign(found.row(i, 0));
  return rhs;
}

template <Entry E>
InverseNorms inverse_norms_from(const Scaling& scaling, std::span<const E> column,
                                std::span<const E> row_sums) {
  InverseNorms norms;
  for (std::size_t j = 0; j < column.size(); ++j) {
    norms.scaled += modulus(column[j]);
    norms.weighted = std::max(norms.weighted, std::max(modulus(row_sums[j]), modulus(column[j])) *
                                                  wide_power_of_two(scaling.weight_exponent(j)));
  }
  return norms;
}

#define INSTANTIATE(E)                                                        \
  template std::vector<Index> heaviest_rows<E>(In<E>, Index, const Scaling*); \
  template InverseNorms estimate_inverse_norms(const RemoteSystem<E>&);       \
  template Matrix<E> most_magnified_rhs(const RemoteSystem<E>&);              \
  template InverseNorms inverse_norms_from(const Scaling&, std::span<const E>, std::span<const E>);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
