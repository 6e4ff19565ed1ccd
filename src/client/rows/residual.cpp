#include "client/rows/residual.hpp"

#include <algorithm>
#include <cmath>
#include <complex>
#include <mutex>
#include <vector>

#include "client/rows/complex_rows.hpp"
#include "numeric/entry.hpp"

namespace farsolve::client {
namespace {

// Unlike std::max, keeps a NaN.
void raise_to(double& largest, double value) {
  if (std::isnan(value) || value > largest) largest = value;
}

// Column after column.
template <class Entry>
std::vector<std::vector<Entry>> read_columns(const RowSource& array, Index first, Index count) {
  std::vector<Entry> entries(count * array.cols());
  array.read(first,
             {reinterpret_cast<double*>(entries.data()), std::size_t(count * array.numbers_per_row())});
  std::vector<std::vector<Entry>> columns(array.cols(), std::vector<Entry>(count));
  for (Index i = 0; i < std::ssize(entries); ++i) columns[i % array.cols()][i / array.cols()] = entries[i];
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

// `Run` is the precision within runs of a few terms.
template <class Entry, class Wide, class Run>
void add_row(const Entry* row, const std::vector<Entry>& x, Entry rhs, Residual& worst, std::mutex& mutex) {
  constexpr std::size_t kRun = 32;
  Wide residual = rhs;
  long double scale = std::abs(rhs), row_sum = 0;
  for (std::size_t first = 0; first < x.size(); first += kRun) {
    RowSums<Run> run;
    for (std::size_t j = first; j < std::min(first + kRun, x.size()); ++j) run.add(row[j], x[j]);
    residual -= Wide(run.product), scale += run.terms, row_sum += run.entries;
  }
  const std::lock_guard lock(mutex);
  raise_to(worst.residual_norm, double(numeric::modulus(residual)));
  raise_to(worst.matrix_norm, double(row_sum));
  raise_to(worst.rhs_norm, std::abs(rhs));
  if (residual != Wide(0)) raise_to(worst.componentwise_error, double(numeric::modulus(residual) / scale));
}

template <class Entry, class Wide>
Residual residual_of(const RowSource& a, const RowSource& b, const RowSource& answer, RowRange range) {
  const auto x = read_columns<Entry>(answer, 0, a.cols());
  const auto add = x.size() == 1 ? add_row<Entry, Wide, Wide> : add_row<Entry, Wide, Entry>;
  std::vector<Residual> columns(x.size());
  std::mutex mutex;
  scan_rows(a, range, [&](Index first_row, std::span<const double> numbers) {
    const auto* rows = reinterpret_cast<const Entry*>(numbers.data());
    const auto rhs = read_columns<Entry>(b, first_row, std::ssize(numbers) / a.numbers_per_row());
    for (std::size_t k = 0; k < x.size(); ++k) {
      for (std::size_t i = 0; i < rhs[k].size(); ++i)
        add(rows + i * a.cols(), x[k], rhs[k][i], columns[k], mutex);
    }
  });
  double componentwise_error = 0;
  for (std::size_t k = 0; k < x.size(); ++k) {
    for (const Entry entry : x[k]) raise_to(columns[k].x_norm, std::abs(entry));
    raise_to(componentwise_error, columns[k].componentwise_error);
  }
  Residual worst = std::ranges::max(columns, {}, [](const Residual& column) {
    return std::isnan(column.backward_error()) ? HUGE_VAL : column.backward_error();
  });
  worst.componentwise_error = componentwise_error;
  return worst;
}

}  // namespace

Residual measure_residual(const RowSource& a, const RowSource& b, const RowSource& x, RowRange range) {
  if (common_dtype(common_dtype(a.dtype(), b.dtype()), x.dtype()) == pb::FLOAT64)
    return residual_of<double, long double>(a, b, x, range);
  return residual_of<std::complex<double>, std::complex<long double>>(ComplexRows(a), ComplexRows(b),
                                                                      ComplexRows(x), range);
}

}  // namespace farsolve::client
