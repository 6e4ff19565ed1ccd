#include "client/rows/row_source.hpp"

#include <algorithm>

#include "client/rows/parallel.hpp"
#include "core/buffer.hpp"

namespace farsolve::client {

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
