#pragma once

#include <string>
#include <vector>

#include "core/directory.hpp"
#include "farsolve/job.pb.h"

// The rules for setting a job aside, as changes to its record. docs/runbook.md lists the causes.
namespace farsolve::control {

inline bool is_paused(const pb::Job& job) { return job.state() == pb::QUEUED && job.has_pause(); }

// Takes a running job back to the queue, where it keeps its checkpoint and its place and is passed over.
void pause(pb::Job& job, pb::Pause::Cause cause, const std::string& reason);
bool retry_is_due(const pb::Job& job);
void resume(pb::Job& job);

// Whether a paused job may be tried again, which could cost one more of these workers.
bool may_risk_another_coordinator(const pb::Job& job, const std::vector<Member>& workers);
// Whether the retry is due, and is safe or promised.
bool may_retry(const pb::Job& job, const std::vector<Member>& workers);

bool has_outlived_too_many(const pb::Job& job);
// Enters `coordinator` in the job's record, or pauses the job if it has outlived too many others.
void hand_to(pb::Job& job, const pb::Incarnation& coordinator);
// For a queued job.
void hand_to_delegate(pb::Job& job, const std::string& worker);
// The job did not end the life of this coordinator.
void note_survival(pb::Job& job, const pb::Incarnation& coordinator);
// A job that gets on is not to blame for the faults that came before.
void note_progress(const pb::Job& before, pb::Job& after);

}  // namespace farsolve::control
