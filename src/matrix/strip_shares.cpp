#include "matrix/strip_shares.hpp"

#include "core/probe.hpp"
#include "matrix/near_products.hpp"
#include "matrix/sources/part_blocks.hpp"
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
                             numeric::In<E> x, numeric::Summation summation, Pass pass, bool backwards,
                             const Tell& tell) {
  validate(rows.source().cut() && x.cols <= kMostSharedColumns, "twins share strips, for a few columns");
  const Index bands = rows.source().cut()->bands(), count = std::min(bands, kMostShares);
  const Index height = rows.shape().rows_in(part.index);
  const std::vector<Part> slabs = blocks_of(part);
  validate(std::ssize(slabs) == bands, "a strip has a slab in each band");
  const auto find = [&](Index number, const TileScan& scan) -> std::optional<Share> {
    const auto known = known_.find({part.index, number});
    if (pass.number != pass_ || known == known_.end()) return std::nullopt;
    const auto its_slabs = std::span(slabs).subspan(scan.first_band, scan.end_band - scan.first_band);
    const bool serves = known->second.basis == pass.basis &&
                        (is_by_factors(summation) || known->second.content == content_of(its_slabs));
    probe(serves ? "matrix.took_share_from_twin" : "matrix.refused_share_from_twin");
    return serves ? std::optional(known->second) : std::nullopt;
  };
  const auto make = [&](Index number, const TileScan& scan) {
    Share share{Buffer::allocate(height * x.cols * (2 * Bytes(sizeof(E)) + kNumberBytes)), pass.basis};
    std::ranges::fill(share.sums.as<double>(), 0);
    const Products<E> sums = sums_in<E>(share.sums, height, x.cols);
    if (is_by_factors(summation)) {
      const codec::Cut& cut = *rows.source().cut();
      const auto start = [&](Index band) { return cut.cols().start(cut.first_cluster(band)); };
      const Stretch stretch{scan.first_band, scan.end_band, start(scan.first_band), start(scan.end_band)};
      const View<const E> run = x.row_range(stretch.first_col, stretch.end_col);
      add_nearly<E>(rows, part, scaling, {&run, 1}, summation, stretch, sums);
    } else {
      const auto add = [&](const Tile& tile) { add_tile<E>(tile, scaling, x, sums); };
      rows.scan_tiles(part.showing(&share.content), add, scan);
    }
    take(rows.shape(), pass.number, part.index, number, share), tell(number, share);
    return share;
  };
  std::vector<Products<E>> shares(count);
  for (Index step = 0; step < count; ++step) {
    const Index number = backwards ? count - 1 - step : step;
    const TileScan scan{.first_band = bands * number / count, .end_band = bands * (number + 1) / count};
    std::optional<Share> share = find(number, scan);
    if (!share) share = make(number, scan);
    shares[number] = sums_in<E>(share->sums, height, x.cols);
    if (part.shown) add_content(*part.shown, share->content);
  }
  Products<E> total;
  offload(Lane::compute, [&] { total = numeric::sum_of<E>(shares); });
  return concatenate(std::array{total.signed_sum.buffer(), total.absolute_sum.buffer()});
}

// A copy, which is aligned.
void StripShares::take(const Shape& shape, Index pass, Index part, Index number, Share share) {
  validate(is_below(part, shape.parts()) && is_below(number, kMostShares) &&
               share.sums.size() <= 3 * kMostSharedColumns * shape.rows_in(part) * entry_bytes(shape.dtype),
           "a share is of a strip, for a few columns");
  if (pass > pass_) known_.clear(), pass_ = pass;
  share.sums = Buffer::copy_of(share.sums.view());
  if (pass == pass_) known_.emplace(std::pair(part, number), std::move(share));
}

#define INSTANTIATE(E)                                                                        \
  template Buffer StripShares::multiply<E>(const Rows&, const Part&, const numeric::Scaling&, \
                                           numeric::In<E>, numeric::Summation, Pass, bool, const Tell&);
using numeric::Complex;
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::matrix
