#include "numeric/low_rank/fine/bundle.hpp"

#include <gtest/gtest.h>

#include "core/error.hpp"
#include "numeric/low_rank/compression/products.hpp"
#include "tests/unit/numeric/kernels/kernel_matrices.hpp"

namespace farsolve::numeric::low_rank {
namespace {

constexpr Index kHeight = 200, kSamples = 56, kRows = 83;
const Tiling kTiling = Tiling::natural(2 * kHeight, kHeight);
const Order kOrder{.samples = kSamples, .tolerance = 3e-7, .least_norm = 1, .takes_bundles = true};

// A column for each row. Each term is smaller than the one before by `fall`.
template <Entry E>
Matrix<E> sketch_with(double fall, double size = 1) {
  const Matrix<E> left = gaussian<E>(kSamples, kSamples, 1), right = gaussian<E>(kSamples, kRows, 2);
  for (Index k = 0; k < kSamples; ++k, size *= fall) {
    for (Index i = 0; i < kSamples; ++i) left(i, k) *= size;
  }
  const Matrix<E> rows(kSamples, kRows);
  multiply<E>(rows, Accumulation::set, left, right);
  return rows;
}

// Every other row of the second strip.
template <Entry E>
struct Bundled {
  explicit Bundled(std::span<const Matrix<E>> tiles) : runs(kOrder, std::ssize(tiles), kHeight) {
    std::vector<Index> positions;
    for (Index i = 0; i < kRows; ++i) positions.push_back(kHeight + 2 * i);
    BundleWriter<E> writer(kTiling, kOrder, positions);
    for (const Matrix<E>& tile : tiles) {
      for (Index i = 0; i < kRows; ++i) writer.set(i, tile.column(i), 1);
      writer.end_tile();
    }
    for (Index i = 0; i < kRows; ++i) rows.emplace_back(writer.bytes_of(i).begin(), writer.bytes_of(i).end());
  }

  void take(Index i) {
    const std::byte* const end = rows[i].data() + rows[i].size();
    EXPECT_EQ(runs.take(2 * i, rows[i].data(), end), end);
  }
  Matrix<E> read(Index tile) const {
    const Matrix<E> all(kSamples, kHeight), some(kSamples, kRows);
    runs.read(tile, all);
    for (Index i = 0; i < kRows; ++i) std::copy_n(all.column(2 * i), kSamples, some.column(i));
    return some;
  }

  std::vector<std::vector<std::byte>> rows;
  SketchRuns<E> runs;
};

template <class>
class BundleTest : public testing::Test {};
using Entries = testing::Types<double, Complex>;
TYPED_TEST_SUITE(BundleTest, Entries);

TYPED_TEST(BundleTest, ErrsByNoMoreThanItsRowsRunsMayWhateverTheRank) {
  using E = TypeParam;
  const std::vector<Matrix<E>> tiles{
      sketch_with<E>(0.3),  sketch_with<E>(0.7),       sketch_with<E>(1),          sketch_with<E>(0.3, 1e-7),
      sketch_with<E>(1, 0), sketch_with<E>(0.5, 1e30), sketch_with<E>(0.5, 1e-200)};
  Bundled<E> bundled(tiles);
  for (Index i = 0; i < kRows; ++i) bundled.take(i);
  const digits::Allowance allowance = RunWriter::allowance_for(kOrder, kOrder.tolerance, kSamples, kHeight);
  for (Index tile = 0; tile < std::ssize(tiles); ++tile) {
    const Matrix<E> found = bundled.read(tile);
    double squares = 0, of_error = 0;
    for (Index k = 0; k < kRows * kSamples; ++k)
      squares += std::norm(tiles[tile].data[k]), of_error += std::norm(found.data[k] - tiles[tile].data[k]);
    EXPECT_LE(std::sqrt(of_error),
              std::max(allowance.absolute * std::sqrt(kRows), allowance.relative * std::sqrt(squares)))
        << tile;
  }
}

TYPED_TEST(BundleTest, TakesAThirdOfTheRunsBytesAtALowRankAndNoMoreAtAFullOne) {
  using E = TypeParam;
  for (const auto& [fall, most] : {std::pair(0.3, 1.0 / 3), {1, 1.05}}) {
    const Matrix<E> tile = sketch_with<E>(fall);
    std::vector<std::byte> run(digits::largest_size(kSamples * kRealsIn<E>));
    Bytes in_runs = 0;
    for (Index i = 0; i < kRows; ++i) {
      const auto allowance = RunWriter::allowance_for(kOrder, kOrder.tolerance, kSamples, kHeight);
      in_runs += digits::write_tightly(as_reals(std::span(tile.column(i), kSamples)), allowance, run.data()) -
                 run.data();
    }
    EXPECT_LT(double(Bundled<E>({&tile, 1}).rows[0].size()), most * double(in_runs)) << fall;
  }
}

TYPED_TEST(BundleTest, KeepsZeroRowsAndNumbersThatAreNotFinite) {
  using E = TypeParam;
  const std::vector<Matrix<E>> tiles{sketch_with<E>(0.3), sketch_with<E>(0.3)};
  std::fill_n(tiles[0].column(5), kSamples, E{});
  tiles[1](3, 7) = INFINITY;
  Bundled<E> bundled(tiles);
  for (Index i = 0; i < kRows; ++i) bundled.take(i);
  const Matrix<E> first = bundled.read(0);
  EXPECT_EQ(std::count(first.column(5), first.column(6), E{}), kSamples);
  EXPECT_EQ(bundled.read(1)(3, 7), E(INFINITY));
}

TEST(Bundle, IsRefusedIfItIsCutShortOrARowIsNotInItOnce) {
  const Matrix<double> tile = sketch_with<double>(0.3);
  const Bundled<double> whole({&tile, 1});
  for (std::size_t size = 0; size < whole.rows[0].size(); size += 7) {
    Bundled<double> cut = whole;
    cut.rows[0].resize(size);
    EXPECT_THROW(cut.take(0), Failure) << size;
  }
  Bundled<double> without_first = whole, twice = whole;
  EXPECT_THROW(without_first.take(1), Failure);
  twice.take(0), twice.rows[1] = twice.rows[0];
  EXPECT_THROW(twice.take(1), Failure);
}

}  // namespace
}  // namespace farsolve::numeric::low_rank
