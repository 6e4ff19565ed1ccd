// The compiler must not fuse these operations.
#include "clients/stand_in/tile.hpp"

#include <bit>

#include "numeric/system/summation.hpp"

namespace farsolve::stand_in {
namespace {

using numeric::modulus;

FARSOLVE_VECTORIZED double normalized(Tile& tile, int64_t terms, bool is_complex) {
  // As integers, NaNs are the largest. So are zeros, once 1 is taken away.
  uint64_t most = 0, least = -1;
  for (int64_t t = 0; t < terms; ++t) {
    if (is_complex) {
      for (int i = 0; i < Tile::kRows; ++i)
        tile.moduli[t][i] = modulus(tile.real[t][i], tile.imaginary[t][i]);
    } else {
      for (int i = 0; i < Tile::kRows; ++i) tile.moduli[t][i] = modulus(tile.real[t][i]);
    }
    for (const double size : tile.moduli[t]) {
      const auto bits = std::bit_cast<uint64_t>(size);
      most = std::max(most, bits), least = std::min(least, bits - 1);
    }
  }
  if (most == 0) return 0;
  const auto largest = std::bit_cast<double>(most), smallest = std::bit_cast<double>(least + 1);
  if (!(largest < 0x1p1020 && std::isnormal(smallest) && smallest / largest >= Tile::kLeast)) return NAN;
  const double unit = std::ldexp(1., std::ilogb(largest)), scale = 1 / unit;
  for (int64_t t = 0; t < terms; ++t) {
    for (int i = 0; i < Tile::kRows; ++i) tile.real[t][i] *= scale, tile.moduli[t][i] *= scale;
    if (!is_complex) continue;
    for (double& number : tile.imaginary[t]) number *= scale;
  }
  return unit;
}

}  // namespace

double Tile::normalize(int64_t terms, bool is_complex) { return normalized(*this, terms, is_complex); }

FARSOLVE_VECTORIZED void add_terms(const Tile::Numbers& a, double sign, const Tile::Factor* x, int64_t terms,
                                   Tile::Sums& sums) {
  Tile::Column high = sums.high;
  for (int64_t t = 0; t < terms; ++t) {
    const double factor = sign * x[t].high;
#pragma GCC unroll 8
    for (int i = 0; i < Tile::kRows; ++i) high[i] += a[t][i] * factor;
  }
  sums.high = high;
}

// Dot2, as in doubled_products.cpp.
FARSOLVE_VECTORIZED void add_doubled_terms(const Tile::Numbers& a, double sign, const Tile::Factor* x,
                                           int64_t terms, Tile::Sums& sums) {
  Tile::Column high = sums.high, low = sums.low;
  for (int64_t t = 0; t < terms; ++t) {
    const double factor = sign * x[t].high, rest = sign * x[t].low;
    for (int i = 0; i < Tile::kRows; ++i) {
      const double product = a[t][i] * factor;
      low[i] += std::fma(a[t][i], rest, std::fma(a[t][i], factor, -product)) +
                numeric::add_and_return_error(high[i], product);
    }
  }
  sums = {high, low};
}

}  // namespace farsolve::stand_in
