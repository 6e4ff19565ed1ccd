#pragma once

#include <array>
#include <cstdint>

namespace farsolve::stand_in {

// Some rows and columns of a matrix, in FP64, for products that vectorize. Its numbers and those of x are
// scaled to at most 2, and are zero or at least kLeast, so that neither a term nor its rounding error is out
// of range.
struct alignas(64) Tile {
  static constexpr int kRows = 32, kTerms = 256;
  static constexpr double kLeast = 0x1p-440;
  using Column = std::array<double, kRows>;
  using Numbers = std::array<Column, kTerms>;

  // A number of x, with what FP64 lacks of it.
  struct Factor {
    double high, low;
  };
  struct Sums {
    Column high = {}, low = {};
  };

  // Takes the moduli of the first columns, and divides all by the power of two that it returns. That is 0 if
  // they are all zero, and NaN if they do not fit.
  double normalize(int64_t terms, bool is_complex);

  Numbers real, imaginary, moduli;
};

// Both add sign·A·x. The second has twice the digits of FP64.
void add_terms(const Tile::Numbers& a, double sign, const Tile::Factor* x, int64_t terms, Tile::Sums& sums);
void add_doubled_terms(const Tile::Numbers& a, double sign, const Tile::Factor* x, int64_t terms,
                       Tile::Sums& sums);

}  // namespace farsolve::stand_in
