#include "numeric/low_rank/fine/patch.hpp"

#include "numeric/low_rank/compression/products.hpp"

namespace farsolve::numeric::low_rank {
namespace {

std::vector<Index> offsets_of(const Tiling& tiling, std::span<const Index> blocks) {
  std::vector<Index> offsets{0};
  for (const Index block : blocks) offsets.push_back(offsets.back() + tiling.width(block));
  return offsets;
}

}  // namespace

Index width_of(const Tiling& tiling, std::span<const Index> blocks) {
  return offsets_of(tiling, blocks).back();
}

Bytes Patch::size() const {
  Bytes size = 0;
  for (const FineTile& tile : tiles) size += tile.bytes().size();
  return size;
}

template <Entry E>
Matrix<E> Patch::multiply(const Tiling& tiling, Op op, View<const E> x) const {
  const PatchProduct<E> product(*this, tiling, op, x);
  for (Index block = 0; block < product.blocks(); ++block) product.work(block);
  return product.result();
}

// Aᴴ·X is the conjugate of Aᵀ times the conjugate of X.
template <Entry E>
PatchProduct<E>::PatchProduct(const Patch& patch, const Tiling& tiling, Op op, View<const E> x)
    : patch_(patch),
      transposed_(op == Op::adjoint),
      of_x_(offsets_of(tiling, transposed_ ? patch.strips : patch.columns)),
      of_z_(offsets_of(tiling, transposed_ ? patch.columns : patch.strips)),
      spread_x_(FineTile::spread<E>(transposed_ ? adjoint<E>(x) : transpose_of<E>(x))),
      z_(of_z_.back(), x.cols) {
  require(x.rows == of_x_.back() && patch.tiles.size() == patch.strips.size() * patch.columns.size(),
          "a patch fits its factor");
}

template <Entry E>
void PatchProduct<E>::work(Index block) const {
  const auto sums = Matrix<E>::zeros(of_z_[block + 1] - of_z_[block], z_.cols);
  const Index width = std::ssize(patch_.columns);
  for (Index from = 0; from + 1 < std::ssize(of_x_); ++from) {
    patch_.tiles[transposed_ ? from * width + block : block * width + from].template subtract_product<E>(
        sums, transposed_, spread_x_.col_range(of_x_[from] * kRealsIn<E>, of_x_[from + 1] * kRealsIn<E>));
  }
  for (Index j = 0; j < sums.cols; ++j) {
    for (Index i = 0; i < sums.rows; ++i)
      z_(of_z_[block] + i, j) = transposed_ ? -conjugate(sums(i, j)) : -sums(i, j);
  }
}

template class PatchProduct<double>;
template class PatchProduct<Complex>;

// But for the permutations, S = (R/R')·W⁻¹·T·Q⁻ᴴ·(C/C').
TiledProduct::TiledProduct(const Analysis& analysis) : tiling_(analysis.tiling) {
  const Scaling &of_s = analysis.scaling, &of_t = analysis.balancing;
  for (const Index i : tiling_.rows)
    row_factors_.push_back(std::ldexp(1.0, of_s.row_exponents[i] - of_t.row_exponents[i]));
  for (const Index j : tiling_.columns)
    column_factors_.push_back(std::ldexp(1.0, of_s.col_exponents[j] - of_t.col_exponents[j]));
  tying_ = analysis.untying.inverse(), column_tying_ = analysis.column_untying.inverse();
}

template <Entry E>
Matrix<E> TiledProduct::before(Op op, View<const E> y) const {
  const std::vector<Index>& order = op == Op::plain ? tiling_.columns : tiling_.rows;
  const std::vector<double>& factors = op == Op::plain ? column_factors_ : row_factors_;
  const Matrix<E> x(y.rows, y.cols);
  for (Index j = 0; j < y.cols; ++j) {
    for (Index i = 0; i < y.rows; ++i) x(i, j) = y(order[i], j) * factors[i];
  }
  (op == Op::plain ? column_tying_ : tying_).apply<E>(Op::adjoint, 0, x);
  return x;
}

template <Entry E>
Matrix<E> TiledProduct::after(Op op, Matrix<E> z) const {
  (op == Op::plain ? tying_ : column_tying_).apply<E>(Op::plain, 0, z);
  const std::vector<Index>& order = op == Op::plain ? tiling_.rows : tiling_.columns;
  const std::vector<double>& factors = op == Op::plain ? row_factors_ : column_factors_;
  const Matrix<E> y(z.rows, z.cols);
  for (Index j = 0; j < z.cols; ++j) {
    for (Index i = 0; i < z.rows; ++i) y(order[i], j) = z(i, j) * factors[i];
  }
  return y;
}

#define INSTANTIATE(E)                                                           \
  template Matrix<E> Patch::multiply<E>(const Tiling&, Op, View<const E>) const; \
  template Matrix<E> TiledProduct::before<E>(Op, View<const E>) const;           \
  template Matrix<E> TiledProduct::after<E>(Op, Matrix<E>) const;
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank
