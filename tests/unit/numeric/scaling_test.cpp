#include "numeric/scaling.hpp"

#include <gmock/gmock.h>

#include <numeric>

#include "farsolve/numeric.pb.h"
#include "numeric/system/products.hpp"
#include "numeric/system/wide_products.hpp"
#include "tests/unit/numeric/matrices.hpp"

namespace farsolve::numeric {
namespace {

constexpr Index kN = 301;

// Column i of `stored` is row i of A.
RowBlock<double> rows_of(const Matrix<double>& stored, Index first, Index end) {
  return {stored.column(first), end - first, stored.rows};
}

Scaling scaling_of(const Matrix<double>& stored, Index rows_per_equilibration) {
  const Index n = stored.rows;
  Equilibration all(n);
  for (Index first = 0; first < n; first += rows_per_equilibration) {
    Equilibration part(n);
    part.add(first, rows_of(stored, first, std::min(first + rows_per_equilibration, n)));
    all.add(Equilibration::decode(n, part.encode()));
  }
  return all.scaling();
}

TEST(Equilibrations, RowsThatAreTakenOutCountOnlyWhereTheyAreAddedAgain) {
  Matrix<double> stored(kN, kN);
  for (Index i = 0; i < kN; ++i) {
    for (Index j = 0; j < kN; ++j)
      stored(j, i) = std::ldexp(std::sin(i * j + 1.), int(i % 7 * 90 - j % 5 * 200));
  }
  Equilibrations whole(kN), first(kN), second(kN);
  whole.add(0, rows_of(stored, 0, kN));
  first.add(0, rows_of(stored, 0, 200));
  first.add(50, rows_of(stored, 50, 200), Count::out);
  second.add(50, rows_of(stored, 50, kN));
  second.add(Equilibrations::decode(31, first.encode(0, 31)));
  second.add(Equilibrations::decode(kN - 31, first.encode(31, kN)), 31);
  for (const auto kind : {&Equilibrations::by_largest, &Equilibrations::by_sum}) {
    const Scaling expected = (whole.*kind).scaling(), found = (second.*kind).scaling();
    EXPECT_EQ(found.row_exponents, expected.row_exponents);
    EXPECT_EQ(found.col_exponents, expected.col_exponents);
    EXPECT_NEAR(found.norm1, expected.norm1, 1e-6 * expected.norm1);
    EXPECT_EQ(found.norm_inf, expected.norm_inf);
  }
}

struct Range {
  const char* name;
  int lowest_row, highest_row, lowest_col, highest_col;
};

class ScalingOver : public testing::TestWithParam<Range> {
 protected:
  ScalingOver() {
    const Range range = GetParam();
    for (Index i = 0; i < kN; ++i) {
      for (Index j = 0; j < kN; ++j) {
        const Index exponent = range.lowest_row + (range.highest_row - range.lowest_row) * i / (kN - 1) +
                               range.lowest_col + (range.highest_col - range.lowest_col) * j / (kN - 1);
        stored(j, i) = (i + j) % 7 == 0 ? 0 : std::ldexp(std::tanh(stored(j, i)), int(exponent));
      }
    }
    scaling = scaling_of(stored, 50);
  }

  Wide row_scaled(Index i, Index j) const { return std::ldexp(Wide(stored(j, i)), scaling.row_exponents[i]); }
  Wide scaled(Index i, Index j) const { return std::ldexp(row_scaled(i, j), scaling.col_exponents[j]); }

