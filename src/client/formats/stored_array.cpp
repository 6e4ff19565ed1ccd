#include "client/formats/stored_array.hpp"

#include <algorithm>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <set>

#include "client/formats/scratch.hpp"
#include "client/rows/parallel.hpp"
#include "numeric/matrix.hpp"

namespace farsolve::client {
namespace {

// A band that does not fit in memory might as well be tall.
constexpr Index kLeastSpilledRows = 1024;
constexpr Bytes kWindowInMemory = 2 * kMiB, kSpilledWindow = 8 * kMiB;
constexpr Bytes kWindowsAtOnce = 32 * kMiB;
constexpr Index kMostReaders = 4;
constexpr Bytes kGapWorthReading = 8 * kKiB;  // in place of another read

template <class Entry>
Buffer by_rows(const Window& window, const Buffer& by_columns) {
  const Buffer turned = Buffer::allocate(by_columns.size());
  numeric::transpose<Entry>({by_columns.as<const Entry>().data(), window.rows, window.cols, window.rows},
                            {turned.as<Entry>().data(), window.cols, window.rows, window.cols});
  return turned;
}

// A few rows may be a little of every column, or of many compressed chunks. So rows are fetched a band at a
// time, window by window, and the two latest bands are kept.
class Bands {
 public:
  explicit Bands(const StoredArray& array)
      : array_(array), layout_(array.layout), entry_(entry_bytes(layout_.dtype)) {
    const Index fitting = Scratch::kMostInMemory / entry_ / layout_.cols;
    const bool spilled = fitting < std::min(layout_.grain_rows, layout_.rows);
    height_ = std::min(layout_.rows, whole_grains(spilled ? kLeastSpilledRows : fitting, layout_.grain_rows));
    width_ =
        whole_grains((spilled ? kSpilledWindow : kWindowInMemory) / entry_ / height_, layout_.grain_cols);
  }

  void read(Index first_row, std::span<double> out) {
    const Bytes row_size = layout_.cols * entry_;
    const Index end_row = first_row + Bytes(out.size_bytes()) / row_size;
    for (Index row = first_row; row < end_row;) {
      const auto band = band_with(row);
      const Index count = std::min(end_row, band->first_row + band->rows) - row;
      gather(*band, row - band->first_row, count,
             reinterpret_cast<char*>(out.data()) + (row - first_row) * row_size);
      row += count;
    }
  }

  Index height() const { return height_; }

  void clear() {
    const std::lock_guard lock(mutex_);
    latest_.clear();
  }

 private:
  struct Band {
    Index first_row;
    Index rows;
    Scratch windows;  // end to end, each row after row
  };

  // The lowest band that anyone waits for is loaded first. In any other order, a band would be dropped
  // and loaded again for a thread that was late.
  std::shared_ptr<const Band> band_with(Index row) {
    const Index first_row = row - row % height_;
    std::unique_lock lock(mutex_);
    const auto ticket = awaited_.insert(first_row);
    const auto kept = [&] { return std::ranges::find(latest_, first_row, &Band::first_row); };
    changed_.wait(lock,
                  [&] { return kept() != latest_.end() || (!loading_ && *awaited_.begin() == first_row); });
    awaited_.erase(ticket);
    changed_.notify_all();
    if (kept() != latest_.end()) return *kept();
    failure_.value();

    if (latest_.size() == 2) latest_.pop_front();
    loading_ = true;
    lock.unlock();
    const auto band = capture([&] { return load(first_row); });
    lock.lock();
    loading_ = false;
    if (!band) failure_ = band.error();
    changed_.notify_all();
    return latest_.emplace_back(band.value());
  }

  std::shared_ptr<const Band> load(Index first_row) const {
    const Index rows = std::min(height_, layout_.rows - first_row);
    const std::shared_ptr<Band> band(new Band{first_row, rows, {layout_.name, rows * layout_.cols * entry_}});
    const Index readers = std::clamp<Index>(kWindowsAtOnce / (rows * width_ * entry_), 1, kMostReaders);
    in_parallel(ceil_div(layout_.cols, width_), readers, [&](Index i) {
      const Window window{first_row, rows, i * width_, std::min(width_, layout_.cols - i * width_)};
      // Each band has new threads, and malloc would keep a window in the heap of every one.
      Buffer numbers = Buffer::allocate(rows * window.cols * entry_);
      array_.read(window, numbers.as<double>());
      if (layout_.by_columns) {
        numbers = layout_.dtype == pb::FLOAT64 ? by_rows<double>(window, numbers)
                                               : by_rows<std::complex<double>>(window, numbers);
      }
      band->windows.write(rows * window.first_col * entry_, numbers.view());
    });
    return band;
  }

