#include "client/rows/viewed_rows.hpp"

#include "core/api/accuracy.hpp"

namespace farsolve::client {
namespace {

// `lines` only gives the shape and the strides.
void widen(const float* first, const ArrayView& lines, double* out) {
  const Index width = numbers_per_entry(lines.dtype), run = lines.col_stride == 1 ? lines.cols : 1;
  for (Index i = 0; i < lines.rows; ++i) {
    for (Index j = 0; j < lines.cols; j += run)
      out = std::copy_n(first + (i * lines.row_stride + j * lines.col_stride) * width, run * width, out);
  }
}

}  // namespace

class ViewedRows::Transposed final : public ViewedRows {
 public:
  explicit Transposed(const ViewedRows& original)
      : ViewedRows(original.view_.transposed(), original.numbers_), original_(original) {}

 private:
  std::shared_ptr<void> hold() const override { return original_.hold(); }

  const ViewedRows& original_;
};

std::unique_ptr<RowSource> ViewedRows::transposed() const {
  return lies_by_columns() ? std::make_unique<Transposed>(*this) : nullptr;
}

void ViewedRows::sample(std::span<const Index> rows, std::span<const Index> cols,
                        std::span<double> out) const {
  const Index width = numbers_per_entry(dtype());
  const auto pick = [&](const auto* numbers) {
    double* next = out.data();
    for (const Index i : rows) {
      for (const Index j : cols)
        next = std::copy_n(numbers + (i * view_.row_stride + j * view_.col_stride) * width, width, next);
    }
  };
  const std::shared_ptr<void> held = hold();
  numbers_ == Numbers::float32 ? pick(reinterpret_cast<const float*>(view_.data)) : pick(view_.data);
}

double ViewedRows::rounding() const { return numbers_ == Numbers::float32 ? kFloat32Rounding : 0; }

void ViewedRows::read(Index first_row, std::span<double> out) const {
  const Index count = std::ssize(out) / numbers_per_row();
  require(first_row >= 0 && first_row + count <= rows(), "a read lies within the view");
  copy({first_row, count, 0, cols()}, false, out);
}

void ViewedRows::show(RowRange range, const BlockVisitor& visit) const {
  const auto read = [&](const Window& window, std::span<double> out) {
    copy(window, lies_by_columns(), out);
  };
  Windows{cols(), dtype(), lies_by_columns()}.show(range, read, visit);
}

void ViewedRows::glance(RowRange range, const BlockVisitor& visit) const {
  if (numbers_ != Numbers::float64 || (lies_by_columns() ? view_.row_stride : view_.col_stride) != 1)
    return show(range, visit);
  Windows{cols(), dtype(), lies_by_columns()}.for_each(range, [&](const Window& window, Buffer&) {
    const std::shared_ptr<void> held = hold();
    visit(window.first_row, window.first_col,
          view_.some_rows(window.first_row, window.rows).some_columns(window.first_col, window.cols));
  });
}

void ViewedRows::copy(const Window& window, bool by_columns, std::span<double> out) const {
  const Index first = (window.first_row * view_.row_stride + window.first_col * view_.col_stride) *
                      numbers_per_entry(dtype());
  ArrayView lines{nullptr, dtype(), window.rows, window.cols, view_.row_stride, view_.col_stride};
  if (by_columns) std::swap(lines.rows, lines.cols), std::swap(lines.row_stride, lines.col_stride);
  const std::shared_ptr<void> held = hold();
  if (numbers_ == Numbers::float32)
    return widen(reinterpret_cast<const float*>(view_.data) + first, lines, out.data());
  lines.data = view_.data + first;
  lines.pack(out.data());
}

}  // namespace farsolve::client
