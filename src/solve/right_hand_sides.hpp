#pragma once

#include "numeric/answer.hpp"
#include "solve/recollection.hpp"
#include "solve/solver.hpp"

namespace farsolve::solve {

// A job's b, which turns into x in place, a batch of columns at a time. A large one is paged to disk.
// It outlives epochs, so a fault costs one batch at most. The gate cannot see damage to b before it
// or to x after it, so a checksum follows both.
class RightHandSides {
 public:
  // Reads b from the store, for the job's latest attempt. Throws Failure.
  RightHandSides(const Services& services, const pb::Job& job);

  bool serves(const pb::Attempt& attempt) const { return attempt.factors() == factors_ && !damaged_; }
  // Says how many are solved, and adds the time of the others to a fresh estimate for the factorisation.
  void add_to(pb::Progress& progress) const;

  // Goes on from the first unsolved batch, and clears `recollection` after each. Returns the worst findings
  // of all, or those of the one that failed.
  template <numeric::Entry E>
  numeric::Findings solve(numeric::RemoteSystem<E> system, const pb::Job& job, Recollection& recollection);
  // Row after row, as the store keeps it. Only once all are solved.
  const Buffer& x() const;
  // The digest of x. Throws Failure, and serves no more, unless what was stored is the x that passed the gate
  // for the job's own b.
  Digest confirm(const pb::Blob& stored);

 private:
  Buffer block(Index i) const;
  void check_each_block(const std::function<bool(Index, const Buffer&)>& accept);
  template <numeric::Entry E>
  numeric::Findings solve_batch(const numeric::RemoteSystem<E>& system, Index count);

  RefinementMemory& memory_;
  const std::uint64_t factors_;
  const Index count_;
  Buffer rows_;
  std::uint64_t checksum_ = 0;  // that rows_ should have
  bool damaged_ = false;
  Index solved_ = 0;  // so many columns hold x, and the rest b
  numeric::Findings findings_{.verdict = numeric::Verdict::solved};
  Seconds time_per_rhs_{};  // in the latest batch
};

}  // namespace farsolve::solve
