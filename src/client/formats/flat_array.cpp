#include "client/formats/flat_array.hpp"

#include "client/formats/stored_array.hpp"

namespace farsolve::client {
namespace {

ArrayLayout layout_of(const ByteSource& file, const FlatArray& array) {
  const auto shape = fmt::format("({})", fmt::join(array.shape, ", "));
  if (array.shape.empty() || array.shape.size() > 2)
    refuse(file, "has the shape {}, which is neither a vector nor a matrix", shape);
  const Index rows = array.shape[0], cols = array.shape.size() == 1 ? 1 : array.shape[1];
  if (rows < 1 || cols < 1) refuse(file, "is empty: its shape is {}", shape);
  const Bytes present = file.size() - array.offset, each = array.encoding.entry_size();
  if (present / each / cols < rows) {
    refuse(file, "is truncated: its shape {} needs {:.0f} bytes of data, and it has {}", shape,
           double(rows) * double(cols) * double(each), present);
  }
  const bool by_columns = array.by_columns && cols > 1;
  return {file.name(),
          rows,
          cols,
          array.shape.size() == 1,
          array.encoding.dtype,
          by_columns,
          by_columns ? kColumnGrain : 1,
          1,
          array.encoding.rounding,
          true,
          true};
}

class StoredFlat final : public StoredArray {
 public:
  StoredFlat(std::shared_ptr<const ByteSource> file, const FlatArray& array)
      : StoredArray(layout_of(*file, array)), file_(std::move(file)), array_(array) {}

  void read(const Window& window, std::span<double> out) const override {
    if (!layout.by_columns)  // whole rows, or a run within one
      return read_run(window.first_row * layout.cols + window.first_col, out);
    const Index column = std::ssize(out) / window.cols;
    for (Index j = 0; j < window.cols; ++j)
      read_run((window.first_col + j) * layout.rows + window.first_row, out.subspan(j * column, column));
  }
  // Whole rows or whole columns.
  void expect(const Window& window) const override {
    const Bytes each = array_.encoding.entry_size();
    const Index first = layout.by_columns ? window.first_col * layout.rows : window.first_row * layout.cols;
    file_->expect(array_.offset + first * each, window.rows * window.cols * each);
  }

 private:
  void read_run(Index first_entry, std::span<double> out) const {
    const Encoding& encoding = array_.encoding;
    file_->read(array_.offset + first_entry * encoding.entry_size(), std::ssize(out) * encoding.number_size,
                out.data());
    encoding.decode(out, layout.name);
  }

  const std::shared_ptr<const ByteSource> file_;
  const FlatArray array_;
};

}  // namespace

std::unique_ptr<RowSource> open_flat(std::shared_ptr<const ByteSource> file, const FlatArray& array) {
  return rows_of(std::make_unique<StoredFlat>(std::move(file), array));
}

}  // namespace farsolve::client
