#pragma once

#include "control/membership/founding_plan.hpp"
#include "control/membership/generations.hpp"

namespace farsolve::control {

// What a generation that is being founded takes over.
struct Inheritance {
  // Of a record that this generation wrote, and that a root would list as this item.
  bool counts(Ballot written_in, std::uint64_t item) const;

  // Fenced by this founding. It is empty, or holds a part of the latest history, from its beginning.
  KeyValue& etcd;
  Ballot generation;
  std::vector<std::string> witnesses;  // sorted; every one must be heard
  Names imports;                       // the witnesses that had been given up, whose records no root lists
  Index most_lost;                     // the workers that one covered fault can take
  const pb::Root& earlier;
  const Line& line;
  const pb::Doubt& doubt;  // the new generation's, or an empty one
  std::vector<pb::EndedShare> ended_shares = {};
  double served_at_s = 0;  // when the cluster last served, or a little earlier; zero if nobody knows
};

// Whether an attempt has failed only because it met another founding, which ends by itself.
bool is_passing_refusal(const Error& refusal);

// Founds generations (generations.hpp). Any number of workers may try at once, and any may freeze at any
// step.
//
// 1. Survey the workers' standings, and stop unless enough answer (founding_plan.hpp).
// 2. Claim etcd with a higher ballot. That ends all earlier fences, and erases the keys if they are outdated.
// 3. Have the workers promise, on disk, to confirm and accept nothing for a lower ballot.
// 4. Enter the members, the users and the records that count into etcd, and list them in a root.
// 5. Have the workers accept the root, on disk.
// 6. Declare the generation founded.
class Founder {
 public:
  // Enters the records, and returns their items. Throws Failure, with corrupt if etcd's keys are damaged.
  using Restore = std::function<std::vector<std::uint64_t>(const Inheritance&)>;

  Founder(Rpc& rpc, KeyValue& etcd, Generations& generations, WorkerRegistry& registry, std::string self,
          Index sites, Index founding_workers);

  // Waits in a fiber until a generation is founded and the orders are carried out. Fails with unavailable if
  // that cannot be yet.
  Status attempt(const Orders& orders, const Restore& restore);

 private:
  struct Claim;

  template <class Request>
  Answers ask(const Roster& roster, const Names& names, const Request& request, Seconds timeout);
  void give_way(const Outcome& seen);
  Survey survey(const Outcome& seen, const Orders& orders);
  bool judge_hints(const Survey& survey);
  void wait_for_the_absent(const Survey& survey, const FoundingPlan& plan);
  Claim claim(const Outcome& seen, const Survey& survey);
  void found(Claim claim, const Survey& survey, const FoundingPlan& plan, const Orders& orders,
             const Restore& restore);

  Rpc& rpc_;
  KeyValue& etcd_;
  Generations& generations_;
  WorkerRegistry& registry_;
  const std::string self_;
  const Index sites_, founding_workers_;
  Semaphore turn_{1};
  std::pair<Ballot, Revision> rivals_pulse_;
  Instant rival_heard_at_;
  Seconds rest_{};  // after a claim that has failed, in which others can try
  Instant rests_until_;
  Status latest_claim_;
  std::pair<ClusterId, Instant> enough_since_;
  ClusterId damaged_ = 0;  // whose keys cannot serve as hints
};

}  // namespace farsolve::control
