#include "job/coordinator/record/lost_parts.hpp"

#include "core/probe.hpp"
#include "core/repeated_field.hpp"
#include "job/coordinator/record/part_request.hpp"
#include "matrix/manifest/manifest.hpp"

namespace farsolve::job {
namespace {

class LostParts {
 public:
  LostParts(const Services& services, pb::Job& job, const WorkerGroup& worker_group,
            std::vector<wire::StoredBlock>& parts)
      : services_(services), job_(job), worker_group_(worker_group), parts_(parts) {
    for (const wire::StoredBlock& part : parts) {
      const bool is_stored = !part.digest().empty();
      if (is_stored && !is_held_in_group(part)) lost_.insert(part.index());
    }
  }

  Wait await(Exclusions& exclusions) {
    const Seconds waited = std::exchange(exclusions.waited_for_senders, {});
    if (lost_.empty()) return Wait::over;
    PartRequest request(services_, job_, worker_group_);
    for (Instant got_one_at = look() ? now() : now() - waited; !lost_.empty();) {
      if (request.have_senders_stopped(got_one_at)) return job_ = request.give_up(lost_), Wait::begin_anew;
      request.ask_for(lost_);
      sleep_for(kBetweenLooksForParts);
      if (look()) got_one_at = now();
    }
    request.withdraw();
    return reach_outsiders(exclusions);
  }

 private:
  bool is_held_in_group(const wire::StoredBlock& part) const {
    return std::ranges::any_of(
        part.holders(), [this](const std::string& name) { return worker_group_.find(name).has_value(); });
  }

  // Returns whether it has found some.
  bool look() {
    const std::size_t before = lost_.size();
    for (const store::Holding& holding :
         matrix::one_form_of_each(services_.store.glimpse(job_.matrix().bucket()).holdings)) {
      const Index index = holding.id.index;
      if (!lost_.contains(index) ||
          matrix::raw_digest_of(parts_[index].digest()) != matrix::raw_digest_of(holding.id.digest))
        continue;
      parts_[index].set_digest(holding.id.digest);
      lost_.erase(index);
      assign(parts_[index].mutable_holders(), holding.holders);
      if (!holding.holders.empty() && !is_held_in_group(parts_[index])) outside_.push_back(holding);
    }
    return lost_.size() < before;
  }

  // A holder that has only been silent for a while, or has restarted, joins the next epoch. One that is left
  // out for longer, as behind a broken link, may be out of its readers' reach, so its parts get their second
  // copies.
  Wait reach_outsiders(Exclusions& exclusions) {
    std::vector<store::BlockId> stranded;
    bool some_may_join = false;
    for (const store::Holding& holding : outside_) {
      const std::string& holder = holding.holders.front();
      const bool may_join = !exclusions.recalled.contains(holder);
      may_join ? void(some_may_join = true) : stranded.push_back(holding.id);
    }
    for (const store::Holding& holding : outside_) {
      if (exclusions.recalled.insert(holding.holders.front()).second)
        exclusions.absent.erase(holding.holders.front());
    }
    if (some_may_join) return probe("solve.recalled_only_holder"), Wait::begin_anew;
    if (stranded.empty()) return Wait::over;
    probe("solve.copied_stranded_parts");
    std::ranges::sort(stranded);
    const auto holdings =
        services_.store.protect_blocks(job_.matrix().bucket(), stranded, store::Redundancy::two_copies)
            .value();
    for (const store::Holding& holding : holdings) {
      if (std::ranges::binary_search(stranded, holding.id))
        assign(parts_[holding.id.index].mutable_holders(), holding.holders);
    }
    return Wait::over;
  }

  const Services& services_;
  pb::Job& job_;
  const WorkerGroup& worker_group_;
  std::vector<wire::StoredBlock>& parts_;
  std::set<Index> lost_;
  std::vector<store::Holding> outside_;  // found, but only with workers that are not in the group
};

}  // namespace

Wait await_lost_parts(const Services& services, JobJournal& job_journal, const WorkerGroup& worker_group,
                      Exclusions& exclusions, std::vector<wire::StoredBlock>& parts) {
  if (!job_journal.job().has_provisional()) return Wait::over;
  return LostParts(services, job_journal.job(), worker_group, parts).await(exclusions);
}

}  // namespace farsolve::job
