#include "client/residual.hpp"

#include <algorithm>
#include <cmath>
#include <complex>
#include <mutex>
#include <vector>

#include "client/complex_rows.hpp"
#include "numeric/entry.hpp"

namespace farsolve::client {
namespace {

// Unlike std::max, keeps a NaN.
void raise_to(double& largest, double value) {
  if (std::isnan(value) || value > largest) largest = value;
}

template <class Entry>
std::vector<Entry> read_entries(const RowSource& vector, Index first, Index count) {
  std::vector<Entry> entries(count);
  vector.read(first,
              {reinterpret_cast<double*>(entries.data()), std::size_t(count * vector.numbers_per_row())});
  return entries;
}

template <class Entry, class Wide>
Residual residual_of(const RowSource& a, const RowSource& b, const RowSource& answer, RowRange range) {
  const Index n = a.cols();
  const std::vector<Entry> x = read_entries<Entry>(answer, 0, n);
  Residual worst;
  for (const Entry entry : x) raise_to(worst.x_norm, std::abs(entry));
  std::mutex mutex;
  scan_rows(a, range, [&](Index first_row, std::span<const double> numbers) {
    const auto* rows = reinterpret_cast<const Entry*>(numbers.data());
    const std::vector<Entry> rhs =
        read_entries<Entry>(b, first_row, std::ssize(numbers) / a.numbers_per_row());
    for (Index i = 0; i < std::ssize(rhs); ++i) {
      Wide residual = rhs[i];
      long double scale = std::abs(rhs[i]), row_sum = 0;
      for (Index j = 0; j < n; ++j) {
        const Wide entry = rows[i * n + j], term = entry * Wide(x[j]);
        residual -= term;
        scale += numeric::modulus(term);
        row_sum += numeric::modulus(entry);
      }
      const std::lock_guard lock(mutex);
      raise_to(worst.residual_norm, double(numeric::modulus(residual)));
      raise_to(worst.matrix_norm, double(row_sum));
      raise_to(worst.rhs_norm, std::abs(rhs[i]));
      if (residual != Wide(0))
        raise_to(worst.componentwise_error, double(numeric::modulus(residual) / scale));
    }
  });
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
