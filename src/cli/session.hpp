#pragma once

#include <memory>
#include <string>

#include "cli/console.hpp"
#include "client/upload.hpp"

namespace farsolve::cli {

// What FARSOLVE_CONFIG names.
std::string config_file();
// Its cluster, or only the worker that --via does.
std::unique_ptr<client::Failover> connect(const Invocation& invocation);

client::UploadObserver show_upload_on(ProgressBar& bar);

// Waits, with a progress bar, until the job has ended.
Json follow(client::Failover& cluster, const std::string& id);

// Prints the job. Unless it is solved, the command exits with 1.
void report_ending(Invocation& invocation, const Json& job);

}  // namespace farsolve::cli
