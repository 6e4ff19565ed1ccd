#pragma once

#include <string>
#include <vector>

#include "core/api/matrix_pieces.hpp"

namespace farsolve {

// Consecutive rows that have the same columns at fault.
struct Region {
  Index first_row, end_row;
  std::string columns;  // as as_ranges() writes them
};

// Such as "rows 0-9, columns 5-7; rows 20-29, columns 0-99 (counting from 0)".
std::string describe(std::vector<Region> regions);

// Those of the headers whose digests the part's numbers do not give. Only senders have made those digests, so
// this shows any bit that has flipped on the way.
std::vector<PieceRecord> pieces_not_in(const Buffer& part, const MatrixParts& parts,
                                       const std::vector<PieceRecord>& headers);

// Puts one part together from pieces, which may overlap where their bits agree.
class PartAssembly {
 public:
  // Finding the gaps needs no numbers.
  enum class Of { numbers, geometry };

  PartAssembly(const MatrixParts& parts, Index part, Of what = Of::numbers);

  // The piece lies inside the part.
  void add(const MatrixPiece& piece, std::span<const double> numbers = {});

  std::vector<Region> gaps() const { return regions_that_are(kMissing); }
  std::vector<Region> conflicts() const { return regions_that_are(kContested); }
  // The part, if there are no gaps. Where pieces conflict, it has the numbers that came first.
  const Buffer& bytes() const { return bytes_; }

 private:
  enum State : char { kMissing, kPresent, kContested };

  template <Index kWidth>
  void add_run(Index at, Index count, const double* from, Index step);
  std::vector<Region> regions_that_are(State state) const;

  const MatrixParts parts_;
  const Index first_row_;
  Buffer states_;  // of the entries, row after row
  Buffer bytes_;
};

}  // namespace farsolve
