#include "matrix/part_products.hpp"

#include "numeric/system/doubled_products.hpp"
#include "numeric/system/wide_products.hpp"

namespace farsolve::matrix {
namespace {

using numeric::ProductViews;
using numeric::View;

// Each sum of a tile's product costs as much as some 500 of its terms, on top of those.
constexpr Bytes kWideTileBytes = 12 * kMiB;

// A part's product, to which each tile adds its own in extra precision.
template <numeric::Entry E>
class Sums {
 public:
  Sums(Index rows, Index cols)
      : rows_(rows), cols_(cols), bytes_(Buffer::allocate(rows * cols * kSumBytes<E>)) {}

  // For a tile's product, or for the whole one.
  ProductViews<E> views(Index first, Index end) const {
    auto* const signed_sum = reinterpret_cast<E*>(bytes_.data());
    return {
        View<E>{signed_sum, rows_, cols_, rows_}.row_range(first, end),
        View<double>{reinterpret_cast<double*>(signed_sum + rows_ * cols_), rows_, cols_, rows_}.row_range(
            first, end)};
  }
  ProductViews<E> views() const { return views(0, rows_); }

  // Once the views have the tile's product. The last tile leaves the whole product there. It begins at row
  // `first` of the n that X has.
  void take(const Tile& tile, Index first, Index n) {
    require(tile.rows == rows_, "a tile has all the rows of its part, unless it has all their columns");
    if (first == 0) totals_.assign(rows_ * cols_, {});
    const auto [signed_sum, absolute_sum] = views();
    for (Index i = 0; i < rows_ * cols_; ++i)
      totals_[i].with_signs += signed_sum.data[i], totals_[i].absolute += absolute_sum.data[i];
    for (Index i = 0; first + tile.cols == n && i < rows_ * cols_; ++i)
      signed_sum.data[i] = E(totals_[i].with_signs), absolute_sum.data[i] = double(totals_[i].absolute);
  }

  const Buffer& bytes() const { return bytes_; }

