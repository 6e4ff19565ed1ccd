#include "client/rows/row_source.hpp"

#include <algorithm>

#include "client/rows/array_view.hpp"
#include "client/rows/parallel.hpp"
#include "core/buffer.hpp"

namespace farsolve::client {
namespace {

constexpr Bytes kSampledAtOnce = 16 * kMiB;

Index end_row_of(const RowSource& source, const RowsTo& target) {
  return target.first_row + std::ssize(target.out) / source.numbers_per_row();
}

// Each target begins where the last one ends.
void transpose_into(const RowSource& source, std::span<const RowsTo> targets) {
  const auto spread = [&](Index first_row, Index first_col, const ArrayView& block) {
    for (const RowsTo& target : targets) {
      const Index first = std::max(first_row, target.first_row);
      const Index end = std::min(first_row + block.rows, end_row_of(source, target));
      if (first >= end) continue;
      const Index place = (first - target.first_row) * source.cols() + first_col;
      block.some_rows(first - first_row, end - first)
          .pack(&target.out[place * numbers_per_entry(source.dtype())], source.cols());
    }
  };
  source.show({targets.front().first_row, end_row_of(source, targets.back())}, spread);
}

}  // namespace

void RowSource::show(RowRange range, const BlockVisitor& visit) const {
  scan_rows(*this, range, [&](Index first_row, std::span<const double> numbers) {
    const Index count = std::ssize(numbers) / numbers_per_row();
    visit(first_row, 0, {const_cast<double*>(numbers.data()), dtype(), count, cols(), cols(), 1});
  });
}

void RowSource::read_each(std::span<const Index> rows, std::span<double> out) const {
  for (Index k = 0; k < std::ssize(rows); ++k)
    read(rows[k], out.subspan(k * numbers_per_row(), numbers_per_row()));
}

void RowSource::sample(std::span<const Index> rows, std::span<const Index> cols,
                       std::span<double> out) const {
  const Index width = numbers_per_entry(dtype());
  const Bytes row_size = numbers_per_row() * kNumberBytes;
  const Index together = likes_many_rows() ? std::max<Index>(1, kSampledAtOnce / row_size) : 1;
  double* next = out.data();
  for (Index count; !rows.empty(); rows = rows.subspan(count)) {
    count = std::min(together, std::ssize(rows));
    const Buffer whole = Buffer::allocate(count * row_size);
    read_each(rows.first(count), whole.as<double>());
    for (Index i = 0; i < count; ++i) {
      for (const Index j : cols)
        next = std::copy_n(&whole.as<double>()[i * numbers_per_row() + j * width], width, next);
    }
  }
}

void read_together(const RowSource& source, std::span<const RowsTo> targets) {
  if (!source.lies_by_columns()) {
    return in_parallel(std::ssize(targets),
                       source.access() == RowSource::Access::any_order ? reader_count() : 1,
                       [&](Index i) { source.read(targets[i].first_row, targets[i].out); });
  }
  for (std::size_t count; !targets.empty(); targets = targets.subspan(count)) {
    for (count = 1;
         count < targets.size() && targets[count].first_row == end_row_of(source, targets[count - 1]);)
      ++count;
    transpose_into(source, targets.first(count));
  }
}

void scan_rows(const RowSource& source, RowRange range,
               const std::function<void(Index first_row, std::span<const double> rows)>& visit) {
  const Bytes row_size = source.numbers_per_row() * kNumberBytes;
  const Index height = std::max<Index>(1, 4 * kMiB / row_size);
  const Index readers = source.access() == RowSource::Access::any_order ? core_count() : 1;
  const Index threads = std::min(readers, threads_within_memory(height * row_size));
  in_parallel(ceil_div(range.end - range.first, height), threads, [&](Index i) {
    const Index first_row = range.first + i * height;
    // Not from malloc, which would keep it in each thread's heap when the scan is over.
    const Buffer rows = Buffer::allocate(std::min(height, range.end - first_row) * row_size);
    source.read(first_row, rows.as<double>());
    visit(first_row, rows.as<const double>());
  });
}

}  // namespace farsolve::client
