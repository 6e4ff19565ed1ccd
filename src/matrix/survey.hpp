#pragma once

#include <list>
#include <map>

#include "matrix/rows.hpp"
#include "matrix/sources/part_blocks.hpp"
#include "store/store.hpp"

namespace farsolve::matrix {

// What the survey needs of a slab, from the decoding that checks it on its arrival.
class SlabSurvey {
 public:
  // Each of its tiles once, in any order. Their rows have no gaps.
  void add(codec::ConstTile tile);

 private:
  friend class Surveys;

  std::optional<numeric::RowMagnitudes> magnitudes_;
};

// What a worker learns of matrices' scales as their parts arrive, so that no job need read them for it. It is
// only a cache, in memory. Calls wait in a fiber, and throw Failure.
class Surveys {
 public:
  // A part that has come to its home.
  void note(const Shape& shape, Index part, const Digest& digest, const Buffer& rows);
  // A slab that its home has stored, as that block. A row's scale is known only with the last of its slabs.
  // So that one begins a second decoding of the strip, which this does not wait for. The store must outlive
  // this.
  void note(store::Store& store, const std::shared_ptr<const codec::Cut>& cut, const store::BlockId& block,
            const SlabSurvey& slab);
  // Of a strip that has arrived here, or else null.
  std::shared_ptr<const numeric::RowMagnitudes> magnitudes_of(const Shape& shape, const Part& strip);
  // Those of just these rows. It reads the parts by which they differ from those that
  // were noted. `marks` are of the matrix's parts that this worker holds.
  numeric::Equilibrations equilibrate(const Rows& rows, const std::map<Index, PartMark>& marks);

 private:
  // Some slabs of a strip.
  struct Unfinished {
    numeric::RowMagnitudes magnitudes;
    std::map<Index, Part> slabs = {};
  };
  struct Survey {
    Shape shape;
    numeric::Equilibrations found;
    std::map<Index, Digest> parts = {};  // exactly those in `found`
    std::shared_ptr<const codec::Cut> cut = {};
    std::map<Index, Unfinished> unfinished = {};
    std::map<Index, std::shared_ptr<const numeric::RowMagnitudes>> magnitudes =
        {};  // of the strips in `parts`
    Semaphore turn{1};
  };

  std::shared_ptr<Survey> find(const std::string& bucket);
  std::shared_ptr<Survey> begin(const Shape& shape);

  std::list<std::shared_ptr<Survey>> surveys_;  // the latest first
  std::optional<Scope> finishing_;
};

}  // namespace farsolve::matrix
