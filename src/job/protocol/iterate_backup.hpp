#pragma once

#include <deque>

#include "core/config.hpp"
#include "job/protocol/batch.hpp"
#include "job/protocol/peers.hpp"

// A worker that refines a batch sends its iterates to a deputy. Whoever takes the batch over starts from
// them. They are only a guess, so nothing waits for them to arrive, and nothing vouches for them.
namespace farsolve::job {

// The deputy's side.
class KeptIterates {
 public:
  void keep(const std::string& job_id, LoadRange loads, Buffer iterates);
  // Empty if it has none.
  Buffer find(const std::string& job_id, LoadRange loads) const;
  void describe(const std::string& job_id, wire::Remains& remains) const;
  void clear() { entries_.clear(); }

 private:
  struct Entry {
    std::string job_id;
    LoadRange loads;
    Buffer iterates;
  };

  std::deque<Entry> entries_;  // the latest first
};

// Of the first of the `deputies` that has them and answers soon, or else empty.
Buffer fetch_iterates(Peers& peers, Epoch epoch, LoadRange loads, std::span<const WorkerId> deputies);

struct Deputy {
  Peers& peers;
  Epoch epoch;
  std::optional<WorkerId> worker;
};

// Makes the system start from `start`, if that fits the loads, and send its iterates to the deputy.
template <numeric::Entry E>
void use_deputy(numeric::RemoteSystem<E>& system, const pb::Job& job, LoadRange loads, const Buffer& start,
                const Deputy& deputy, const Settings& settings);

}  // namespace farsolve::job
