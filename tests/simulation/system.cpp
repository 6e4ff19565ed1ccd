#include "tests/simulation/system.hpp"

#include <lapacke.h>

#include <array>

#include "core/api/parts.hpp"
#include "numeric/verdict/local_system.hpp"

namespace farsolve::simulation {
namespace {

using numeric::Complex;
using numeric::Matrix;

// Well conditioned, but made to defeat pivoting.
constexpr std::array<std::string_view, 4> kGrowthFamilies{"wilkinson", "foster", "wright", "tournament-trap"};

template <numeric::Entry E>
Matrix<E> equilibrated(const Buffer& a, Index n) {
  const numeric::RowBlock<E> rows{a.as<const E>().data(), n, n};
  return numeric::scaled_matrix<E>(numeric::scaling_of(rows), rows);
}

// The most bits by which an entry of the equilibrated Aᵀ exceeds the same one of the equilibrated A.
template <numeric::Entry E>
int magnification_by_transposing(const Buffer& a, Index n) {
  const Matrix<E> columns(a, n, n), rows(n, n);
  for (Index i = 0; i < n; ++i) {
    for (Index j = 0; j < n; ++j) rows(i, j) = columns(j, i);
  }
  const numeric::Scaling stored = numeric::scaling_of<E>({columns.data, n, n});
  const numeric::Scaling transposed = numeric::scaling_of<E>({rows.data, n, n});
  const auto most_over = [n](const std::vector<int>& exponents, const std::vector<int>& others) {
    std::vector<int> differences(n);
    std::ranges::transform(exponents, others, differences.begin(), std::minus());
    return std::ranges::max(differences);
  };
  return most_over(transposed.col_exponents, stored.row_exponents) +
         most_over(transposed.row_exponents, stored.col_exponents);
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

// Of the real matrix that does the same to real and imaginary parts, which is within a factor of two.
double condition_of(const Matrix<Complex>& matrix) {
  const Matrix<Complex> both(matrix.rows, 2 * matrix.cols);
  for (Index j = 0; j < matrix.cols; ++j) {
    for (Index i = 0; i < matrix.rows; ++i)
      both(i, 2 * j) = matrix(i, j), both(i, 2 * j + 1) = Complex(0, 1) * matrix(i, j);
  }
  return condition_of(Matrix<double>(both.buffer(), both.cols, both.cols));
}

std::complex<long double> entry_of(const Buffer& array, Dtype dtype, Index k) {
  return dtype == pb::COMPLEX128 ? array.as<Complex>()[k] : array.as<double>()[k];
}

}  // namespace

System::System(const examples::Family& of, Index order, Index columns, Random& rng) : family(of), n(order) {
  const auto example = examples::make_example(family.name, n, rng.seed()).value();
  dtype = matrix_dtype = example->dtype();
  a = Buffer::allocate(n * n * entry_bytes(dtype));
  b = Buffer::allocate(n * entry_bytes(dtype));
  example->fill(0, a.as<double>(), b.as<double>());
  describe_matrix();
  if (columns > 1) *this = with_other_rhs(columns, rng);
}

void System::describe_matrix() {
  part_digests.clear();
  for (Index index = 0; index < MatrixParts{n, matrix_dtype}.count(); ++index)
    part_digests.push_back(sha256(part(index).view()));
  const auto keep = [this](const auto& matrix) {
    scaled = matrix.buffer(), condition = condition_of(matrix);
  };
  matrix_dtype == pb::COMPLEX128 ? keep(equilibrated<Complex>(a, n)) : keep(equilibrated<double>(a, n));
}

System System::before(const PatchIndices& patch, Index order, Random& rng) const {
  const Index width = numbers_per_entry(matrix_dtype);
  System base = *this;
  base.n = order;
  base.a = Buffer::allocate(order * order * entry_bytes(matrix_dtype));
  base.b = b.slice(0, order * rhs_count * entry_bytes(dtype));
  for (Index i = 0; i < order; ++i) {
    for (Index k = 0; k < order * width; ++k) {
      const bool differs = std::ranges::count(patch.rows, i) + std::ranges::count(patch.cols, k / width) > 0;
      base.a.as<double>()[i * order * width + k] =
          a.as<double>()[i * n * width + k] * (differs ? rng.between(2, 3) : 1);
    }
  }
  base.describe_matrix();
  return base;
}

std::vector<Buffer> System::parts_of(const PatchIndices& patch) const {
  const Bytes each = entry_bytes(matrix_dtype);
  std::string rows, cols;
  for (const Index i : patch.rows) rows += a.view().substr(i * n * each, n * each);
  for (Index i = 0; i < n; ++i) {
    for (const Index j : patch.cols) cols += a.view().substr((i * n + j) * each, each);
  }
  std::vector<Buffer> parts{Buffer::copy_of(rows), Buffer::copy_of(cols)};
  std::erase_if(parts, std::mem_fn(&Buffer::empty));
  return parts;
}

// Each equation's load keeps its order of magnitude, so that x stays within range.
System System::with_other_rhs(Index count, Random& rng) const {
  const Index width = numbers_per_entry(dtype);
  System other = *this;
  other.rhs_count = count;
  other.b = Buffer::allocate(n * count * entry_bytes(dtype));
  for (Index i = 0; i < n * count * width; ++i) {
    const Index row = i / (count * width);
    other.b.as<double>()[i] = b.as<double>()[row * rhs_count * width + i % width] * rng.between(0.5, 1);
  }
  return other;
}

// Or negated, if that would overflow. The condition stays as it is.
System System::with_doubled_matrix() const {
  System other = *this;
  other.a = Buffer::copy_of(a.view());
  const bool would_overflow =
      std::ranges::any_of(a.as<const double>(), [](double number) { return std::isinf(2 * number); });
  for (double& number : other.a.as<double>()) number *= would_overflow ? -1 : 2;
  other.scaled = matrix_dtype == pb::COMPLEX128 ? equilibrated<Complex>(other.a, n).buffer()
                                                : equilibrated<double>(other.a, n).buffer();
  for (Index index = 0; index < std::ssize(part_digests); ++index)
    other.part_digests[index] = sha256(other.part(index).view());
  return other;
}

System System::with_complex_rhs(Random& rng) const {
  if (dtype == pb::COMPLEX128) return *this;
  System other = with_other_rhs(2 * rhs_count, rng);
  other.rhs_count = rhs_count;
  other.dtype = pb::COMPLEX128;
  return other;
}

// b = Aᵀ·R·u for a random u, so that x stays within range.
System System::transposed(bool and_conjugated, Random& rng) const {
  System other = with_other_rhs(rhs_count, rng);
  other.transpose = true, other.conjugate = and_conjugated;
  const Index width = rhs_count * numbers_per_entry(dtype);
  std::vector<long double> sums(n * width);
  for (Index i = 0; i < n; ++i) {
    long double largest = std::numeric_limits<double>::min();
    for (Index j = 0; j < n; ++j) largest = std::max(largest, std::abs(entry_of(a, matrix_dtype, i * n + j)));
    for (Index k = 0; k < width; ++k) {
      const long double weight = rng.between(-1, 1) / largest;
      for (Index j = 0; j < n; ++j)
        sums[j * width + k] += entry_of(a, matrix_dtype, i * n + j).real() * weight;
    }
  }
  std::ranges::copy(sums, other.b.as<double>().begin());
  return other;
}

Buffer System::part(Index index) const {
  const MatrixParts parts{n, matrix_dtype};
  return a.slice(parts.first_row(index) * parts.row_size(), parts.size(index));
}

System::Errors System::errors_of(const Buffer& x) const {
  if (x.size() != b.size()) return {HUGE_VAL};
  const auto coefficient = [&](Index i, Index j) {
    const auto stored = entry_of(a, matrix_dtype, transpose ? j * n + i : i * n + j);
    return conjugate ? std::conj(stored) : stored;
  };
  const auto size_of = [](const std::complex<long double>& z) { return std::sqrt(std::norm(z)); };
  Errors worst;
  for (Index k = 0; k < rhs_count; ++k) {
    const auto entry = [&](const Buffer& array, Index i) {
      return entry_of(array, dtype, i * rhs_count + k);
    };
    long double residual = 0, norm_a = 0, norm_x = 0, norm_b = 0, norm_y = 0;
    long double scaled_residual = 0, scaled_b = 0, residual_squares = 0, b_squares = 0;
    std::vector<std::pair<long double, long double>> rows;  // the residual and the terms, scaled
    for (Index i = 0; i < n; ++i) {
      if (!std::isfinite(std::abs(entry(x, i)))) return {HUGE_VAL};
      std::complex<long double> rest = entry(b, i);
      long double row = 0, largest = 0, terms = size_of(rest), largest_term = 0;
      for (Index j = 0; j < n; ++j) {
        const auto factor = coefficient(i, j), term = factor * entry(x, j);
        const long double size = size_of(factor), term_size = size_of(term);
        rest -= term, row += size, terms += term_size;
        largest = std::max(largest, size), largest_term = std::max(largest_term, term_size);
      }
      const long double r = std::abs(rest) / largest, c = std::abs(entry(b, i)) / largest;
      rows.emplace_back(r, terms / largest);
      residual = std::max(residual, std::abs(rest));
      scaled_residual = std::max(scaled_residual, r), residual_squares += r * r;
      scaled_b = std::max(scaled_b, c), b_squares += c * c;
      norm_a = std::max(norm_a, row);
      norm_x = std::max(norm_x, std::abs(entry(x, i)));
      norm_y = std::max(norm_y, largest_term / largest);
      norm_b = std::max(norm_b, std::abs(entry(b, i)));
    }
    if (residual == 0) continue;
    worst.backward = std::max(worst.backward, double(residual / (norm_a * norm_x + norm_b)));
    worst.relative_residual = std::max({worst.relative_residual, double(scaled_residual / scaled_b),
                                        double(std::sqrt(residual_squares / b_squares))});
    // The gate's scales are powers of two, which may put its limits up to four times higher.
    const long double noise = 4 * std::numeric_limits<double>::epsilon() * norm_y;
    for (const auto& [error, terms] : rows) {
      if (error > noise || terms > 1000 * n * noise)
        worst.componentwise = std::max(worst.componentwise, double(error / terms));
    }
  }
  return worst;
}

bool System::may_be_refused() const {
  constexpr double kNearlySingular = 1e14;
  return family.nature == examples::Nature::singular || condition > kNearlySingular;
}

bool System::is_well_behaved(bool in_fp64) const {
  return family.nature != examples::Nature::singular &&
         std::ranges::count(kGrowthFamilies, family.name) == 0 && condition < (in_fp64 ? 1e10 : 1e4);
}

bool System::transpose_outgrows_fp32() const {
  const auto bits = matrix_dtype == pb::COMPLEX128 ? magnification_by_transposing<Complex>
                                                   : magnification_by_transposing<double>;
  return transpose && bits(a, n) >= std::numeric_limits<float>::digits;
}

}  // namespace farsolve::simulation
