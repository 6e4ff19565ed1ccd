#include "client/rows/residual.hpp"

#include <algorithm>
#include <cfloat>
#include <cmath>
#include <complex>
#include <mutex>
#include <vector>

#include "client/rows/complex_rows.hpp"
#include "numeric/entry.hpp"

namespace farsolve::client {
namespace {

// Unlike std::max, keeps a NaN.
template <class Real>
void raise_to(Real& largest, std::type_identity_t<Real> value) {
  if (std::isnan(value) || value > largest) largest = value;
}

// An exact zero is no error, even beside zero.
double ratio(long double error, long double size) { return error == 0 ? 0 : double(error / size); }

// Column after column.
template <class Entry>
std::vector<std::vector<Entry>> read_columns(const RowSource& array, Index first, Index count) {
  constexpr Index kRowsAtOnce = 4096;
  std::vector<std::vector<Entry>> columns(array.cols(), std::vector<Entry>(count));
  std::vector<Entry> entries;
  for (Index done = 0; done < count; done += kRowsAtOnce) {
    const Index rows = std::min(kRowsAtOnce, count - done);
    entries.resize(rows * array.cols());
    array.read(first + done,
               {reinterpret_cast<double*>(entries.data()), std::size_t(rows * array.numbers_per_row())});
    for (Index i = 0; i < std::ssize(entries); ++i)
      columns[i % array.cols()][done + i / array.cols()] = entries[i];
  }
  return columns;
}

template <class Wide>
struct RowSums {
  Wide product = 0;
  decltype(numeric::modulus(Wide())) terms = 0, entries = 0;  // their magnitudes

  void add(Wide entry, Wide unknown) {
    product += entry * unknown;
    terms += numeric::modulus(entry * unknown);
    entries += numeric::modulus(entry);
  }
};

// Of one row and one right-hand side.
struct RowResidual {
  long double error, terms, rhs, row_sum;  // |b − Ax|ᵢ, (|A||x| + |b|)ᵢ, |b|ᵢ and (|A|·1)ᵢ
};

// `Run` is the precision within runs of a few terms.
template <class Entry, class Wide, class Run>
RowResidual measure_row(const Entry* row, const std::vector<Entry>& x, Entry rhs) {
  constexpr std::size_t kRun = 32;
  Wide residual = rhs;
  long double terms = 0, row_sum = 0;
  for (std::size_t first = 0; first < x.size(); first += kRun) {
    RowSums<Run> run;
    for (std::size_t j = first; j < std::min(first + kRun, x.size()); ++j) run.add(row[j], x[j]);
    residual -= Wide(run.product), terms += run.terms, row_sum += run.entries;
  }
  const long double load = numeric::modulus(Wide(rhs));
  return {numeric::modulus(residual), terms + load, load, row_sum};
}

// Of some rows and one right-hand side.
struct Tally {
  long double error = 0, rhs = 0, row_sum = 0;
  double componentwise = 0;
  long double suspect_error = 0, suspect_terms = 0;  // scaled, of the rows that are over the bound
  ScaledNorms scaled;

