#include "client/rows/windows.hpp"

#include "client/rows/array_view.hpp"
#include "client/rows/parallel.hpp"

namespace farsolve::client {
namespace {

constexpr Bytes kWindow = 512 * kKiB;
// Of a window by columns. A taller one would leave each row only a few cache lines.
constexpr Index kTallest = 1024;
// A thread takes so many neighbours at a time, and uses one buffer for them.
constexpr Index kMostInTurn = 16;
constexpr Bytes kWindowsAtOnce = 32 * kMiB;

}  // namespace

void Windows::for_each(RowRange range, const std::function<void(const Window&, Buffer&)>& visit) const {
  const Index entries = kWindow / entry_bytes(dtype), top = range.first - range.first % grain_rows;
  const Index height =
      std::min(whole_grains(by_columns ? kTallest : entries / cols, grain_rows), range.end - top);
  const bool whole_rows = !by_columns && grain_rows == 1;
  const Index width = whole_rows ? cols : std::min(cols, whole_grains(entries / height, grain_cols));
  const Index across = ceil_div(cols, width), count = ceil_div(range.end - top, height) * across;
  const Bytes size = height * width * entry_bytes(dtype);
  const Index threads = std::min(reader_count(), threads_within_memory(size, kWindowsAtOnce));
  const Index in_turn = std::min(kMostInTurn, ceil_div(count, 2 * threads));
  in_parallel(ceil_div(count, in_turn), threads, [&](Index turn) {
    Buffer scratch;
    for (Index i = turn * in_turn; i < std::min(count, (turn + 1) * in_turn); ++i) {
      const Index row = top + i / across * height, first_row = std::max(row, range.first);
      const Index rows = std::min(row + height, range.end) - first_row, first_col = i % across * width;
      visit({first_row, rows, first_col, std::min(width, cols - first_col)}, scratch);
    }
  });
}

void Windows::show(RowRange range, const Read& read, const BlockVisitor& visit) const {
  for_each(range, [&](const Window& window, Buffer& scratch) {
    const Bytes size = window.rows * window.cols * entry_bytes(dtype);
    if (scratch.size() < size) scratch = Buffer::allocate(size);
    const auto numbers = scratch.slice(0, size).as<double>();
    read(window, numbers);
    visit(window.first_row, window.first_col,
          {numbers.data(), dtype, window.rows, window.cols, by_columns ? 1 : window.cols,
           by_columns ? window.rows : 1});
  });
}

}  // namespace farsolve::client
