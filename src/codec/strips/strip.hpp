#pragma once

#include "codec/encoder.hpp"
#include "codec/strips/coded_strip.hpp"
#include "codec/strips/spares.hpp"

namespace farsolve::codec {

// A strip's raw numbers, held once, tile after tile. It keeps its memory from one strip to the next.
class Strip {
 public:
  explicit Strip(StripShape shape) { reshape(shape); }

  // The numbers are lost. The order must last as long as the shape is used.
  void reshape(StripShape shape);
  const StripShape& shape() const { return shape_; }
  ConstTile tile(Index k) const { return room_of(k); }

  // Whole rows in the user's numbering of the columns. Threads may put or get different rows at once. Put a
  // row as soon as it has been read, while it is in the cache.
  void put_row(Index i, std::span<const double> row);
  void get_row(Index i, std::span<double> row) const;

  // After every row has been put.
  Buffer encode(Effort effort, const Threads& threads) const;
  // After a failure the numbers are anything.
  Status decode(std::string_view bytes, const Threads& threads);

 private:
  Tile room_of(Index k) const;
  void for_each_number(Index i, Index row_numbers, const auto& move) const;

  StripShape shape_;
  Buffer numbers_;
  mutable Spares<Encoder> encoders_;
};

}  // namespace farsolve::codec
