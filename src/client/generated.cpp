#include "client/generated.hpp"

#include <algorithm>
#include <cmath>
#include <mutex>

#include "client/npy.hpp"
#include "client/parallel.hpp"
#include "core/parts.hpp"

namespace farsolve::client {
namespace {

// Unlike std::max, keeps a NaN.
void raise_to(double& largest, double value) {
  if (std::isnan(value) || value > largest) largest = value;
}

}  // namespace

void RowsInMemory::read(Index first_row, std::span<double> out) const {
  std::copy_n(numbers_.begin() + first_row * cols_, out.size(), out.begin());
}

void RowsInMemory::add(const RowSource& other) {
  if (other.rows() != rows() || other.cols() != cols_) {
    throw Failure(error(Code::invalid, "the files of b differ in shape"));
  }
  scan_rows(other, {0, rows()}, [&](Index first_row, std::span<const double> rows) {
    for (Index i = 0; i < std::ssize(rows); ++i) numbers_[first_row * cols_ + i] += rows[i];
  });
}

void GeneratedRows::read(Index first_row, std::span<double> out) const {
  example_->fill(first_row, out, rhs_.numbers().subspan(first_row, out.size() / cols()));
}

void scan_rows(const RowSource& source, RowRange range,
               const std::function<void(Index first_row, std::span<const double> rows)>& visit) {
  const Bytes row_size = source.cols() * kNumberBytes;
  const Index height = std::max<Index>(1, 4 * kMiB / row_size);
  const Index threads = std::min(core_count(), threads_within_memory(height * row_size));
  in_parallel(ceil_div(range.end - range.first, height), threads, [&](Index i) {
    const Index first_row = range.first + i * height;
    thread_local std::vector<double> rows;
    rows.resize(std::min(height, range.end - first_row) * source.cols());
    source.read(first_row, rows);
    visit(first_row, rows);
  });
}

void write_npy(const RowSource& source, RowRange range, const std::filesystem::path& path) {
  NpyWriter file(path);
  std::vector<Index> shape = {range.end - range.first};
  if (!source.is_vector()) shape.push_back(source.cols());
  file.set_shape(shape);
  scan_rows(source, range, [&](Index first_row, std::span<const double> rows) {
    file.write((first_row - range.first) * source.cols() * kNumberBytes, bytes_of(rows));
  });
  file.publish();
}

Residual measure_residual(const RowSource& a, const RowSource& b, std::span<const double> x, RowRange range) {
  const Index n = a.cols();
  Residual worst;
  for (const double entry : x) raise_to(worst.x_norm, std::abs(entry));
  std::mutex mutex;
  scan_rows(a, range, [&](Index first_row, std::span<const double> rows) {
    std::vector<double> rhs(rows.size() / n);
    b.read(first_row, rhs);
    for (Index i = 0; i < std::ssize(rhs); ++i) {
      long double residual = rhs[i], scale = std::abs(rhs[i]), row_sum = 0;
      for (Index j = 0; j < n; ++j) {
        const long double entry = rows[i * n + j];
        residual -= entry * x[j];
        scale += std::abs(entry * x[j]);
        row_sum += std::abs(entry);
      }
      const std::lock_guard lock(mutex);
      raise_to(worst.residual_norm, double(std::abs(residual)));
      raise_to(worst.matrix_norm, double(row_sum));
      raise_to(worst.rhs_norm, std::abs(rhs[i]));
      if (residual != 0) raise_to(worst.componentwise_error, double(std::abs(residual) / scale));
    }
  });
  return worst;
}

}  // namespace farsolve::client
