// A block of A stays packed in the second-level cache while B and C pass by, eight columns at a time.
// Strassen's sums are formed while packing, and his products go straight into C, as in Huang, Smith, Henry
// and van de Geijn, "Strassen's algorithm reloaded", SC16.
#include "numeric/strips.hpp"
#include "numeric/subnormals.hpp"
#include "numeric/terms.hpp"

namespace farsolve::numeric::avx512 {
namespace {

constexpr Index kMostDepth = 512, kMostWidth = 2048;

// This window, plus `sign` times another that is no larger. Zeros continue both.
template <class T>
struct Sum : View<const T> {
  View<const T> other = {};
  T sign = 1;

  Sum clipped(Index row, Index col, Index height, Index width) const {
    return {View<const T>::clipped(row, col, height, width), other.clipped(row, col, height, width), sign};
  }
};

template <class T>
struct Term {
  Sum<T> a, b;
};

// Where a product is subtracted: from `first`, and `sign` times from `second`.
template <class T>
struct Targets {
  View<T> first, second = {};
  T sign = 1;

  Targets clipped(Index row, Index col, Index height, Index width) const {
    return {first.clipped(row, col, height, width), second.clipped(row, col, height, width), sign};
  }
};

template <class T>
FARSOLVE_AVX512_INLINE Vector<T> entries(const Sum<T>& x, Index i, Index j) {
  const Vector<T> own = load(x.data + i + j * x.stride, j < x.cols ? x.rows - i : 0);
  return j < x.other.cols ? own + x.sign * load(&x.other(i, j), x.other.rows - i) : own;
}

template <class T>
Index padded_depth(std::span<const Term<T>> terms) {
  Index depth = 0;
  for (const Term<T>& term : terms) depth += round_up(term.a.cols, kLanes<T>);
  return depth;
}

template <class T>
class Multiplier {
 public:
  Multiplier(Index rows, Index cols, Index depth)
      : depth_(std::min(depth, kMostDepth)),
        height_(piece_size(rows, resident_bytes() / (depth_ * Bytes(sizeof(T))), kHeight<T>)),
        width_(rows > height_ ? piece_size(cols, kMostWidth, kWidth) : cols),
        left_(height_, depth_),
        right_(kRightStride, rows > height_ ? width_ : kWidth) {}

  void subtract(const Targets<T>& c, std::span<const Term<T>> terms) {
    const auto batches = batches_of(terms, depth_, kLanes<T>);
    for (Index j = 0; j < c.first.cols; j += width_) {
      for (const std::vector<Term<T>>& batch : batches) {
        for (Index i = 0; i < c.first.rows; i += height_)
          subtract_block(c.clipped(i, j, height_, width_), i, j, batch);
      }
    }
  }

 private:
  static constexpr Index kRightStride = padded_stride<T>(kMostDepth);

  // The top block packs B as it goes, for those below it.
  void subtract_block(const Targets<T>& c, Index top, Index left, std::span<const Term<T>> batch) {
    const Index depth = padded_depth(batch);
    pack_left(batch, top, c.first.rows);
    for (Index j = 0; j < c.first.cols; j += kWidth) {
      const View<T> right = right_.block(0, j % right_.cols, depth, kWidth);
      if (top == 0) pack_right(batch, left + j, right);
      next_.clear();
      if (top == 0) expect_unpacked(batch, left + j + kWidth);
      if (right_.cols > kWidth) next_.add(right_.clipped(0, j + kWidth, depth, kWidth));
      next_.add(c.first.clipped(0, j + kWidth, kAll, kWidth));
      next_.add(c.second.clipped(0, j + kWidth, kAll, kWidth));
      subtract_packed(c.clipped(0, j, kAll, kWidth), right);
    }
  }

  FARSOLVE_AVX512 void pack_left(std::span<const Term<T>> batch, Index first_row, Index rows) {
    constexpr Index kAhead = 4;
    Index packed = 0;
    for (const Term<T>& term : batch) {
      const Sum<T> a = term.a.clipped(first_row, 0, rows, kAll);
      for (Index k = 0; k < round_up(a.cols, kLanes<T>); ++k, ++packed) {
        for (Index i = 0; i < rows; i += kHeight<T>) {
          T* const column = left_.at(i).column(packed);
          FARSOLVE_UNROLLED for (Index v = 0; v < kHeight<T>; v += kLanes<T>) {
            __builtin_prefetch(a.data + i + v + (k + kAhead) * a.stride, 0, 2);
            if (k < a.other.cols) __builtin_prefetch(&a.other(i + v, k + kAhead), 0, 2);
            store(column + v, entries(a, i + v, k));
          }
        }
      }
    }
  }

  FARSOLVE_AVX512 static void pack_right(std::span<const Term<T>> batch, Index first_col, View<T> to) {
    for (const Term<T>& term : batch) {
      const Sum<T> b = term.b.clipped(0, first_col, kAll, kWidth);
      for (Index j = 0; j < kWidth; ++j) {
        for (Index k = 0; k < b.rows; k += kLanes<T>) store(&to(k, j), entries(b, k, j));
      }
      to.data += round_up(b.rows, kLanes<T>);
    }
  }

  void expect_unpacked(std::span<const Term<T>> batch, Index first_col) {
    for (const Term<T>& term : batch) {
      const Sum<T> b = term.b.clipped(0, first_col, kAll, kWidth);
      next_.add<const T>(b);
      next_.add(b.other);
    }
  }

