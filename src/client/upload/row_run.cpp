#include "client/upload/row_run.hpp"

namespace farsolve::client {

RowRun::RowRun(BlockUpload& blocks, Index first_row, Index end_row)
    : blocks_(blocks), end_row_(end_row), next_row_(first_row) {}

void RowRun::put(const ArrayView& rows) {
  const MatrixParts& matrix = blocks_.cut();
  const StridedRange all = StridedRange::consecutive(0, matrix.n);
  const Index height = rows_of_strip(matrix, 0).end;
  for (Index done = 0, count; done < rows.rows; done += count, next_row_ += count) {
    const Index strip = next_row_ / height;
    const auto [first, end] = rows_of_strip(matrix, strip);
    if (next_row_ == first && end <= end_row_)
      strip_ = blocks_.room_for_strip(
          strip, (end_row_ == matrix.n ? ceil_div(end_row_, height) : end_row_ / height) - strip);
    count = std::min(rows.rows - done, end - next_row_);
    const ArrayView some = rows.some_rows(done, count);
    if (strip_.empty()) {
      blocks_.put(StridedRange::consecutive(next_row_, count), all, some);
      continue;
    }
    if (const auto bad = some.first_not_finite())
      throw Failure(not_finite("A", bad->number, next_row_ + bad->row, bad->col));
    some.pack(strip_.slice(rows_held_ * matrix.row_size(), some.size()).as<double>().data());
    if ((rows_held_ += count) < end - first) continue;
    if (!blocks_.put_strip(strip, strip_))
      blocks_.put(StridedRange::consecutive(first, rows_held_), all, held());
    strip_ = {}, rows_held_ = 0;
  }
}

void RowRun::end() {
  if (rows_held_ > 0) {
    blocks_.put(StridedRange::consecutive(next_row_ - rows_held_, rows_held_),
                StridedRange::consecutive(0, blocks_.cut().n), held());
  }
  strip_ = {}, rows_held_ = 0;
}

ArrayView RowRun::held() const {
  const MatrixParts& matrix = blocks_.cut();
  return {strip_.as<double>().data(), matrix.dtype, rows_held_, matrix.n, matrix.n, 1};
}

}  // namespace farsolve::client
