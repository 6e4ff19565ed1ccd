#include "matrix/strip_shares.hpp"

#include "core/probe.hpp"
#include "matrix/near_products.hpp"
#include "numeric/system/adjoint_products.hpp"

namespace farsolve::matrix {
namespace {

using numeric::Matrix;
using numeric::Products;
using numeric::View;

// Where the two holders meet, both may do one share.
constexpr Index kMostShares = 16;

// The signed sums, the absolute ones and the remainders, one after another.
template <numeric::Entry E>
Products<E> sums_in(const Buffer& bytes, Index rows, Index cols) {
  const Bytes first = rows * cols * Bytes(sizeof(E)), second = rows * cols * kNumberBytes;
  validate(bytes.size() == 2 * first + second, "a share's sums have the shape of its product");
  return {{bytes.slice(0, first), rows, cols},
          {bytes.slice(first, second), rows, cols},
          {bytes.slice(first + second, first), rows, cols}};
}

// The verdict's unit vectors are zero beside all tiles but one.
template <numeric::Entry E>
void add_tile(const Tile& tile, const numeric::Scaling& scaling, View<const E> x, const Products<E>& sums) {
  const Matrix<E> run(tile.cols, x.cols);
  std::vector<Index> columns;
  for (Index k = 0; k < x.cols; ++k) {
    const std::span<const E> entries(&x(tile.first_col, k), tile.cols);
    if (std::ranges::all_of(entries, [](E entry) { return entry == E(0); })) continue;
    std::ranges::copy(entries, run.column(std::ssize(columns))), columns.push_back(k);
  }
  if (columns.empty()) return;
  const Products<E> terms{{tile.rows, std::ssize(columns)}, {tile.rows, std::ssize(columns)}};
  numeric::multiply_rows<E>(scaling_of(tile, scaling), 0, entries_of<E>(tile),
                            run.col_range(0, std::ssize(columns)), terms.signed_sum, terms.absolute_sum);
  for (Index k = 0; const Index column : columns) {
    numeric::add_products<E>(terms.signed_sum.col_range(k, k + 1), terms.absolute_sum.col_range(k, k + 1),
                             sums, 0, column);
    ++k;
  }
}

}  // namespace

template <numeric::Entry E>
Buffer StripShares::multiply(const Rows& rows, const Part& part, const numeric::Scaling& scaling,
                             numeric::In<E> x, numeric::Summation summation, Index pass, bool backwards,
                             const Tell& tell) {
  validate(rows.source().cut() && x.cols <= kMostSharedColumns, "twins share strips, for a few columns");
  const Index bands = rows.source().cut()->bands(), count = std::min(bands, kMostShares);
  const Index height = rows.shape().rows_in(part.index);
  std::vector<Products<E>> shares(count);
  for (Index step = 0; step < count; ++step) {
    const Index share = backwards ? count - 1 - step : step;
    if (const auto known = sums_.find({part.index, share}); pass == pass_ && known != sums_.end()) {
      shares[share] = sums_in<E>(known->second, height, x.cols);
      probe("matrix.took_share_from_twin");
      continue;
    }
    const Buffer bytes = Buffer::allocate(height * x.cols * (2 * Bytes(sizeof(E)) + kNumberBytes));
    std::ranges::fill(bytes.as<double>(), 0);
    const Products<E>& sums = shares[share] = sums_in<E>(bytes, height, x.cols);
    const TileScan scan{.first_band = bands * share / count, .end_band = bands * (share + 1) / count};
    if (is_by_factors(summation)) {
      add_nearly<E>(rows, part, scaling, {&x, 1}, summation, scan, sums);
    } else {
      rows.scan_tiles(
          part, [&](const Tile& tile) { add_tile<E>(tile, scaling, x, sums); }, scan);
    }
    take(rows.shape(), pass, part.index, share, bytes), tell(share, bytes);
  }
  Products<E> total;
  offload(Lane::compute, [&] { total = numeric::sum_of<E>(shares); });
  return concatenate(std::array{total.signed_sum.buffer(), total.absolute_sum.buffer()});
}

// A copy, which is aligned.
void StripShares::take(const Shape& shape, Index pass, Index part, Index share, Buffer sums) {
  validate(is_below(part, shape.parts()) && is_below(share, kMostShares) &&
               sums.size() <= 3 * kMostSharedColumns * shape.rows_in(part) * entry_bytes(shape.dtype),
           "a share is of a strip, for a few columns");
  if (pass > pass_) sums_.clear(), pass_ = pass;
  if (pass == pass_) sums_.emplace(std::pair(part, share), Buffer::copy_of(sums.view()));
}

#define INSTANTIATE(E)                                                                        \
  template Buffer StripShares::multiply<E>(const Rows&, const Part&, const numeric::Scaling&, \
                                           numeric::In<E>, numeric::Summation, Index, bool, const Tell&);
using numeric::Complex;
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::matrix
