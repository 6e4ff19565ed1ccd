#pragma once

#include <functional>
#include <optional>
#include <span>

#include "codec/layout.hpp"
#include "codec/low_rank/residual_code.hpp"
#include "codec/plain_forms.hpp"

// All of these take any bytes at all, and fail with corrupt if they are no tile. The format has no checksum:
// altered bytes may well be another tile.
namespace farsolve::codec {

struct Outline {
  Shape shape;
  Bytes factors_end;  // Decoder::factors needs only so many of the first bytes
};

inline constexpr Bytes kOutlineBytes = 10;

// From the first kOutlineBytes.
Result<Outline> outline_of(std::string_view coded);

struct Leaf {
  Piece piece;
  std::optional<Factors> factors;  // without them, only decoding tells its entries
};

// Whether a leaf's factors will do in the place of its numbers.
using Serves = std::function<bool(const Piece&, const Factors&)>;
// Is given either factors, or null and the exact numbers, row after row. They last only for the call.
using PieceVisitor = std::function<void(const Piece&, const Factors*, std::span<const double> numbers)>;

// Gives the same bits on every processor, whatever rounding or flushing the caller has set. One thread uses
// it at a time, and should keep it from tile to tile, with the memory that it works in.
class Decoder {
 public:
  explicit Decoder(const Kernels& kernels = fastest_kernels());

  // `into` must have the coded shape, which bounds the time and the memory. After a failure it holds
  // anything, and so do its rows after the first `most_rows`, which are not checked.
  Status decode(std::string_view coded, Tile into, Index most_rows = kLongestSide);

  // Likewise, and it also fails if some factors are further from their numbers than they state.
  Status check(std::string_view coded, Tile into);

  // Shows each leaf but those of zeros. Where factors serve, their residual is neither decoded nor checked.
  Status for_each_piece(std::string_view coded, Shape shape, const Serves& serves, const PieceVisitor& visit);

  // The leaves cover each number of the tile once.
  Result<std::vector<Leaf>> factors(std::string_view coded);

 private:
  // The factors are null if the piece has none.
  using Visit = std::function<void(const Piece&, const Factors*)>;
  void walk(ByteReader& tree, const Piece& piece, const Visit& visit);
  void decode_leaf(ByteReader& rest, const Factors* factors, Tile into, Index rows);

  const Kernels& kernels_;
  IntegerReader integers_;
  ResidualCode residual_;
  PlainReader plain_;
  Factors factors_;
  Scratch<double> part_;
  bool checks_errors_ = false;
};

}  // namespace farsolve::codec
