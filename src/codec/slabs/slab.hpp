#pragma once

#include <map>

#include "codec/decoder.hpp"
#include "codec/identity/sum.hpp"
#include "codec/slabs/cut.hpp"
#include "core/buffer.hpp"

// A slab's bytes are one field for each of its tiles, in the order of their clusters of columns.
namespace farsolve::codec {

Buffer join_slab(std::span<const std::string> coded_tiles);

// Bytes that anybody may have written. They and the cut must outlive this. Whatever they are, the cut bounds
// the time and the memory, and every problem is Code::corrupt.
class Slab {
 public:
  struct CodedTile {
    Index cluster;  // of columns
    Shape shape;
    std::string_view bytes;
  };

  // Only finds the tiles.
  static Result<Slab> parse(const Cut& cut, Index index, std::string_view bytes);

  std::span<const CodedTile> tiles() const { return tiles_; }
  void leave_out(const std::function<bool(const CodedTile&)>& is_unwanted) {
    std::erase_if(tiles_, is_unwanted);
  }

  // Shows each tile in turn, on this thread, with its rows and columns in the user's numbering. Its rows have
  // no gaps, and it lasts only for the call. After a failure, some may have been shown. With `most_rows`,
  // it decodes and shows only so many of the first rows.
  using Visit = std::function<void(std::span<const Index> rows, std::span<const Index> cols, ConstTile tile)>;
  Status decode(const Visit& visit, Index most_rows = kLongestSide) const;
  // Likewise, but see Decoder::check().
  Status check(const Visit& visit) const;
  // Likewise, but see Decoder::for_each_piece().
  using VisitPiece =
      std::function<void(Index cluster, const Piece&, const Factors*, std::span<const double>)>;
  using ServesIn = std::function<bool(Index cluster, const Piece&, const Factors&)>;
  Status for_each_piece(const ServesIn& serves, const VisitPiece& visit) const;
  // Writes its entries of these raw parts of the matrix, which are by their numbers.
  Status decode_into(const std::map<Index, Buffer>& parts) const;

 private:
  Slab(const Cut& cut, Index strip) : cut_(&cut), strip_(strip) {}

  const Cut* cut_;
  Index strip_;
  std::vector<CodedTile> tiles_;
};

// That of a cut's matrix.
Identity identity_of(const Cut& cut);
// A tile's share of it. Its rows have no gaps.
Sum sum_of(const Identity& identity, std::span<const Index> rows, std::span<const Index> cols, ConstTile tile,
           const Identity::AfterLine& after_row = nullptr);

}  // namespace farsolve::codec
