#pragma once

#include <memory>
#include <string>

#include "cli/console.hpp"
#include "client/formats/array_files.hpp"
#include "client/upload/upload.hpp"

namespace farsolve::cli {

// The cluster that FARSOLVE_CONFIG names, or only the worker that --via does.
std::unique_ptr<client::Failover> connect(const Invocation& invocation);

// For Ctrl-C during this job's upload.
void advise_to_repeat(const std::string& id);
client::UploadObserver show_upload_on(ProgressBar& bar);

// Waits, with a progress bar, until the job has ended. It says when the cluster is down.
Json follow(client::Failover& cluster, const std::string& id, const std::string& output = "x.npy",
            const std::string& input = {});

// Fetches a solved job's x into the file. If the file cannot be written, the error says how to get x.
Status write_result(client::Failover& cluster, const Json& job, client::ArrayWriter& file);

// Prints the job. Unless it is solved, the command exits with 1.
void report_ending(Invocation& invocation, const Json& job);

// Returns a reply in which `key` is true. Of any other it shows the "reason", and fails with unavailable, or
// asks again if it `waits`.
Json ask_until(const Invocation& invocation, const client::Request& request, const char* key, bool waits);

}  // namespace farsolve::cli
