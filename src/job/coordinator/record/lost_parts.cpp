#include "job/coordinator/record/lost_parts.hpp"

#include "control/jobs/provisional.hpp"
#include "core/probe.hpp"
#include "core/repeated_field.hpp"
#include "core/runtime/log.hpp"
#include "farsolve/node.pb.h"
#include "job/coordinator/record/missing_input.hpp"

namespace farsolve::job {
namespace {

constexpr Seconds kLookInterval{0.2};
// Without a new part. Then the job is paused, and holds up no other.
constexpr Seconds kPatience{15};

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
    if (lost_.empty()) return Wait::over;
    look();
    for (Instant got_one_at = now(); !lost_.empty();) {
      if (now() - got_one_at > kPatience) return pause(), Wait::begin_anew;
      ask_senders();
      sleep_for(kLookInterval);
      if (look()) got_one_at = now();
    }
    if (has_asked_) update([](pb::Job& stored) { control::stop_taking_parts(stored); });
    return reach_outsiders(exclusions);
  }

 private:
  bool is_held_in_group(const wire::StoredBlock& part) const {
    return std::ranges::any_of(
        part.holders(), [this](const std::string& name) { return worker_group_.find(name).has_value(); });
  }

  void update(const std::function<void(pb::Job&)>& edit) {
    const auto change = [&](pb::Job& stored) { return edit(stored), Status(); };
    stored_ =
        services_.jobs.update_in_epoch(job_.id(), job_.epoch(), control::if_same_input(job_, change)).value();
  }

  // Returns whether it has found some.
  bool look() {
    const std::size_t before = lost_.size();
    for (const store::Holding& holding : services_.store.glimpse(job_.matrix().bucket()).holdings) {
      const Index index = holding.id.index;
      if (!lost_.contains(index) || parts_[index].digest() != holding.id.digest) continue;
      lost_.erase(index);
      assign(parts_[index].mutable_holders(), holding.holders);
      if (!holding.holders.empty() && !is_held_in_group(parts_[index])) outside_.push_back(holding);
    }
    return lost_.size() < before;
  }

  // A sender's commit ends the request, even if it has taken some parts on trust.
  void ask_senders() {
    if (const auto hint = services_.jobs.peek(job_.id());
        has_asked_ &&
        (!hint || hint->takes_parts_again() || hint->parts_requested_at_s() < stored_.parts_requested_at_s()))
      return;
    if (!std::exchange(has_asked_, true)) {
      probe("solve.waited_for_senders");
      JobLog{job_.id(), job_.epoch()}.warn("Waiting for {} parts of A to be sent again", lost_.size());
    }
    update([this](pb::Job& stored) {
      control::request_parts(stored, {lost_.begin(), lost_.end()});
      stored.set_reason("Waiting for parts of A that were lost to be sent again.");
    });
    pb::JobNews news;  // for the workers at which its senders wait
    *news.mutable_job() = stored_;
    for (const Member& worker : worker_group_.members())
      services_.rpc.tell(worker.address, news, {}, Priority::urgent);
  }

  void pause() {
    const std::string reason =
        reason_for({.matrix_parts = {lost_.begin(), lost_.end()}}, job_, services_.directory);
    update([&](pb::Job& stored) { control::pause(stored, pb::Pause::MISSING_INPUT, reason); });
    job_ = stored_;
    probe("solve.paused_for_input");
    JobLog{job_.id(), job_.epoch()}.warn("Paused. {}", reason);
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
  pb::Job stored_;                       // as last written
  bool has_asked_ = false;
};

}  // namespace

Wait await_lost_parts(const Services& services, JobJournal& job_journal, const WorkerGroup& worker_group,
                      Exclusions& exclusions, std::vector<wire::StoredBlock>& parts) {
  if (!job_journal.job().has_provisional()) return Wait::over;
  return LostParts(services, job_journal.job(), worker_group, parts).await(exclusions);
}

}  // namespace farsolve::job
