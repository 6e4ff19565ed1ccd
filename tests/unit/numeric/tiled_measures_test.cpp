// What is found in rows tile by tile is what is found in the whole rows.

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "numeric/low_rank/ordering/neighbours.hpp"
#include "numeric/transposed_scaling.hpp"
#include "numeric/verdict/local_system.hpp"

namespace farsolve::numeric {
namespace {

constexpr Index kN = 150;
constexpr std::array<Index, 5> kStarts{0, 1, 70, 90, kN};

// It has many ties, tiles of zeros, and rows at both ends of the range.
template <Entry E>
class TiledMeasures : public testing::Test {
 protected:
  TiledMeasures() {
    std::mt19937_64 random(1);
    std::iota(natural.begin(), natural.end(), 0);
    std::ranges::shuffle(order = natural, random);
    for (Index i = 0; i < kN; ++i) {
      for (Index j = 0; j < kN; ++j) {
        for (double& number : as_reals(std::span(&a(order[j], i), 1))) {
          const int exponent = i == 3                 ? 1019
                               : i == 4               ? -1040
                               : i == 5 && j % 2 == 0 ? -1010
                                                      : int(i % 9 + j % 3);
          number = i % 4 == 2 && j < 70 ? 0 : std::ldexp(double(random() % 8) - 3.5, exponent);
        }
      }
    }
  }

  // With the columns in that order.
  void for_each_tile(const std::function<void(Index first, RowBlock<E>)>& visit) const {
    for (std::size_t k = 0; k + 1 < kStarts.size(); ++k) {
      const Matrix<E> tile =
          gather_rows<E>(a, std::span(order).subspan(kStarts[k], kStarts[k + 1] - kStarts[k]));
      visit(kStarts[k], {tile.data, kN, tile.rows});
    }
  }

  Scaling in_that_order(Scaling scaling) const {
    const std::vector<int> given = scaling.col_exponents;
    for (Index j = 0; j < kN; ++j) scaling.col_exponents[j] = given[order[j]];
    return scaling;
  }

  const Matrix<E> a{kN, kN};  // a column for each row
  const RowBlock<E> rows{a.data, kN, kN};
  std::vector<Index> natural = std::vector<Index>(kN), order;
};

using Entries = testing::Types<double, Complex>;
TYPED_TEST_SUITE(TiledMeasures, Entries, testing::internal::DefaultNameGenerator);

TYPED_TEST(TiledMeasures, GiveTheSameScales) {
  for (const RowNorm norm : {RowNorm::largest, RowNorm::sum}) {
    RowMagnitudes magnitudes(kN);
    this->for_each_tile([&](Index, auto tile) { magnitudes.add(tile); });
    Equilibration tiled(kN, norm), placed(kN, norm), whole(kN, norm);
    const std::vector<int> exponents = tiled.begin(this->natural, magnitudes);
    this->for_each_tile([&](Index first, auto tile) { tiled.add_tile(first, tile); });
    placed.add(tiled, this->order, Count::in);
    EXPECT_EQ(exponents, whole.add(0, this->rows));
    const Scaling found = placed.scaling(), expected = whole.scaling();
    EXPECT_EQ(found.col_exponents, expected.col_exponents);
    EXPECT_EQ(found.norm_inf_exponent, expected.norm_inf_exponent);
    EXPECT_NEAR(found.norm_inf, expected.norm_inf, 1e-13);
    EXPECT_NEAR(found.norm1, expected.norm1, 1e-13 * expected.norm1);
  }
}

TYPED_TEST(TiledMeasures, GiveTheSameNeighboursEvenAmongTies) {
  const Scaling scaling = scaling_of(this->rows), reordered = this->in_that_order(scaling);
  std::vector<std::byte> found(kN * low_rank::Neighbours::record_size(kRealsIn<TypeParam>)), expected = found;
  low_rank::NeighbourSearch(scaling).find(0, this->rows, expected);
  const low_rank::NeighbourSearch search(reordered);
  this->for_each_tile([&](Index first, auto tile) {
    search.extend(0, first, std::span(this->order).subspan(first, tile.n), tile, found);
  });
  EXPECT_TRUE(found == expected);
}

TYPED_TEST(TiledMeasures, GiveTheSameSizesOfRowsAndColumns) {
  ColumnSizes tiled(kN), whole(kN);
  whole.add(this->rows);
  this->for_each_tile([&](Index first, auto tile) { tiled.add(tile, {}, first); });
  const std::vector<int> exponents = tiled.scaling().col_exponents;
  EXPECT_EQ(exponents, this->in_that_order(whole.scaling()).col_exponents);
  std::vector<RowSize> found(kN), of_tile(kN), expected(kN);
  measure_rows(whole.scaling(), this->rows, std::span(expected));
  this->for_each_tile([&](Index first, auto tile) {
    measure_rows({{}, {&exponents[first], &exponents[first] + tile.n}}, tile, std::span(of_tile));
    for (Index i = 0; i < kN; ++i) found[i].add(of_tile[i]);
  });
  for (Index i = 0; i < kN; ++i) {
    EXPECT_EQ(found[i].exponent, expected[i].exponent);
    EXPECT_NEAR(found[i].sum, expected[i].sum, 1e-14 * expected[i].sum);
  }
}

}  // namespace
}  // namespace farsolve::numeric