  void add(const RowResidual& row, long double largest_entry, double bound) {
    raise_to(error, row.error), raise_to(rhs, row.rhs), raise_to(row_sum, row.row_sum);
    raise_to(componentwise, ratio(row.error, row.terms));
    const long double r = row.error / largest_entry, c = row.rhs / largest_entry;
    raise_to(scaled.residual_inf, r), scaled.residual_squares += r * r;
    raise_to(scaled.rhs_inf, c), scaled.rhs_squares += c * c;
    if (std::isfinite(row.terms) && row.error <= bound * row.terms) return;
    raise_to(suspect_error, r), raise_to(suspect_terms, row.terms / largest_entry);
  }
};

// Returns the row's largest entry, and raises each column's to this row's, divided by that.
template <class Entry, class Wide>
long double scale_row(const Entry* row, std::vector<long double>& column_sizes) {
  long double largest = 0;
  for (std::size_t j = 0; j < column_sizes.size(); ++j) raise_to(largest, numeric::modulus(Wide(row[j])));
  if (largest == 0) return 1;
  const long double scale = 1 / largest;
  for (std::size_t j = 0; j < column_sizes.size(); ++j)
    column_sizes[j] = std::max(column_sizes[j], numeric::modulus(Wide(row[j])) * scale);
  return largest;
}

// Noise is judged beside the scaled unknowns, or one in small units would excuse every row. The service's
// scales are powers of two, which may put its limits of 1000·n·ε and ε up to four times higher.
template <class Entry, class Wide>
void add_rhs(const Tally& tally, const std::vector<Entry>& x, const std::vector<long double>& column_sizes,
             Residual& worst) {
  long double x_norm = 0, y_norm = 0;
  for (std::size_t j = 0; j < x.size(); ++j) {
    const long double unknown = numeric::modulus(Wide(x[j]));
    raise_to(x_norm, unknown), raise_to(y_norm, unknown * column_sizes[j]);
  }
  const long double noise = 4 * DBL_EPSILON * y_norm;
  worst.has_wrong_row |= !(tally.suspect_error <= noise && tally.suspect_terms <= 1000 * x.size() * noise);
  raise_to(worst.componentwise_error, tally.componentwise);
  worst.scaled.push_back(tally.scaled);
  const double backward_error = ratio(tally.error, tally.row_sum * x_norm + tally.rhs);
  if (backward_error < worst.backward_error || std::isnan(worst.backward_error)) return;
  worst.backward_error = backward_error;
  worst.residual_norm = double(tally.error), worst.matrix_norm = double(tally.row_sum);
  worst.x_norm = double(x_norm), worst.rhs_norm = double(tally.rhs);
}

template <class Entry, class Wide>
Residual residual_of(const RowSource& a, const RowSource& b, const RowSource& answer, RowRange range) {
  const auto x = read_columns<Entry>(answer, 0, a.cols());
  const auto measure = x.size() == 1 ? measure_row<Entry, Wide, Wide> : measure_row<Entry, Wide, Entry>;
  Residual worst{.bound = 100 * double(a.cols()) * DBL_EPSILON};
  std::vector<Tally> tallies(x.size());
  std::vector<long double> column_sizes(a.cols());
  std::mutex mutex;
  scan_rows(a, range, [&](Index first_row, std::span<const double> numbers) {
    const auto* rows = reinterpret_cast<const Entry*>(numbers.data());
    const Index count = std::ssize(numbers) / a.numbers_per_row();
    const auto rhs = read_columns<Entry>(b, first_row, count);
    std::vector<long double> largest, sizes(a.cols());
    for (Index i = 0; i < count; ++i) largest.push_back(scale_row<Entry, Wide>(rows + i * a.cols(), sizes));
    for (std::size_t k = 0; k < x.size(); ++k) {
      for (Index i = 0; i < count; ++i) {
        const RowResidual row = measure(rows + i * a.cols(), x[k], rhs[k][i]);
        const std::lock_guard lock(mutex);
        tallies[k].add(row, largest[i], worst.bound);
      }
    }
    const std::lock_guard lock(mutex);
    for (Index j = 0; j < a.cols(); ++j) raise_to(column_sizes[j], sizes[j]);
  });
  for (std::size_t k = 0; k < x.size(); ++k) add_rhs<Entry, Wide>(tallies[k], x[k], column_sizes, worst);
  return worst;
}

}  // namespace

double Residual::relative_residual() const {
  double worst = 0;
  for (const ScaledNorms& norms : scaled) {
    raise_to(worst, ratio(norms.residual_inf, norms.rhs_inf));
    raise_to(worst, std::sqrt(ratio(norms.residual_squares, norms.rhs_squares)));
  }
  return worst;
}

Residual measure_residual(const RowSource& a, const RowSource& b, const RowSource& x, RowRange range) {
  if (common_dtype(common_dtype(a.dtype(), b.dtype()), x.dtype()) == pb::FLOAT64)
    return residual_of<double, long double>(a, b, x, range);
  return residual_of<std::complex<double>, std::complex<long double>>(ComplexRows(a), ComplexRows(b),
                                                                      ComplexRows(x), range);
}

}  // namespace farsolve::client
