#include "numeric/low_rank/fine/fine_tile.hpp"

#include <cstring>

#include "numeric/low_rank/compression/compression.hpp"
#include "numeric/low_rank/fine/digits.hpp"

// The bytes are the number of terms, and then the runs of x and y for each. A dense tile has only each y.
namespace farsolve::numeric::low_rank {
namespace {

using Terms = std::int32_t;
constexpr Terms kDense = -1;
constexpr Index kTermsAtOnce = 24;

template <class E>
auto numbers_of(View<E> a, Index j) {
  return as_reals(std::span(a.column(j), a.rows));
}

Terms terms_in(const Buffer& bytes) {
  Terms terms = 0;
  std::memcpy(&terms, bytes.data(), sizeof terms);
  return terms;
}

Buffer written(Terms terms, Bytes most, const auto& write_runs) {
  const Buffer bytes = Buffer::allocate(sizeof terms + most);
  std::memcpy(bytes.data(), &terms, sizeof terms);
  return Buffer::copy_of(bytes.view().substr(0, write_runs(bytes.data() + sizeof terms) - bytes.data()));
}

}  // namespace

FineTile::FineTile(Buffer bytes, Index rows, Index cols, Index reals_per_entry)
    : FineTile(std::move(bytes), rows, cols) {
  validate(bytes_.size() >= Bytes(sizeof(Terms)), "a fine tile has a header");
  const Terms terms = terms_in(bytes_);
  validate(terms == kDense || is_below(terms, kWidestTile + 1), "a fine tile has a tile's rank");
  const std::byte *at = bytes_.data() + sizeof terms, *const end = bytes_.data() + bytes_.size();
  for (Index k = 0; k < (terms == kDense ? rows : terms); ++k) {
    if (terms != kDense) at = digits::skip(at, rows * reals_per_entry, end);
    at = digits::skip(at, cols * reals_per_entry, end);
  }
  validate(at == end, "a fine tile has only its numbers");
}

template <Entry E>
FineTile FineTile::of_terms(View<const E> x, In<E> y, double error) {
  const double each = error / std::sqrt(double(2 * std::max<Index>(x.cols, 1)));
  const auto write_runs = [&](std::byte* to) {
    for (Index k = 0; k < x.cols; ++k) {
      const auto left = numbers_of(x, k), right = numbers_of(y, k);
      to = digits::write(left, {each / std::sqrt(digits::sum_of_squares(right))}, to);
      to = digits::write(right, {each / std::sqrt(digits::sum_of_squares(left))}, to);
    }
    return to;
  };
  const Bytes of_term =
      digits::largest_size(x.rows * kRealsIn<E>) + digits::largest_size(y.rows * kRealsIn<E>);
  return {written(Terms(x.cols), x.cols * of_term, write_runs), x.rows, y.rows};
}

template <Entry E>
FineTile FineTile::of_rows(View<const E> y, double error) {
  const auto write_runs = [&](std::byte* to) {
    for (Index i = 0; i < y.cols; ++i) to = digits::write(numbers_of(y, i), {error / std::sqrt(y.cols)}, to);
    return to;
  };
  return {written(kDense, y.cols * digits::largest_size(y.rows * kRealsIn<E>), write_runs), y.cols, y.rows};
}

template <Entry E>
Matrix<E> FineTile::spread(Matrix<E> x) {
  if constexpr (std::floating_point<E>) {
    return x;
  } else {
    const Matrix<E> wider(x.rows, 2 * x.cols);
    for (Index k = 0; k < x.cols; ++k) {
      for (Index j = 0; j < x.rows; ++j)
        wider(j, 2 * k) = x(j, k), wider(j, 2 * k + 1) = {-x(j, k).imag(), x(j, k).real()};
    }
    return wider;
  }
}

template <Entry E>
void FineTile::subtract_product(View<E> z, bool transposed, In<E> spread_x) const {
  const bool is_dense = terms_in(bytes_) == kDense;
  const Index terms = is_dense ? rows_ : terms_in(bytes_);
  const Matrix<E> xs(rows_, is_dense ? 0 : kTermsAtOnce), ys(cols_, kTermsAtOnce);
  const std::byte* from = bytes_.data() + sizeof(Terms);
  for (Index first = 0; first < terms; first += kTermsAtOnce) {
    const Index count = std::min(kTermsAtOnce, terms - first);
    for (Index k = 0; k < count; ++k) {
      if (!is_dense) from = digits::read(from, numbers_of<E>(xs, k));
      from = digits::read(from, numbers_of<E>(ys, k));
    }
    const View<E> near = (transposed ? xs : ys).col_range(0, count);
    const View<E> far = (transposed ? ys : xs).col_range(0, count);
    const Matrix<E> sums(z.cols, count);
    if (is_dense && transposed) {
      for (Index k = 0; k < count; ++k)
        std::copy_n(spread_x.column((first + k) * kRealsIn<E>), z.cols, sums.column(k));
    } else {
      multiply<double>(as_reals<E>(sums), Accumulation::set, as_reals(spread_x), as_reals(near));
    }
    const Matrix<E> weights = transpose_of<E>(sums);
    if (!is_dense || transposed) {
      multiply<E>(z, Accumulation::subtract, far, weights);
      continue;
    }
    for (Index j = 0; j < z.cols; ++j) {
      for (Index k = 0; k < count; ++k) z(first + k, j) -= weights(k, j);
    }
  }
}

#define INSTANTIATE(E)                                                   \
  template FineTile FineTile::of_terms<E>(View<const E>, In<E>, double); \
  template FineTile FineTile::of_rows<E>(View<const E>, double);         \
  template Matrix<E> FineTile::spread<E>(Matrix<E>);                     \
  template void FineTile::subtract_product<E>(View<E>, bool, In<E>) const;
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank
