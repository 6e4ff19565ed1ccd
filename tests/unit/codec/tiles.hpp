#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <random>
#include <vector>

#include "codec/base/numbers.hpp"
#include "codec/base/tile.hpp"

// Tiles for the tests and the fuzzer. They use only + − × ÷ and √, so their bits are the same everywhere.
namespace farsolve::codec {

using Random = std::mt19937_64;

inline double uniform(Random& random) { return double(random() >> 11) * 0x1p-53; }

// It has a gap after each row, which nothing may touch.
class OwnedTile {
 public:
  explicit OwnedTile(Shape shape, Index gap = 3)
      : shape_(shape), stride_(shape.row_numbers() + gap), numbers_(shape.rows * stride_, 12345.0) {}

  Tile tile() { return {numbers_.data(), shape_, stride_}; }
  ConstTile tile() const { return {numbers_.data(), shape_, stride_}; }
  Shape shape() const { return shape_; }

  // change(number, row, place in the row)
  OwnedTile& set(const auto& change) {
    for (Index i = 0; i < shape_.rows; ++i) {
      for (Index j = 0; j < shape_.row_numbers(); ++j) tile()[i][j] = change(tile()[i][j], i, j);
    }
    return *this;
  }

  bool operator==(const OwnedTile& other) const {
    return std::ranges::equal(numbers_, other.numbers_,
                              [](double a, double b) { return bits_of(a) == bits_of(b); });
  }

 private:
  Shape shape_;
  Index stride_;
  std::vector<double> numbers_;
};

// 1/r, or 1/(r + i/2), between points along two wires that begin `distance` apart.
inline OwnedTile smooth_tile(Shape shape, Random& random, double distance = 4) {
  const auto wire = [&](Index count) {
    std::vector<double> points(count);
    for (Index i = 0; i < count; ++i) points[i] = (double(i) + uniform(random) / 2) / double(count);
    return points;
  };
  const std::vector<double> x = wire(shape.rows), y = wire(shape.cols);
  return OwnedTile(shape).set([&](double, Index i, Index j) {
    const double along = distance + y[j / shape.parts] - x[i], r = std::sqrt(along * along + 0x1p-20);
    if (shape.parts == 1) return 1 / r;
    return (j % 2 == 0 ? r : -r / 2 - 0.5) / (r * r + 0.25);
  });
}

inline OwnedTile random_bits(Shape shape, Random& random) {
  return OwnedTile(shape).set([&](double, Index, Index) { return std::bit_cast<double>(random()); });
}

inline double odd_number(Random& random) {
  using Limits = std::numeric_limits<double>;
  constexpr std::array kOdd = {0.0,
                               Limits::denorm_min(),
                               Limits::min() / 3,
                               Limits::min(),
                               Limits::max(),
                               Limits::infinity(),
                               Limits::quiet_NaN(),
                               Limits::signaling_NaN(),
                               std::bit_cast<double>(~Word(0)),
                               1e-200,
                               1e200};
  const Word sign = random() << 63;
  return std::bit_cast<double>(bits_of(kOdd[random() % kOdd.size()]) ^ sign);
}

// A tile of a ragged shape, with any mix of what makes coding hard.
inline OwnedTile awkward_tile(Random& random, Index longest_side) {
  const auto one_in = [&](Word count) { return random() % count == 0; };
  const auto side = [&] { return Index(1 + random() % (one_in(6) ? 4 : longest_side)); };
  const Shape shape{side(), side(), one_in(2) ? 1 : 2};
  OwnedTile tile = one_in(12) ? random_bits(shape, random) : smooth_tile(shape, random, one_in(3) ? 0 : 3);
  const auto sometimes = [&](Word odds, const auto& change) {
    if (one_in(odds)) tile.set(change);
  };
  const double noise = two_to(-Index(random() % 53)), scale = two_to(Index(random() % 2045) - 1022);
  const Index grading = Index(random() % 40), period = 2 + Index(random() % 5);
  const Word rarity = 1 + random() % 2000;
  sometimes(3, [&](double x, Index, Index) { return x + noise * (uniform(random) - 0.5); });
  sometimes(4, [&](double x, Index, Index) { return x - 0.3; });
  sometimes(4, [&](double x, Index i, Index j) { return x * two_to((i % 7 - j / 2 % 5) * grading); });
  sometimes(5, [&](double x, Index, Index j) { return j % 2 == 1 ? x * noise : x; });
  sometimes(5, [&](double x, Index, Index) { return x * scale; });
  sometimes(6, [&](double x, Index, Index) { return std::abs(x) < 1e38 ? double(float(x)) : 0; });
  sometimes(5, [&](double x, Index i, Index j) { return i % period == 0 && j % period != 0 ? 0 * x : x; });
  sometimes(8, [&](double x, Index i, Index) { return i > shape.rows / period ? 0 : x; });
  sometimes(12, [&](double, Index i, Index j) { return tile.tile()[i % period][j]; });
  sometimes(3, [&](double x, Index, Index) { return one_in(rarity) ? odd_number(random) : x; });
  return tile;
}

}  // namespace farsolve::codec
