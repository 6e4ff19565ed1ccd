#pragma once

#include "codec/decoder.hpp"
#include "codec/identity/identity.hpp"
#include "codec/order/entries.hpp"
#include "codec/order/order.hpp"
#include "core/buffer.hpp"

// A strip is one cluster of rows. It has a tile for each cluster of columns, and no tile needs another. Its
// bytes are little-endian:
//
//   u8 version = 1 | u32 number of tiles | u32 bytes of each tile | the tiles, end to end
//
// Which rows it has, and the order of the columns, are kept beside it. A sender that holds A by columns makes
// strips of the transpose.
namespace farsolve::codec {

// What the reader of a strip knows beforehand.
struct StripShape {
  Index rows;  // from 1 to kLargestCluster
  const Order* cols;
  Dtype dtype;

  Index tiles() const { return cols->clusters(); }
  Shape of_tile(Index k) const { return {rows, std::ssize(cols->cluster(k)), numbers_per_entry(dtype)}; }
};

Buffer join_tiles(std::span<const std::string> tiles);

// Bytes that anybody may have written, and which must outlive this. Whatever they are, the shape bounds the
// time and the memory, and every problem is Code::corrupt.
class CodedStrip {
 public:
  // Reads only the index.
  static Result<CodedStrip> parse(std::string_view bytes, StripShape shape);

  const StripShape& shape() const { return shape_; }
  std::string_view tile(Index k) const { return tiles_[k]; }

  // Shows each tile once, from several threads, each of which holds one. Its rows have no gaps, and it lasts
  // only for the call. After a failure, some may have been shown.
  using Visit = std::function<void(Index k, ConstTile tile)>;
  Status decode(const Threads& threads, const Visit& visit) const;

  // Of the decoded numbers, in the places that the orders give them. `lines` are the rows of A that the strip
  // has, or its columns.
  enum class Lines { rows, columns };
  Result<Terms> terms(const Identity& identity, Lines kind, std::span<const Index> lines,
                      const Threads& threads) const;

 private:
  explicit CodedStrip(StripShape shape) : shape_(shape) {}

  StripShape shape_;
  std::vector<std::string_view> tiles_;
};

}  // namespace farsolve::codec
