#include "job/coordinator/haste.hpp"

#include "job/protocol/fine_layout.hpp"
#include "matrix/models/models.hpp"
#include "scheduler/ladder.hpp"

namespace farsolve::job {
namespace {

// A commit can be content with the parity of what two silent twins hold, and they are then not listed in the
// team. A large team often has such a pair. So from one worker in so many on, an upload's solve calls all.
constexpr Index kWorkersPerMemberOfLargeTeam = 4;

bool hold_whole_factors(const Answers& answers, Index steps) {
  std::set<Index> panels, groups, patches;
  Index all_groups = 0, all_patches = 0;
  for (const auto& answer : answers) {
    if (!answer) continue;
    const wire::LowRankSurvivingState& held = answer->low_rank();
    for (const wire::PanelReport& panel : held.panels()) panels.insert(panel.step());
    groups.insert(held.group_factors().begin(), held.group_factors().end());
    patches.insert(held.patches().begin(), held.patches().end());
    all_groups = std::max(all_groups, held.groups());
    if (const wire::FineLayout& grid = held.fine_layout(); !grid.row_group().empty())
      all_patches = low_rank::FineLayout::decode(grid, grid.row_group_size(), 0).patches();
  }
  return std::ssize(panels) >= steps && std::ssize(groups) >= all_groups &&
         std::ssize(patches) >= all_patches;
}

}  // namespace

bool may_begin_in_haste(JobJournal& job_journal, const Settings& settings) {
  const pb::Job& job = job_journal.job();
  if (job_journal.has_attempt())
    return job_journal.attempt().method() == pb::LOW_RANK && job_journal.attempt().reused_factors();
  return (job.has_reserved_for() ? job.reserved_for() : scheduler::first_method(job, settings)) ==
         pb::LOW_RANK;
}

std::set<std::string> team_of(const pb::Job& job, const Directory& directory) {
  const auto& given = job.has_reserved_for() ? job.allocation() : job.low_rank_allocation().workers();
  // A patch may borrow factors from anywhere.
  if (given.empty() || job.matrix().has_patched()) return {};
  std::set<std::string> team(given.begin(), given.end());
  if (job.matrix().has_computed()) {
    const auto is_unable = [&](const Member& worker) {
      return !matrix::may_run(worker, job.matrix().computed());
    };
    return std::ranges::any_of(directory.workers(), is_unable) ? std::set<std::string>() : team;
  }
  const Index members = job.affinity().team_size();
  const bool is_large = members * kWorkersPerMemberOfLargeTeam >= std::ssize(directory.workers());
  if (members == 0 || (is_large && job.matrix_of().empty())) return {};
  team.insert(job.affinity().team().begin(), job.affinity().team().end());
  return team;
}

bool lacks_holder(const wire::StoredBlock& block) {
  return !block.digest().empty() && block.holders().empty();
}

AnswersSuffice when_answers_suffice(JobJournal& job_journal) {
  if (!job_journal.has_attempt()) return [](const Answers&) { return true; };
  return [steps = job_journal.job().progress().steps()](const Answers& answers) {
    return hold_whole_factors(answers, steps);
  };
}

void spare_late_members(WorkerGroup& worker_group) {
  for (WorkerId worker = 0; worker < worker_group.size(); ++worker) {
    if (worker_group.was_late(worker)) worker_group.spare(worker);
  }
}

}  // namespace farsolve::job
