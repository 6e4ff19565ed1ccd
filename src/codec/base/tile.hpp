#pragma once

#include <type_traits>

#include "core/units.hpp"

namespace farsolve::codec {

inline constexpr Index kLongestSide = 4096;

struct Shape {
  Index rows = 0;
  Index cols = 0;
  Index parts = 1;  // numbers in an entry: 1, or 2 if it is complex

  Index row_numbers() const { return cols * parts; }
  Index numbers() const { return rows * row_numbers(); }
  Bytes raw_bytes() const { return numbers() * Bytes(sizeof(double)); }
  bool is_valid() const {
    return rows >= 1 && rows <= kLongestSide && cols >= 1 && cols <= kLongestSide &&
           (parts == 1 || parts == 2);
  }
  bool operator==(const Shape&) const = default;
};

// A window on rows that someone else owns. A complex entry is its real part and then its imaginary part.
template <class Number>
struct TileOf {
  Number* data = nullptr;
  Shape shape;
  Index stride = 0;  // in numbers, from one row to the next

  Number* operator[](Index row) const { return data + row * stride; }
  TileOf block(Index row, Index col, Index rows, Index cols) const {
    return {(*this)[row] + col * shape.parts, {rows, cols, shape.parts}, stride};
  }
  operator TileOf<const Number>() const requires(!std::is_const_v<Number>) { return {data, shape, stride}; }
};

using Tile = TileOf<double>;
using ConstTile = TileOf<const double>;

}  // namespace farsolve::codec
