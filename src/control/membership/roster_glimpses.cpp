#include "control/membership/roster_glimpses.hpp"

#include <algorithm>

#include "control/etcd/keys.hpp"

namespace farsolve::control {

Result<Outcome> RosterGlimpses::commit(const Transaction& transaction) {
  const auto is_a_job = [](const Transaction::Put& put) { return put.key.starts_with(kJobs.prefix); };
  const bool gets_a_job =
      transaction.reads.size() == 1 && transaction.reads[0].range.begin.starts_with(kJobs.prefix);
  if (!gets_a_job && std::ranges::none_of(transaction.puts, is_a_job)) return etcd_.commit(transaction);

  Transaction with_roster = transaction;
  with_roster.reads.push_back({KeyRange::only(kRegistryKey)});
  const Instant asked_at = now();
  Result<Outcome> outcome = etcd_.commit(with_roster);
  if (!outcome) return outcome;
  if (outcome->held) members_.note_roster(outcome->single(transaction.reads.size()).modified, asked_at);
  outcome.value().reads.pop_back();
  return outcome;
}

}  // namespace farsolve::control
