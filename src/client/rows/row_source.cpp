#include "client/rows/row_source.hpp"

#include <algorithm>
#include <vector>

#include "client/rows/parallel.hpp"

namespace farsolve::client {

void scan_rows(const RowSource& source, RowRange range,
               const std::function<void(Index first_row, std::span<const double> rows)>& visit) {
  const Bytes row_size = source.numbers_per_row() * kNumberBytes;
  const Index height = std::max<Index>(1, 4 * kMiB / row_size);
  const Index readers = source.access() == RowSource::Access::any_order ? core_count() : 1;
  const Index threads = std::min(readers, threads_within_memory(height * row_size));
  in_parallel(ceil_div(range.end - range.first, height), threads, [&](Index i) {
    const Index first_row = range.first + i * height;
    thread_local std::vector<double> rows;
    rows.resize(std::min(height, range.end - first_row) * source.numbers_per_row());
    source.read(first_row, rows);
    visit(first_row, rows);
  });
}

}  // namespace farsolve::client
