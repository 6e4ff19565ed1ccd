#pragma once

#include <string>

#include "control/accounts/accounts.hpp"
#include "node/api/documents/documents.hpp"

// Who may do what with whose job. A client names its own job as ID, and any job as OWNER/ID. No answer about
// a job that the caller may not read depends on whether there is one.
namespace farsolve::node {

using control::Caller;

bool may_manage(const Caller& caller, const std::string& job_id);
bool may_read(const Caller& caller, const pb::Job& job);

// These give the id inside the service, or throw Failure. The last two wait in a fiber.
std::string job_to_manage(const Caller& caller, const std::string& name);
std::string job_to_read(const Caller& caller, const std::string& name, Jobs& jobs);
// For a new job on its matrix, which must be stored. The owner of the matrix decides, whoever owns that job.
std::string job_to_reuse(const Caller& caller, const std::string& name, Jobs& jobs);
// The same job, as a quorum has it.
pb::Job reusable_job(const Caller& caller, const std::string& name, Jobs& jobs);

// Whose turn in the queue the job takes, if the caller `asked` for that one, or for none. Throws Failure.
std::string turn_for(const Caller& caller, const std::string& job_id, const std::string& asked);

// Throws Failure.
void check_may_send_models(const Caller& caller);

// What the caller calls the job.
std::string name_for(const Caller& caller, const std::string& job_id);
// In the caller's names, and without word of other jobs or readers unless the caller manages this one.
Json job_document(const JobView& view, const Caller& caller);

}  // namespace farsolve::node
