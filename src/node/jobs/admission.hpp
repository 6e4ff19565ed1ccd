#pragma once

#include <string>
#include <vector>

#include "core/config.hpp"
#include "core/directory.hpp"
#include "core/error.hpp"
#include "node/jobs/shape.hpp"
#include "store/store.hpp"

// What the cluster takes on.
namespace farsolve::node {

Status check_job_id(const std::string& id);
Status check_user(const std::string& user);
// For a load case on this job, which its caller knows by that name. Fails with not_found, as if there were no
// such job: an upload that is not committed may be dropped at any time, or be given any matrix.
Status check_has_matrix(const pb::Job& job, const std::string& name);

// What each of the workers needs free for b and x while they are solved for, since any may coordinate.
Bytes rhs_spill(Bytes rhs_size, const std::vector<Member>& workers);

// For A, b and x in the store, for that spill, and for the multipliers, which are half of the factors. Or, if
// that is more, for what the job needs to end after a minority is lost.
Bytes disk_per_worker(const Shape& shape, const std::vector<Member>& workers, const store::Store& store);

// Fails with invalid if the workers could never hold the job, counting those that are down for now. One that
// may be compressed is let in on the chance that it is.
Status check_capacity(const Shape& shape, std::vector<Member> workers, const store::Store& store,
                      bool may_be_low_rank = false);
// The same for a matrix that comes in pieces, which takes some pages more for each part.
Status check_capacity_for_pieces(const Shape& shape, std::vector<Member> workers, const store::Store& store);
// Fails with invalid if a covered fault could cost a dense attempt more than the budget for lost work.
Status check_exposure(const Shape& shape, pb::Precision precision, const std::vector<Member>& workers,
                      const store::Store& store, const Settings& settings);
bool fits_densely(const Shape& shape, std::vector<Member> workers);

}  // namespace farsolve::node
