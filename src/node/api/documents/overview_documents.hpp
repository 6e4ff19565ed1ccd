#pragma once

#include "node/api/documents/access.hpp"
#include "node/worker/overview.hpp"

// The JSON that the dashboard reads; see docs/openapi.yaml. These may run on any thread.
namespace farsolve::node {

Json cluster_overview_document(const ClusterView& cluster);

// Other people's jobs are there only while they hold a place in the queue, and with nothing that names them.
Json resources_document(const pb::Resources& resources, const std::vector<Member>& workers);
Json jobs_overview_document(const JobListing& listing, Seconds age, const Caller& caller,
                            const std::string& search);

// Adds each attempt's growth by step to a job's document.
Json with_plots(Json document, const pb::Job& job);

}  // namespace farsolve::node
