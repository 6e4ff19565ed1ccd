#pragma once

#include <array>

#include "codec/base/bytes.hpp"
#include "codec/base/tile.hpp"

// A coded tile is a header, a field with the factors, and then the rest. docs/codec.md has the whole format.
namespace farsolve::codec {

inline constexpr std::uint8_t kVersion = 1;

// The factors are a tree, written from the top. Each leaf has one record in the rest, in the same order.
enum class Node : std::uint8_t {
  unpredicted,  // a leaf in one of the plain forms
  predicted,    // a leaf with factors and a residual
  quarters,     // four nodes follow
  apart,        // of a complex piece: a node for its real parts follows, and one for its imaginary parts
  measured,     // a predicted leaf that states how near its prediction is
};

// Which numbers of the entries a piece has.
enum class Part { whole, real, imaginary };

// Where a node lies in its tile.
struct Piece {
  Index row = 0, col = 0;
  Shape shape;  // real, unless the part is the whole of a complex tile
  Part part = Part::whole;

  // This bounds the number of nodes.
  bool can_be_quartered() const { return shape.rows >= 32 && shape.cols >= 32; }

  std::array<Piece, 4> quarters() const {
    const Index top = shape.rows / 2, left = shape.cols / 2, bottom = shape.rows - top,
                right = shape.cols - left;
    return {{{row, col, {top, left, shape.parts}, part},
             {row, col + left, {top, right, shape.parts}, part},
             {row + top, col, {bottom, left, shape.parts}, part},
             {row + top, col + left, {bottom, right, shape.parts}, part}}};
  }
  std::array<Piece, 2> parts() const {
    const Shape real{shape.rows, shape.cols, 1};
    return {{{row, col, real, Part::real}, {row, col, real, Part::imaginary}}};
  }
};

inline void append_header(std::string& to, Shape shape) {
  append(to, kVersion), append(to, std::uint8_t(shape.parts));
  append(to, std::uint16_t(shape.rows)), append(to, std::uint16_t(shape.cols));
}

inline Shape read_header(ByteReader& from) {
  if (const int version = from.read<std::uint8_t>(); version != kVersion)
    throw Failure(error(Code::corrupt, "a coded tile has version {}, and this release reads only version {}",
                        version, int(kVersion)));
  Shape shape;
  shape.parts = from.read<std::uint8_t>();
  shape.rows = from.read<std::uint16_t>(), shape.cols = from.read<std::uint16_t>();
  expect(shape.is_valid(), "it is real or complex, with 1 to 4,096 rows and columns");
  return shape;
}

}  // namespace farsolve::codec
