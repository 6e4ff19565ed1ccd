#pragma once

#include <string>

#include "farsolve/job.pb.h"

// How a job from a backup, or from imported disks, meets the one that has its id. These are the rules,
// without I/O.
//
// 1. It adds what the cluster lacks: a job under a free id, or a job's acknowledgement, x or longer pin.
// 2. It brings back nothing that the cluster has ended.
// 3. A job that was deleted, and a pin that was given up, end whichever side knows of that, unless the owner
//    has pinned the matrix later. Another submission of the same numbers is another job, and stays.
// 4. What cannot have its id is set aside as the first admin's, and is not dropped.
// 5. So a repetition changes nothing, and the order decides only who gets a contested id.
namespace farsolve::node {

// The same numbers may have been submitted again, once the id was free.
bool is_same_job(const pb::Job& one, const pb::Job& other);

enum class Fate {
  known,  // but for its pin
  added,
  set_aside,
};

// `own` has the id, if any job has. `has_new_owner`: the name of its owner has gone to another user.
Fate fate_of(const pb::Job& incoming, const pb::Job* own, bool has_new_owner);

// It only keeps an id from being used, so there is nothing to set aside.
bool is_spent(const pb::Job& job);
// Under a new id of the first admin's, to whose buckets its x and b have yet to be copied.
pb::Job as_kept_aside(pb::Job rival);
bool is_id_of_imported_rival(const std::string& id);

// Its pin, or what its options come to.
pb::Pin pin_of(const pb::Job& job);
// By its owner, and not because the matrix was found to be gone.
bool is_given_up(const pb::Pin& pin);
// It has never been pinned, renewed or given up by itself, whatever a backup without its matrix says.
inline bool has_no_own_pin(const pb::Job& job) {
  return job.pin().until_s() == 0 && job.pin().changed_at_s() == 0;
}
// Of the same job. The longer pin wins, since the times of two histories do not order their renewals, unless
// it has been given up since. A pin that runs lets Pin.without_matrix count. Returns whether `own` has
// changed.
bool merge_pin(pb::Job& own, const pb::Pin& incoming);

}  // namespace farsolve::node
