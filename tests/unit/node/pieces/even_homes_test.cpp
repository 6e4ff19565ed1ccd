#include "node/pieces/even_homes.hpp"

#include <gtest/gtest.h>

#include <numeric>

#include "examples/noise.hpp"

namespace farsolve::node {
namespace {

std::vector<Index> ragged_strips(Index count) {
  std::vector<Index> sizes;
  for (Index strip = 0; strip < count; ++strip) sizes.push_back(256 + examples::Noise(1).below(strip, 513));
  return sizes;
}

TEST(EvenHomes, GiveEachTurnAboutAsManyRows) {
  const std::vector<Index> sizes = ragged_strips(500);
  std::vector<Index> turns(65), rows(64);
  std::iota(turns.begin() + 1, turns.end(), 0);  // the first worker has two
  for (Index strip = 0; const Index home : even_homes(turns, sizes)) rows[home] += sizes[strip++];
  const double share = double(std::reduce(sizes.begin(), sizes.end())) / 65;
  for (Index worker = 0; worker < 64; ++worker)
    EXPECT_NEAR(double(rows[worker]) / share / (worker == 0 ? 2 : 1), 1, 0.06) << worker;
}

TEST(EvenHomes, AStandInMovesNoOtherWorkersStrips) {
  const std::vector<Index> sizes = ragged_strips(30);
  std::vector<Index> expected = even_homes(std::vector<Index>{0, 1, 2, 3}, sizes);
  std::ranges::replace(expected, 2, 0);
  EXPECT_EQ(even_homes(std::vector<Index>{0, 1, 0, 3}, sizes), expected);
}

TEST(EvenHomes, EqualStripsGoRoundInTurn) {
  EXPECT_EQ(even_homes(std::vector<Index>{7, 3, 5}, std::vector<Index>(5, 512)),
            (std::vector<Index>{7, 3, 5, 7, 3}));
}

}  // namespace
}  // namespace farsolve::node
