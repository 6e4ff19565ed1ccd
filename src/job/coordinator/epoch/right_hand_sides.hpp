#pragma once

#include "job/coordinator/epoch/helpers.hpp"
#include "job/coordinator/epoch/reply_cache.hpp"
#include "job/coordinator/epoch/saved_batches.hpp"
#include "job/protocol/services.hpp"

namespace farsolve::job {

// A job's b, which turns into x in place, a batch of columns at a time. A large one is paged to disk.
// It outlives epochs, and saves its batches for the next coordinator. The gate cannot see damage to b before
// it or to x after it, so a checksum follows both.
class RightHandSides {
 public:
  // Reads the batches that the job's latest attempt has saved. Throws Failure.
  RightHandSides(const Services& services, const pb::Job& job);
  // Reads what it lacks of b. solve() does so too, beside its helpers. Throws Failure.
  void load();

  bool serves(const pb::Attempt& attempt) const { return attempt.factors() == factors_ && !damaged_; }
  // The refinement that was done before, and is not among them.
  Seconds take_lost_work() { return saved_.take_lost_work(); }
  // Says how many are solved, and adds the time of the others to a fresh estimate for the factorisation.
  void add_to(pb::Progress& progress) const;
  WorkClock& clock() { return saved_.clock(); }

  // Goes on with the unsolved batches, and makes each of its own a stage of `reply_cache`. Returns the worst
  // findings of all, or those of one that failed. `helpers` may be null.
  template <numeric::Entry E>
  numeric::Findings solve(numeric::RemoteSystem<E> system, const pb::Job& job, ReplyCache& reply_cache,
                          Helpers* helpers);
  // Only once all are solved.
  const Columns& x() const;
  // If the helpers of the latest solve() have put that very x into the store.
  const std::optional<pb::Blob>& stored() const { return stored_; }
  // The digest of x. Throws Failure, and serves no more, unless what was stored is the x that passed the gate
  // for the job's own b.
  Digest confirm(const pb::Blob& stored);

 private:
  void check_each_block(const std::function<bool(Index, const Buffer&)>& accept);
  void await_load();
  std::deque<RhsRange> unsolved(Index width) const;
  template <numeric::Entry E>
  void refine_next(numeric::RemoteSystem<E> system, const pb::Job& job, Index most, ReplyCache& reply_cache,
                   Helpers* helpers, const std::function<void()>& has_room = {});
  template <numeric::Entry E>
  void refine_all(numeric::RemoteSystem<E> system, const pb::Job& job, ReplyCache& reply_cache,
                  Helpers* helpers);
  template <numeric::Entry E>
  void refine_on(Helpers& helpers, Index width, const numeric::RemoteSystem<E>& system, const pb::Job& job,
                 ReplyCache& reply_cache);
  void store_through(Helpers& helpers, const pb::Job& job);
  Buffer columns_of(RhsRange rhs_range, RowSpan rows);
  bool take(RhsRange rhs_range, const RefinedBatch& batch);
  void count_as_solved(RhsRange rhs_range, const numeric::Findings& findings, std::uint64_t checksum_change);

  const Services& services_;
  const std::uint64_t factors_;
  const Index count_;
  SavedBatches saved_;
  const pb::Blob b_;
  Columns columns_;
  std::vector<bool> is_loaded_;  // each block of those
  Signal loaded_;
  std::uint64_t checksum_ = 0;  // that rows_ should have
  bool damaged_ = false;
  std::vector<bool> is_solved_;  // these columns hold x, and the rest b
  Index solved_ = 0;
  numeric::Findings findings_{.verdict = numeric::Verdict::solved};
  std::optional<pb::Blob> stored_;
  Digest digest_;           // of that
  Seconds time_per_rhs_{};  // in the latest batch
};

}  // namespace farsolve::job
