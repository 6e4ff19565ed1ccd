#include "here/rows.hpp"

#include "client/rows/array_view.hpp"

namespace farsolve::here {
namespace {

using client::RowSource;
using numeric::Matrix;

// The rest has room for dense factors in FP64, and as much again.
constexpr Index kMemoryPerCopy = 3;
constexpr Index kMemoryPerBand = 8;
constexpr Bytes kLargestBand = 1024 * kMiB;
// An example's rows come in threes.
constexpr Index kRowsAtOnce = 24;

}  // namespace

template <numeric::Entry E>
Rows<E>::Rows(const RowSource& source, bool is_computed, Bytes memory, Pool& pool)
    : source_(source), n_(source.rows()), pool_(pool) {
  const Bytes size = n_ * n_ * Bytes(sizeof(E));
  const bool is_awkward = source.access() != RowSource::Access::any_order || source.lies_by_columns() ||
                          source.rows_at_once() > 1;
  if (!is_awkward && !is_computed) return;
  if (size <= memory / kMemoryPerCopy) {
    held_ = Matrix<E>(n_, n_);
  } else if (is_awkward) {
    spooled_.emplace("A, which is too large for memory and must be copied by rows,", size);
  } else {
    return;
  }
  // Rows that are read again are compared with their first reading, and a copy needs a watch for that.
  const auto watch = source.watch({0, n_}, [](Index, Index, const client::ArrayView&) {});
  copy_source(memory);
  if (watch) watch->confirm();
  source.check_unchanged();
  source.drop_cache();
  rows_read_ = watch ? 2 * n_ : n_;
}

template <numeric::Entry E>
void Rows<E>::copy_source(Bytes memory) {
  const Bytes band_size = std::min(memory / kMemoryPerBand, kLargestBand), row_size = n_ * Bytes(sizeof(E));
  const Matrix<E> band = spooled_ ? Matrix<E>(n_, std::clamp<Index>(band_size / row_size, 1, n_)) : held_;
  for (Index first = 0; first < n_; first += band.cols) {
    const Index count = std::min(band.cols, n_ - first);
    const auto place = [&](Index i, Index rows) {
      return numeric::as_reals(std::span(band.column(i), std::min(rows, count - i) * n_));
    };
    const auto read = [&](Index k) {
      source_.read(first + k * kRowsAtOnce, place(k * kRowsAtOnce, kRowsAtOnce));
    };
    if (source_.lies_by_columns()) {
      client::read_together(source_, std::array{client::RowsTo{first, place(0, count)}});
    } else if (source_.access() == RowSource::Access::any_order) {
      pool_.for_each(ceil_div(count, kRowsAtOnce), read);
    } else {
      for (Index k = 0; k * kRowsAtOnce < count; ++k) read(k);
    }
    if (spooled_) spooled_->write(first * row_size, client::bytes_of(place(0, count)));
  }
}

template <numeric::Entry E>
void Rows<E>::read_into(Index first_row, std::span<E> out) const {
  if (held_.cols > 0) {
    std::copy_n(held_.column(first_row), out.size(), out.data());
  } else if (spooled_) {
    spooled_->read(first_row * n_ * Bytes(sizeof(E)), Bytes(out.size_bytes()), out.data());
  } else {
    source_.read(first_row, numeric::as_reals(out));
    rows_read_ += std::ssize(out) / n_;
  }
}

template <numeric::Entry E>
numeric::RowBlock<E> Rows<E>::read(Index first_row, Index count, Matrix<E>& room) const {
  if (held_.cols > 0) return {held_.column(first_row), count, n_};
  if (room.cols < count) room = Matrix<E>(n_, count);
  read_into(first_row, std::span(room.data, count * n_));
  return {room.data, count, n_};
}

template <numeric::Entry E>
void Rows<E>::pass(Index lanes, Index height, const Use& use) const {
  pool_.for_each(lanes, [&](Index lane) {
    Matrix<E> room;
    for (Index first = lane * height; first < n_; first += lanes * height)
      use(lane, first, read(first, std::min(height, n_ - first), room));
  });
}

template class Rows<double>;
template class Rows<numeric::Complex>;

}  // namespace farsolve::here
