#pragma once

#include <array>
#include <functional>
#include <span>
#include <vector>

#include "core/api/dtype.hpp"
#include "core/digest.hpp"
#include "core/weighted_sum.hpp"

// What a matrix is, whatever order, tiling or form carried it, by rows or by columns (journal/3671):
//
//   F = Σ r(i) · s(j) · ((bits(a_ij) + 1) mod 2^64),   over the integers,
//
// with i and j in the user's numbering. There is one F for the real parts and one for the imaginary ones,
// and each is taken twice, with independent 64-bit weights r and s that come from a key. Two matrices that
// were not made to fit that key have the same sums with a chance of at most 2^-126. The 1 makes a missing
// entry differ from a zero.
//
// Whoever knows the key can forge a second matrix. So this compares only what one owner sent under one key,
// and is never the address of stored bytes.
namespace farsolve::codec {

// The share of some entries in those sums.
class Terms {
 public:
  static constexpr Bytes kBytes = 128;

  Terms& operator+=(const Terms& other);
  bool operator==(const Terms&) const = default;

  std::string encode() const;
  static Result<Terms> decode(std::string_view bytes);

 private:
  friend class Identity;
  friend class Sum;

  std::array<WeightedSum, 4> sums_ = {};  // real, real, imaginary, imaginary
};

class Identity {
 public:
  // It takes 32 bytes and one SHA-256 for each row or column, so the caller bounds the shape.
  Identity(std::string_view key, Index rows, Index cols, Dtype dtype);

  // Told a line's place in its block, while it is in the cache.
  using AfterLine = std::function<void(Index)>;

  // Of a block that lies row after row, or column after column. Any number of threads may call them at once.
  Terms of_rows(std::span<const Index> rows, std::span<const Index> cols, std::span<const double> block,
                const AfterLine& after_row = nullptr) const;
  Terms of_columns(std::span<const Index> rows, std::span<const Index> cols,
                   std::span<const double> block) const;
  // Of consecutive entries of one row or column.
  Terms of_row(Index row, Index first_col, std::span<const double> numbers) const;
  Terms of_column(Index col, Index first_row, std::span<const double> numbers) const;

  // Of the matrix, given the terms of each of its entries once.
  Digest digest(const Terms& all) const;

 private:
  using Weights = std::array<LineWeights, 2>;  // of each draw
  using TwoWeights = std::array<std::uint64_t, 2>;

  Terms of_block(const Weights& of_lines, std::span<const Index> lines, const Weights& of_places,
                 std::span<const Index> places, std::span<const double> block,
                 const AfterLine& after_line) const;
  Terms of_line(const Weights& of_lines, Index line, const Weights& of_places, Index first_place,
                std::span<const double> numbers) const;
  void add_run(Terms& terms, TwoWeights outers, std::array<const std::uint64_t*, 2> weights,
               const double* numbers, Index count) const;

  Digest seed_;
  Dtype dtype_;
  Weights of_rows_, of_cols_;
};

}  // namespace farsolve::codec
