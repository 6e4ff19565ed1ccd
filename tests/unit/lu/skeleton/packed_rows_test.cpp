#include "lu/skeleton/packed_rows.hpp"

#include <gtest/gtest.h>

#include <random>

#include "core/error.hpp"

namespace farsolve::lu::skeleton {
namespace {

using Number = std::complex<float>;
using Rows = numeric::Matrix<Number>;

constexpr Index kRows = 1001;
constexpr double kTolerance = 3e-4;

Rows random_rows(const std::vector<float>& sizes) {
  std::mt19937 random(1);
  std::uniform_real_distribution<float> part(-1, 1);
  const Rows rows(kRows, std::ssize(sizes));
  for (Index j = 0; j < rows.cols; ++j) {
    for (Index i = 0; i < kRows; ++i) rows(i, j) = sizes[j] * Number{part(random), part(random)};
  }
  return rows;
}

double error_of(const Rows& rows, const Rows& back, Index j) {
  double squares = 0;
  for (Index i = 0; i < kRows; ++i) squares += std::norm(std::complex<double>(rows(i, j) - back(i, j)));
  return std::sqrt(squares / (2 * kRows));
}

TEST(PackedRows, TakeUnderHalfTheBytesAndKeepEachLoadsOwnTolerance) {
  const Rows loads = random_rows({1, 1e-20F, 0});
  const std::vector<double> errors = allowed_errors<Number>(loads, kTolerance);
  const Buffer packed = pack_rows<Number>(loads, errors);
  EXPECT_LT(packed.size(), loads.buffer().size() / 3);
  const Rows back = unpack_rows<Number>(packed, kRows, loads.cols, true);
  for (Index j = 0; j < loads.cols; ++j) EXPECT_LE(error_of(loads, back, j), errors[j]);
}

TEST(PackedRows, OfASolutionThatIsLargerThanItsLoadErrNoMore) {
  const std::vector<double> errors = allowed_errors<Number>(random_rows({1}), kTolerance);
  const Rows solution = random_rows({1000});
  const Rows back = unpack_rows<Number>(pack_rows<Number>(solution, errors), kRows, 1, true);
  EXPECT_LE(error_of(solution, back, 0), errors[0]);
}

TEST(PackedRows, KeepAnOverflow) {
  const Rows rows = random_rows({1});
  rows(7, 0) = std::numeric_limits<float>::infinity();
  const Buffer packed = pack_rows<Number>(rows, allowed_errors<Number>(rows, kTolerance));
  EXPECT_EQ(unpack_rows<Number>(packed, kRows, 1, true)(7, 0), rows(7, 0));
}

TEST(PackedRows, AreRefusedIfTheyHaveAnotherShape) {
  const Buffer packed = pack_rows<Number>(random_rows({1}), std::vector{kTolerance});
  EXPECT_THROW(unpack_rows<Number>(packed.slice(0, packed.size() - 1), kRows, 1, true), Failure);
  EXPECT_THROW(unpack_rows<Number>(packed, kRows, Index(1) << 40, true), Failure);
  EXPECT_THROW(pack_rows<Number>(random_rows({1, 1}), std::vector{kTolerance}), Failure);
}

}  // namespace
}  // namespace farsolve::lu::skeleton
