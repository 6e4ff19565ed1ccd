#pragma once

#include "node/jobs/records.hpp"

namespace farsolve::node {

// As the coordinator, writes from the job table the records that the store lacks:
//
//   tombstones, after each change to the workers or their disks;
//   shares, once in each generation, since data formats 1 and 2 kept those in etcd alone;
//   every job's, after a removal. Until they are all protected, the removed workers `may_have_records`.
//
// On short disks it also erases the superseded records of shares that a worker has brought back.
[[noreturn]] void keep_lost_records(const control::Membership& members, control::JobTable& table,
                                    store::Store& store, Records& records);

}  // namespace farsolve::node
