#pragma once

#include <functional>
#include <string>

#include "client/formats/array_files.hpp"
#include "client/http/failover.hpp"

// What a client does with a job once it exists. Jobs are documents as in docs/openapi.yaml.
namespace farsolve::client {

// Makes any text safe as one segment of a path, or as a value in a query.
std::string escape(std::string_view text);
std::string job_path(const std::string& id);
std::string generate_job_id();

bool has_ended(const Json& job);

// Answers `wait` later, or as soon as the job ends. Paused only if no worker in reach has a quorum.
// With the `input_sha256` that the caller means, this and the next fail with conflict if the job has another.
Result<Json> status(Failover& cluster, const std::string& id, Seconds wait = {},
                    const std::string& input = {});

// Waits through any outage until the job has ended, showing it to `observe` about every `interval`. Past
// the deadline it fails with unavailable.
Result<Json> wait_until_ended(Failover& cluster, const std::string& id, Seconds interval,
                              const std::function<void(const Json& job)>& observe,
                              Instant deadline = Instant::max(), const std::string& input = {});

// These name the job that they find, so a copy that a worker carries out late cannot hit a later one.
Result<Json> cancel(Failover& cluster, const std::string& id);
Result<Json> erase(Failover& cluster, const std::string& id);
// One of those. Fails with not_found unless the job is in its owner's group of that name at that very moment.
Result<Json> end_in_group(Failover& cluster, const std::string& id, const std::string& group, bool erases);

// Sends a request that changes the shares of a "job", a "user" or a "worker", with the version that it finds.
// So a copy that a worker carries out late cannot undo a later change. The target must have no query.
Result<Json> change(Failover& cluster, std::string_view kind, const std::string& name,
                    const Request& request);

// Of a solved job's x. These two throw Failure.
std::vector<Index> result_shape(const Json& job);
Dtype result_dtype(const Json& job);
// Shows its bytes to `sink`, row after row. If it succeeds, they had the job's digest.
Status stream_result(Failover& cluster, const Json& job, const Request::Sink& sink);

// Fetches a solved job's x, and publishes the file if it has the job's digest.
inline Status download_result(Failover& cluster, const Json& job, ArrayWriter& file,
                              std::string_view note = {}) {
  return capture([&] {
    const std::vector<Index> shape = result_shape(job);
    file.expect_x(shape[0], shape.size() == 2 ? shape[1] : 1);
    file.set_shape(shape, result_dtype(job), note);
    stream_result(cluster, job, [&](Bytes offset, std::string_view piece) {
      file.write(offset, piece);
    }).value();
    file.publish();
  });
}

}  // namespace farsolve::client