 private:
  Index rows_, cols_;
  Buffer bytes_;
  std::vector<numeric::RowSums<E>> totals_;
};

// Shows a strip in tiles of about kWideTileBytes, which only its shape and the stretch decide.
void scan_wide_tiles(const Rows& rows, const Part& part, Stretch stretch, const TileVisitor& visit) {
  const Shape& shape = rows.shape();
  const Index end_col = stretch.first_col + stretch.cols(shape.n);
  const Index height = shape.rows_in(part.index), numbers = numbers_per_entry(shape.dtype);
  const Index width = ceil_div(shape.n, ceil_div(height * shape.row_size(), kWideTileBytes));
  const Buffer bytes = Buffer::allocate(height * width * entry_bytes(shape.dtype));
  const auto gather = [&](const Tile& tile) {
    for (Index first = tile.first_col, end; first < tile.first_col + tile.cols; first = end) {
      const Index left = first - (first - stretch.first_col) % width, cols = std::min(width, end_col - left);
      const std::span<double> wide = bytes.as<double>().first(height * cols * numbers);
      end = std::min(left + cols, tile.first_col + tile.cols);
      for (Index i = 0; i < height; ++i)
        std::copy_n(&tile.numbers[(i * tile.cols + first - tile.first_col) * numbers],
                    (end - first) * numbers, &wide[(i * cols + first - left) * numbers]);
      if (end == left + cols) visit({tile.first_row, height, left, cols, wide});
    }
  };
  rows.scan_tiles(part, gather, stretch.scan());
}

template <numeric::Entry E>
void multiply_tile(const Tile& tile, Index first, const numeric::Scaling& scaling,
                   std::span<const View<const E>> xs, std::span<Sums<E>> sums, bool only_signed) {
  std::vector<View<const E>> runs;
  std::vector<ProductViews<E>> views;
  for (const View<const E>& x : xs) runs.push_back(x.row_range(first, first + tile.cols));
  for (const Sums<E>& one : sums) views.push_back(one.views());
  numeric::multiply_together<E>(scaling_of(tile, scaling),
                                std::array{numeric::PlacedRows<E>{0, entries_of<E>(tile)}}, runs, views,
                                only_signed);
  for (Sums<E>& one : sums) one.take(tile, first, xs[0].rows);
}

}  // namespace

// The time goes on moving or decoding the entries, so they are used while the cache has them.
template <numeric::Entry E>
Buffer multiply(const Rows& rows, const Part& part, const numeric::Scaling& scaling, numeric::In<E> x) {
  Sums<E> sums(rows.shape().rows_in(part.index), x.cols);
  rows.sweep(part, [&](const Tile& tile) {
    const Index first = tile.first_row - rows.shape().start(part.index);
    const auto [signed_sum, absolute_sum] = sums.views(first, first + tile.rows);
    if (tile.cols == x.rows)
      return numeric::multiply_rows<E>(scaling, tile.first_row, entries_of<E>(tile), x, signed_sum,
                                       absolute_sum);
    numeric::multiply_rows<E>(scaling_of(tile, scaling), 0, entries_of<E>(tile),
                              x.row_range(tile.first_col, tile.first_col + tile.cols), signed_sum,
                              absolute_sum);
    sums.take(tile, tile.first_col, x.rows);
  });
  return sums.bytes();
}

// A strip is tall enough by itself. Raw parts are multiplied at once, so that X comes from memory only once.
template <numeric::Entry E>
std::vector<Buffer> multiply_together(const Rows& rows, std::span<const Part> parts,
                                      const numeric::Scaling& scaling, std::span<const View<const E>> xs,
                                      bool only_signed, Stretch stretch) {
  const Shape& shape = rows.shape();
  std::vector<Sums<E>> sums;
  for (const Part& part : parts) {
    for (const View<const E>& x : xs) sums.emplace_back(shape.rows_in(part.index), x.cols);
  }
  if (shape.is_coded()) {
    for (std::size_t i = 0; i < parts.size(); ++i) {
      const auto of_part = std::span(sums).subspan(i * xs.size(), xs.size());
      scan_wide_tiles(rows, parts[i], stretch, [&](const Tile& tile) {
        multiply_tile<E>(tile, tile.first_col - stretch.first_col, scaling, xs, of_part, only_signed);
      });
    }
  } else {
    std::vector<Buffer> stored;
    std::vector<numeric::PlacedRows<E>> blocks;
    std::vector<ProductViews<E>> views;
    for (const Part& part : parts) {
      const Buffer& bytes = stored.emplace_back(rows.source().read(part));
      validate(bytes.size() == shape.rows_in(part.index) * shape.row_size(),
               "a stored part has all its rows");
      blocks.push_back(
          {shape.start(part.index), {bytes.as<const E>().data(), shape.rows_in(part.index), shape.n}});
    }
    for (const Sums<E>& one : sums) views.push_back(one.views());
    offload(Lane::compute, [&] { numeric::multiply_together<E>(scaling, blocks, xs, views, only_signed); });
  }
  std::vector<Buffer> results;
  for (const Sums<E>& one : sums) results.push_back(one.bytes());
  return results;
}

template <numeric::Entry E>
std::vector<Buffer> multiply_doubled(const Rows& rows, std::span<const Part> parts,
                                     const numeric::Scaling& scaling, std::span<const View<const E>> xs,
                                     Stretch stretch) {
  std::vector<Buffer> results;
  for (const Part& part : parts) {
    std::vector<numeric::Products<E>> sums;
    for (const View<const E>& x : xs)
      sums.push_back(
          numeric::Products<E>::zeros(rows.shape().rows_in(part.index), x.cols, numeric::Summation::doubled));
    const auto add = [&](const Tile& tile) {
      const numeric::Scaling of_tile = scaling_of(tile, scaling);
      const Index first = tile.first_col - stretch.first_col;
      for (std::size_t i = 0; i < xs.size(); ++i)
        numeric::multiply_rows_into<E>(of_tile, {0, entries_of<E>(tile)},
                                       xs[i].row_range(first, first + tile.cols), sums[i], 0);
    };
    rows.scan_tiles(part, add, stretch.scan());
    for (const auto& [signed_sum, absolute_sum, remainder] : sums)
      results.push_back(
          concatenate(std::array{signed_sum.buffer(), absolute_sum.buffer(), remainder.buffer()}));
  }
  return results;
}

#define INSTANTIATE(E)                                                                                       \
  template std::vector<Buffer> multiply_doubled<E>(                                                          \
      const Rows&, std::span<const Part>, const numeric::Scaling&, std::span<const View<const E>>, Stretch); \
  template Buffer multiply<E>(const Rows&, const Part&, const numeric::Scaling&, numeric::In<E>);            \
  template std::vector<Buffer> multiply_together<E>(const Rows&, std::span<const Part>,                      \
                                                    const numeric::Scaling&, std::span<const View<const E>>, \
                                                    bool, Stretch);
using numeric::Complex;
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::matrix
