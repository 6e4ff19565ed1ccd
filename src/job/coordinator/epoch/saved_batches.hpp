#pragma once

#include <map>

#include "job/coordinator/epoch/columns.hpp"
#include "job/coordinator/epoch/work_clock.hpp"
#include "job/protocol/services.hpp"

namespace farsolve::job {

// Of two batches that are solved. The warning goes with the largest forward error.
numeric::Findings worst_of(const numeric::Findings& one, const numeric::Findings& other);

// Of the job, its input and its latest attempt.
Digest subject_of_saved_work(const pb::Job& job);
// Waits for silent workers, but not for long after the reading `began`.
Result<Buffer> read_saved_work(const Services& services, const pb::Blob& blob, Instant began);

// The checkpoint of a refinement: solved batches are put into the store, and the job's record names them by
// their digests. `columns` are always the job's b, with x in those that are solved.
class SavedBatches {
 public:
  struct Solved {
    RhsRange rhs_range;
    numeric::Findings findings;
    std::uint64_t checksum_change = 0;
    Seconds work{};
  };

  SavedBatches(const Services& services, const pb::Job& job);

  // Puts into `rows` the batches that the record names, as far as they can be read and are of that b.
  std::vector<Solved> restore(const pb::Progress& progress, const Columns& columns);
  // Of what earlier coordinators had refined beyond those, since the last call. Helpers go on from their
  // saved iterates, so their batches count only for the time that it takes to get as far again.
  Seconds take_lost_work() { return std::exchange(lost_work_, {}); }

  // Each add() ends one of its laps.
  WorkClock& clock() { return clock_; }
  void add(RhsRange rhs_range, const RefinedBatch& batch);
  // The coordinator's latest batch. The ReplyCache answers for its work, until the next begins.
  void set_own(Index first_rhs) { own_ = first_rhs; }
  // A job can end without them, so if the store refuses, they wait for a later call.
  void save_if_due(const Columns& columns, bool work_goes_on = false);
  Status save_all(const Columns& columns);
  // Less work than this is not worth saving.
  Seconds interval() const;
  // So much is unsaved that refinement should wait for the store.
  bool is_far_behind() const;
  void add_to(pb::Progress& progress) const;

 private:
  Seconds far_behind() const { return 2 * interval(); }
  Seconds unsaved_work() const;
  Status save(const Solved& batch, const Columns& columns);
  Result<Buffer> read(const pb::SavedBatch& saved, Instant began);
  std::optional<Solved> put_back(const pb::SavedBatch& saved, const Buffer& bytes,
                                 const Columns& columns) const;
  Bytes size_of(RhsRange rhs_range) const { return n_ * rhs_range.count * entry_bytes_; }

  const Services& services_;
  const std::string job_id_;
  const Digest subject_;
  const Index n_, count_;
  const Bytes entry_bytes_;
  std::vector<pb::SavedBatch> saved_;
  std::map<Index, Solved> unsaved_;  // by their first right-hand side
  Index own_ = -1;
  const bool has_helpers_;
  Seconds lost_work_{}, in_doubt_{};
  Index behind_ = 0;  // right-hand sides that an earlier coordinator had more
  WorkClock clock_;
  Instant next_try_{};
  Semaphore saving_{1};
};

}  // namespace farsolve::job
