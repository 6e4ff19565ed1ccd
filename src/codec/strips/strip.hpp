#pragma once

#include "codec/base/tile.hpp"
#include "codec/order/order.hpp"
#include "core/api/dtype.hpp"
#include "core/buffer.hpp"

namespace farsolve::codec {

// The raw numbers of one cluster of rows, held once, tile after tile. A sender by columns fills it with rows
// of the transpose.
class Strip {
 public:
  // The order must outlive it.
  Strip(Index most_rows, const Order& cols, Dtype dtype);

  // The numbers are lost.
  void set_rows(Index rows);
  // A whole row in the user's numbering of the columns. Threads may put different rows at once. Put a row as
  // soon as it has been read, while it is in the cache.
  void put_row(Index i, std::span<const double> row);
  // Its rows have no gaps.
  ConstTile tile(Index cluster) const { return room_of(cluster); }

 private:
  Tile room_of(Index cluster) const;

  const Order& cols_;
  const Index most_rows_, parts_;
  const std::vector<std::int32_t> members_;  // of the order, in half the cache
  const Buffer numbers_;
  Index rows_;
};

}  // namespace farsolve::codec
