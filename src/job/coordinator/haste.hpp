#pragma once

#include "job/coordinator/record/job_journal.hpp"
#include "job/group/worker_group.hpp"

// An epoch may begin *in haste*: it calls only its job's team, and waits for no worker that others can stand
// in for. That is only a guess that all is well. If a part lies outside the team, the next epoch calls all
// workers. Where another guess fails, and after any fault, it also waits for each.
namespace farsolve::job {

// A low-rank attempt that is yet to begin, or has finished factors.
bool may_begin_in_haste(JobJournal& job_journal, const Settings& settings);

// Those that have its matrix, and those that the queue has given it. None stands for all.
std::set<std::string> team_of(const pb::Job& job, const Directory& directory);

// Then it may lie outside the team.
bool lacks_holder(const wire::StoredBlock& block);

// A new attempt needs nothing that workers have. Earlier factors must be whole among those that answer.
AnswersSuffice when_answers_suffice(JobJournal& job_journal);

// Late workers seem to have none of the factors, and get none, since they may be dead.
void spare_late_members(WorkerGroup& worker_group);

}  // namespace farsolve::job
