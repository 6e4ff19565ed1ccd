#include <gtest/gtest.h>

#include <cfenv>

#include "codec/decoder.hpp"
#include "codec/encoder.hpp"
#include "core/api/compact.hpp"
#include "tests/unit/codec/tiles.hpp"

#ifdef __x86_64__
#include <xmmintrin.h>
#endif

namespace farsolve::codec {
namespace {

constexpr Effort kEfforts[] = {Effort::none, Effort::plain, Effort::polished};

bool comes_back(Decoder& decoder, std::string_view coded, const OwnedTile& original) {
  OwnedTile back(original.shape());
  decoder.decode(coded, back.tile()).value();
  return back == original;
}

double bits_for_each_number(const OwnedTile& tile, Effort effort = Effort::plain) {
  Encoder encoder;
  Decoder decoder;
  const std::string_view coded = encoder.encode(tile.tile(), effort);
  EXPECT_TRUE(comes_back(decoder, coded, tile));
  return 8.0 * double(coded.size()) / double(tile.shape().numbers());
}

Bytes raw_or_compact_bytes(ConstTile tile) {
  std::string rows;
  for (Index i = 0; i < tile.shape.rows; ++i)
    rows.append(reinterpret_cast<const char*>(tile[i]), tile.shape.raw_bytes() / tile.shape.rows);
  const std::optional<Buffer> compacted = compact(rows);
  return compacted ? compacted->size() : std::ssize(rows);
}

TEST(Codec, EveryKernelDecodesWhatAnyEncodedToTheSameBits) {
  std::vector<Encoder> encoders;
  std::vector<Decoder> decoders;
  for (const Kernels* kernels : usable_kernels())
    encoders.emplace_back(*kernels), decoders.emplace_back(*kernels);
  int predicted = 0;
  for (int seed = 0; seed < 1200; ++seed) {
    Random random(seed);
    const OwnedTile tile = awkward_tile(random, seed % 10 == 0 ? 300 : 90);
    const Effort effort = kEfforts[seed % 7 == 0 ? 0 : 1 + seed % 2];
    const std::string_view coded = encoders[random() % encoders.size()].encode(tile.tile(), effort);
    for (Decoder& decoder : decoders) ASSERT_TRUE(comes_back(decoder, coded, tile)) << "seed " << seed;
    ASSERT_LE(std::ssize(coded), raw_or_compact_bytes(tile.tile()) + kMostOverhead) << "seed " << seed;
    predicted += outline_of(coded)->factors_end > kOutlineBytes + 1;
  }
  EXPECT_GT(predicted, 300);
}

TEST(Codec, TakesTheLongestRowsAndColumns) {
  Random random(1);
  for (const Shape shape : {Shape{kLongestSide, 40, 2}, {40, kLongestSide, 2}})
    EXPECT_LT(bits_for_each_number(smooth_tile(shape, random)), 20);
}

TEST(Codec, IgnoresTheCallersRoundingAndFlushingAndLeavesThemSet) {
  Encoder encoder;
  for (int seed = 0; seed < 60; ++seed) {
    Random random(seed);
    const OwnedTile tile = awkward_tile(random, 90);
    const std::string usual(encoder.encode(tile.tile()));
    const int rounding = std::array{FE_UPWARD, FE_DOWNWARD, FE_TOWARDZERO}[seed % 3];
    std::fesetround(rounding), std::feclearexcept(FE_ALL_EXCEPT), feenableexcept(FE_INVALID | FE_OVERFLOW);
#ifdef __x86_64__
    _mm_setcsr(_mm_getcsr() | 0x8040);  // flush to zero, and subnormals are zero
    const unsigned settings = _mm_getcsr();
#endif
    EXPECT_TRUE(encoder.encode(tile.tile()) == usual) << "seed " << seed;
    for (const Kernels* kernels : usable_kernels()) {
      Decoder decoder(*kernels);
      EXPECT_TRUE(comes_back(decoder, usual, tile)) << "seed " << seed;
    }
    EXPECT_EQ(std::fegetround(), rounding);
#ifdef __x86_64__
    EXPECT_EQ(_mm_getcsr(), settings);
#endif
    std::fesetenv(FE_DFL_ENV);
  }
}

TEST(Codec, ASmoothTileTakesAFewBits) {
  Random random(1);
  for (const Index parts : {1, 2}) EXPECT_LT(bits_for_each_number(smooth_tile({500, 517, parts}, random)), 5);
}

TEST(Codec, ATileOnTheDiagonalShrinksToo) {
  Random random(1);
  EXPECT_LT(bits_for_each_number(smooth_tile({512, 512, 1}, random, 0)), 32);
}

TEST(Codec, WidenedSinglesCostOnlyTheirOwnNoise) {
  Random random(1);
  const auto single = [](double x, Index, Index) { return double(float(x)); };
  EXPECT_LT(bits_for_each_number(smooth_tile({300, 300, 1}, random).set(single)), 4);
}

TEST(Codec, ASmallImaginaryPartIsPredictedToItsOwnLastPlaces) {
  Random random(1);
  const auto unequal = [](double x, Index, Index j) { return j % 2 == 1 ? x * 0x1p-30 : x; };
  EXPECT_LT(bits_for_each_number(smooth_tile({300, 300, 2}, random).set(unequal)), 6);
}

TEST(Codec, PolishingSavesBits) {
  Random random(1);
  for (const Index parts : {1, 2}) {
    OwnedTile tile = smooth_tile({400, 400, parts}, random, 1.1);
    tile.set([&](double x, Index, Index) { return x + 1e-13 * (uniform(random) - 0.5); });
    EXPECT_LT(bits_for_each_number(tile, Effort::polished), bits_for_each_number(tile) - 0.3);
  }
}

TEST(Codec, ARowOfRoundedZerosWithAFewLargeEntriesDoesNotSpoilTheOthers) {
  Random random(1);
  OwnedTile tile = smooth_tile({500, 500, 1}, random);
  tile.set([&](double x, Index i, Index j) { return i == 0 && j % 10 != 9 ? 1e-17 * uniform(random) : x; });
  EXPECT_LT(bits_for_each_number(tile), 6);
}

TEST(Codec, ZerosCostNextToNothing) {
  for (const Effort effort : kEfforts) {
    for (const double zero : {0.0, -0.0}) {
      const OwnedTile tile = OwnedTile({512, 512, 2}).set([&](double, Index, Index) { return zero; });
      EXPECT_LT(bits_for_each_number(tile, effort), 0.001);
    }
  }
}

TEST(Codec, RepeatedEntriesAreKeptOnce) {
  Random random(1);
  const OwnedTile diagonals = random_bits({1, 1024, 1}, random);
  const auto toeplitz = [&](double, Index i, Index j) { return diagonals.tile()[0][512 + j - i]; };
  EXPECT_LT(bits_for_each_number(OwnedTile({512, 512, 1}).set(toeplitz)), 1);
}

}  // namespace
}  // namespace farsolve::codec
