#include "codec/order/ordering.hpp"

#include <gmock/gmock.h>

#include <atomic>

#include "codec/encoder.hpp"
#include "examples/example.hpp"
#include "tests/unit/codec/order/bodies.hpp"

namespace farsolve::codec {
namespace {

constexpr Index kN = 4096;

// The mean length of a member's cluster, over that of a slice of the plate with as many points. Clusters at
// random give 8.
double stretch(const Order& order, const Plate& plate) {
  double lengths = 0;
  for (Index k = 0; k < order.clusters(); ++k) {
    std::vector<double> places;
    for (const Index member : order.cluster(k)) places.push_back(plate.x(member));
    lengths += std::ranges::max(places) - std::ranges::min(places);
  }
  return lengths / Plate::kLength;
}

class OnAPlate : public testing::Test {
 protected:
  void expect_compact(const Entries& entries) const {
    const Ordering ordering = find_ordering(entries, one_thread);
    EXPECT_LT(stretch(ordering.rows, rows), 1.5);
    EXPECT_LT(stretch(ordering.cols, cols), 1.5);
  }

  const Plate rows{kN, 1}, cols{kN, 2};
  Formula a = potential(rows, cols, kN);
};

TEST_F(OnAPlate, ClustersAreNeighboursHoweverRowsAndColumnsAreNumbered) {
  ASSERT_GT(stretch(Order::natural(kN), cols), 7);
  expect_compact(a);
  expect_compact(potential(rows, cols, kN, pb::COMPLEX128));
}

TEST_F(OnAPlate, ScalesOfRowsAndColumnsDoNotMatter) {
  const examples::Noise noise(3);
  expect_compact(Formula(kN, kN, [&](Index i, Index j, Index) {
    return std::ldexp(a.entry(i, j, 0), int(450 * noise.uniform(i) + 450 * noise.uniform(kN + j)));
  }));
}

TEST_F(OnAPlate, ConstantRowsZeroRowsAndPenaltiesDoNotSpoilTheColumnsOrder) {
  const Formula spoiled(kN, kN, [&](Index i, Index j, Index) {
    return i % 5 == 0 ? 7 : i % 5 == 1 ? 0 : a.entry(i, j, 0) + (i == j ? 1e20 : 0);
  });
  EXPECT_LT(stretch(find_ordering(spoiled, one_thread).cols, cols), 1.5);
}

TEST_F(OnAPlate, TheOrderIsTheSameOnAnyThreads) {
  const Ordering one = find_ordering(a, one_thread), three = find_ordering(a, three_threads);
  EXPECT_EQ(one.rows, three.rows);
  EXPECT_EQ(one.cols, three.cols);
}

TEST_F(OnAPlate, WholeRowsTakeTheColumnsOrderOnlyIfTheyAreNumberedAlike) {
  Formula alike = potential(cols, cols, kN);
  alike.cheap_columns = a.cheap_columns = false;
  EXPECT_LT(stretch(find_ordering(alike, one_thread).rows, cols), 1.5);
  EXPECT_EQ(find_ordering(a, one_thread).rows, Order::natural(kN));
}

TEST_F(OnAPlate, TheRowsThatAPipeHoldsGiveAnOrderOfTheirOwn) {
  std::vector<double> held(100 * kN);
  a.read(Order::natural(100).members(), Order::natural(kN).members(), held);
  const Ordering ordering = find_ordering(EntriesInMemory(held, kN, pb::FLOAT64), one_thread);
  EXPECT_EQ(ordering.rows.clusters(), 1);
  EXPECT_LT(stretch(ordering.cols, cols), 1.5);
}

TEST(Ordering, RegionsThatDoNotTouchGetClustersOfTheirOwn) {
  const Plate plate(kN, 1);
  const auto region = [](Index k) { return k % 8 == 0 ? 0 : k % 8 < 4 ? 1 : 2; };
  const Formula a(kN, kN, [&](Index i, Index j, Index) {
    return region(i) == region(j) ? 1 / plate.distance(i, plate, j) : 0;
  });
  const Ordering ordering = find_ordering(a, one_thread);
  for (const Order* order : {&ordering.rows, &ordering.cols}) {
    for (Index k = 0; k < order->clusters(); ++k) {
      for (const Index member : order->cluster(k)) ASSERT_EQ(region(member), region(order->cluster(k)[0]));
    }
  }
}

TEST(Ordering, AnyNumbersAndAnyShapeGetAnOrder) {
  using Limits = std::numeric_limits<double>;
  const double odd[] = {
      0, -0.0, 1, Limits::max(), -Limits::denorm_min(), Limits::infinity(), Limits::quiet_NaN()};
  const examples::Noise noise(4);
  std::vector<Formula::Entry> entries = {
      [&](Index i, Index j, Index part) { return odd[noise.branch(i).below(2 * j + part, std::size(odd))]; },
      [&](Index i, Index j, Index) { return std::bit_cast<double>(noise.branch(i).bits(j)); },
      [](Index i, Index j, Index) { return i == j; }};
  for (const double all : odd) entries.push_back([=](Index, Index, Index) { return all; });
  for (const Formula::Entry& entry : entries) {
    for (const auto& [rows, cols] : {std::pair{1, 1}, {1, 1600}, {1600, 1}, {769, 769}, {0, 5}}) {
      for (const Dtype dtype : {pb::FLOAT64, pb::COMPLEX128}) {
        const Ordering ordering = find_ordering(Formula(rows, cols, entry, dtype), one_thread);
        EXPECT_EQ(ordering.rows.size(), rows);
        EXPECT_EQ(ordering.cols.size(), cols);
        EXPECT_LE(ordering.cols.clusters(), 1 + cols / 128);
      }
    }
  }
}

TEST(Ordering, ReadsNoMoreThan384RowsAnd384Columns) {
  const Index n = 20'000;
  std::atomic<Index> read = 0;
  find_ordering(
      Formula(n, n, [&](Index i, Index j, Index) { return ++read, 1. / double(1 + std::abs(i - j)); }),
      one_thread);
  EXPECT_LE(read, 2 * 384 * n);
}

TEST(Ordering, AShuffledDamTakesLessThanHalfItsBytes) {
  const Index n = 24'000;
  const auto dam = examples::make_example("dam", n, 1).value();
  struct Shuffled final : Entries {
    Index rows() const override { return example->n(); }
    Index cols() const override { return example->n(); }
    Dtype dtype() const override { return example->dtype(); }
    void read(std::span<const Index> rows, std::span<const Index> cols,
              std::span<double> out) const override {
      std::vector<Index> i, j;
      for (const Index row : rows) i.push_back(row_of[row]);
      for (const Index col : cols) j.push_back(col_of[col]);
      example->fill_block(i, j, out);
    }
    const examples::Example* example;
    std::vector<Index> row_of, col_of;
  } a;
  a.example = dam.get(), a.row_of = examples::Noise(1).permutation(n),
  a.col_of = examples::Noise(2).permutation(n);
  const Ordering ordering = find_ordering(a, three_threads);
  Encoder encoder;
  Bytes raw = 0, coded = 0;
  for (Index k = 0; k < 24; ++k) {
    const auto rows = ordering.rows.cluster(examples::Noise(3).below(k, ordering.rows.clusters()));
    const auto cols = ordering.cols.cluster(examples::Noise(4).below(k, ordering.cols.clusters()));
    std::vector<double> numbers(rows.size() * cols.size());
    a.read(rows, cols, numbers);
    const ConstTile tile{numbers.data(), {std::ssize(rows), std::ssize(cols)}, std::ssize(cols)};
    raw += tile.shape.raw_bytes(), coded += std::ssize(encoder.encode(tile));
  }
  EXPECT_LT(coded, raw / 2);
}

}  // namespace
}  // namespace farsolve::codec
