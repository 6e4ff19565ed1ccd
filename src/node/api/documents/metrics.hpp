#pragma once

#include <string>

#include "node/api/documents/documents.hpp"
#include "node/worker/worker.hpp"

// Prometheus's text format; the reference lists the series. No label names a job, a user or a worker, so
// their number depends only on the number of sites.
namespace farsolve::node {

// Asks nobody, so every worker of a large cluster may be scraped.
std::string worker_metrics(Worker& worker);

// Waits in a fiber. Empty without a quorum, when this worker's view may be out of date.
std::string cluster_metrics(Overview& overview);

// Every worker, for Prometheus's HTTP service discovery.
Json metrics_targets(const std::vector<Member>& workers);

}  // namespace farsolve::node
