#pragma once

#include <optional>
#include <string>

#include "control/jobs/job_record.hpp"
#include "farsolve/users.pb.h"

// What jobs count against their owners' quotas. Each job's charge is written together with the job, so no
// total can drift.
namespace farsolve::control {

// A, b and x until the job ends, and then x until it is deleted. A counts for as long as the job pins it too.
pb::Charge charge_of(const std::optional<pb::Job>& job);
void keep_charge_in_step(const std::optional<pb::Job>& before, const pb::Job& after,
                         Transaction& transaction);

// Where the job's charge is kept.
std::string charge_key(const std::string& job_id);

// The sum of the user's charges, never stale. Throws Failure.
pb::Charge usage_of(KeyValue& etcd, const std::string& user);

bool has_quota(const pb::User& user);

// As rewrite_job, but fails with over_quota if the edit raises the job's charge past the owner's quota, or
// the size of the stored matrices that the owner's unfinished jobs reuse. All such rises write one key of the
// owner's and depend on it, so two of them cannot miss each other.
Result<pb::Job> rewrite_within_quota(KeyValue& etcd, const pb::User& owner, const std::string& id,
                                     std::vector<std::string> guard_keys,
                                     const std::function<void(Draft&)>& edit);

}  // namespace farsolve::control
