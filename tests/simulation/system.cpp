#include "tests/simulation/system.hpp"

#include <lapacke.h>

#include <array>
#include <numeric>

#include "core/parts.hpp"
#include "numeric/scaling.hpp"

namespace farsolve::simulation {
namespace {

using numeric::Matrix;

// Well conditioned, but made to defeat pivoting.
constexpr std::array<std::string_view, 4> kGrowthFamilies{"wilkinson", "foster", "wright", "tournament-trap"};

Matrix<double> equilibrated(const Buffer& a, Index n) {
  const numeric::RowBlock<double> rows{a.as<const double>().data(), n, n};
  numeric::Survey survey(n);
  survey.add(0, rows);
  std::vector<Index> columns(n);
  std::iota(columns.begin(), columns.end(), 0);
  const Matrix<double> scaled(n, n);
  numeric::scaled_columns<double>(survey.scaling(), 0, rows, columns, scaled);
  return scaled;
}

double condition_of(const Matrix<double>& matrix) {
  const auto factors = Matrix<double>::copy_of(matrix);
  const lapack_int n = lapack_int(matrix.rows);
  const double norm = LAPACKE_dlange(LAPACK_COL_MAJOR, '1', n, n, factors.data, n);
  std::vector<lapack_int> pivots(n);
  double reciprocal = 0;
  if (LAPACKE_dgetrf(LAPACK_COL_MAJOR, n, n, factors.data, n, pivots.data()) == 0)
    LAPACKE_dgecon(LAPACK_COL_MAJOR, '1', n, factors.data, n, norm, &reciprocal);
  return 1 / reciprocal;
}

}  // namespace

System::System(const examples::Family& of, Index order, Index loads, Dice& dice)
    : family(of), n(order), a(Buffer::allocate(n * n * kNumberBytes)), b(Buffer::allocate(n * kNumberBytes)) {
  examples::make_example(family.name, n, dice.seed()).value()->fill(0, a.as<double>(), b.as<double>());
  for (Index index = 0; index < MatrixParts{n}.count(); ++index)
    part_digests.push_back(sha256(part(index).view()));
  scaled = equilibrated(a, n);
  condition = condition_of(scaled);
  if (loads > 1) *this = with_other_loads(loads, dice);
}

// Each equation's load keeps its order of magnitude, so that x stays within range.
System System::with_other_loads(Index count, Dice& dice) const {
  System other = *this;
  other.rhs_count = count;
  other.b = Buffer::allocate(n * count * kNumberBytes);
  for (Index i = 0; i < n * count; ++i)
    other.b.as<double>()[i] = b.as<double>()[i / count * rhs_count] * dice.between(0.5, 1);
  return other;
}

Buffer System::part(Index index) const {
  const MatrixParts parts{n};
  return a.slice(parts.first_row(index) * n * kNumberBytes, parts.size(index));
}

double System::backward_error(const Buffer& x) const {
  if (x.size() != b.size()) return HUGE_VAL;
  long double worst = 0;
  for (Index k = 0; k < rhs_count; ++k) {
    const auto entry = [&](const Buffer& array, Index i) -> long double {
      return array.as<double>()[i * rhs_count + k];
    };
    long double residual = 0, norm_a = 0, norm_x = 0, norm_b = 0;
    for (Index i = 0; i < n; ++i) {
      if (!std::isfinite(entry(x, i))) return HUGE_VAL;
      long double rest = entry(b, i), row = 0;
      for (Index j = 0; j < n; ++j) {
        rest -= a.as<double>()[i * n + j] * entry(x, j);
        row += std::abs(a.as<double>()[i * n + j]);
      }
      residual = std::max(residual, std::abs(rest));
      norm_a = std::max(norm_a, row);
      norm_x = std::max(norm_x, std::abs(entry(x, i)));
      norm_b = std::max(norm_b, std::abs(entry(b, i)));
    }
    if (residual > 0) worst = std::max(worst, residual / (norm_a * norm_x + norm_b));
  }
  return double(worst);
}

bool System::may_be_refused() const {
  constexpr double kNearlySingular = 1e14;
  return family.nature == examples::Nature::singular || condition > kNearlySingular;
}

bool System::is_well_behaved(bool in_fp64) const {
  return family.nature != examples::Nature::singular &&
         std::ranges::count(kGrowthFamilies, family.name) == 0 && condition < (in_fp64 ? 1e10 : 1e4);
}

}  // namespace farsolve::simulation
