#include "numeric/low_rank/fine/tile_packer.hpp"

#include <gtest/gtest.h>

#include "examples/noise.hpp"
#include "tests/unit/numeric/kernels/kernel_matrices.hpp"

namespace farsolve::numeric::low_rank {
namespace {

constexpr Index kOrder = 333, kWidth = 50, kRows = 21;
constexpr double kTolerance = 1e-9;

// Some rows of a matrix, whose blocks have nothing to do with how it is stored.
template <Entry E>
struct Stored {
  Stored(int largest_exponent, Index terms_in_tiles) : terms(terms_in_tiles) {
    analysis.tiling = Tiling::natural(kOrder, kWidth);
    analysis.tiling.columns = examples::Noise(1).permutation(kOrder);
    for (Index i = 0; i < kOrder; ++i) {
      analysis.balancing.row_exponents.push_back(largest_exponent - int(i % 5));
      analysis.balancing.col_exponents.push_back(int(i % 7) - largest_exponent);
    }
    const Complex weight = kRealsIn<E> == 2 ? Complex(3, 1) : 3;
    analysis.column_untying.ties = {{7, 2, {1, weight, 0, -3}}, {kOrder - 2, 2, {2, 1, weight, 5}}};
    // A large tie whose columns come together.
    const Matrix<E> weights = gaussian<E>(11, 11, 4);
    std::vector<Tie>& ties = analysis.column_untying.ties;
    ties.insert(ties.begin() + 1, {160, 11, {weights.data, weights.data + 11 * 11}});
    for (Index k = 0; k < 11; ++k)
      std::swap(*std::ranges::find(columns, analysis.tiling.columns[160 + k]), columns[100 - 3 * k]);
    analysis.untying.ties = {{positions[3], 2, {1, 100, 0, -100}}};
  }

  // By turns: the first sketches, wider ones of some tiles, and entries.
  std::vector<typename TilePacker<E>::Row> wanted() const {
    std::vector<typename TilePacker<E>::Row> all;
    for (Index place = 0; place < kRows; ++place) {
      for (const Order& order : orders)
        all.push_back(
            {place, positions[place], &order, std::span(own_tiles).first(order.samples > 0 ? 0 : place % 3)});
    }
    return all;
  }

  void take_terms_out(View<E> entries, std::span<const Index> cluster, const NearTile<E>& tile) const {
    const Matrix<E> u = gaussian<E>(terms, kRows, 5), v = gaussian<E>(terms, entries.rows, 6);
    for (Index k = 0; k < terms * kRows * entries.rows; ++k) {
      const Index term = k % terms, i = k / terms % kRows, j = k / terms / kRows;
      tile.u(term, i) = u(term, i) * power_of_two(analysis.balancing.row_exponents[positions[i]]);
      tile.v(term, j) = v(term, j) * power_of_two(analysis.balancing.col_exponents[cluster[j]]);
      entries(j, i) -= u(term, i) * v(term, j);
    }
  }

  std::vector<Buffer> pack(std::vector<typename TilePacker<E>::Row> some) const {
    const std::vector<Index> positions = inverse_of(columns);
    const ColumnPlaces places(analysis, [&](Index column) { return positions[column] / 64; });
    TilePacker<E> packer(places, std::move(some));
    for (Index first = 0; first < kOrder; first += 64) {
      const auto cluster = std::span(columns).subspan(first, std::min<Index>(64, kOrder - first));
      const Matrix<E> entries = gather_rows<E>(rows, cluster);
      NearTile<E> tile = NearTile<E>::with_terms(terms, kRows, entries.rows);
      take_terms_out(entries, cluster, tile);
      tile.entries = entries;
      packer.add(cluster, tile);
    }
    return std::move(packer).result();
  }

