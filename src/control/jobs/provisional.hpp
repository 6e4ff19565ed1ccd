#pragma once

#include "core/config.hpp"
#include "farsolve/matrix.pb.h"

// The rules for a job between its commit and its acknowledgement, as changes to its record. docs/store.md
// explains them.
namespace farsolve::control {

// Whether the parts of its matrix need only their two whole copies for now.
bool defers_parity(const pb::Job& job, const Settings& settings);
// No client may be told so before the job is on record.
bool is_acknowledged(const pb::Job& job);
bool awaits_acknowledgement(const pb::Job& job);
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
void request_parts(pb::Job& job);
// `checked` is what every part of its matrix has just been found to have.
void acknowledge(pb::Job& job, pb::Durability checked);
// Makes it an upload again, which any data can take over and which expires.
void unbind(pb::Job& job);

}  // namespace farsolve::control
