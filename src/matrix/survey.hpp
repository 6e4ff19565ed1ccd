#pragma once

#include <list>
#include <map>

#include "matrix/rows.hpp"

namespace farsolve::matrix {

// Enough of a part's digest to tell it from another version that an upload may have held.
using PartMark = std::uint64_t;
PartMark mark_of(const Digest& digest);

// What a worker learns of matrices' scales as their parts arrive, so that no job need read them for it. It is
// only a cache, in memory. Calls wait in a fiber, and throw Failure.
class Surveys {
 public:
  // A part that has come to its home.
  void note(const Shape& shape, Index part, const Digest& digest, const Buffer& rows);
  // Those of just these rows. It reads the parts by which they differ from those that
  // were noted. `marks` are of the matrix's parts that this worker holds.
  numeric::Equilibrations equilibrate(const Rows& rows, const std::map<Index, PartMark>& marks);

 private:
  struct Survey {
    Shape shape;
    numeric::Equilibrations found;
    std::map<Index, Digest> parts;  // exactly those in `found`
    Semaphore turn{1};
  };

  std::shared_ptr<Survey> find(const Shape& shape);

  std::list<std::shared_ptr<Survey>> surveys_;  // the latest first
};

}  // namespace farsolve::matrix
