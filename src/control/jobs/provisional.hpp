#pragma once

#include "core/config.hpp"
#include "farsolve/matrix.pb.h"

// The rules for a job between its commit and its acknowledgement, as changes to its record. docs/design.md
// explains them. The invariants:
//
//  1. A commit that finds less than parity leaves the job provisional. Its matrix may have one copy.
//  2. Only acknowledge() ends that, after a look at every part has found durability_to_be_saved().
//  3. No client is told of an acknowledgement before a record in the store says so. The record of an ending
//     says whether the job was still provisional, so a new generation takes no ending for an acknowledgement.
//  4. A provisional job that has not ended has no record, and may be lost. Its id stays bound (binding.hpp).
namespace farsolve::control {

// Whether the parts of its matrix need no parity for now.
bool defers_parity(const pb::Job& job, const Settings& settings);
// No client may be told so before the job is on record.
bool is_acknowledged(const pb::Job& job);
bool awaits_acknowledgement(const pb::Job& job);
// It has ended and is acknowledged, so it needs none of its input.
bool is_done(const pb::Job& job);
pb::JobState state_to_record(const pb::Job& job);
// The job table does not know of a record in the store that has all that a client would be told.
bool needs_record(const pb::Job& job);
// Of a job that has ended: the store is known to hold a record of all that a client would be told.
bool is_on_record(const pb::Job& job);
// It has ended, and nobody has come to send the parts that it lacks for an acknowledgement.
bool is_abandoned(const pb::Job& job, const Settings& settings);
// When it started or was acknowledged, whichever came first; 0 until then.
double upload_ended_at_s(const pb::Timing& timing);

inline constexpr char kStoringParity[] = "Its parity is being stored.";
inline constexpr char kGaveUpRoom[] =
    "It has given its room on the full disks to earlier jobs; when they have ended, its parts may have to be "
    "sent again.";
void put_parity_first(pb::Job& job);
bool waits_for_parity(const pb::Job& job);
// For a job that is not running. Until its claim is granted again, its matrix is a cache and it takes no
// parts.
void give_up_room(pb::Job& job);
bool has_given_up_room(const pb::Job& job);
// `wanted` are all the parts of A that it lacks, if that is known.
void request_parts(pb::Job& job, const std::vector<Index>& wanted = {});
void stop_taking_parts(pb::Job& job);
// `checked` is what every part of its matrix has just been found to have.
void acknowledge(pb::Job& job, pb::Durability checked);
// Makes it an upload again, which expires unless its data is committed anew.
void unbind(pb::Job& job);

}  // namespace farsolve::control
