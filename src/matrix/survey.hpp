#pragma once

#include <map>

#include "matrix/rows.hpp"
#include "matrix/sources/part_blocks.hpp"
#include "matrix/strip_surveys.hpp"

namespace farsolve::matrix {

// What a worker learns of matrices' scales as their parts arrive, so that no job need read them for it. It is
// only a cache, in memory. Calls wait in a fiber, and throw Failure.
class Surveys {
 public:
  explicit Surveys(MemoryLedger* ledger = nullptr) : ledger_(ledger), strips_(ledger) {}

  // A raw part that has come to its home.
  void note(const Shape& shape, Index part, const Digest& digest, const Buffer& rows);
  StripSurveys& strips() { return strips_; }
  // Those of just these rows. It reads the parts by which they differ from those that were noted. `marks` are
  // of the matrix's raw parts that this worker holds.
  numeric::Equilibrations equilibrate(const Rows& rows, const std::map<Index, PartMark>& marks);

 private:
  struct Survey {
    Shape shape;
    numeric::Equilibrations found;
    std::map<Index, Digest> parts = {};  // exactly those in `found`
    Semaphore turn{1};
  };

  numeric::Equilibrations equilibrate_strips(const Rows& rows);

  MemoryLedger* const ledger_;
  KeptItems surveys_;  // by bucket
  StripSurveys strips_;
};

}  // namespace farsolve::matrix
