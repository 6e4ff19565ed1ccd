#pragma once

#include <optional>
#include <string>

#include "farsolve/job.pb.h"

// Who may read a job. Before the commit an id is bound to nothing, so a share is not for the id, but for the
// numbers that the job showed when it was made: its *subject*. An upload tells its own
// (node/ingest/upload.hpp).
//
//   1. `shared_with` are the readers of the job's subject, and only turn_to() changes the subject.
//   2. The readers of the last few other subjects wait in the job, in case those numbers come again.
//   3. A record of shares gives a job only the readers of that job's subject.
//   4. Suspended readers may read nothing. Only data of formats 3 and 4 has any.
namespace farsolve::control {

using Users = google::protobuf::RepeatedPtrField<std::string>;

void turn_to(pb::Job& job, const std::string& subject);
void add_reader(pb::Job& job, const std::string& user);
// These four go by every subject.
void remove_reader(pb::Job& job, const std::string& user);
void remove_all_readers(pb::Job& job);
bool has_reader(const pb::Job& job, const std::string& user);
bool has_any_reader(const pb::Job& job);

// For the records of a stored cluster whose doubt an import had ended.
void resume_readers(pb::Job& job);

pb::Job record_of_shares(const pb::Job& job);
// With the suspended ones.
Users readers_on_record(const pb::Job& shares, const pb::Job& job);
// The record, as it would be for that job's subject.
pb::Job turned_to(pb::Job shares, const pb::Job& job);
// A job has no other record until it is acknowledged. If the voters lose it, this takes its place, and keeps
// the readers until its senders come back or it expires.
std::optional<pb::Job> stand_in_for_lost_upload(const pb::Job& shares);

}  // namespace farsolve::control
