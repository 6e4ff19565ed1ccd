#pragma once

#include "node/http/server.hpp"
#include "node/worker/worker.hpp"

// Until its job is committed, an id can come to stand for another. A request may say which it means, by
// `created_at_s` or `input`. One that does not is refused, with conflict, wherever the cluster has seen that
// it could mean another. Calls wait in a fiber, and throw Failure.
namespace farsolve::node {

// Runs `end`, which cancels or deletes the job. With `group`, one of another group is not_found.
void end_meant_job(Worker& worker, const HttpRequest& request, const std::string& id,
                   const std::function<void(const Intent&)>& end);

// A caller that names the input which it means is told nothing of another. Never waits.
void check_input(const HttpRequest& request, const pb::Job& job);
// And one that names none gets no x under an id that has had two inputs, as stored jobs may have.
void check_result_is_meant(control::KeyValue& etcd, const HttpRequest& request, const pb::Job& job);

}  // namespace farsolve::node
