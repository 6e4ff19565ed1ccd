#include "job/worker/low_rank/near_tiles.hpp"

#include <gtest/gtest.h>

#include "codec/encoder.hpp"
#include "matrix/sources/slab_source.hpp"
#include "numeric/low_rank/fine/strip.hpp"
#include "tests/world/world.hpp"

namespace farsolve::job::low_rank {
namespace {

using namespace numeric::low_rank;
using numeric::Complex;
using numeric::Matrix;

constexpr Index kSide = 128, kOrder = 6 * kSide;

codec::Order backwards() {
  std::vector<Index> members;
  for (Index i = kOrder; i-- > 0;) members.push_back(i);
  return codec::Order::of(members, std::vector(kOrder / kSide, kSide)).value();
}

int unit_of(Index i) { return int(i % 3) * 20; }

// Smooth but for its diagonal, a tile of zeros, a noisy quarter of another, and one with only noise in its
// imaginary parts. Rows and columns are in three units.
template <numeric::Entry E>
E entry(Index i, Index j) {
  const double distance = 0.5 + std::abs(double(i - j)), noise = std::sin(double(i * i * 31 + j * j * j));
  const Index tile = j / kSide;
  const double size = std::ldexp(tile == 1 ? 0 : 1 / distance, unit_of(i) - unit_of(j + 1));
  const double x = size * (tile == 2 && j % kSide < kSide / 2 && i % kSide < kSide / 2 ? noise : 1);
  if constexpr (std::is_same_v<E, Complex>)
    return tile == 0 ? E(x, size * noise) : x * std::polar(1.0, distance / 40);
  else
    return x;
}

template <numeric::Entry E>
struct Coded final : matrix::SlabSource {
  Coded(std::shared_ptr<const codec::Cut> cut, codec::Effort how)
      : SlabSource({"matrix", *cut}, cut), effort(how) {}

  Buffer get(const matrix::Part&, const matrix::Part& strip) const override {
    std::vector<std::string> tiles;
    codec::Encoder encoder;
    for (Index k = 0; k < cut()->cols().clusters(); ++k) {
      std::vector<E> tile;
      for (const Index i : cut()->rows().cluster(strip.index)) {
        for (const Index j : cut()->cols().cluster(k)) tile.push_back(entry<E>(i, j));
      }
      const codec::Shape shape = cut()->tile_shape(strip.index, k);
      tiles.emplace_back(
          encoder.encode({reinterpret_cast<const double*>(tile.data()), shape, shape.row_numbers()}, effort));
    }
    return codec::join_slab(tiles);
  }
  void read_ahead(const matrix::Part&) const override {}
  const codec::Identity& weights() const override { throw std::logic_error("nothing here is proved"); }

  const codec::Effort effort;
};

template <class E>
class NearTilesTest : public testing::Test {
 protected:
  NearTilesTest() {
    analysis.tiling = Tiling::natural(kOrder, 96);
    for (Index i = 0; i < kOrder; ++i) {
      analysis.balancing.row_exponents.push_back(-unit_of(i));
      analysis.balancing.col_exponents.push_back(unit_of(i + 1));
    }
  }

  // Checks the first strip, with the errors of the last row and of column 500 magnified. Returns its terms.
  Index terms_within(double fine_tolerance, codec::Effort effort, double of_row = 1, double of_column = 1) {
    const Accuracy accuracy{.fine_tolerance = fine_tolerance};
    analysis.untying.ties = {{kOrder - 2, 2, {1, 0, 0, of_row}}};
    analysis.column_untying.ties = {{500, 2, {of_column, 0, 0, 1}}};
    const auto cut =
        std::make_shared<const codec::Cut>("key", numeric::kRealsIn<E> == 1 ? pb::FLOAT64 : pb::COMPLEX128,
                                           codec::Ordering{backwards(), backwards()});
    const matrix::Rows rows(std::make_shared<Coded<E>>(cut, effort), {}, 1);
    const auto balance = [&](Index i, Index j) { return std::ldexp(1.0, unit_of(j + 1) - unit_of(i)); };
    const Matrix<E> shown = Matrix<E>::zeros(kSide, kOrder);
    Index terms = 0;
    const auto show = [&](Index first_col, const NearTile<E>& tile) {
      terms += tile.terms();
      for (Index k = 0; k < kSide * tile.cols(); ++k) {
        const Index i = k % kSide, j = k / kSide;
        E& sum = shown(i, first_col + j);
        if (tile.entries.data)
          sum += tile.entries(j, i) * balance(kOrder - 1 - i, kOrder - 1 - first_col - j);
        for (Index term = 0; term < tile.terms(); ++term) sum += tile.u(term, i) * tile.v(term, j);
      }
    };
    const matrix::Part strip = matrix::part_of(0, std::vector{matrix::Part{0, Digest(64, 0)}});
    world::World(1).run([&] { NearTiles(rows, analysis, accuracy).scan<E>(strip, show); });

    double worst = 0;
    for (Index k = 0; k < kSide * kOrder / kSide; ++k) {
      const Index i = kOrder - 1 - k % kSide, first = k / kSide * kSide;
      double squares = 0;
      for (Index j = first; j < first + kSide; ++j)
        squares += std::norm((j == 500 ? of_column : 1) *
                             (shown(k % kSide, kOrder - 1 - j) - entry<E>(i, j) * balance(i, j)));
      worst = std::max(worst, std::sqrt(squares) * (i == kOrder - 1 ? of_row : 1));
    }
    EXPECT_LE(worst, 2 * least_error_of_runs(analysis.tiling, accuracy));
    return terms;
  }

  Analysis analysis;
};
using Entries = testing::Types<double, Complex>;
TYPED_TEST_SUITE(NearTilesTest, Entries);

TYPED_TEST(NearTilesTest, TakeOnlyTheTermsThatTheRunsNeedInEachCoding) {
  for (const codec::Effort effort : {codec::Effort::plain, codec::Effort::polished}) {
    const Index few = this->terms_within(kSixDigits, effort);
    EXPECT_GT(few, 0);
    EXPECT_GT(this->terms_within(kNineDigits, effort), few);
  }
  EXPECT_EQ(this->terms_within(kSixDigits, codec::Effort::none), 0);
}

TYPED_TEST(NearTilesTest, AreAsExactAsTiesNeedThem) {
  for (const double magnification : {1e3, 1e6, 1e10}) {
    this->terms_within(kSixDigits, codec::Effort::plain, magnification, 1);
    this->terms_within(kSixDigits, codec::Effort::plain, 1, magnification);
  }
  EXPECT_EQ(this->terms_within(kSixDigits, codec::Effort::plain, 1e14), 0);
}

}  // namespace
}  // namespace farsolve::job::low_rank
