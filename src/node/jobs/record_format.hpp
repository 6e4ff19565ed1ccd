#pragma once

#include <string>

#include "control/jobs/job_table.hpp"
#include "core/api/least_format.hpp"
#include "farsolve/history.pb.h"

// A record is a block in a job's bucket of this kind: a Job, and then a RecordStamp.
namespace farsolve::node {

inline constexpr std::string_view kRecordKind = "record";

// A record's index in its bucket.
inline Index stage_of(pb::JobState state) {
  return state == pb::DELETED ? 2 : control::has_ended(state) ? 1 : 0;
}
// That of the records that have only the job's id, its time of creation and its shares.
inline constexpr Index kSharesIndex = 3;

inline std::string record_bytes(const pb::Job& job, const pb::RecordStamp& stamp) {
  return stamped(job.SerializeAsString() + stamp.SerializeAsString(), least_format(job));
}

inline std::string record_bytes(const pb::Job& job, std::uint64_t generation,
                                control::Revision revision = 0) {
  pb::RecordStamp stamp;
  stamp.set_generation(generation);
  stamp.set_revision(revision);
  return record_bytes(job, stamp);
}

}  // namespace farsolve::node
