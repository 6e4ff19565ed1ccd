#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <complex>
#include <fstream>
#include <sstream>

#include "codec/decoder.hpp"
#include "codec/encoder.hpp"
#include "codec/low_rank/factor_code.hpp"
#include "tests/unit/codec/tiles.hpp"

namespace farsolve::codec {
namespace {

using testing::HasSubstr;

// Tiles as version 1 wrote them, and the hashes of their numbers. Every release must read them: never change
// one.
constexpr std::pair<const char*, Word> kSamples[] = {
    {"zeros", 0x4c36e9216728c972},         {"raw", 0x371567809ed63a62},
    {"compact", 0xe3646961694ac676},       {"zstd", 0x1f0e62960f0ee5ff},
    {"shuffled-zstd", 0xb5f6c13bcc2580e7}, {"real", 0x2ef597a52f16b34a},
    {"complex", 0xc658416cf7e99227},       {"apart", 0x9d1d4deccc9ad006},
    {"singles", 0x02aefde2a61f42dc},       {"odd-numbers", 0x8814978b57d649e1},
    {"quarters", 0x72798005d9175f0b},
};

std::string sample(std::string_view name) {
  std::stringstream bytes;
  bytes << std::ifstream(fmt::format("{}/{}", SAMPLES, name), std::ios::binary).rdbuf();
  return bytes.str();
}

Word hash_of(ConstTile tile) {
  Word hash = 0;
  for (Index i = 0; i < tile.shape.rows; ++i) {
    for (Index j = 0; j < tile.shape.row_numbers(); ++j)
      hash = std::rotl((hash ^ bits_of(tile[i][j])) * 0x9e3779b97f4a7c15 + 1, 29);
  }
  return hash;
}

std::string refusal_of(std::string_view coded, Shape shape) {
  OwnedTile tile(shape);
  const Status status = Decoder().decode(coded, tile.tile());
  return status.ok() || status.error().code != Code::corrupt ? "" : status.error().message;
}

std::complex<double> entry(const double* numbers, Index i, Index parts) {
  return {numbers[i * parts], parts == 2 ? numbers[2 * i + 1] : 0};
}

// The largest error of the first terms, in a tile whose entries are about 1/4.
double error_of(const Factors& factors, Index terms, ConstTile tile) {
  const Index parts = tile.shape.parts;
  double worst = 0;
  for (Index i = 0; i < tile.shape.rows; ++i) {
    for (Index j = 0; j < tile.shape.cols; ++j) {
      std::complex<double> sum;
      for (Index l = terms - 1; l >= 0; --l)
        sum += entry(factors.u(l), i, parts) * entry(factors.v(l), j, parts);
      sum *= two_to(factors.scales.rows[i] + factors.scales.cols[j]);
      worst = std::max(worst, std::abs(sum - entry(tile[i], j, parts)));
    }
  }
  return worst;
}

TEST(CodecFormat, StoredSamplesKeepTheirNumbers) {
  for (const Kernels* kernels : usable_kernels()) {
    Decoder decoder(*kernels);
    for (const auto& [name, hash] : kSamples) {
      const std::string coded = sample(name);
      OwnedTile tile(outline_of(coded)->shape);
      decoder.decode(coded, tile.tile()).value();
      EXPECT_EQ(hash_of(tile.tile()), hash) << name << " by " << kernels->name;
    }
  }
}

TEST(CodecFormat, TheFactorsAloneAreAFineCopyAndTheirFirstTermsARoughOne) {
  for (const Index parts : {1, 2}) {
    Random random(parts);
    OwnedTile tile = smooth_tile({200, 230, parts}, random);
    tile.set([&](double x, Index, Index j) { return parts == 2 && j % 2 == 1 ? 1.5 * x : x; });
    const std::string coded(Encoder().encode(tile.tile()));
    const Bytes factors_end = outline_of(coded.substr(0, kOutlineBytes))->factors_end;
    const std::vector<Leaf> leaves = Decoder().factors(coded.substr(0, factors_end)).value();
    ASSERT_EQ(leaves.size(), 1);
    const Factors& factors = leaves[0].factors.value();
    EXPECT_LT(error_of(factors, factors.rank, tile.tile()), 1e-14);
    EXPECT_LT(error_of(factors, 3, tile.tile()), 1e-4);
  }
}

TEST(CodecFormat, PiecesAreExactOrWithinTheErrorThatTheyState) {
  Random random(5);
  Encoder encoder;
  Decoder decoder;
  Index by_factors = 0, exactly = 0;
  for (int trial = 0; trial < 300; ++trial) {
    const OwnedTile tile = awkward_tile(random, 150);
    OwnedTile left = tile;  // to be shown
    const auto check = [&](const Piece& piece, const Factors* factors, std::span<const double> numbers) {
      ++(factors ? by_factors : exactly);
      const auto [rows, cols, parts] = piece.shape;
      for (Index i = 0; i < rows; ++i) {
        double* const row = left.tile()[piece.row + i] + piece.col * tile.shape().parts;
        for (Index j = 0; j < cols * parts; ++j) {
          const double number = std::exchange(
              row[piece.part == Part::whole ? j : 2 * j + (piece.part == Part::imaginary)], 0.0);
          if (!factors) {
            ASSERT_EQ(bits_of(number), bits_of(numbers[i * cols * parts + j]));
            continue;
          }
          std::complex<double> sum = 0;
          for (Index l = 0; l < factors->rank; ++l)
            sum += entry(factors->u(l), i, parts) * entry(factors->v(l), j / parts, parts);
          const double unit = two_to(factors->scales.rows[i] + factors->scales.cols[j / parts]);
          ASSERT_NEAR(j % parts == 0 ? sum.real() : sum.imag(), number / unit,
                      two_to(factors->log_error) + 1e-12);
        }
      }
    };
    const auto serves = [](const Piece&, const Factors& factors) { return factors.log_error <= -10; };
    decoder.for_each_piece(encoder.encode(tile.tile()), tile.shape(), serves, check).value();
    ASSERT_TRUE(is_all_zeros(left.tile())) << trial;
  }
  EXPECT_GT(std::min(by_factors, exactly), 50);
}

TEST(CodecFormat, OneStrayEntryShowsInTheStatedError) {
  Random random(1);
  OwnedTile tile = smooth_tile({200, 230, 1}, random);
  const auto stated = [&] { return Decoder().factors(Encoder().encode(tile.tile()))->at(0).factors.value(); };
  EXPECT_LT(stated().log_error, -44);
  tile.tile()[101][57] *= 1 + 0x1p-20;
  const Factors factors = stated();
  EXPECT_TRUE(factors.log_error >= -21 || error_of(factors, factors.rank, tile.tile()) < 1e-13);
  EXPECT_EQ(Decoder().factors(sample("real"))->at(0).factors->log_error, kUnknownError);
}

TEST(CodecFormat, ACheckPassesWhatTheEncoderStatesAndNothingSmaller) {
  Random random(3);
  Encoder encoder;
  Decoder decoder;
  for (int trial = 0; trial < 300; ++trial) {
    OwnedTile tile = awkward_tile(random, 150);
    const std::string coded(encoder.encode(tile.tile(), trial % 2 ? Effort::plain : Effort::polished));
    ASSERT_TRUE(decoder.check(coded, tile.tile())) << trial;
  }
  OwnedTile tile = smooth_tile({200, 230, 1}, random);
  std::string coded(encoder.encode(tile.tile()));
  ASSERT_TRUE(decoder.check(coded, tile.tile()));
  coded[outline_of(coded)->factors_end - 1] -= 2;
  EXPECT_TRUE(decoder.decode(coded, tile.tile()));
  EXPECT_FALSE(decoder.check(coded, tile.tile()));
}

// The prediction adds the last term first, and loses it beside the others. A product finds it. With uneven
// scales, one row's numbers are as large as the terms that cancel in the others.
TEST(CodecFormat, TermsThatCancelAndSwallowAnotherAreNotTakenForTheEntries) {
  const Shape shape{8, 8, 1};
  for (const bool is_uneven : {false, true}) {
    Factors factors{shape, 3, {std::vector<Small>(8), std::vector<Small>(8)}};
    for (const double term : {0x1p60, -0x1p60, 1.0}) factors.left.insert(factors.left.end(), 8, term);
    factors.right.assign(3 * 8, 1);
    std::vector<double> numbers(shape.numbers());
    if (is_uneven) factors.scales.rows[0] = -60, factors.u(1)[0] = 0, std::fill_n(numbers.begin(), 8, 1);
    const Tile tile{numbers.data(), shape, 8};
    IntegerWriter writer(fastest_kernels());
    ResidualCode residual(fastest_kernels());
    std::string tree, rest, coded;
    append(tree, Node::measured), writer.start(kMiB);
    ASSERT_TRUE(write_factors(factors, -8, fastest_kernels(), writer));
    writer.finish(tree), writer.start(kMiB), residual.write(tile, factors, 0, false, writer),
        writer.finish(rest);
    ASSERT_EQ(residual.log_error(), -kUnknownError);
    append(tree, residual.log_error()), append_header(coded, shape), append_field(coded, tree), coded += rest;
    double error = 0;
    const auto serves = [&](const Piece&, const Factors& read) {
      return error = two_to(read.log_error), false;
    };
    Decoder().for_each_piece(coded, shape, serves, [](auto...) {}).value();
    EXPECT_GE(error, 1) << is_uneven;
    EXPECT_GE(two_to(Decoder().factors(coded)->at(0).factors->log_error), 1) << is_uneven;
  }
}

TEST(CodecFormat, ACheckRefusesAnEntryThatZeroFactorsHideUnderALargeScale) {
  const Shape shape{8, 8, 1};
  for (const bool in_row : {true, false}) {
    Factors factors{shape, 1, {std::vector<Small>(8), std::vector<Small>(8)}};
    factors.left.assign(8, 1), factors.right.assign(8, 1);
    (in_row ? factors.left : factors.right)[3] = 0;
    (in_row ? factors.scales.rows : factors.scales.cols)[3] = 100;
    std::vector<double> numbers(shape.numbers(), 1);
    const Tile tile{numbers.data(), shape, 8};
    ResidualCode residual(fastest_kernels());
    IntegerWriter writer(fastest_kernels());
    std::string bytes;
    writer.start(kMiB), residual.write(tile, factors, 0, false, writer), writer.finish(bytes);
    ASSERT_LT(factors.log_error = residual.log_error(), -90);
    ByteReader from(bytes);
    IntegerReader reader(fastest_kernels());
    EXPECT_FALSE(capture([&] { reader.start(from), residual.read(reader, factors, tile, true); }));
  }
}

// Far from its centre it falls below every scale.
TEST(CodecFormat, ACheckPassesAKernelThatUnderflows) {
  const Shape shape{200, 200, 1};
  std::vector<double> numbers(shape.numbers());
  const Tile tile{numbers.data(), shape, shape.cols};
  for (const double rate : {0.5, 1.0, 2.0, 4.0}) {
    for (const double of_cols : {0.0, 0.01, 1.0}) {
      for (Index k = 0; k < shape.numbers(); ++k)
        numbers[k] = std::exp(-rate * (double(k / shape.cols) + of_cols * double(k % shape.cols)));
      EXPECT_TRUE(Decoder().check(std::string(Encoder().encode(tile)), tile)) << rate << " " << of_cols;
    }
  }
}

TEST(CodecFormat, LeavesTellTheirPlaces) {
  const std::vector<Leaf> quarters = Decoder().factors(sample("quarters")).value();
  ASSERT_EQ(quarters.size(), 4);
  EXPECT_TRUE(quarters[3].piece.row == 32 && quarters[3].piece.col == 33 && quarters[3].factors);
  EXPECT_EQ(quarters[3].piece.shape, (Shape{33, 33, 1}));
  EXPECT_FALSE(quarters[2].factors);
  const std::vector<Leaf> parts = Decoder().factors(sample("apart")).value();
  ASSERT_EQ(parts.size(), 2);
  EXPECT_TRUE(parts[0].piece.part == Part::real && parts[1].piece.part == Part::imaginary);
}

TEST(CodecFormat, ATileThatIsCutShortOrTooLongIsRefused) {
  for (const auto& [name, hash] : kSamples) {
    const std::string coded = sample(name);
    const Shape shape = outline_of(coded)->shape;
    for (std::size_t size = 0; size < coded.size(); size += 1 + size / 20)
      EXPECT_THAT(refusal_of(coded.substr(0, size), shape), HasSubstr("cut short")) << name << size;
    EXPECT_THAT(refusal_of(coded + '\0', shape), HasSubstr("left over")) << name;
  }
}

TEST(CodecFormat, ARefusalNamesItsCause) {
  const auto with_byte = [](std::string coded, Index place, char byte) {
    const Shape shape = outline_of(coded)->shape;
    coded[place] = byte;
    return refusal_of(coded, shape);
  };
  EXPECT_THAT(with_byte(sample("real"), 0, 2), HasSubstr("has version 2"));
  EXPECT_THAT(with_byte(sample("real"), 3, 0x7f), HasSubstr("4,096 rows"));
  EXPECT_THAT(with_byte(sample("real"), 2, 36), HasSubstr("the shape of its place"));
  EXPECT_THAT(with_byte(sample("real"), kOutlineBytes, 5), HasSubstr("known kinds"));
  EXPECT_THAT(with_byte(sample("real"), kOutlineBytes, char(Node::apart)), HasSubstr("only complex"));
  EXPECT_THAT(with_byte(sample("real"), kOutlineBytes + 5, 19), HasSubstr("its rank"));
  EXPECT_THAT(with_byte(sample("raw"), kOutlineBytes, char(Node::quarters)), HasSubstr("have quarters"));
  EXPECT_THAT(with_byte(sample("raw"), kOutlineBytes + 1, 5), HasSubstr("forms are known"));
  EXPECT_THAT(with_byte(sample("raw"), kOutlineBytes + 1, char(Form::zstd)), HasSubstr("Zstandard"));
}

TEST(CodecFormat, AllKernelsMakeTheSameOfAlteredBytes) {
  Random random(1);
  std::vector<Decoder> decoders;
  for (const Kernels* kernels : usable_kernels()) decoders.emplace_back(*kernels);
  for (const auto& [name, hash] : kSamples) {
    const std::string sound = sample(name);
    const Shape shape = outline_of(sound)->shape;
    for (int trial = 0; trial < 300; ++trial) {
      std::string coded = sound;
      coded[random() % coded.size()] = char(random() % 2 ? random() : 0);
      OwnedTile first(shape);
      const bool is_taken = decoders[0].decode(coded, first.tile()).ok();
      for (Decoder& decoder : decoders) {
        OwnedTile tile(shape);
        ASSERT_TRUE(decoder.decode(coded, tile.tile()).ok() == is_taken && tile == first) << name << trial;
      }
    }
  }
}

}  // namespace
}  // namespace farsolve::codec
