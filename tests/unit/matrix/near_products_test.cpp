// Products by the tiles' factors are those of the entries, but for rounding.
#include "matrix/near_products.hpp"

#include <gtest/gtest.h>

#include "codec/encoder.hpp"
#include "numeric/system/adjoint_products.hpp"
#include "numeric/verdict/local_system.hpp"
#include "tests/unit/codec/tiles.hpp"

namespace farsolve::matrix {
namespace {

using numeric::Complex;
using numeric::Matrix;
using numeric::Products;
using numeric::View;

constexpr Index kSide = 150, kTiles = 4, kOrder = kSide * kTiles;

// The first strip has a tile with a heavy diagonal, and three smooth ones: a plain one, one with a stray
// entry, and one with a block of zeros, in columns of other units. The other rows have only their diagonal.
template <numeric::Entry E>
class OneStrip final : public Source {
 public:
  explicit OneStrip(double imaginary_share) {
    codec::Random random(1);
    for (Index t = 0; t < kTiles; ++t) {
      codec::OwnedTile tile =
          codec::smooth_tile({kSide, kSide, numeric::kRealsIn<E>}, random, t == 0 ? 0 : 3);
      tile.set([&](double x, Index i, Index number) {
        const Index j = number / numeric::kRealsIn<E>;
        if (number % numeric::kRealsIn<E> == 1) x *= imaginary_share;
        if (t == 0) return i == j ? 1e4 : x;
        if (t == 2 && i == 77 && j == 31) return 1.01 * x;
        return t < 3 ? x : i < kSide / 2 && j < kSide / 2 ? 0 : 1e9 * x;
      });
      coded_.emplace_back(codec::Encoder().encode(tile.tile()));
      for (Index i = 0; i < kSide; ++i)
        std::copy_n(reinterpret_cast<const E*>(tile.tile()[i]), kSide, &a(t * kSide, i));
    }
    for (Index i = kSide; i < kOrder; ++i) a(i, i) = i < 3 * kSide ? 1e4 : 1e13;
  }

  const Shape& shape() const override { return shape_; }
  void read_ahead(const Part&) const override {}
  void for_each_piece(const Part&, const Serves& serves, const PieceVisitor& visit,
                      const TileScan&) const override {
    for (Index t = 0; t < kTiles; ++t) {
      const auto placed = [&](const codec::Piece& piece, const codec::Factors* factors,
                              std::span<const double> numbers) {
        return Piece{piece.row, piece.shape.rows, t * kSide + piece.col, piece.shape.cols, piece.part,
                     factors,   numbers};
      };
      const auto ask = [&](const auto& piece, const auto& factors) {
        return serves(placed(piece, &factors, {}));
      };
      const auto show = [&](const codec::Piece& piece, const codec::Factors* factors, auto numbers) {
        ++(factors ? by_factors : exactly), halves += factors && piece.part != codec::Part::whole;
        visit(placed(piece, factors, numbers));
      };
      codec::Decoder().for_each_piece(coded_[t], {kSide, kSide, numeric::kRealsIn<E>}, ask, show).value();
    }
  }

  const Matrix<E> a = Matrix<E>::zeros(kOrder, kOrder);  // a column for each row
  mutable Index by_factors = 0, exactly = 0, halves = 0;

 private:
  const Shape shape_{"strip", kOrder, kSide, std::same_as<E, double> ? pb::FLOAT64 : pb::COMPLEX128};
  std::vector<std::string> coded_;
};

// A column of S has its diagonal too, which another strip may hold.
template <numeric::Entry E>
void expect_near(const Products<E>& found, const Products<E>& exact, double least_terms, double rounding) {
  for (Index k = 0; k < exact.signed_sum.cols; ++k) {
    for (Index i = 0; i < exact.signed_sum.rows; ++i) {
      const double terms = std::max(exact.absolute_sum(i, k), least_terms);
      ASSERT_LE(numeric::modulus(found.signed_sum(i, k) - exact.signed_sum(i, k)), rounding * terms) << i;
      ASSERT_NEAR(found.absolute_sum(i, k), exact.absolute_sum(i, k), 0.8 * terms) << i;
    }
  }
}

template <numeric::Entry E>
Index halves_in_right_products(double imaginary_share, Index columns) {
  const auto source = std::make_shared<OneStrip<E>>(imaginary_share);
  const numeric::RowBlock<E> strip{source->a.data, kSide, kOrder};
  const numeric::Scaling scaling = numeric::scaling_of<E>({source->a.data, kOrder, kOrder});
  const Matrix<E> y(kOrder, columns), x(kOrder, columns);
  for (Index k = 0; double& number : y.buffer().template as<double>()) number = 1 + std::sin(double(++k)) / 2;
  for (Index k = 0; k < kOrder * columns; ++k)
    x.data[k] = y.data[k] * std::ldexp(1.0, scaling.col_exponents[k % kOrder]);
  const Rows rows(source, {Part{}}, 1);

  const Bytes of_signed = kSide * columns * Bytes(sizeof(E));
  const auto exact = Products<E>::zeros(kSide, columns, numeric::Summation::working);
  numeric::multiply_rows<E>(scaling, 0, strip, x, exact.signed_sum, exact.absolute_sum);
  const auto leaves_decoded_for = [&](numeric::Summation summation, double rounding) {
    source->by_factors = source->exactly = 0;
    const Buffer bytes =
        multiply_nearly<E>(rows, rows.parts(), scaling, std::array{View<const E>(x)}, summation)[0];
    expect_near<E>(
        {{bytes, kSide, columns}, {bytes.slice(of_signed, bytes.size() - of_signed), kSide, columns}}, exact,
        0, rounding);
    EXPECT_GT(std::min(source->by_factors, source->exactly), 0);
    return source->exactly;
  };
  const Index decoded = leaves_decoded_for(numeric::Summation::near, 0x1p-50);
  EXPECT_LE(leaves_decoded_for(numeric::Summation::coarse, 0x1p-50 * numeric::kCoarseness), decoded);

  numeric::AdjointProducts<E> nearly(scaling, y), exactly(scaling, y);
  exactly.add_rows({0, kOrder}, 0, strip);
  source->by_factors = 0;
  multiply_adjoint_nearly<E>(
      rows, rows.parts()[0], scaling, y,
      [&](const Tile& tile) {
        nearly.add_rows({tile.first_col, tile.first_col + tile.cols}, tile.first_row, entries_of<E>(tile),
                        tile.first_col);
      },
      [&](Index first, const Products<E>& terms) {
        nearly.add_sums({first, first + terms.signed_sum.rows}, terms, first);
      });
  expect_near<E>(nearly.sums(), exactly.sums(), 0.5, 0x1p-48);  // whose exact sums have longer runs
  EXPECT_GT(source->by_factors, 0);
  return source->halves;
}

TEST(NearProducts, AreRightToTheLastBitsWhereverFactorsServe) {
  for (const Index columns : {1, 11}) {
    halves_in_right_products<double>(0, columns);
    halves_in_right_products<Complex>(1.5, columns);
    EXPECT_GT(halves_in_right_products<Complex>(0.01, columns), 0);
  }
}

}  // namespace
}  // namespace farsolve::matrix
