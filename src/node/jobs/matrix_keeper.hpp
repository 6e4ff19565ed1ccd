#pragma once

#include "control/jobs/job_table.hpp"
#include "control/membership/membership.hpp"
#include "node/jobs/records.hpp"
#include "store/store.hpp"

// Compares the matrices' records with the disks. Calls wait in a fiber.
namespace farsolve::node {

// By id, the stored matrices of which the live workers cannot read some part. Every eviction is recorded
// first, so that part is lost, or on a worker that is down. Throws Failure unless all live workers answer.
std::map<std::string, control::SeenMatrix> matrices_with_gaps(control::MatrixTable& matrices,
                                                              store::Store& store,
                                                              const std::vector<Member>& workers,
                                                              const Settings& settings);

// As the coordinator, makes the records agree with the jobs after an upgrade or a recovery, records which
// matrices are lost or unreadable after each change to the workers or their disks, and tells the workers when
// a matrix's time is over.
[[noreturn]] void keep_matrices(control::Membership& members, control::JobTable& table, store::Store& store,
                                const Settings& settings);

// As the coordinator, says again and again that the cluster serves. See control::note_service().
[[noreturn]] void keep_pins_through_outages(const control::Membership& members, control::JobTable& table,
                                            Records& records);

}  // namespace farsolve::node
