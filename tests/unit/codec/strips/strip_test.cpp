#include "codec/strips/strip.hpp"

#include <gmock/gmock.h>

#include "codec/order/ordering.hpp"
#include "codec/strips/choice.hpp"
#include "tests/unit/codec/order/bodies.hpp"

namespace farsolve::codec {
namespace {

using testing::HasSubstr;

constexpr Index kN = 2500;

class Strips : public testing::TestWithParam<Dtype> {
 protected:
  Strips() { take_cluster(0); }

  void take_cluster(Index k) {
    rows = ordering.rows.cluster(k);
    strip.reshape({std::ssize(rows), &ordering.cols, GetParam()});
    numbers.resize(rows.size() * width);
    a.read(rows, all.members(), numbers);
    three_threads(std::ssize(rows),
                  [&](Index i) { strip.put_row(i, std::span(numbers).subspan(i * width, width)); });
  }

  Result<Terms> check(std::string_view bytes, const Order& cols, std::span<const Index> lines) const {
    const Result<CodedStrip> coded = CodedStrip::parse(bytes, {std::ssize(lines), &cols, GetParam()});
    return coded ? coded->terms(identity, CodedStrip::Lines::rows, lines, three_threads) : coded.error();
  }

  const Index width = kN * numbers_per_entry(GetParam());
  const Formula a = potential(Plate(kN, 1), Plate(kN, 2), kN, GetParam());
  const Ordering ordering = find_ordering(a, three_threads);
  const Order all = Order::natural(kN);
  const Identity identity{"job", kN, kN, GetParam()};
  std::span<const Index> rows;
  std::vector<double> numbers;
  Strip strip{{1, &all, GetParam()}};
};

TEST_P(Strips, ComeBackBitForBitInTheUsersNumberingWithEveryEffort) {
  for (Index k = 0; const Effort effort : {Effort::none, Effort::plain, Effort::polished}) {
    take_cluster(k++);
    const Buffer coded = strip.encode(effort, three_threads);
    EXPECT_LT(coded.size(), std::ssize(numbers) * (effort == Effort::none ? 8.01 : 4));
    Strip back(strip.shape());
    back.decode(coded.view(), three_threads).value();
    std::vector<double> row(width);
    for (Index i = 0; i < std::ssize(rows); ++i) {
      back.get_row(i, row);
      ASSERT_EQ(std::memcmp(row.data(), &numbers[i * width], width * sizeof(double)), 0);
    }
    EXPECT_EQ(check(coded.view(), ordering.cols, rows).value(),
              identity.of_rows(rows, all.members(), numbers));
  }
}

TEST_P(Strips, OfTheTransposeAreCheckedAsColumns) {
  const Buffer coded = strip.encode(Effort::none, one_thread);
  const Terms terms = CodedStrip::parse(coded.view(), strip.shape())
                          ->terms(identity, CodedStrip::Lines::columns, rows, one_thread)
                          .value();
  EXPECT_EQ(terms, identity.of_columns(all.members(), rows, numbers));
  EXPECT_NE(terms, identity.of_rows(rows, all.members(), numbers));
}

TEST_P(Strips, WithTwoRowsOrTwoColumnsExchangedFailTheirCheck) {
  const Buffer coded = strip.encode(Effort::plain, three_threads);
  const Terms sent = identity.of_rows(rows, all.members(), numbers);
  std::vector<Index> other(rows.begin(), rows.end()), sizes;
  std::swap(other[3], other[4]);
  EXPECT_NE(check(coded.view(), ordering.cols, other).value(), sent);
  other.assign(ordering.cols.members().begin(), ordering.cols.members().end());
  std::swap(other[3], other[4]);
  for (Index k = 0; k < ordering.cols.clusters(); ++k) sizes.push_back(std::ssize(ordering.cols.cluster(k)));
  EXPECT_NE(check(coded.view(), Order::of(other, sizes).value(), rows).value(), sent);
}

TEST_P(Strips, HaveTilesThatDecodeByThemselves) {
  const Buffer coded = strip.encode(Effort::plain, three_threads);
  const std::string last(CodedStrip::parse(coded.view(), strip.shape())->tile(strip.shape().tiles() - 1));
  const ConstTile raw = strip.tile(strip.shape().tiles() - 1);
  std::vector<double> back(raw.shape.numbers());
  Decoder().decode(last, {back.data(), raw.shape, raw.stride}).value();
  EXPECT_EQ(std::memcmp(back.data(), raw.data, raw.shape.raw_bytes()), 0);
}

TEST_P(Strips, ThatAreMalformedAreRefusedWithTheCause) {
  const std::string bytes(strip.encode(Effort::plain, three_threads).view());
  const auto refusal = [&](std::string_view altered, Index lines = 0) {
    const Error error = check(altered, ordering.cols, lines ? all.members().first(lines) : rows).error();
    EXPECT_EQ(error.code, Code::corrupt);
    return error.message;
  };
  const auto with = [&](Index place, char byte) { return std::string(bytes).replace(place, 1, 1, byte); };
  EXPECT_THAT(refusal(""), HasSubstr("ends within its index"));
  EXPECT_THAT(refusal(bytes.substr(0, 9)), HasSubstr("ends within its index"));
  EXPECT_THAT(refusal(bytes.substr(0, bytes.size() - 1)), HasSubstr("ends within its tile"));
  EXPECT_THAT(refusal(bytes + "xy"), HasSubstr("2 bytes after"));
  EXPECT_THAT(refusal(with(0, 2)), HasSubstr("version 2"));
  EXPECT_THAT(refusal(with(1, 99)), HasSubstr("99 tiles"));
  EXPECT_THAT(refusal(with(8, '\xff')), HasSubstr("ends within its tile 0"));
  EXPECT_THAT(refusal(with(5 + 4 * strip.shape().tiles(), 77)), HasSubstr("In tile 0"));
  EXPECT_THAT(refusal(bytes, 7), HasSubstr("In tile 0"));
  EXPECT_THAT(refusal(bytes, 769), HasSubstr("not 769"));
}

TEST_P(Strips, AreTriedWithEveryEffort) {
  const std::vector<Trial> trials = try_efforts(strip, three_threads);
  ASSERT_EQ(trials.size(), 3u);
  for (const Trial& trial : trials) {
    const double share =
        double(strip.encode(trial.effort, three_threads).size()) / (8. * double(numbers.size()));
    EXPECT_NEAR(trial.coded_bytes, share, 0.001);
    EXPECT_GE(trial.cpu_s, 0);
  }
}

INSTANTIATE_TEST_SUITE_P(RealAndComplex, Strips, testing::Values(pb::FLOAT64, pb::COMPLEX128));

TEST(StripBytes, StayAsTheyAre) {
  EXPECT_EQ(join_tiles(std::vector<std::string>{"abc", "d"}).view(),
            std::string_view("\1\2\0\0\0\3\0\0\0\1\0\0\0abcd", 17));
}

Effort choice(double plain_share, double polished_share, double cores, double gbit_per_s) {
  const Trial trials[] = {{Effort::none, 1, 0.1e-9},
                          {Effort::plain, plain_share, 1.4e-9},
                          {Effort::polished, polished_share, 2.6e-9}};
  return soonest(trials, {cores, gbit_per_s * 1e9 / 8, 0.3e-9, 0.5e-9});
}

TEST(Choice, PolishesOnlyWhileTheLineIsTheLimit) {
  EXPECT_EQ(choice(0.2, 0.18, 8, 1), Effort::polished);
  EXPECT_EQ(choice(0.2, 0.18, 8, 10), Effort::plain);
  EXPECT_EQ(choice(0.2, 0.18, 64, 10), Effort::polished);
}

TEST(Choice, IsRawOnAFastLineWithFewCores) { EXPECT_EQ(choice(0.2, 0.18, 2, 25), Effort::none); }

TEST(Choice, SpendsNoCoresOnNextToNoGain) {
  EXPECT_EQ(choice(0.99, 0.98, 32, 1), Effort::none);
  EXPECT_EQ(choice(0.2, 0.198, 32, 1), Effort::plain);
}

}  // namespace
}  // namespace farsolve::codec
