#pragma once

#include <string>
#include <vector>

#include "codec/decoder.hpp"
#include "core/api/parts.hpp"
#include "core/digest.hpp"
#include "core/disk/disk.hpp"
#include "core/runtime/runtime.hpp"
#include "matrix/models/tile.hpp"
#include "matrix/sources/shape.hpp"

// A matrix as the solver reads it. It knows no job and no epoch.
namespace farsolve::matrix {

struct Part {
  Index index = 0;
  Digest digest;                     // see part_blocks.hpp
  std::vector<std::string> holders;  // that can give it without the network, the best first
  // Unless it is null, for_each_tile(), read() and scan() put here the content of the stored numbers that
  // they have really given, before any patch. It must begin empty. See content_of() in part_blocks.hpp.
  Digest* shown = nullptr;

  Part showing(Digest* content) const { return {index, digest, holders, content}; }
};

struct TileScan {
  // For a sample, a source may leave out the rows after so many, and tiles beyond so many stored bytes.
  Index most_rows = kMaxOrder;
  Bytes most_bytes = kMaxOrder * kGiB;
  // Of a source with a cut: only these bands.
  Index first_band = 0, end_band = kMaxOrder;
  // And only the tiles for whose clusters of columns this holds. It is called off the loop.
  std::function<bool(Index cluster)> wants = {};
  // Is called now and then between tiles, in a fiber. No tile is shown while it waits.
  std::function<void()> between = {};
  // The pieces of a whole part need only add up to it, in any order. Without that, a patched one has no
  // factors.
  bool may_overlap = false;
  // Where slabs are decoded. A scan of a few tiles need not wait for other jobs' kernels.
  Lane lane = Lane::compute;
};

// A rectangle of a part, by its positions.
struct Piece {
  Index first_row, rows, first_col, cols;
  codec::Part part = codec::Part::whole;    // unless it is, the piece is real: half of each complex entry
  const codec::Factors* factors = nullptr;  // which are near the entries; or else
  std::span<const double> numbers = {};     // the exact ones, row after row
};
// Whether the factors of a piece will do in the place of its numbers. It must not throw.
using Serves = std::function<bool(const Piece&)>;
using PieceVisitor = std::function<void(const Piece&)>;

// What only a computed matrix can give. Calls wait in a fiber, and throw Failure.
class Entries {
 public:
  // Any block, row after row, with two numbers for a complex entry. All are finite. Their last bits may
  // depend on the block's shape, so they serve approximations, and never the gate.
  using Fill =
      std::function<void(std::span<const Index> rows, std::span<const Index> cols, std::span<double> out)>;

  // x, y and z of each unknown. Empty if the model has none.
  virtual Buffer points() const = 0;
  // Runs `work` on a compute thread, with a process to itself.
  virtual void evaluate(const std::function<void(const Fill&)>& work) const = 0;
  // The exact entries of a part, in tiles that fit the processor's cache: each once, in order, off the loop.
  virtual void scan_tiles(const Part& part, const TileVisitor& visit) const = 0;

 protected:
  ~Entries() = default;
};

// The only way by which the solver comes to entries of A. Every reading of a part, on any worker, gives the
// same bits. Calls wait in a fiber, and throw Failure.
class Source {
 public:
  virtual ~Source() = default;

  virtual const Shape& shape() const = 0;
  // Shows each entry once, off the loop, in tiles of all its rows that come from left to right. Unless the
  // matrix is coded, a part is one tile.
  virtual void for_each_tile(const Part& part, const TileVisitor& visit, const TileScan& scan) const;
  // The same, but in pieces, which may have only some of the rows, and leave out zeros. A piece whose factors
  // serve is not decoded, which is several times quicker. Two codings of a slab have other pieces and other
  // factors. The scan must be of all rows.
  virtual void for_each_piece(const Part& part, const Serves& serves, const PieceVisitor& visit,
                              const TileScan& scan) const;
  // Whole rows. A strip's would take gigabytes, so a coded matrix has none of these three.
  virtual Buffer read(const Part& part) const;
  // The same in stretches of `stride` bytes, off the loop, for work that can be done again: if they turn out
  // to be wrong, the scanner is shown all of the part once more.
  virtual void scan(const Part& part, Bytes stride, const Scanner& scanner) const;
  // Likewise for some of its rows, one at a time. They are given by their places, which ascend.
  virtual void scan_rows(const Part& part, std::span<const Index> rows, const Scanner& scanner) const;
  // It will be read soon.
  virtual void read_ahead(const Part& part) const = 0;
  // All of these are about to be read, so whatever they need of other workers is best fetched together.
  virtual void expect(std::span<const Part>) const {}
  // Null unless the matrix is coded, and has no patches.
  virtual const codec::Cut* cut() const { return nullptr; }
  // Null unless the matrix is computed.
  virtual const Entries* entries() const { return nullptr; }
  // Returns once the whole parts that it has given are known to have the same bits on every worker. Until
  // then nothing that a pass has made of them may leave this one.
  virtual void vouch() const {}
};

}  // namespace farsolve::matrix
