#include "client/generated.hpp"

#include <algorithm>
#include <cmath>
#include <complex>
#include <mutex>

#include "client/complex_rows.hpp"
#include "client/formats/array_files.hpp"
#include "client/parallel.hpp"
#include "core/parts.hpp"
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

void RowsInMemory::read(Index first_row, std::span<double> out) const {
  std::copy_n(numbers_.begin() + first_row * numbers_per_row(), out.size(), out.begin());
}

void RowsInMemory::add(const RowSource& other) {
  if (other.rows() != rows() || other.cols() != cols_ || other.dtype() != dtype_) {
    throw Failure(error(Code::invalid, "the files of b differ in shape or dtype"));
  }
  scan_rows(other, {0, rows()}, [&](Index first_row, std::span<const double> rows) {
    for (Index i = 0; i < std::ssize(rows); ++i) numbers_[first_row * numbers_per_row() + i] += rows[i];
  });
}

void GeneratedRows::read(Index first_row, std::span<double> out) const {
  example_->fill(first_row, out,
                 rhs_.numbers().subspan(first_row * rhs_.numbers_per_row(), out.size() / cols()));
}

void scan_rows(const RowSource& source, RowRange range,
               const std::function<void(Index first_row, std::span<const double> rows)>& visit) {
  const Bytes row_size = source.numbers_per_row() * kNumberBytes;
  const Index height = std::max<Index>(1, 4 * kMiB / row_size);
  const Index threads = std::min(core_count(), threads_within_memory(height * row_size));
  in_parallel(ceil_div(range.end - range.first, height), threads, [&](Index i) {
    const Index first_row = range.first + i * height;
    thread_local std::vector<double> rows;
    rows.resize(std::min(height, range.end - first_row) * source.numbers_per_row());
    source.read(first_row, rows);
    visit(first_row, rows);
  });
}

void write_npy(const RowSource& source, RowRange range, const std::filesystem::path& path) {
  ArrayWriter file(path);
  std::vector<Index> shape = {range.end - range.first};
  if (!source.is_vector()) shape.push_back(source.cols());
  file.set_shape(shape, source.dtype());
  scan_rows(source, range, [&](Index first_row, std::span<const double> rows) {
    file.write((first_row - range.first) * source.numbers_per_row() * kNumberBytes, bytes_of(rows));
  });
  file.publish();
}

Residual measure_residual(const RowSource& a, const RowSource& b, const RowSource& x, RowRange range) {
  if (common_dtype(common_dtype(a.dtype(), b.dtype()), x.dtype()) == pb::FLOAT64)
    return residual_of<double, long double>(a, b, x, range);
  return residual_of<std::complex<double>, std::complex<long double>>(ComplexRows(a), ComplexRows(b),
                                                                      ComplexRows(x), range);
}

}  // namespace farsolve::client
