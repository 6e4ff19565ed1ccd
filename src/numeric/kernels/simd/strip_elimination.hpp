// Partial pivoting and triangular solves on strips. The matrix is packed once, and every product then
// reads it where it lies.
#pragma once

#include "numeric/kernels/simd/strips.hpp"
#include "numeric/kernels/subnormals.hpp"
#include "numeric/range.hpp"

namespace farsolve::numeric {
namespace {

// x / pivot, by a multiplication unless the reciprocal is out of range.
template <class T>
class Divisor {
 public:
  explicit Divisor(T pivot) : pivot_(pivot), inverse_(1 / pivot), ordinary_(std::isnormal(inverse_)) {}

  FARSOLVE_TARGET_INLINE void divide(Vector<T> (&x)[kVectors]) const {
    if (ordinary_) [[likely]] {
      FARSOLVE_UNROLLED for (Vector<T>& part : x) part *= inverse_;
    } else {
      FARSOLVE_UNROLLED for (Vector<T>& part : x) part /= pivot_;
    }
  }

 private:
  T pivot_, inverse_;
  bool ordinary_;
};

enum class Triangle { upper, unit_upper, unit_lower };

// Columns j to j + 8 of X ← X·T⁻¹, once the columns that they depend on are done. X is at most a strip high,
// and a whole strip of it can be read.
template <Triangle Shape, class T>
FARSOLVE_TARGET void solve_patch(View<T> x, View<const T> t, Index j, Prefetcher::Cursor& cursor) {
  constexpr bool kUpper = Shape != Triangle::unit_lower;
  const Index first = kUpper ? 0 : j + kWidth, end = kUpper ? j : t.cols;
  Prefetcher::Cursor ahead = cursor;
  Patch<T> patch(x.col_range(first, end), Scalars<T>{&t(first, j), 1, t.stride}, ahead);
  cursor = ahead;

  FARSOLVE_UNROLLED for (Index step = 0; step < kWidth; ++step) {
    const Index k = kUpper ? step : kWidth - 1 - step;
    auto& solved = patch.columns[k];
    FARSOLVE_UNROLLED for (Index v = 0; v < kVectors; ++v) solved[v] =
        load(&x(v * kLanes<T>, j + k)) - solved[v];
    if (Shape == Triangle::upper) Divisor(t(j + k, j + k)).divide(solved);
    FARSOLVE_UNROLLED for (Index v = 0; v < kVectors; ++v) {
      store(&x(v * kLanes<T>, j + k), x.rows - v * kLanes<T>, solved[v]);
    }
    FARSOLVE_UNROLLED for (Index later = 0; later < kWidth; ++later) {
      if (kUpper ? later <= k : later >= k) continue;
      FARSOLVE_UNROLLED for (Index v = 0; v < kVectors; ++v) {
        multiply_add<T>(patch.columns[later][v], solved[v], t(j + k, j + later));
      }
    }
  }
}

template <class T>
FARSOLVE_TARGET void unpack(Strips<T> from, std::span<const Index> order, View<T> to) {
  for (Index k = 0; k < to.cols; ++k) {
    T* const column = to.column(order[k]);
    for (Index i = 0; i < to.rows; i += kHeight<T>) {
      const T* const part = from.at(i).column(k);
      FARSOLVE_UNROLLED for (Index v = 0; v < kHeight<T>; v += kLanes<T>) {
        store(column + i + v, to.rows - i - v, load(part + v));
      }
    }
  }
}

// The first of the largest magnitudes among rows `first` to `end`. It compares integers, so it finds one of
// those rows whatever the values are.
template <class T>
class PivotSearch {
  using Bits = decltype(magnitude_bits(T()));

 public:
  FARSOLVE_TARGET_INLINE PivotSearch(Index first, Index end) : first_(Bits(first)), end_(Bits(end)) {
    for (Index lane = 0; lane < kLanes<T>; ++lane) lanes_[lane] = Bits(lane);
  }

  FARSOLVE_TARGET_INLINE void consider(Vector<T> x, Index row) {
    Vector<Bits> rank = Vector<Bits>(x) & std::numeric_limits<Bits>::max();
    const Vector<Bits> rows = lanes_ + Bits(row);
    if (row < first_ || end_ < row + kLanes<T>) [[unlikely]] {
      rank = rows < first_ ? -1 : rank;
      rank = rows < end_ ? rank : -1;
    }
    where_ = rank > best_ ? rows : where_;
    best_ = rank > best_ ? rank : best_;
  }

