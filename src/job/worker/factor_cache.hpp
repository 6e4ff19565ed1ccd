#pragma once

#include <map>
#include <memory>
#include <set>

#include "core/runtime/memory_ledger.hpp"
#include "job/worker/dense/factors.hpp"
#include "job/worker/low_rank/factors.hpp"

namespace farsolve::job {

using FactorsId = std::uint64_t;

// All the tiles in a worker's memory: the running jobs', and the finished factors that there is room for.
// It keeps their accounts in the ledger.
class FactorCache {
 public:
  // `running` says whose factors must stay at the moment.
  using Running = std::function<std::set<FactorsId>()>;
  FactorCache(Index threads, MemoryLedger& ledger, Running running)
      : threads_(threads), ledger_(ledger), running_(std::move(running)) {}

  // Of a worker's memory, by one attempt at its peak.
  struct Need {
    Bytes factors;
    Bytes beside;
  };

  const std::map<FactorsId, std::shared_ptr<HeldFactors>>& all() const { return factors_; }
  wire::FoundFactors find_finished(const wire::FindFactors& request) const;

  // The factors of the plan's attempt, with room made for their tiles. Those of running jobs stay.
  // They are in use for as long as the result lives, and until then this throws fenced for them.
  std::shared_ptr<Factors> take(const wire::Prepare& plan);
  std::shared_ptr<low_rank::Factors> take(const wire::PrepareLowRank& plan);
  // What the latest take() expected of the factors in use, its own among them.
  Bytes planned_bytes() const { return planned_bytes_; }
  // Of all of them: the most that those in use will take, and what the others take now.
  Bytes peak_bytes() const;
  // Says whether there was one.
  bool drop_oldest_cache();
  // Charges all of them to the ledger as they are now. Says whether a job runs.
  bool settle();
  // Of those that do not give way, with the slabs that they have yet to gather.
  Bytes needed_bytes() const;
  void drop_if_idle(FactorsId id);
  // The same, unless they are set aside with another job.
  void give_up(FactorsId id, const std::string& job_id);
  // They stay until a running job needs the memory, finished or not.
  void set_aside(FactorsId id);
  // Dense ones that take() has counted as gone, and that must be saved and dropped before the room is used.
  std::shared_ptr<Factors> next_to_evict() const;
  void give_up_matrix(const std::string& bucket);
  // Of those that are not in use: the ones whose matrix was given up, and those last used before `oldest`.
  void drop_unwanted(Instant oldest);

 private:
  // `make` is called if the attempt is new here, and `size_of` says how much memory its factors will need.
  template <class Kind, class Plan>
  std::shared_ptr<Kind> take(const Plan& plan, const std::function<std::shared_ptr<Kind>()>& make,
                             const std::function<Need(const Kind&)>& size_of);
  bool in_use(FactorsId id) const { return factors_.contains(id) && factors_.at(id)->in_use; }
  bool may_give_way(const HeldFactors& factors, const std::set<FactorsId>& running) const;
  void give_way(const HeldFactors& factors);
  void note_shortage();
  Bytes bytes_beside(const HeldFactors& own) const;
  void make_room(HeldFactors& current, Need need);

  std::map<FactorsId, std::shared_ptr<HeldFactors>> factors_;
  Bytes planned_bytes_ = 0;
  const Index threads_;  // of the worker
  MemoryLedger& ledger_;
  const Running running_;
};

}  // namespace farsolve::job
