#pragma once

#include <string>

#include "control/jobs/job_table.hpp"

namespace farsolve::node {

// Whether a bucket that the cluster has no use for may be completed by the disks that a recovery did without:
// it is the input of a job that only they know, or what is left of a cache that was lost with them.
// `recovered_by_s` is any time since that recovery. Waits in a fiber, and throws Failure.
bool may_serve_an_import(const std::string& bucket, double recovered_by_s, control::JobTable& table,
                         const Settings& settings);

}  // namespace farsolve::node
