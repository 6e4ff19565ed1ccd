#include <gtest/gtest.h>

#include <cstring>

#include "numeric/low_rank/compression/packing.hpp"
#include "tests/unit/numeric/matrices.hpp"

namespace farsolve::numeric::low_rank {
namespace {

template <Scalar T>
double norm_of(View<const T> a) {
  double squares = 0;
  for (Index j = 0; j < a.cols; ++j) {
    for (Index i = 0; i < a.rows; ++i) squares += std::norm(std::complex<double>(a(i, j)));
  }
  return std::sqrt(squares);
}

template <Scalar T>
Matrix<T> plainly_expanded(const Tile<T>& tile) {
  return tile.is_dense() ? Matrix<T>::copy_of(tile.right) : numeric::product<T>(*tile.left, tile.right);
}

template <Scalar T>
double error_of(const Tile<T>& tile, const Tile<T>& exact) {
  const Matrix<T> difference = plainly_expanded(tile), other = plainly_expanded(exact);
  for (Index k = 0; k < other.rows * other.cols; ++k) difference.data[k] -= other.data[k];
  return norm_of<T>(difference);
}

// Its terms have norms of about first, first·ratio, first·ratio², and so on.
template <Scalar T>
Tile<T> decaying(Index rows, Index cols, Index rank, double first, double ratio, unsigned seed = 1) {
  const Tile<T> tile{gaussian<T>(rows, rank, seed), gaussian<T>(rank, cols, seed + 100)};
  for (Index k = 0; k < rank; ++k) {
    const auto size = float(first * std::pow(ratio, k) / std::sqrt(rows * cols) / kRealsIn<T>);
    for (Index j = 0; j < cols; ++j) tile.right(k, j) *= size;
  }
  return tile;
}

template <Scalar T>
Tile<T> as_dense(const Tile<T>& tile) {
  return {{}, plainly_expanded(tile)};
}

template <class T>
class Tiles : public testing::Test {};
using Singles = testing::Types<float, std::complex<float>>;
TYPED_TEST_SUITE(Tiles, Singles);

TYPED_TEST(Tiles, ProductsOfEveryShapeAreExactAndStayInTheirWindow) {
  using T = TypeParam;
  for (const Index m : {0, 1, 3, 16, 17, 49, 100}) {
    for (const Index n : {0, 1, 2, 7, 13, 60}) {
      for (const Index depth : {0, 1, 5, 70}) {
        const auto a = gaussian<T>(m, depth, 1), b = gaussian<T>(depth, n, 2);
        const Matrix<T> exact = numeric::product<T>(a, b);
        for (const auto how : {Accumulation::set, Accumulation::set_negated, Accumulation::subtract}) {
          const auto around = gaussian<T>(m + 20, n + 9, 3), expected = Matrix<T>::copy_of(around);
          for (Index k = 0; k < m * n; ++k) {
            T& entry = expected(1 + k % m, 1 + k / m);
            entry = how == Accumulation::set ? exact.data[k]
                                             : (how == Accumulation::subtract ? entry : T()) - exact.data[k];
          }
          multiply<T>(around.block(1, 1, m, n), how, a, b);
          ASSERT_LT(distance<T>(around, expected), 1e-4) << m << " × " << depth << " × " << n;
        }
        ASSERT_EQ(distance<T>(low_rank::adjoint<T>(a), numeric::adjoint<T>(a)), 0);
      }
    }
  }
}

TYPED_TEST(Tiles, CompressionKeepsTheToleranceWithLittleMoreThanTheLeastRank) {
  using T = TypeParam;
  for (const double ratio : {0.1, 0.5, 0.8, 0.88}) {
    for (const double tolerance : {1e-3, 1e-4}) {
      const Tile<T> sum = decaying<T>(301, 270, 120, 50, ratio);
      for (const Tile<T>& a : {sum, as_dense(sum)}) {
        const Tile<T> tile = compress(a, tolerance);
        EXPECT_LT(error_of(tile, a), 1.5 * tolerance * norm_of<T>(plainly_expanded(a))) << ratio;
        EXPECT_LE(tile.rank(), 1.2 * std::log(tolerance) / std::log(ratio) + 2) << ratio;
      }
    }
  }
}

TYPED_TEST(Tiles, AFaintTileKeepsFewerDigits) {
  const auto faint = decaying<TypeParam>(200, 200, 30, 1e-2, 0.5);
  EXPECT_LE(compress(faint, 1e-3).rank(), 5);
  EXPECT_GE(compress(faint, Accuracy{.least_norm = 1e-2}).rank(), 10);
  EXPECT_EQ(compress(decaying<TypeParam>(200, 200, 30, 1e-5, 0.5), Accuracy()).rank(), 0);
}

TYPED_TEST(Tiles, NoiseAndNansStayAsTheyAre) {
  using T = TypeParam;
  const Tile<T> noise{{}, gaussian<T>(90, 100, 1)}, spoilt = as_dense(decaying<T>(90, 100, 2, 1, 0.5));
  EXPECT_EQ(error_of(compress(noise, 1e-3), noise), 0);
  spoilt.right(5, 7) = NAN;
  EXPECT_TRUE(std::isnan(std::real(compress(spoilt, 1e-3).right(5, 7))));
}

TYPED_TEST(Tiles, AZeroRowStaysZeroThroughCompressionAndPacking) {
  using T = TypeParam;
  const Tile<T> a = decaying<T>(150, 140, 40, 5, 0.7);
  const std::vector<Index> rows{0, 77, 149};
  zero_rows(a, rows);
  const Tile<T> tile = compress(a, 1e-3),
                back = PackedTiles::pack<T>({&tile, 1}, Accuracy()).template unpack<T>(0);
  EXPECT_EQ(max_abs<T>(expand(select_rows(back, rows))), 0);
}

TYPED_TEST(Tiles, UpdatesAreExactForEveryMixOfDenseAndLowRank) {
  using T = TypeParam;
  for (int mix = 0; mix < 16; ++mix) {
    const auto form = [&](int bit, const Tile<T>& tile) { return mix >> bit & 1 ? as_dense(tile) : tile; };
    const Tile<T> a = form(0, decaying<T>(60, 50, 4, 1, 0.9));
    const std::vector<Update<T>> updates(2, {form(1, decaying<T>(60, 40, mix < 8 ? 2 : 5, 3, 0.9, 2)),
                                             form(2, decaying<T>(40, 50, 3, 3, 0.9, 3))});
    const Matrix<T> expected = plainly_expanded(a);
    const auto term =
        numeric::product<T>(plainly_expanded(updates[0].lower), plainly_expanded(updates[0].upper));
    for (Index k = 0; k < 60 * 50; ++k) expected.data[k] -= 2.0f * term.data[k];
    EXPECT_LT(error_of(updated<T>(a, updates), {{}, expected}), 1e-5) << mix;
  }
}

TYPED_TEST(Tiles, PackingLosesNothingIn32BitsAndLittleIn16) {
  using T = TypeParam;
  const std::vector<Tile<T>> tiles{decaying<T>(33, 21, 5, 1e20, 1e-3),
                                   as_dense(decaying<T>(7, 9, 3, 1e-20, 1)),
                                   decaying<T>(5, 6, 0, 1, 1),
                                   {{}, Matrix<T>(0, 4)},
                                   decaying<T>(1, 1, 1, 1, 1)};
  for (const Index bits : {16, 32}) {
    const Buffer bytes = PackedTiles::pack<T>(tiles, bits, "note").bytes();
    const PackedTiles packed(concatenate(std::array{Buffer::copy_of("x"), bytes}).slice(1, bytes.size()));
    EXPECT_EQ(packed.note(), "note");
    ASSERT_EQ(packed.size(), std::ssize(tiles));
    for (Index i = 0; i < packed.size(); ++i)
      EXPECT_LE(error_of(packed.unpack<T>(i), tiles[i]),
                (bits == 16 ? 1e-4 : 0) * norm_of<T>(plainly_expanded(tiles[i])));
  }
}

TYPED_TEST(Tiles, FaintTermsArePackedInHalfTheBytesWithinTheTolerance) {
  using T = TypeParam;
  for (const auto& [first, most_share] : {std::pair{1e-2, 0.53}, {1.0, 0.7}, {1e3, 0.7}}) {
    const Tile<T> tile = decaying<T>(255, 301, 20, first, 0.5);
    const auto packed = PackedTiles::pack<T>({&tile, 1}, Accuracy());
    EXPECT_LT(packed.bytes().size(), most_share * PackedTiles::pack<T>({&tile, 1}, 16).bytes().size());
    EXPECT_LT(error_of(packed.template unpack<T>(0), tile), 0.7 * Accuracy().allowed_error(first));
  }
}

TEST(Packing, ARunThatIsNotFiniteComesBackAsNans) {
  for (const Index bits : {8, 16}) {
    for (const float bad : {NAN, INFINITY, -INFINITY}) {
      std::vector<float> run{1, bad, 0};
      const Buffer bytes = Buffer::allocate(packed_size(3, bits));
      pack_run(run, bits, bytes.data());
      unpack_run(bytes.data(), bits, run);
      EXPECT_TRUE(std::ranges::all_of(run, [](float number) { return std::isnan(number); }));
    }
  }
}

TEST(Packing, ATileWithANanNeverComesBackFinite) {
  for (const bool in_left : {true, false}) {
    const Tile<float> tile = decaying<float>(30, 20, 6, 1e-2, 0.5);
    (in_left ? *tile.left : tile.right)(4, 4) = NAN;
    EXPECT_EQ(max_abs<float>(expand(PackedTiles::pack<float>({&tile, 1}, Accuracy()).unpack<float>(0))),
              INFINITY);
  }
}

TEST(Packing, DamagedBytesAreRefusedOrHarmless) {
  const std::vector<Tile<float>> tiles{decaying<float>(9, 8, 3, 1, 0.01), {{}, gaussian<float>(2, 3, 1)}};
  const PackedTiles whole = PackedTiles::pack<float>(tiles, Accuracy());
  const Buffer& bytes = whole.bytes();
  EXPECT_THROW(whole.unpack<std::complex<float>>(0), Failure);
  for (Bytes size = 0; size < bytes.size(); ++size) EXPECT_THROW(PackedTiles(bytes.slice(0, size)), Failure);
  for (Index bit = 0; bit < 8 * bytes.size(); ++bit) {
    const Buffer damaged = Buffer::copy_of(bytes.view());
    damaged.data()[bit / 8] ^= std::byte(1 << bit % 8);
    try {
      const PackedTiles packed(damaged);
      for (Index i = 0; i < packed.size(); ++i) EXPECT_LE(packed.unpack<float>(i).entries(), bytes.size());
    } catch (const Failure&) {
    }
  }
}

}  // namespace
}  // namespace farsolve::numeric::low_rank
