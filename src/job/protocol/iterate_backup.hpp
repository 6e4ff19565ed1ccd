#pragma once

#include <deque>

#include "core/config.hpp"
#include "job/protocol/batch.hpp"
#include "job/protocol/peers.hpp"

// A worker that refines a batch sends its iterates to a backup. Whoever takes the batch over starts from
// them. They are only a guess, so nothing waits for them to arrive, and nothing vouches for them.
namespace farsolve::job {

// The backup's side.
class KeptIterates {
 public:
  void keep(const std::string& job_id, RhsRange rhs_range, Buffer iterates);
  // Empty if it has none.
  Buffer find(const std::string& job_id, RhsRange rhs_range) const;
  void describe(const std::string& job_id, wire::SurvivingState& surviving) const;
  void clear() { entries_.clear(); }

 private:
  struct Entry {
    std::string job_id;
    RhsRange rhs_range;
    Buffer iterates;
  };

  std::deque<Entry> entries_;  // the latest first
};

// Of the first of the `backups` that has them and answers soon, or else empty.
Buffer fetch_iterates(Peers& peers, Epoch epoch, RhsRange rhs_range, std::span<const WorkerId> backups);

struct IterateBackup {
  Peers& peers;
  Epoch epoch;
  std::optional<WorkerId> worker;
};

// Makes the system start from `start`, if that fits the batch.
template <numeric::Entry E>
void start_from(numeric::RemoteSystem<E>& system, const pb::Job& job, RhsRange rhs_range,
                const Buffer& start);

// Makes it send its iterates to the backup.
template <numeric::Entry E>
void use_backup(numeric::RemoteSystem<E>& system, RhsRange rhs_range, const IterateBackup& backup,
                const Settings& settings);

}  // namespace farsolve::job
