// Halko, Martinsson and Tropp, "Finding structure with randomness", SIAM Review 53 (2011), section 4.
#include "numeric/low_rank/skeleton/sketch.hpp"

#include "core/vectorize.hpp"
#include "numeric/low_rank/compression/compression.hpp"

namespace farsolve::numeric::low_rank::skeleton {
namespace {

constexpr Index kOversampling = 16;
constexpr Index kLargestOmega = 2 * kWidestTile, kShift = 48, kOffsets = 8192;

// Entries of variance 1. The columns are shifts of one sequence, so that all of Ω stays in the cache.
template <class Real>
View<const Real> omega(Index rows, Index cols, Random& random) {
  static const std::vector<Real> sequence = [] {
    std::mt19937_64 source(4);
    std::vector<Real> entries(kOffsets + kLargestOmega * (kShift + 1));
    for (Real& entry : entries) entry = float(std::sqrt(3.0) * 0x1p-63 * double(std::int64_t(source())));
    return entries;
  }();
  require(rows <= kLargestOmega && cols <= kLargestOmega, "a sample is no larger than Ω");
  return {sequence.data() + random() % kOffsets, rows, cols, kShift};
}

template <class Real>
FARSOLVE_VECTORIZED void scale(Real* numbers, Index count, float factor) {
  for (Index i = 0; i < count; ++i) numbers[i] *= factor;
}

template <class Real>
FARSOLVE_VECTORIZED void add_squares(View<const Real> a, float* __restrict sums) {
  for (Index j = 0; j < a.cols; ++j) {
    for (Index i = 0; i < a.rows; ++i) sums[i] += float(a(i, j) * a(i, j));
  }
}

// Without the columns whose weight is zero.
template <Scalar T>
Matrix<T> weighted_right(const Term<T>& term, std::span<const float> weights) {
  if (weights.empty()) return term.tile.right;
  std::vector<Index> kept;
  for (Index j = 0; j < term.tile.cols(); ++j) {
    if (weights[term.columns[j]] > 0) kept.push_back(j);
  }
  const Matrix<T> right = gather_columns<T>(term.tile.right, kept);
  for (Index j = 0; j < right.cols; ++j) {
    const float weight = weights[term.columns[kept[j]]];
    if (weight != 1) scale(as_reals<T>(right).column(j), right.rows * kRealsIn<T>, weight);
  }
  return right;
}

}  // namespace

template <Scalar T>
Matrix<T> sampled(View<const T> a, Index samples, Random& random) {
  const Matrix<T> result(a.rows, samples);
  multiply<RealOf<T>>(as_reals<T>(result), Accumulation::set, as_reals(a),
                      omega<RealOf<T>>(a.cols, samples, random));
  scale(as_reals<T>(result).data, a.rows * samples * kRealsIn<T>, 1 / std::sqrt(float(samples)));
  return result;
}

template <Scalar T>
std::vector<float> squares_of_rows(View<const T> a) {
  std::vector<float> squares(a.rows * kRealsIn<T>);
  add_squares<RealOf<T>>(as_reals(a), squares.data());
  for (Index i = 0; i < a.rows && kRealsIn<T> == 2; ++i) squares[i] = squares[2 * i] + squares[2 * i + 1];
  squares.resize(a.rows);
  return squares;
}

template <Scalar T>
void Sketch<T>::add(const Term<T>& term, std::span<const float> weights) {
  const Matrix<T> right = weighted_right(term, weights);
  const Index rank = std::min(right.rows, right.cols);
  if (rank == 0) return;
  const Matrix<T> z = sampled<T>(right, std::min(values_.cols, rank + rank / 4 + kOversampling), random_);
  for (Index done = 0; done < z.cols;) {
    const View<T> window = values_.clipped(0, next_, kAll, z.cols - done);
    const View<const T> samples = z.col_range(done, done + window.cols);
    if (term.tile.is_dense()) {
      add_to_rows<T>(window, term.rows, samples);
    } else if (term.tile.rows() == window.rows) {
      multiply<T>(window, Accumulation::subtract, *term.tile.left, samples);  // Ω's sign is arbitrary
    } else {
      add_to_rows<T>(window, term.rows, product<T>(*term.tile.left, samples));
    }
    done += window.cols;
    next_ = (next_ + window.cols) % values_.cols;
  }
}

#define INSTANTIATE(T)                                           \
  template Matrix<T> sampled<T>(View<const T>, Index, Random&);  \
  template std::vector<float> squares_of_rows<T>(View<const T>); \
  template class Sketch<T>;
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank::skeleton
