#pragma once

#include "control/jobs/job_table.hpp"

namespace farsolve::control {

// Whoever has checked a job's input before this call must check it again to acknowledge the job. Throws
// Failure.
void fence_commits(KeyValue& etcd, JobTable& table);

}  // namespace farsolve::control