  std::vector<double> numbers_in(const Buffer& runs, const typename TilePacker<E>::Row& row) const {
    const Tiling& tiling = analysis.tiling;
    std::vector<Index> lengths;
    for (Index tile = 0; row.order->samples > 0 && tile < tiling.blocks(); ++tile) {
      if (row.order->sketches(tile)) lengths.push_back(row.order->samples);
    }
    for (const Index tile : RunWriter::tiles_for(*row.order, tiling.block_of(row.position), row.own_tiles))
      lengths.push_back(tiling.width(tile));
    std::vector<double> numbers;
    const std::byte *at = runs.data(), *const end = at + runs.size();
    for (const Index length : lengths) {
      numbers.resize(numbers.size() + length * kRealsIn<E>);
      digits::read(std::exchange(at, digits::skip(at, length * kRealsIn<E>, end)),
                   std::span(numbers).last(length * kRealsIn<E>));
    }
    EXPECT_EQ(at, end);
    return numbers;
  }

  const Index terms;
  Analysis analysis;
  std::vector<Index> columns = examples::Noise(2).permutation(kOrder);  // as they come
  const Matrix<E> rows = gaussian<E>(kOrder, kRows, 3);
  const std::vector<Index> positions{0,  1,   2,   3,   4,   5,   60,  61,  62,  63, 64,
                                     65, 170, 171, 172, 173, 174, 329, 330, 331, 332};
  const std::vector<Index> own_tiles{6, 2};
  const std::vector<Order> orders{
      {16, {}, kTolerance, 1}, {28, {}, kTolerance, 1, {0, 3, 6}}, {0, {0, 4}, kTolerance, 1}};
};

template <class>
class TilePackerTest : public testing::Test {};
using Entries = testing::Types<double, Complex>;
TYPED_TEST_SUITE(TilePackerTest, Entries);

TYPED_TEST(TilePackerTest, MakesTheRunsThatWholeRowsGive) {
  for (const auto& [exponent, terms] : {std::pair(0, 0), {900, 0}, {30, 3}, {0, 11}}) {
    const Stored<TypeParam> stored(exponent, terms);
    const RowPacker from_rows(stored.analysis, kRealsIn<TypeParam>);
    const auto wanted = stored.wanted();
    const std::vector<Buffer> packed = stored.pack(wanted);
    for (std::size_t i = 0; const auto& row : wanted) {
      const Buffer whole = from_rows.pack<TypeParam>(RowPacker::Prepared(*row.order), row.position,
                                                     row.own_tiles, {stored.rows.column(row.place), kOrder});
      const std::vector<double> expected = stored.numbers_in(whole, row),
                                found = stored.numbers_in(packed[i++], row);
      const double norm = std::sqrt(digits::sum_of_squares(expected));
      ASSERT_GT(norm, 1);
      for (std::size_t k = 0; k < expected.size(); ++k) ASSERT_NEAR(found[k], expected[k], kTolerance * norm);
    }
  }
}

TYPED_TEST(TilePackerTest, ARowsBytesDoNotDependOnWhichOthersAreWanted) {
  const Stored<TypeParam> stored(0, 5);
  const auto wanted = stored.wanted();
  const std::vector<Buffer> together = stored.pack(wanted);
  for (std::size_t i = 0; i < wanted.size(); ++i)
    EXPECT_EQ(stored.pack({wanted[i]})[0].view(), together[i].view());
}

TEST(Untying, ALargeComplexTieIsMixedToTheBitsOfThePlainSum) {
  for (Index count = 2; count <= kMostTiedRows; ++count) {
    const Matrix<Complex> weights = gaussian<Complex>(count, count, 1), x = gaussian<Complex>(count, 1, 2);
    const auto y = Matrix<Complex>::copy_of(x);
    Untying{{{0, count, {weights.data, weights.data + count * count}}}}.apply<Complex>(Op::plain, 0, y);
    for (Index i = 0; i < count; ++i) {
      Complex sum = 0;
      for (Index k = 0; k < count; ++k) sum += weights(i, k) * x(k, 0);
      EXPECT_EQ(y(i, 0), sum) << count;
    }
  }
}

}  // namespace
}  // namespace farsolve::numeric::low_rank