  Matrix<double> stored = gaussian(kN, kN, 1);
  Scaling scaling;
};

INSTANTIATE_TEST_SUITE_P(Ranges, ScalingOver,
                         testing::Values(Range{"ordinary", -30, 30, -30, 30}, Range{"huge", 1024, 1024, 0, 0},
                                         Range{"subnormal", -1060, -1030, 0, 0},
                                         Range{"all_rows", -1060, 1024, 0, 0},
                                         Range{"all_columns", 0, 0, -1060, 1024},
                                         Range{"both", -500, 500, -500, 500}),
                         [](const auto& info) { return info.param.name; });

TEST_P(ScalingOver, BringsEveryRowAndColumnToOneAndMeasuresTheNorms) {
  Wide norm1 = 0, norm_inf = 0;
  for (Index k = 0; k < kN; ++k) {
    Wide row_max = 0, col_max = 0, row_sum = 0, col_sum = 0;
    for (Index l = 0; l < kN; ++l) {
      row_max = std::max(row_max, std::abs(row_scaled(k, l)));
      col_max = std::max(col_max, std::abs(scaled(l, k)));
      row_sum += std::abs(stored(l, k));
      col_sum += std::abs(scaled(l, k));
    }
    EXPECT_EQ(std::ilogb(row_max), 0);
    EXPECT_EQ(std::ilogb(col_max), 0);
    norm1 = std::max(norm1, col_sum);
    norm_inf = std::max(norm_inf, row_sum);
  }
  EXPECT_NEAR(scaling.norm1 / norm1, 1, 1e-6);
  EXPECT_NEAR(std::ldexp(Wide(scaling.norm_inf), scaling.norm_inf_exponent) / norm_inf, 1, 1e-13);
  EXPECT_THAT((std::array{scaling.zero_row, scaling.zero_col, scaling.nonfinite_row}), testing::Each(-1));
}

TEST_P(ScalingOver, DoesNotDependOnHowTheRowsWereSharedOut) {
  for (const Index rows_per_equilibration : {Index(1), kN}) {
    EXPECT_EQ(scaling_of(stored, rows_per_equilibration).row_exponents, scaling.row_exponents);
    EXPECT_EQ(scaling_of(stored, rows_per_equilibration).col_exponents, scaling.col_exponents);
  }
}

TEST_P(ScalingOver, GathersScaledColumnsExactly) {
  std::vector<Index> columns(kN);
  std::iota(columns.begin(), columns.end(), 0);
  std::shuffle(columns.begin() + 100, columns.end(), std::mt19937(2));
  const Matrix<double> fp64(kN, kN);
  const Matrix<float> fp32(kN, kN);
  for (Index first = 0; first < kN; first += 43) {
    const RowBlock<double> block = rows_of(stored, first, first + 43);
    scaled_columns(scaling, first, block, columns, fp64.row_range(first, first + 43));
    scaled_columns(scaling, first, block, columns, fp32.row_range(first, first + 43));
  }
  for (Index j = 0; j < kN; ++j) {
    for (Index i = 0; i < kN; ++i) {
      ASSERT_EQ(fp64(i, j), double(scaled(i, columns[j])));
      ASSERT_EQ(fp32(i, j), float(scaled(i, columns[j])));
    }
  }
}

TEST_P(ScalingOver, ScalesColumnsLaterOnlyIfNothingOfWeightUnderflows) {
  std::vector<Index> columns(kN);
  std::iota(columns.rbegin(), columns.rend(), 0);
  Scaling of_rows{Equilibration(kN).add(0, rows_of(stored, 0, kN)), std::vector<int>(kN)};
  const Matrix<float> later(kN, kN), at_once(kN, kN);
  scaled_columns<float>(of_rows, 0, rows_of(stored, 0, kN), columns, later);
  scaled_columns<float>(scaling, 0, rows_of(stored, 0, kN), columns, at_once);
  EXPECT_EQ(of_rows.row_exponents, scaling.row_exponents);
  if (!may_scale_columns_later(scaling)) return;
  scale_columns<float>(scaling, columns, later);
  EXPECT_LE(distance<float>(later, at_once), 0x1p-62);
}

TEST_P(ScalingOver, MultipliesRowsToWorkingPrecision) {
  for (const Index count : {1, 3, 5, 130}) {
    const Matrix<double> x = gaussian(kN, count, 3), signed_sum(43, count), absolute_sum(43, count);
    for (Index k = 0; k < count; ++k) {
      for (Index j = 0; j < kN; ++j) x(j, k) = std::ldexp(x(j, k), std::min(scaling.col_exponents[j], 1010));
    }
    for (const Index first : {Index(0), kN - 43}) {
      multiply_rows(scaling, first, rows_of(stored, first, first + 43), x, signed_sum, absolute_sum);
      for (Index k = 0; k < count; ++k) {
        for (Index i = 0; i < 43; ++i) {
          Wide sum = 0, size = 0;
          for (Index j = 0; j < kN; ++j) {
            sum += row_scaled(first + i, j) * x(j, k);
            size += std::abs(row_scaled(first + i, j) * x(j, k));
          }
          ASSERT_LE(std::abs(signed_sum(i, k) - sum), 3 * kEpsilon * size);
          ASSERT_LE(absolute_sum(i, k) - size, kN * kEpsilon * size);
          ASSERT_LE(size - absolute_sum(i, k),
                    (count > kFewColumns ? kAbsoluteSumSlack : kN * kEpsilon) * size);
        }
      }
    }
  }
}

TEST(Products, HaveTheSameBitsWhateverIsMultipliedBesideThem) {
  constexpr Index kOrder = 1301;
  const Matrix<double> stored = gaussian(kOrder, 11, 1), x = gaussian(kOrder, 8, 2);
  const Scaling scaling{std::vector<int>(kOrder, 3), std::vector<int>(kOrder)};
  const std::array<PlacedRows<double>, 2> blocks{{{0, rows_of(stored, 0, 6)}, {6, rows_of(stored, 6, 11)}}};
  const std::array<View<const double>, 2> xs{x.col_range(0, 1), x.col_range(1, 8)};
  const Products<double> all{{11, 8}, {11, 8}};
  const auto block = [&](Index top, Index left, Index rows, Index cols) {
    return ProductViews<double>{all.signed_sum.block(top, left, rows, cols),
                                all.absolute_sum.block(top, left, rows, cols)};
  };
  multiply_together<double>(
      scaling, blocks, xs,
      std::array{block(0, 0, 6, 1), block(0, 1, 6, 7), block(6, 0, 5, 1), block(6, 1, 5, 7)});
  for (Index i = 0; i < 11; ++i) {
    for (Index k = 0; k < 8; ++k) {
      const View<const double> own = xs[k > 0];
      const Products<double> alone{{1, own.cols}, {1, own.cols}};
      multiply_rows(scaling, i, rows_of(stored, i, i + 1), own, alone.signed_sum, alone.absolute_sum);
      ASSERT_EQ(all.signed_sum(i, k), alone.signed_sum(0, k - (k > 0)));
      ASSERT_EQ(all.absolute_sum(i, k), alone.absolute_sum(0, k - (k > 0)));
    }
  }
}

TEST(Equilibration, NamesTheFirstZeroRowZeroColumnAndNonfiniteRow) {
  const auto stored = gaussian(20, 20, 4);
  for (Index k = 0; k < 20; ++k) stored(k, 7) = stored(k, 15) = stored(4, k) = stored(9, k) = 0;
  stored(0, 11) = NAN;
  stored(1, 18) = kInfinity;
  const Scaling scaling = scaling_of(stored, 3);
  EXPECT_EQ(scaling.zero_row, 7);
  EXPECT_EQ(scaling.zero_col, 4);
  EXPECT_EQ(scaling.nonfinite_row, 11);
}

TEST(Equilibration, ThatLacksARowGivesNoScaling) {
  Equilibration equilibration(3);
  equilibration.add(0, rows_of(gaussian(3, 2, 1), 0, 2));
  EXPECT_THROW(equilibration.scaling(), Failure);
}

TEST(Equilibration, TravelsInFiveBytesAColumnAndRefusesDamagedBytes) {
  constexpr Index n = 250'000;
  Equilibration equilibration(n);
  equilibration.add(n - 2, rows_of(gaussian(n, 2, 5), 0, 2));
  const Buffer bytes = equilibration.encode();
  EXPECT_LE(bytes.size(), 5 * n + 100);
  EXPECT_THROW(Equilibration::decode(n, bytes.slice(0, bytes.size() / 2)), Failure);
  EXPECT_THROW(Equilibration::decode(n - 1, bytes), Failure);
}

TEST(Equilibration, RefusesAnExponentThatNoMatrixHas) {
  Equilibration equilibration(3);
  equilibration.add(0, rows_of(gaussian(3, 3, 1), 0, 3));
  pb::Equilibration message;
  ASSERT_TRUE(message.ParseFromString(std::string(equilibration.encode().view())));
  message.set_col_exponents(1, 1 << 20);
  EXPECT_THROW(Equilibration::decode(3, Buffer::copy_of(message.SerializeAsString())), Failure);
}

}  // namespace
}  // namespace farsolve::numeric