  FARSOLVE_TARGET_INLINE Index row() const {
    const Vector<Bits> ranks = best_, rows = where_;
    std::pair<Bits, Bits> winner(-1, 0);
    for (Index lane = 0; lane < kLanes<T>; ++lane) winner = std::max(winner, {ranks[lane], -rows[lane]});
    return -winner.second;
  }

 private:
  Bits first_, end_;
  Vector<Bits> lanes_ = {}, best_ = Vector<Bits>{} - 1, where_ = {};
};

// Halves the columns recursively. A pivot row moves out to `pivots_` as soon as it is chosen; what it leaves
// behind in its strip goes on being computed, and is ignored.
template <class T>
class Elimination {
 public:
  Elimination(View<const T> a, std::span<Index> swaps)
      : rows_(a.rows),
        width_(round_up(a.cols, kWidth)),
        swaps_(swaps),
        storage_(Strips<T>::storage(rows_, width_)),
        live_{storage_.row_range(0, kHeight<T> * width_)},
        pivots_(Matrix<T>::zeros(padded_stride<T>(width_ + kHeight<T>), width_)) {
    live_.pack(a);
    factor(0, width_);
  }

  const Matrix<T>& pivots() const { return pivots_; }

 private:
  static Index strip_of(Index row) { return row - row % kHeight<T>; }

  void factor(Index first, Index end) {
    if (end - first == kWidth) {
      for (Index j = first; j < std::min(end, std::ssize(swaps_)); ++j) eliminate(first, j);
      return;
    }
    const Index middle = first + round_up((end - first) / 2, kWidth);
    factor(first, middle);
    finish_pivot_rows(first, middle, end);
    const Index depth = piece_size(middle - first, 256, kWidth),
                width = piece_size(end - middle, kResidentBytes / (depth * Bytes(sizeof(T))), kWidth);
    for (Index j = middle; j < end; j += width) {
      for (Index k = first; k < middle; k += depth) {
        update(middle, k, std::min(k + depth, middle), j, std::min(j + width, end));
      }
    }
    factor(middle, end);
  }

  // U12ᵀ = A12ᵀ·L11⁻ᵀ
  void finish_pivot_rows(Index first, Index middle, Index end) {
    const View<const T> l11 = pivots_.block(first, first, middle - first, middle - first);
    Prefetcher::Cursor nothing;
    for (Index i = middle; i < end; i += kHeight<T>) {
      const View<T> strip = pivots_.block(i, first, std::min(kHeight<T>, end - i), l11.cols);
      for (Index j = 0; j < l11.cols; j += kWidth) solve_patch<Triangle::unit_upper>(strip, l11, j, nothing);
    }
  }

  // A22 −= L21·U12 from row `top` down, for some of L21's columns and some of A22's.
  FARSOLVE_TARGET void update(Index top, Index first_k, Index end_k, Index first_j, Index end_j) {
    for (Index i = strip_of(top); i < rows_; i += kHeight<T>) {
      next_.clear();
      if (i + kHeight<T> < rows_) {
        next_.add(live_.at(i + kHeight<T>).col_range(first_k, end_k));
        next_.add(live_.at(i + kHeight<T>).col_range(first_j, end_j));
      }
      Prefetcher::Cursor ahead = next_.start();
      const View<T> strip = live_.at(i);
      for (Index j = first_j; j < end_j; j += kWidth) {
        const Patch<T> patch(strip.col_range(first_k, end_k),
                             Scalars<T>{&pivots_(j, first_k), pivots_.stride, 1}, ahead);
        patch.subtract_from(strip.col_range(j, j + kWidth));
      }
    }
  }

  // Column j of the eight that start at `first`.
  void eliminate(Index first, Index j) {
    swaps_[j] = update_and_search(first, j);
    retire(swaps_[j], j);
    for (Index k = first; k < j; ++k) {
      for (Index c = j + 1; c < first + kWidth; ++c) pivots_(c, j) -= pivots_(k, j) * pivots_(c, k);
    }
    if (pivots_(j, j) != 0) divide(j);
  }

