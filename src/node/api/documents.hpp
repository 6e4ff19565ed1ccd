#pragma once

#include <nlohmann/json.hpp>

#include "node/worker/worker.hpp"

// The JSON of docs/openapi.yaml.
namespace farsolve::node {

using Json = nlohmann::ordered_json;

// As the service names things. A client gets the one in access.hpp.
std::string state_of(const JobView& view);
Json estimated_finish_of(const JobView& view);
Json job_document(const JobView& view);
Json plan_document(const UploadPlan& plan, const Json& job);
Json parts_document(const StoredParts& parts);
Json protection_document(const store::Protection& protection);
Json cluster_document(Worker& worker);

// These throw Failure, or Json::exception, if the document is malformed.
Digest parse_digest(const std::string& hex);
bool is_fp64_only(const std::string& precision);
Shape parse_shape(const Json& document);
Submission parse_submission(const std::string& job_id, const Json& document);

}  // namespace farsolve::node