  FARSOLVE_AVX512 void subtract_packed(const Targets<T>& c, View<const T> b) {
    Prefetcher::Cursor ahead = next_.start();
    for (Index i = 0; i < c.first.rows; i += kHeight<T>) {
      const View<const T> a = left_.at(i).col_range(0, b.rows);
      const Index vectors = ceil_div(c.first.rows - i, kLanes<T>);
      if (vectors == 1) subtract_patch<1>(c, i, a, b.data, ahead);
      if (vectors == 2) subtract_patch<2>(c, i, a, b.data, ahead);
      if (vectors >= 3) subtract_patch<3>(c, i, a, b.data, ahead);
    }
  }

  template <int Vectors>
  FARSOLVE_AVX512_INLINE void subtract_patch(const Targets<T>& c, Index i, View<const T> a, const T* b,
                                             Prefetcher::Cursor& ahead) {
    Patch<T, Vectors> patch;
    patch.add_product(a, {b, 1, kRightStride}, ahead);
    patch.subtract_from(c.first.row_range(i, c.first.rows));
    if (i < c.second.rows) patch.subtract_from(c.second.row_range(i, c.second.rows), c.sign);
  }

  const Index depth_, height_, width_;
  const Strips<T> left_;
  const Matrix<T> right_;
  Prefetcher next_;
};

// The quarters of a matrix are numbered 1 2 over 3 4. A minus sign negates one, and 0 is none.
struct Quarters {
  int first, second;
};

struct StrassenProduct {
  Quarters c, a, b;
};

constexpr StrassenProduct kStrassen[] = {{{1, 4}, {1, 4}, {1, 4}},  {{3, -4}, {3, 4}, {1, 0}},
                                         {{2, 4}, {1, 0}, {2, -4}}, {{1, 3}, {4, 0}, {3, -1}},
                                         {{2, -1}, {1, 2}, {4, 0}}, {{4, 0}, {3, -1}, {1, 2}},
                                         {{1, 0}, {2, -4}, {3, 4}}};

// Of a matrix of even height and width.
template <class T>
View<T> quarter(View<T> x, int number) {
  if (number == 0) return {};
  const Index index = std::abs(number) - 1, rows = x.rows / 2, cols = x.cols / 2;
  return x.block(index / 2 * rows, index % 2 * cols, rows, cols);
}

template <class Pair, class T>
Pair pair_of(View<T> x, Quarters numbers) {
  return {quarter(x, numbers.first), quarter(x, numbers.second), T(numbers.second < 0 ? -1 : 1)};
}

template <class T>
void subtract_terms(const Targets<T>& c, std::span<const Term<T>> terms) {
  const Index depth = padded_depth(terms);
  if (c.first.rows > 0 && c.first.cols > 0 && depth > 0)
    Multiplier<T>(c.first.rows, c.first.cols, depth).subtract(c, terms);
}

// For the block of C that starts at (i, j).
template <class T>
void subtract_plainly(View<T> c, Index i, Index j, std::span<const Product<T>> products) {
  std::vector<Term<T>> terms;
  for (const auto& [a, b] : products)
    terms.push_back({{a.row_range(i, i + c.rows)}, {b.col_range(j, j + c.cols)}});
  subtract_terms<T>({c}, terms);
}

// Seven products of quarters instead of eight, for the first rows and columns of C.
template <class T>
void subtract_by_strassen(View<T> c, std::span<const Product<T>> products) {
  for (const StrassenProduct& step : kStrassen) {
    std::vector<Term<T>> terms;
    for (const auto& [a, b] : products) {
      terms.push_back(
          {pair_of<Sum<T>>(a.row_range(0, c.rows), step.a), pair_of<Sum<T>>(b.col_range(0, c.cols), step.b)});
    }
    subtract_terms<T>(pair_of<Targets<T>>(c, step.c), terms);
  }
}

}  // namespace

bool available() {
#ifdef __x86_64__
  __builtin_cpu_init();
  return __builtin_cpu_supports("avx512f") && __builtin_cpu_supports("avx512dq");
#else
  return false;
#endif
}

template <std::floating_point T>
void subtract_products(View<T> c, std::span<const Product<T>> terms) {
  [[maybe_unused]] const SubnormalMode<T> mode{};
  constexpr Index kLeastForStrassen = 2000;
  const bool even = std::ranges::all_of(terms, [](const Product<T>& term) { return term.a.cols % 2 == 0; });
  if (sizeof(T) == 4 || !even || std::min(c.rows, c.cols) < kLeastForStrassen)
    return subtract_plainly(c, 0, 0, terms);
  const Index m = c.rows / (2 * kLanes<T>)*(2 * kLanes<T>), n = c.cols / (2 * kWidth) * (2 * kWidth);
  subtract_by_strassen(c.block(0, 0, m, n), terms);
  subtract_plainly(c.block(m, 0, c.rows - m, n), m, 0, terms);
  subtract_plainly(c.col_range(n, c.cols), 0, n, terms);
}

template void subtract_products<float>(View<float>, std::span<const Product<float>>);
template void subtract_products<double>(View<double>, std::span<const Product<double>>);

}  // namespace farsolve::numeric::avx512
