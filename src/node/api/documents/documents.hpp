#pragma once

#include <nlohmann/json.hpp>

#include "node/worker/worker.hpp"

// The JSON of docs/openapi.yaml.
namespace farsolve::node {

using Json = nlohmann::ordered_json;

std::string state_of(const JobView& view);
Json estimated_finish_of(const JobView& view);
std::string warning_of(const pb::Job& job);
// With ids as they are inside the service. A client gets the one in access.hpp.
Json job_document(const JobView& view);
Json acknowledgement_document(const JobView& view, const std::string& run);
Json plan_document(const UploadPlan& plan, const Json& job);
Json plan_document(const CutPlan& plan);
Json parts_document(const StoredParts& parts);
Json queue_counts(const std::vector<control::QueuePlace>& queue);
Json protection_document(const store::Protection& protection);
Json cluster_document(Worker& worker);

}  // namespace farsolve::node