  void gather(const Band& band, Index first, Index count, char* out) const {
    if (const Bytes row_size = layout_.cols * entry_; width_ >= layout_.cols)  // a piece would be as large
      return band.windows.read(first * row_size, count * row_size, out);
    std::vector<char> piece;
    for (Index col = 0; col < layout_.cols; col += width_) {
      const Bytes run = std::min(width_, layout_.cols - col) * entry_;
      piece.resize(count * run);
      band.windows.read(band.rows * col * entry_ + first * run, count * run, piece.data());
      for (Index i = 0; i < count; ++i)
        std::copy_n(&piece[i * run], run, out + (i * layout_.cols + col) * entry_);
    }
  }

  const StoredArray& array_;
  const ArrayLayout& layout_;
  const Bytes entry_;
  Index height_, width_;  // of a window
  std::mutex mutex_;
  std::condition_variable changed_;
  std::multiset<Index> awaited_;  // first rows
  bool loading_ = false;
  Status failure_;  // so that each waiting thread does not load a damaged band again
  std::deque<std::shared_ptr<const Band>> latest_;
};

// The same numbers in the same order, as a matrix by rows.
class TransposedArray final : public StoredArray {
 public:
  explicit TransposedArray(const StoredArray& by_columns)
      : StoredArray(turned(by_columns.layout)), array_(by_columns) {}

  void read(const Window& window, std::span<double> out) const override { array_.read(turned(window), out); }
  void expect(const Window& window) const override { array_.expect(turned(window)); }

 private:
  static Window turned(const Window& w) { return {w.first_col, w.cols, w.first_row, w.rows}; }
  static ArrayLayout turned(ArrayLayout layout) {
    std::swap(layout.rows, layout.cols);
    layout.by_columns = false, layout.grain_rows = layout.grain_cols = 1;
    return layout;
  }

  const StoredArray& array_;
};

class StoredRows final : public RowSource {
 public:
  explicit StoredRows(std::unique_ptr<StoredArray> array) : array_(std::move(array)), bands_(*array_) {}

  Index rows() const override { return array_->layout.rows; }
  Index cols() const override { return array_->layout.cols; }
  bool is_vector() const override { return array_->layout.is_vector; }
  Dtype dtype() const override { return array_->layout.dtype; }
  double rounding() const override { return array_->layout.rounding; }
  void read(Index first_row, std::span<double> out) const override {
    if (has_bands()) return bands_.read(first_row, out);
    array_->read({first_row, std::ssize(out) / numbers_per_row(), 0, cols()}, out);
  }
  Index rows_at_once() const override { return has_bands() ? bands_.height() : 1; }
  bool lies_by_columns() const override {
    return array_->layout.by_columns && array_->layout.grain_rows <= kColumnGrain;
  }
  bool has_cheap_rows() const override { return !has_bands(); }
  std::unique_ptr<RowSource> transposed() const override {
    const ArrayLayout& layout = array_->layout;
    if (!layout.by_columns || !layout.has_cheap_columns) return nullptr;
    return rows_of(std::make_unique<TransposedArray>(*array_));
  }
  void sample(std::span<const Index> rows, std::span<const Index> cols,
              std::span<double> out) const override {
    if (!array_->layout.is_flat || has_bands() || !std::ranges::is_sorted(cols))
      return RowSource::sample(rows, cols, out);
    const Index width = numbers_per_entry(dtype());
    std::vector<double> run;
    double* next = out.data();
    for (const Index i : rows) {
      for (auto first = cols.begin(), end = first; first != cols.end(); first = end) {
        while (++end != cols.end() && (end[0] - end[-1]) * entry_bytes(dtype()) <= kGapWorthReading) continue;
        run.resize((end[-1] - *first + 1) * width);
        array_->read({i, 1, *first, end[-1] - *first + 1}, run);
        for (auto j = first; j != end; ++j) next = std::copy_n(&run[(*j - *first) * width], width, next);
      }
    }
  }
  bool has_cheap_samples() const override { return array_->layout.is_flat; }
  void expect(Index row) const override { array_->expect({row, 1, 0, cols()}); }
  void show(RowRange range, const BlockVisitor& visit) const override {
    const ArrayLayout& layout = array_->layout;
    const auto read = [&](const Window& window, std::span<double> out) { array_->read(window, out); };
    Windows{layout.cols, layout.dtype, layout.by_columns, lies_by_columns() ? 1 : layout.grain_rows,
            layout.grain_cols}
        .show(range, read, visit);
  }
  void drop_cache() const override { bands_.clear(); }

 private:
  bool has_bands() const { return array_->layout.by_columns || array_->layout.grain_rows > 1; }

  const std::unique_ptr<StoredArray> array_;
  mutable Bands bands_;
};

}  // namespace

std::unique_ptr<RowSource> rows_of(std::unique_ptr<StoredArray> array) {
  return std::make_unique<StoredRows>(std::move(array));
}

}  // namespace farsolve::client
