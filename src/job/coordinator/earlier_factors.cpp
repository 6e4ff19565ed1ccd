#include "job/coordinator/earlier_factors.hpp"

#include "job/coordinator/dense/dense_run.hpp"
#include "job/coordinator/low_rank/run.hpp"
#include "scheduler/borrowing.hpp"
#include "scheduler/ladder.hpp"

namespace farsolve::job {
namespace {

constexpr Seconds kTimeToFindFactors{0.1}, kFindFactorsTimeout{2.5};

using Found = std::map<std::uint64_t, wire::FoundFactors>;  // by their ids

Found ask_workers(const Services& services, const pb::Job& job, std::span<const pb::Ancestor> ancestors,
                  const Exclusions& exclusions) {
  wire::FindFactors request;
  request.set_matrix(matrix_key(job));
  for (const pb::Ancestor& ancestor : ancestors) request.add_ancestors(matrix_key(job, ancestor.identity()));
  Found found;
  const auto workers =
      workers_to_ask(services.directory, {.all_others = exclusions.all_others, .only = exclusions.only});
  const auto ask = [&](Index i) {
    const auto reply =
        services.rpc.call<wire::FoundFactors>(workers[i].address, request, kFindFactorsTimeout);
    if (!reply || !reply->message.has_attempt()) return;
    const auto [entry, first] = found.try_emplace(reply->message.attempt().factors(), reply->message);
    const auto age =
        reply->message.attempt().rounding_changes() <=> entry->second.attempt().rounding_changes();
    if (std::is_gt(age)) entry->second = reply->message;
    if (!first && std::is_eq(age)) entry->second.set_tiles(entry->second.tiles() + reply->message.tiles());
  };
  // Low-rank factors are held twice, so there is no need to wait for a worker that is paused.
  const auto until_enough = [&] {
    const auto are_whole = [&](const auto& entry) {
      return scheduler::may_reuse(job, entry.second.attempt()) &&
             entry.second.attempt().method() == pb::LOW_RANK && entry.second.tiles() >= entry.second.steps();
    };
    do sleep_for(kTimeToFindFactors);
    while (std::ranges::none_of(found, are_whole));
  };
  const auto ask_all = [&] { for_each_index(std::ssize(workers), std::ssize(workers), ask).value(); };
  race({ask_all, until_enough}).value();
  return found;
}

// The nearest first.
std::vector<pb::Ancestor> ancestors_worth_asking_for(const pb::Job& job, Bytes memory) {
  const auto& all = job.matrix().patched().ancestors();
  std::vector<pb::Ancestor> ancestors;
  std::copy_if(all.rbegin(), all.rend(), std::back_inserter(ancestors), [&](const pb::Ancestor& ancestor) {
    return scheduler::is_worth_borrowing(job, ancestor, pb::LOW_RANK, memory) ||
           scheduler::is_worth_borrowing(job, ancestor, pb::DENSE, memory);
  });
  return ancestors;
}

// Those of the job's own matrix, and then those that it would borrow.
std::vector<wire::FoundFactors> nearest_first(const Found& found, const pb::Job& job,
                                              std::span<const pb::Ancestor> ancestors, Bytes memory) {
  std::vector<wire::FoundFactors> all;
  for (const auto& [id, factors] : found) {
    if (factors.matrix() == matrix_key(job)) all.emplace_back(factors).mutable_attempt()->clear_borrowed();
  }
  for (const pb::Ancestor& ancestor : ancestors) {
    for (const auto& [id, factors] : found) {
      if (factors.matrix() == matrix_key(job, ancestor.identity()) &&
          scheduler::is_worth_borrowing(job, ancestor, factors.attempt().method(), memory))
        *all.emplace_back(factors).mutable_attempt()->mutable_borrowed() = ancestor;
    }
  }
  return all;
}

void add_saved_factors(const std::optional<pb::Job>& owner, Found& found) {
  if (!owner || !owner->attempts().rbegin()->has_saved_factors()) return;
  wire::FoundFactors& factors = found[owner->attempts().rbegin()->factors()];
  factors.set_matrix(key_of_factored(*owner));
  *factors.mutable_attempt() = *owner->attempts().rbegin();
  set_outcome(*factors.mutable_attempt(), Outcome::running);
  factors.mutable_attempt()->clear_detail();
  factors.mutable_attempt()->clear_passes();
  factors.set_steps(owner->progress().steps());
}

}  // namespace

std::vector<wire::FoundFactors> find_earlier_factors(const Services& services, const pb::Job& job,
                                                     Carried& carried, std::uint64_t scales) {
  const Bytes memory = services.directory.self().memory;
  const std::vector<pb::Ancestor> ancestors = ancestors_worth_asking_for(job, memory);
  Found found;
  side_by_side([&] { found = ask_workers(services, job, ancestors, carried.exclusions); },
               [&] { carried.read_owner(services, job); });
  if (found.empty() && !std::exchange(carried.exclusions.only, {}).empty())
    found = ask_workers(services, job, ancestors, carried.exclusions);
  add_saved_factors(carried.owner, found);
  std::vector<wire::FoundFactors> all = nearest_first(found, job, ancestors, memory);
  for (wire::FoundFactors& factors : all) {
    factors.mutable_attempt()->set_reused_factors(true);
    factors.mutable_attempt()->clear_passes();
  }
  std::erase_if(all, [&](const wire::FoundFactors& factors) {
    return factors.attempt().scales() != scales || !scheduler::may_reuse(job, factors.attempt());
  });
  return all;
}

bool adopt_factors(JobJournal& job_journal, const wire::FoundFactors& found, bool in_haste) {
  // It is written beside the roll call.
  if (in_haste && found.attempt().method() == pb::LOW_RANK && found.steps() > 0 &&
      found.tiles() >= found.steps())
    job_journal.keep_log_back();
  return (found.attempt().method() == pb::DENSE ? DenseRun::adopt : low_rank::Run::adopt)(job_journal, found);
}

std::uint64_t place_of(const pb::Job& job) {
  return checksum(fmt::format("{} {} {} {} {}", job.id(), job.input_digest(), job.attempts_size(),
                              job.progress().checkpoint_step(), job.progress().saved_batches_size()));
}

wire::Fence fence_for(JobJournal& job_journal) {
  wire::Fence fence;
  fence.set_epoch(job_journal.epoch());
  fence.set_job_id(job_journal.job().id());
  fence.set_place(place_of(job_journal.job()));
  assign(fence.mutable_running_jobs(), job_journal.running_jobs());
  if (!job_journal.has_attempt()) return fence;
  fence.set_factors(job_journal.attempt().factors());
  fence.set_rounding_changes(job_journal.attempt().rounding_changes());
  if (job_journal.attempt().method() == pb::DENSE) DenseRun::describe_checkpoint(job_journal, fence);
  return fence;
}

}  // namespace farsolve::job