  FARSOLVE_TARGET Index update_and_search(Index first, Index j) const {
    T minus_u[kWidth];
    for (Index k = first; k < j; ++k) minus_u[k - first] = -pivots_(j, k);
    PivotSearch<T> search(j, rows_);
    for (Index i = strip_of(j); i < rows_; i += kHeight<T>) {
      const View<T> strip = live_.at(i);
      Vector<T> x[kVectors];
      FARSOLVE_UNROLLED for (Index v = 0; v < kVectors; ++v) x[v] = load(&strip(v * kLanes<T>, j));
      for (Index k = first; k < j; ++k) {
        FARSOLVE_UNROLLED for (Index v = 0; v < kVectors; ++v) {
          multiply_add<T>(x[v], load(&strip(v * kLanes<T>, k)), minus_u[k - first]);
        }
      }
      FARSOLVE_UNROLLED for (Index v = 0; v < kVectors; ++v) {
        store(&strip(v * kLanes<T>, j), x[v]);
        search.consider(x[v], i + v * kLanes<T>);
      }
    }
    return search.row();
  }

  // Row j takes the place of the row that becomes pivot j.
  void retire(Index row, Index j) {
    T* const winner = &live_.at(row)(row % kHeight<T>, 0);
    const T* const top = &live_.at(j)(j % kHeight<T>, 0);
    T* const pivot = pivots_.column(j);
    for (Index c = 0; c < width_; ++c) pivot[c] = std::exchange(winner[c * kHeight<T>], top[c * kHeight<T>]);
  }

  FARSOLVE_TARGET void divide(Index j) const {
    const Divisor<T> pivot(pivots_(j, j));
    for (Index i = strip_of(j); i < rows_; i += kHeight<T>) {
      T* const column = live_.at(i).column(j);
      Vector<T> x[kVectors];
      FARSOLVE_UNROLLED for (Index v = 0; v < kVectors; ++v) x[v] = load(column + v * kLanes<T>);
      pivot.divide(x);
      FARSOLVE_UNROLLED for (Index v = 0; v < kVectors; ++v) store(column + v * kLanes<T>, x[v]);
    }
  }

  const Index rows_, width_;
  const std::span<Index> swaps_;
  const Matrix<T> storage_;
  const Strips<T> live_;
  const Matrix<T> pivots_;  // column k is pivot row k, with a strip's worth of padding below
  Prefetcher next_;
};

template <std::floating_point T>
Matrix<T> factor(View<const T> a, std::span<Index> swaps) {
  require(a.rows >= a.cols && a.cols > 0 && a.rows < kGiB, "a panel is tall, and its rows fit 32 bits");
  [[maybe_unused]] const SubnormalMode<T> mode{};
  return Elimination<T>(a, swaps).pivots();
}

// A few strips at a time, which share each pass over the triangles.
template <std::floating_point T>
void solve_from_right(View<const T> lu, std::span<const Index> order, View<T> b) {
  [[maybe_unused]] const SubnormalMode<T> mode{};
  const Index height = piece_size(b.rows, kResidentBytes / (lu.cols * Bytes(sizeof(T))), kHeight<T>);
  const Matrix<T> storage = Strips<T>::storage(height, lu.cols);
  const Strips<T> x{storage.row_range(0, kHeight<T> * lu.cols)};
  Prefetcher next;
  for (Index first = 0; first < b.rows; first += height) {
    const View<T> rows = b.clipped(first, 0, height, kAll);
    x.pack(rows);
    next.clear();
    next.add(b.clipped(first + height, 0, height, kAll));
    Prefetcher::Cursor nothing, ahead = next.start();
    for (Index j = 0; j < lu.cols; j += kWidth) {
      for (Index i = 0; i < rows.rows; i += kHeight<T>) solve_patch<Triangle::upper>(x.at(i), lu, j, nothing);
    }
    for (Index j = lu.cols - kWidth; j >= 0; j -= kWidth) {
      for (Index i = 0; i < rows.rows; i += kHeight<T>)
        solve_patch<Triangle::unit_lower>(x.at(i), lu, j, ahead);
    }
    unpack(x, order, rows);
  }
}

}  // namespace
}  // namespace farsolve::numeric
